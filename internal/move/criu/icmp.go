package criu

import (
	"cmp"
	"encoding/binary"
	"errors"
	"net/netip"
	"os"
	"slices"

	"golang.org/x/net/icmp"
	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/sockets"
	"perch.example/perch/internal/move/part/datagrams"
)

// A connected UDP socket keeps the last ICMP error until its next call. No option sets that, so the target sends such a message again.

// icmpKinds have a type and a code for each error, by the length of the family's addresses.
var icmpKinds = map[int]map[unix.Errno][2]int{
	32: {
		unix.ENOPROTOOPT: {3, 2}, unix.ECONNREFUSED: {3, 3}, unix.EMSGSIZE: {3, 4}, unix.ENETUNREACH: {3, 6},
		unix.EHOSTDOWN: {3, 7}, unix.ENONET: {3, 8}, unix.EHOSTUNREACH: {3, 10}, unix.EPROTO: {12, 0},
	},
	128: {unix.EACCES: {1, 1}, unix.ECONNREFUSED: {1, 4}, unix.EMSGSIZE: {2, 0}, unix.EPROTO: {4, 0}},
}

var errQueuedError = errors.New("a socket has an error that the program has yet to read, and that cannot be carried")

func readICMPError(s subject) (errno unix.Errno, err error) {
	if !s.isSocket() {
		return 0, nil
	}
	err = s.borrow(func(fd int) error {
		if protocol, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PROTOCOL); err != nil || protocol != unix.IPPROTO_UDP {
			return err
		} else if events, err := poll(fd, 0); err != nil || events&unix.POLLERR == 0 {
			return err
		}
		queued, err := sockets.Memory(fd, unix.SK_MEMINFO_RMEM_ALLOC) // as with IP_RECVERR
		if err != nil {
			return err
		} else if errno, err = s.file().Unreported(); err != nil {
			return err
		}
		_, peer, err := endsOf(fd)
		if _, known := icmpKinds[peer.Addr().BitLen()][errno]; !known || queued > 0 {
			return errQueuedError
		}
		return err
	})
	return errno, err
}

func endsOf(fd int) (own, peer netip.AddrPort, err error) {
	err = sockets.Untranslated(fd, func() error {
		here, err := unix.Getsockname(fd)
		there, unconnected := unix.Getpeername(fd)
		own, peer = sockets.Unmapped(sockets.AddressOf(here)), sockets.Unmapped(sockets.AddressOf(there))
		return cmp.Or(err, unconnected)
	})
	return own, peer, err
}

func drawICMPError(s subject, errno unix.Errno) error {
	return s.borrow(func(fd int) error {
		own, peer, err := endsOf(fd)
		if err != nil {
			return err
		} else if err := besideSocket(fd, func() error { return sendICMPError(own, peer, errno) }); err != nil {
			return err
		}
		return datagrams.AwaitDelivery(peer, func() (bool, error) {
			events, err := poll(fd, 0)
			return events&unix.POLLERR != 0, err
		})
	})
}

// sendICMPError quotes an empty datagram from own to peer.
func sendICMPError(own, peer netip.AddrPort, errno unix.Errno) error {
	kind := icmpKinds[peer.Addr().BitLen()][errno]
	message := icmp.Message{Type: ipv6.ICMPType(kind[0]), Code: kind[1]}
	header := []byte{0x60, 0, 0, 0, 0, datagrams.HeaderSize, unix.IPPROTO_UDP, 1}
	if peer.Addr().Is4() {
		message.Type, header = ipv4.ICMPType(kind[0]), []byte{0x45, 0, 0, ipv4.HeaderLen + datagrams.HeaderSize, 0, 0, 0, 0, 1, unix.IPPROTO_UDP, 0, 0}
	}
	largestMTU := []byte{0, 0, 0xff, 0xff} // so that the path's stays as it is
	body := slices.Concat(largestMTU, header, own.Addr().AsSlice(), peer.Addr().AsSlice())
	for _, field := range []uint16{own.Port(), peer.Port(), datagrams.HeaderSize, 0} {
		body = binary.BigEndian.AppendUint16(body, field)
	}
	message.Body = &icmp.RawBody{Data: body}
	packet, err := message.Marshal(nil)
	if err != nil {
		return err
	}
	fd, err := unix.Socket(sockets.FamilyOf(own.Addr()), unix.SOCK_RAW|unix.SOCK_CLOEXEC, message.Type.Protocol())
	if err != nil {
		return os.NewSyscallError("socket", err)
	}
	return errors.Join(os.NewSyscallError("sendto", unix.Sendto(fd, packet, 0, sockets.RawAddress(own.Addr()))), unix.Close(fd))
}
