package netns

import (
	"cmp"
	"errors"
	"io"
	"os"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// KeepRoutes gives the device its routes again whenever the task brings it up, since Linux drops them as it goes down. It
// must be called in the namespace, and lasts until the result is closed.
func (a Attachment) KeepRoutes(failed func(error)) (io.Closer, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_ROUTE)
	if err != nil {
		return nil, os.NewSyscallError("socket", err)
	}
	if err := unix.Bind(fd, &unix.SockaddrNetlink{Groups: unix.RTMGRP_LINK}); err != nil {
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
			link := nl.DeserializeIfInfomsg(head[unix.SizeofNlMsghdr:])
			if raised := link.Type == unix.ARPHRD_NONE && link.Change&link.Flags&unix.IFF_UP != 0; !raised && !missed {
				continue
			}
			if err := a.withLink(a.routeIfBare); err != nil && !errors.Is(err, ErrNotAttached) {
				failed(err)
			}
		}
	}()
	return events, nil
}

// routeIfBare routes a device that has been down, or is of an earlier release. Any other keeps a route of the agent's, and lacks only
// what was deleted on purpose.
func (a Attachment) routeIfBare(link netlink.Link) error {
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
	return a.route(link)
}

func (a Attachment) route(link netlink.Link) error {
	return cmp.Or(a.routeOutside(link), a.routeIPv4(link))
}
