package netrules

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// News hears of changes to a namespace's links, addresses, routes, queueing disciplines and firewall. To ask it takes microseconds,
// where [Read] takes milliseconds, and waits for a lock that all namespaces share. Linux announces no change to an address label or a
// proxy neighbour.
type News struct{ sockets []int }

// Listen hears of the calling thread's namespace from now on. The caller closes the news, whatever the error.
func (n *News) Listen() error {
	groupsOf := map[int][]int{
		unix.NETLINK_ROUTE: {
			unix.RTNLGRP_LINK, unix.RTNLGRP_TC, unix.RTNLGRP_IPV4_IFADDR, unix.RTNLGRP_IPV4_ROUTE, unix.RTNLGRP_IPV4_RULE,
			unix.RTNLGRP_IPV6_IFADDR, unix.RTNLGRP_IPV6_ROUTE, unix.RTNLGRP_IPV6_RULE,
		},
		unix.NETLINK_NETFILTER: {unix.NFNLGRP_NFTABLES},
	}
	for protocol, groups := range groupsOf {
		fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, protocol)
		if Unsupported(err) {
			continue
		}
		if err != nil {
			return os.NewSyscallError("socket", err)
		}
		n.sockets = append(n.sockets, fd)
		address := &unix.SockaddrNetlink{Family: unix.AF_NETLINK}
		for _, group := range groups {
			address.Groups |= 1 << (group - 1)
		}
		if err := unix.Bind(fd, address); err != nil {
			return os.NewSyscallError("bind", err)
		}
	}
	return nil
}

// Any reports whether anything may have changed since Listen.
func (n *News) Any() bool {
	for _, fd := range n.sockets {
		if _, _, err := unix.Recvfrom(fd, nil, unix.MSG_PEEK|unix.MSG_DONTWAIT); !errors.Is(err, unix.EAGAIN) {
			return true
		}
	}
	return false
}

// Close may be repeated.
func (n *News) Close() {
	for _, fd := range n.sockets {
		_ = unix.Close(fd)
	}
	n.sockets = nil
}
