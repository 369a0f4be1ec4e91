package netns

import (
	"errors"
	"net/netip"
	"sync"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/task/ipv4"
)

// deadEndLasts covers the rest of a lookup, and leaves a gateway that comes time to be used within 2 s.
const deadEndLasts = time.Second

// DeadEnds are IPv4 addresses to which a task briefly has no route. Its default route promises more than gateways may pass,
// and a resolver sorts last only an address that has none. The zero value is ready, and safe for concurrent use.
type DeadEnds struct {
	mu    sync.Mutex
	until map[netip.Addr]time.Time
}

// Add leaves alone the addresses that go by another device.
func (d *DeadEnds) Add(a Attachment, addresses []netip.Addr) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.until == nil {
		d.until = map[netip.Addr]time.Time{}
		time.AfterFunc(deadEndLasts, func() { d.expire(a) })
	}
	return a.withLink(func(link netlink.Link) error {
		for _, to := range addresses {
			d.until[to] = time.Now().Add(deadEndLasts)
			if ways, _ := netlink.RouteGet(to.AsSlice()); len(ways) == 0 || ways[0].LinkIndex != link.Attrs().Index { // it fails if there is none
				continue
			}
			if err := netlink.RouteAppend(deadEnd(to)); err != nil && !errors.Is(err, unix.EEXIST) {
				return err
			}
		}
		return nil
	})
}

func deadEnd(to netip.Addr) *netlink.Route {
	return &netlink.Route{Dst: netlink.NewIPNet(to.AsSlice()), Type: unix.RTN_THROW, Protocol: ipv4.DeadEndProtocol}
}

func (d *DeadEnds) expire(a Attachment) {
	d.mu.Lock()
	defer d.mu.Unlock()
	err := a.withLink(func(netlink.Link) error {
		for to, until := range d.until {
			if time.Now().Before(until) {
				continue
			} else if err := netlink.RouteDel(deadEnd(to)); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
			delete(d.until, to)
		}
		return nil
	})
	if len(d.until) == 0 || errors.Is(err, ErrNotAttached) {
		d.until = nil
	} else {
		time.AfterFunc(deadEndLasts/4, func() { d.expire(a) })
	}
}

// clearDeadEnds removes from the calling thread's namespace those that an earlier agent did not live to.
func clearDeadEnds() error {
	left, err := netlink.RouteListFiltered(netlink.FAMILY_V4, &netlink.Route{Protocol: ipv4.DeadEndProtocol, Type: unix.RTN_THROW}, netlink.RT_FILTER_PROTOCOL|netlink.RT_FILTER_TYPE)
	if errors.Is(err, netlink.ErrDumpInterrupted) {
		return clearDeadEnds()
	}
	for _, r := range left {
		if failed := netlink.RouteDel(&r); !errors.Is(failed, unix.ESRCH) {
			err = errors.Join(err, failed)
		}
	}
	return err
}
