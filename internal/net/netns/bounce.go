package netns

import (
	"cmp"
	"errors"
	"os"
	"sync/atomic"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// KeepRoutes gives the device its routes again whenever Linux has dropped them: as it went down, or lost its last IPv4
// address. It takes the device's namespace and index. That must stay open until stop is called.
func (a Attachment) KeepRoutes(namespace *os.File, index int, failed func(error)) (stop func(), err error) {
	k := &routeKeeper{index: index, due: make(chan struct{}, 1)}
	unsubscribe, err := notices.subscribe(namespace, k)
	if err != nil {
		return nil, err
	}
	var stopped atomic.Bool
	go func() {
		for range k.due {
			mend := a.routeIPv4IfBare
			if k.bounced.Swap(false) {
				mend = a.routeIfBare
			}
			err := Inside(namespace, func() error { // a move's path to it does not last
				link, err := a.link()
				if err != nil {
					return err
				}
				return mend(link)
			})
			if err != nil && !errors.Is(err, ErrNotAttached) && !stopped.Load() {
				failed(err)
			}
		}
	}()
	return func() { stopped.Store(true); unsubscribe(); close(k.due) }, nil
}

// A routeKeeper picks out the notices after which a device may lack its routes.
type routeKeeper struct {
	index   int
	due     chan struct{}
	bounced atomic.Bool // so those of IPv6 may be gone too
}

func (k *routeKeeper) notify(n *notice) {
	switch {
	case n == nil || n.cameUp(k.index):
		k.bounced.Store(true)
	case !n.lostAddress(k.index):
		return
	}
	select {
	case k.due <- struct{}{}:
	default:
	}
}

// routeIfBare routes a device that has been down, or is of an earlier release. Any other keeps a route of the agent's, and lacks only
// what was deleted on purpose.
func (a Attachment) routeIfBare(link netlink.Link) error { return a.ifBare(link, a.route) }

// routeIPv4IfBare follows an address's removal, which Linux announces before it drops the routes.
func (a Attachment) routeIPv4IfBare(link netlink.Link) error {
	if err := showIPv4(); err != nil { // which waits for the lock that the removal holds
		return err
	}
	return a.ifBare(link, a.routeIPv4)
}

func (a Attachment) ifBare(link netlink.Link, route func(netlink.Link) (added bool, err error)) error {
	if a.Machine {
		return nil
	}
	ours := &netlink.Route{LinkIndex: link.Attrs().Index, Protocol: unix.RTPROT_KERNEL, Type: unix.RTN_UNICAST}
	left, err := netlink.RouteListFiltered(netlink.FAMILY_V4, ours, netlink.RT_FILTER_OIF|netlink.RT_FILTER_TABLE|netlink.RT_FILTER_PROTOCOL|netlink.RT_FILTER_TYPE)
	if len(left) > 0 {
		return nil
	} else if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		return err
	}
	// A bounce in mid-pass leaves only the later routes, and so a device that is not bare. A pass that adds none rules that out.
	for {
		if added, err := route(link); !added {
			return err
		}
	}
}

func (a Attachment) route(link netlink.Link) (added bool, err error) {
	six, err6 := a.routeOutside(link)
	four, err4 := a.routeIPv4(link)
	return six || four, cmp.Or(err6, err4)
}

// routeNew routes a device that nothing can have bounced.
func (a Attachment) routeNew(link netlink.Link) error {
	_, err := a.route(link)
	return err
}
