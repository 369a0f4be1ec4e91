package criu

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"

	"github.com/google/nftables"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/task/netns"
	"perch.example/perch/mover"
)

// A Network is what travels of a task's network namespace.
type Network struct {
	Device   string
	Settings Settings
}

// Network reads what the target must be given ahead of the preface.
func (p *Pipeline) Network(t mover.Task) (Network, error) {
	p.settings.close()
	err := p.inNetwork(t, func() error {
		device, err := checkLinks(t.ID, true)
		if device == nil { // any other failure is checkNetwork's to report
			return err
		}
		p.network.Device = device.Attrs().Name
		all, err := readSettings("all", "default", "lo", p.network.Device)
		if err == nil {
			p.settings, err = watchSettings(all)
		}
		if err != nil {
			return fmt.Errorf("read the task's network settings: %w", err)
		}
		p.network.Settings, err = changedSettings(all, p.network.Device)
		return err
	})
	return p.network, err
}

// checkSettings fails if that has changed since.
func (p *Pipeline) checkSettings(t mover.Task) error {
	device, err := checkLinks(t.ID, true)
	if device == nil {
		return err
	} else if device.Attrs().Name != p.network.Device || p.settings.changed() {
		return errors.New("the task's network settings changed during the move")
	}
	return nil
}

// checkNetwork fails if the calling thread's namespace has anything that the target's new one would lack. With others,
// more interfaces may stay behind, as a runtime's do.
func checkNetwork(id addr.ID, others bool) error {
	device, err := checkLinks(id, others)
	if err != nil {
		return err
	}
	return cmp.Or(checkFirewall(), checkPolicies(), checkRoutes(id, device))
}

func leftBehind(format string, args ...any) error {
	return fmt.Errorf("the task's network namespace has %s, which would be left behind", fmt.Sprintf(format, args...))
}

// unsupported reports whether a request failed because the kernel lacks that part of netlink.
func unsupported(err error) bool {
	return slices.ContainsFunc([]error{unix.EPROTONOSUPPORT, unix.EAFNOSUPPORT, unix.EOPNOTSUPP, unix.EINVAL}, func(e error) bool { return errors.Is(err, e) })
}

// checkLinks returns the task's device.
func checkLinks(id addr.ID, others bool) (device netlink.Link, err error) {
	links, err := netlink.LinkList()
	if err != nil {
		return nil, err
	}
	addresses, err := netlink.AddrList(nil, netlink.FAMILY_ALL)
	if err != nil {
		return nil, err
	}
	isOwn := func(a netlink.Addr) bool { return a.IP.Equal(id.Addr().AsSlice()) }
	for _, link := range links {
		switch l := link.Attrs(); {
		case slices.ContainsFunc(addresses, func(a netlink.Addr) bool { return a.LinkIndex == l.Index && isOwn(a) }):
			device = link
		case l.Index != loopbackIndex && l.Flags&net.FlagUp != 0 && !others:
			return nil, leftBehind("the interface %s", l.Name)
		}
	}
	if device == nil {
		return nil, errors.New("no interface has the task's address")
	}
	for _, a := range addresses {
		if goesAlong(a.LinkIndex, device) && !isOwn(a) && !a.IP.IsLinkLocalUnicast() && !a.IP.Equal(net.IPv6loopback) && !a.IP.Equal(net.IPv4(127, 0, 0, 1)) {
			return device, leftBehind("the address %v", a.IP)
		}
	}
	return device, nil
}

// goesAlong reports whether the target has a link like the one with an index. Routes that refuse packets may have none.
func goesAlong(index int, device netlink.Link) bool {
	return index <= loopbackIndex || index == device.Attrs().Index
}

func checkFirewall() error {
	chains, err := new(nftables.Conn).ListChains()
	if err != nil && !unsupported(err) {
		return fmt.Errorf("list the firewall's chains: %w", err)
	}
	for _, c := range chains {
		if c.Table.Name != holdTable {
			return leftBehind("a firewall (nftables' table %q)", c.Table.Name)
		}
	}
	for _, list := range []string{"ip_tables_names", "ip6_tables_names"} {
		if tables, err := os.ReadFile("/proc/thread-self/net/" + list); err != nil && !gone(err) {
			return err
		} else if len(tables) > 0 {
			return leftBehind("a firewall (iptables-legacy)")
		}
	}
	return nil
}

func checkPolicies() error {
	rules, err := netlink.RuleList(netlink.FAMILY_ALL)
	if err != nil && !unsupported(err) {
		return fmt.Errorf("list the routing rules: %w", err)
	}
	for _, r := range rules {
		if r.Protocol != unix.RTPROT_KERNEL {
			return leftBehind("a routing rule of priority %d", r.Priority)
		}
	}
	policies, err := netlink.XfrmPolicyList(netlink.FAMILY_ALL)
	if err != nil && !unsupported(err) {
		return fmt.Errorf("list the IPsec policies: %w", err)
	} else if len(policies) > 0 {
		return leftBehind("an IPsec policy")
	}
	return nil
}

func checkRoutes(id addr.ID, device netlink.Link) error {
	routes, err := netlink.RouteListFiltered(netlink.FAMILY_ALL, &netlink.Route{}, netlink.RT_FILTER_TABLE)
	if err != nil {
		return fmt.Errorf("list the routes: %w", err)
	}
	for _, r := range routes {
		perchs := r.LinkIndex == device.Attrs().Index &&
			(r.MTU == netns.OutsideMTU || r.Type == unix.RTN_LOCAL && r.Dst != nil && r.Dst.IP.Equal(id.Addr().AsSlice()))
		if goesAlong(r.LinkIndex, device) && r.Protocol != unix.RTPROT_KERNEL && !perchs {
			return leftBehind("a route to %v", r.Dst)
		}
	}
	disciplines, err := netlink.QdiscList(nil)
	if err != nil && !unsupported(err) {
		return fmt.Errorf("list the queueing disciplines: %w", err)
	}
	for _, d := range disciplines {
		if goesAlong(d.Attrs().LinkIndex, device) && d.Attrs().Handle != netlink.HANDLE_NONE { // which the kernel's own have
			return leftBehind("the queueing discipline %s", d.Type())
		}
	}
	return nil
}
