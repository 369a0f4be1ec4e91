package netns

import (
	"errors"
	"fmt"
	"net"
	"net/netip"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/net/ipv4"
)

// routeIPv4 makes the task's alias local, and sends the agent what it can translate. The alias is no address of the
// device, so a program that looks for one to advertise still finds only the task's own.
func (a Attachment) routeIPv4(link netlink.Link) (addedAny bool, err error) {
	if a.Machine {
		return false, nil
	}
	own := ipv4.Own(a.ID)
	for _, r := range []netlink.Route{
		{Dst: ipNet(netip.PrefixFrom(own, own.BitLen())), Table: unix.RT_TABLE_LOCAL, Type: unix.RTN_LOCAL, Scope: netlink.SCOPE_HOST},
		{Dst: ipNet(ipv4.Range), MTU: MTU - ipv4.Growth},
		{Dst: ipNet(ipv4.Outsiders), MTU: OutsideMTU - ipv4.Growth},
		{Dst: ipNet(netip.PrefixFrom(netip.IPv4Unspecified(), 0)), MTU: OutsideMTU - ipv4.Growth, Priority: outsideMetric},
		// This leads to no alias, and is for routeIfBare: it goes with the link, but not with a flush of the main table.
		{Dst: ipNet(netip.PrefixFrom(ipv4.Range.Addr(), own.BitLen())), Table: unix.RT_TABLE_LOCAL},
	} {
		r.LinkIndex, r.Src, r.Protocol = link.Attrs().Index, own.AsSlice(), unix.RTPROT_KERNEL // so no move takes it for the task's
		added, err := wasAdded(netlink.RouteAppend(&r))
		if err != nil {
			return addedAny, fmt.Errorf("add the route to %v: %w", r.Dst, err)
		}
		addedAny = addedAny || added
	}
	return addedAny, showIPv4()
}

// showIPv4 makes glibc's AI_ADDRCONFIG see that the task has IPv4. It counts any address but 127.0.0.1, and looks at the peer's if
// there is one. So no program finds a new address to advertise, and no move one to carry.
func showIPv4() error {
	only := func(last byte) *net.IPNet { return netlink.NewIPNet(net.IP{127, 0, 0, last}) }
	err := netlink.AddrAdd(loopback(), &netlink.Addr{IPNet: only(1), Peer: only(2), Scope: unix.RT_SCOPE_HOST})
	if err != nil && !errors.Is(err, unix.EEXIST) {
		return fmt.Errorf("give loopback a peer: %w", err)
	}
	return nil
}

func (d *GatewayDevice) routeIPv4() error {
	if !d.IPv4 {
		return nil
	}
	err := netlink.RouteAppend(&netlink.Route{LinkIndex: d.index, Dst: ipNet(ipv4.Range), MTU: OutsideMTU - ipv4.Growth})
	if err != nil && !errors.Is(err, unix.EEXIST) {
		return fmt.Errorf("route %v to device %s: %w", ipv4.Range, d.Name, err)
	}
	return nil
}
