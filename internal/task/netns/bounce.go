package netns

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"os"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// KeepRoutes gives the device its routes again whenever Linux has dropped them: as it went down, or lost its last IPv4
// address. It must be called in the namespace, with the device's index, and lasts until the result is closed.
func (a Attachment) KeepRoutes(index int, failed func(error)) (io.Closer, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_ROUTE)
	if err != nil {
		return nil, os.NewSyscallError("socket", err)
	}
	if err := unix.Bind(fd, &unix.SockaddrNetlink{Groups: unix.RTMGRP_LINK | unix.RTMGRP_IPV4_IFADDR}); err != nil {
		_ = unix.Close(fd)
		return nil, os.NewSyscallError("bind", err)
	}
	events := os.NewFile(uintptr(fd), "links")
	go func() {
		var head [unix.SizeofNlMsghdr + unix.SizeofIfInfomsg]byte // the rest of each is dropped
		for {
			_, err := events.Read(head[:])
			missed := errors.Is(err, unix.ENOBUFS)
			if err != nil && !missed {
				return
			}
			mend, body := a.routeIfBare, head[unix.SizeofNlMsghdr:]
			switch kind, link := binary.NativeEndian.Uint16(head[4:]), nl.DeserializeIfInfomsg(body); {
			case missed:
			case kind == unix.RTM_NEWLINK && int(link.Index) == index && link.Change&link.Flags&unix.IFF_UP != 0:
			case kind == unix.RTM_DELADDR && int(nl.DeserializeIfAddrmsg(body).Index) == index:
				mend = a.routeIPv4IfBare
			default:
				continue
			}
			if err := a.withLink(mend); err != nil && !errors.Is(err, ErrNotAttached) {
				failed(err)
			}
		}
	}()
	return events, nil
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

func (a Attachment) ifBare(link netlink.Link, route func(netlink.Link) error) error {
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
	return route(link)
}

func (a Attachment) route(link netlink.Link) error {
	return cmp.Or(a.routeOutside(link), a.routeIPv4(link))
}
