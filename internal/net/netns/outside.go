package netns

import (
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"os"
	"strings"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
)

const (
	// OutsideMTU is that of the way through a gateway. It is IPv6's least, so no link beyond can have a lower one.
	OutsideMTU = 1280
	// outsideMetric lets any other interface of a container keep the default route.
	outsideMetric = 1 << 20
)

// MTUTo returns the longest packet that is sure to reach an address whole.
func MTUTo(a netip.Addr) int {
	if addr.Prefix().Contains(a) {
		return LeastMTU
	}
	return OutsideMTU
}

func ipNet(p netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: p.Addr().AsSlice(), Mask: net.CIDRMask(p.Bits(), p.Addr().BitLen())}
}

// routeOutside sends the agent what has no other way. It runs in the namespace, and leaves the machine's own alone.
func (a Attachment) routeOutside(link netlink.Link) (added bool, err error) {
	if a.Machine {
		return false, nil
	}
	if added, err = wasAdded(addDefaultRoute(link, netip.Addr{})); err != nil {
		return false, fmt.Errorf("add the route to outside: %w", err)
	}
	// Answers to outside clients must come this way, whatever other default there is. Some kernels cannot route by source.
	if added {
		_ = addDefaultRoute(link, a.ID.Addr())
	}
	return added, nil
}

// wasAdded reads the result of adding a route, which may be there already, or have to wait for its link.
func wasAdded(err error) (bool, error) {
	if errors.Is(err, unix.EEXIST) || errors.Is(err, unix.ENETDOWN) {
		return false, nil
	}
	return err == nil, err
}

// addDefaultRoute adds one for a source, or for any. The netlink library cannot name a source.
func addDefaultRoute(link netlink.Link, from netip.Addr) error {
	request, message := nl.NewNetlinkRequest(unix.RTM_NEWROUTE, unix.NLM_F_CREATE|unix.NLM_F_APPEND|unix.NLM_F_ACK), nl.NewRtMsg()
	message.Family, message.Src_len = unix.AF_INET6, uint8(from.BitLen())
	request.AddData(message)
	if from.IsValid() {
		request.AddData(nl.NewRtAttr(unix.RTA_SRC, from.AsSlice()))
	}
	metrics := nl.NewRtAttr(unix.RTA_METRICS, nil)
	metrics.AddRtAttr(unix.RTAX_MTU, nl.Uint32Attr(OutsideMTU))
	request.AddData(metrics)
	request.AddData(nl.NewRtAttr(unix.RTA_OIF, nl.Uint32Attr(uint32(link.Attrs().Index))))
	request.AddData(nl.NewRtAttr(unix.RTA_PRIORITY, nl.Uint32Attr(outsideMetric)))
	_, err := request.Execute(unix.NETLINK_ROUTE, 0)
	return err
}

// A GatewayDevice is a TUN device in an ordinary network. It is not persistent, so it and its route end with its
// process, however that ends.
type GatewayDevice struct {
	Name      string
	Queues    []int
	IPv4      bool     // whether Up also routes the tasks' aliases to it
	namespace *os.File // nil for this process's; its path may pass to another
	index     int      // once it is up
}

// OpenGatewayDevice makes one, which is down, in the namespace at a path, or else in this process's. The kernel
// numbers a name that has %d.
func OpenGatewayDevice(namespace, name string, queues int) (*GatewayDevice, error) {
	if err := CheckDriver(); err != nil {
		return nil, err
	}
	d := &GatewayDevice{Name: name}
	if namespace != "" {
		var err error
		if d.namespace, err = openNamespace(namespace); err != nil {
			return nil, err
		}
	}
	err := d.inside(func() error {
		if err := checkNoMachineAddress(); err != nil {
			return err
		}
		for flags := uint16(unix.IFF_TUN_EXCL); len(d.Queues) < queues; flags = 0 {
			fd, err := openTUN(d.Name, unix.IFF_MULTI_QUEUE|flags)
			if err != nil {
				return err
			}
			d.Queues = append(d.Queues, fd)
			var request unix.Ifreq
			if err := unix.IoctlIfreq(fd, unix.TUNGETIFF, &request); err != nil {
				return err
			}
			d.Name = request.Name()
		}
		return nil
	})
	if errors.Is(err, os.ErrPermission) {
		err = fmt.Errorf("%w; a gateway needs CAP_NET_ADMIN", err)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("make device %s: %w", strings.Replace(name, "%d", "N", 1), err), d.Close())
	}
	return d, nil
}

// inside does not enter the namespace that it is in, which would need CAP_SYS_ADMIN.
func (d *GatewayDevice) inside(f func() error) error {
	if d.namespace == nil {
		return f()
	}
	return Inside(d.namespace, f)
}

// Up routes the tasks' prefix to the device, behind any gateway that is there already. address may be the zero Addr.
func (d *GatewayDevice) Up(address netip.Addr) error {
	return d.inside(func() error {
		link, err := netlink.LinkByName(d.Name)
		if err != nil {
			return err
		}
		// The kernel would cut a forwarded packet of more segments than the limit into single ones, at a read each.
		if err := setAttributes(link, "", OutsideMTU, math.MaxUint16); err != nil {
			return fmt.Errorf("set up device %s: %w", d.Name, err)
		}
		if err := netlink.LinkSetUp(link); err != nil {
			return fmt.Errorf("set up device %s: %w", d.Name, err)
		}
		d.index = link.Attrs().Index
		return d.route(link, address)
	})
}

// Mend gives back the address and route of Up, which Linux removes from a device that goes down. It leaves such a
// device down, and fails.
func (d *GatewayDevice) Mend(address netip.Addr) error {
	return d.inside(func() error {
		link, err := netlink.LinkByIndex(d.index)
		switch {
		case err != nil:
			return fmt.Errorf("find device %s: %w", d.Name, err)
		case link.Attrs().Flags&net.FlagUp == 0:
			return fmt.Errorf("device %s is down", d.Name)
		}
		return d.route(link, address)
	})
}

func (d *GatewayDevice) route(link netlink.Link, address netip.Addr) error {
	if address.IsValid() {
		if err := addLocalAddress(link, netip.PrefixFrom(address, 128)); err != nil && !errors.Is(err, unix.EEXIST) {
			return fmt.Errorf("give device %s the address %v: %w", d.Name, address, err)
		}
	}
	if err := netlink.RouteAppend(&netlink.Route{LinkIndex: d.index, Dst: ipNet(addr.Prefix())}); err != nil && !errors.Is(err, unix.EEXIST) {
		return fmt.Errorf("route %v to device %s: %w", addr.Prefix(), d.Name, err)
	}
	return d.routeIPv4()
}

// Close removes the device.
func (d *GatewayDevice) Close() (err error) {
	for _, fd := range d.Queues {
		err = errors.Join(err, unix.Close(fd))
	}
	if d.namespace != nil {
		_ = d.namespace.Close() // nothing was written to it
	}
	d.Queues = nil
	return err
}
