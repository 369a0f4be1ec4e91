package netns

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// IPv6 tells of a link only as it comes up, where RTMGRP_LINK would at each step of making and removing it.
const groups = unix.RTMGRP_IPV6_IFINFO | unix.RTMGRP_IPV4_IFADDR

// A notice is the head of Linux's message that a link or an IPv4 address has changed.
type notice [unix.SizeofNlMsghdr + unix.SizeofIfInfomsg]byte

func (n *notice) kind() uint16 { return binary.NativeEndian.Uint16(n[4:]) }

func (n *notice) cameUp(index int) bool {
	link := nl.DeserializeIfInfomsg(n[unix.SizeofNlMsghdr:])
	return n.kind() == unix.RTM_NEWLINK && int(link.Index) == index && link.Flags&unix.IFF_UP != 0
}

func (n *notice) lostAddress(index int) bool {
	return n.kind() == unix.RTM_DELADDR && int(nl.DeserializeIfAddrmsg(n[unix.SizeofNlMsghdr:]).Index) == index
}

// A subscriber is told of one namespace's notices, or with nil that some were missed. It must not block.
type subscriber interface{ notify(*notice) }

// A noticeboard hears from many namespaces on one socket. For each change to any namespace's links, addresses or routes,
// Linux visits every subscribed socket of the machine under one lock, so a socket for each task would stall a drain.
type noticeboard struct {
	namespace lasting // of the socket, which hears from those that have an id there

	mu          sync.Mutex
	subscribers map[int][]subscriber // by that id
}

var notices = noticeboard{subscribers: map[int][]subscriber{}}

// subscribe lasts until cancel is called. The namespace must stay open until then, since Linux reuses ids.
func (b *noticeboard) subscribe(namespace *os.File, s subscriber) (cancel func(), err error) {
	own, err := b.namespace.get(b.open)
	if err != nil {
		return nil, fmt.Errorf("listen for changes to links: %w", err)
	}
	var id int
	err = Inside(own, func() error {
		const anyID = -1
		err := netlink.SetNetNsIdByFd(int(namespace.Fd()), anyID)
		if err == nil || errors.Is(err, unix.EEXIST) {
			id, err = netlink.GetNetNsIdByFd(int(namespace.Fd()))
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("give the namespace an id: %w", err)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.subscribers[id] = append(b.subscribers[id], s)
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.subscribers[id] = slices.DeleteFunc(b.subscribers[id], func(other subscriber) bool { return other == s })
	}, nil
}

// open makes the socket, which lasts as long as the process, and returns its namespace.
func (b *noticeboard) open() (*os.File, error) {
	namespace, err := Create()
	if err != nil {
		return nil, err
	}
	err = Inside(namespace, func() error {
		fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_ROUTE)
		if err != nil {
			return os.NewSyscallError("socket", err)
		}
		socket := os.NewFile(uintptr(fd), "notices")
		raw, err := socket.SyscallConn()
		if err := errors.Join(err,
			os.NewSyscallError("setsockopt", unix.SetsockoptInt(fd, unix.SOL_NETLINK, unix.NETLINK_LISTEN_ALL_NSID, 1)),
			os.NewSyscallError("bind", unix.Bind(fd, &unix.SockaddrNetlink{Groups: groups})),
		); err != nil {
			return errors.Join(err, socket.Close())
		}
		go b.listen(raw)
		return nil
	})
	if err != nil {
		return nil, errors.Join(err, namespace.Close())
	}
	return namespace, nil
}

func (b *noticeboard) listen(socket syscall.RawConn) {
	var n notice
	control := make([]byte, unix.CmsgSpace(4))
	_ = socket.Read(func(fd uintptr) (done bool) { // which fails only for a closed socket
		for missed := false; ; {
			_, size, _, _, err := unix.Recvmsg(int(fd), n[:], control, 0)
			switch {
			case errors.Is(err, unix.ENOBUFS):
				missed = true
			case err != nil:
				if missed { // only now, since Linux drops more without a word until the queue is empty
					b.postMissed()
				}
				return false
			case size >= unix.CmsgLen(4):
				b.post(int(binary.NativeEndian.Uint32(control[unix.CmsgLen(0):])), &n)
			}
		}
	})
}

func (b *noticeboard) post(id int, n *notice) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, s := range b.subscribers[id] {
		s.notify(n)
	}
}

func (b *noticeboard) postMissed() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, all := range b.subscribers {
		for _, s := range all {
			s.notify(nil)
		}
	}
}
