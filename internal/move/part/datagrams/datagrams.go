// Package datagrams gives the copy of a UDP socket those that its source had yet to read. Each engine finds them in its own way.
// They are sent again over loopback, from their first senders' addresses, before the agent delivers anything newer.
package datagrams

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/spare"
	"perch.example/perch/internal/linux/sockets"
	"perch.example/perch/internal/net/ipv4"
)

const (
	// HeaderSize is that of UDP's.
	HeaderSize            = 8
	checksumAt, usualHops = 6, -1
	deliveryTimeout       = 2 * time.Second
)

// A Datagram has addresses that are not mapped.
type Datagram struct {
	From, To netip.AddrPort
	Data     []byte
	// Hops and Class are those of its IP header, or zero if they are not known.
	Hops, Class uint8 `json:",omitempty"`
}

// Parse takes a packet's three parts. It reports whether the checksum is right, which the kernel may ask only as the packet is read.
func Parse(ip, udp, data []byte) (d Datagram, isSound bool) {
	const version4, size6 = 4, 40
	addresses := ip[12:20]
	d.Data, d.Class, d.Hops = data, ip[1], ip[8]
	if ip[0]>>4 != version4 {
		if len(ip) < size6 {
			return d, false
		}
		addresses, d.Class, d.Hops = ip[8:size6], ip[0]<<4|ip[1]>>4, ip[7]
	}
	from, _ := netip.AddrFromSlice(addresses[:len(addresses)/2])
	to, _ := netip.AddrFromSlice(addresses[len(addresses)/2:])
	d.From, d.To = netip.AddrPortFrom(from, binary.BigEndian.Uint16(udp)), netip.AddrPortFrom(to, binary.BigEndian.Uint16(udp[2:]))
	partial := sum(uint64(unix.IPPROTO_UDP+HeaderSize+len(data)), addresses)
	given := uint64(binary.BigEndian.Uint16(udp[checksumAt:]))
	// A sender on the same machine leaves all but the first part of the sum to a device that the packet never reaches.
	return d, given == 0 || given == partial || sum(sum(partial, udp), data) == 0xffff
}

// sum adds bytes to a checksum of the Internet's.
func sum(total uint64, data []byte) uint64 {
	for i, b := range data {
		total += uint64(b) << (8 * (1 - i%2))
	}
	for total>>16 != 0 {
		total = total&0xffff + total>>16
	}
	return total
}

// Travels reports whether a datagram came by an interface that the target has too.
func (d Datagram) Travels() bool {
	from, to := d.From.Addr(), d.To.Addr()
	if to.IsLoopback() {
		return from.IsLoopback() || addr.Prefix().Contains(from)
	} else if ipv4.Range.Contains(to) && to.IsGlobalUnicast() {
		return from.IsGlobalUnicast()
	}
	return (from.IsLoopback() || from.Is6() && from.IsGlobalUnicast()) && addr.Prefix().Contains(to)
}

// Refill puts datagrams into a socket's queue. The socket has more room meanwhile, since the kernel may now charge
// more for the same datagrams.
func Refill(fd int, all []Datagram) error {
	room, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF)
	if err != nil {
		return os.NewSyscallError("getsockopt", err)
	}
	locks, unlockable := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_BUF_LOCK) // which Linux has since 5.14
	const plenty = 1 << 30
	if err = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, plenty); err == nil {
		err = sockets.Untranslated(fd, func() error { return spare.Thread(func() error { return deliverAll(fd, all) }) })
	}
	err = errors.Join(err, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, room/2)) // which the kernel doubles
	if unlockable == nil {
		err = errors.Join(err, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_BUF_LOCK, locks))
	}
	return err
}

// deliverAll sends the datagrams to that socket and no other. Among those that share its port, the kernel prefers the one
// that has asked for the sender's processor. It ties the calling thread to one, and to the socket's namespace.
func deliverAll(fd int, all []Datagram) error {
	if err := enterNamespaceOf(fd); err != nil {
		return err
	}
	var allowed, one unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return os.NewSyscallError("sched_getaffinity", err)
	}
	processor := 0
	for !allowed.IsSet(processor) {
		processor++
	}
	one.Set(processor)
	if err := unix.SchedSetaffinity(0, &one); err != nil {
		return os.NewSyscallError("sched_setaffinity", err)
	}
	return sockets.WithOption(fd, unix.SOL_SOCKET, unix.SO_INCOMING_CPU, processor, func() error {
		for _, d := range all {
			if err := d.Deliver(fd); err != nil {
				return err
			}
		}
		return nil
	})
}

func enterNamespaceOf(fd int) error {
	namespace, err := unix.IoctlRetInt(fd, unix.SIOCGSKNS)
	if err != nil {
		return os.NewSyscallError("ioctl", err)
	}
	return errors.Join(os.NewSyscallError("setns", unix.Setns(namespace, unix.CLONE_NEWNET)), unix.Close(namespace))
}

// Deliver sends a datagram, and fails unless the socket gets it. The calling thread must be in the socket's namespace.
func (d Datagram) Deliver(fd int) (err error) {
	if peer, unconnected := unix.Getpeername(fd); unconnected == nil && sockets.Unmapped(sockets.AddressOf(peer)) != d.From {
		var sender unix.Sockaddr = &unix.SockaddrInet6{Addr: d.From.Addr().As16(), Port: int(d.From.Port())}
		if sockets.AddressOf(peer).Addr().Is4() {
			sender = &unix.SockaddrInet4{Addr: d.From.Addr().As4(), Port: int(d.From.Port())}
		}
		if err := unix.Connect(fd, sender); err != nil {
			return os.NewSyscallError("connect", err)
		}
		defer func() { err = errors.Join(err, os.NewSyscallError("connect", unix.Connect(fd, peer))) }()
	}
	before, err := sockets.Memory(fd, unix.SK_MEMINFO_RMEM_ALLOC)
	if err != nil {
		return err
	}
	if err := d.send(); err != nil {
		return err
	}
	return AwaitDelivery(d.From, func() (bool, error) {
		held, err := sockets.Memory(fd, unix.SK_MEMINFO_RMEM_ALLOC)
		return held != before, err
	})
}

// AwaitDelivery waits for a kernel that leaves loopback's work to another thread.
func AwaitDelivery(from netip.AddrPort, arrived func() (bool, error)) error {
	for waited := time.Duration(0); waited < deliveryTimeout; waited += time.Millisecond {
		if has, err := arrived(); err != nil || has {
			return err
		}
		time.Sleep(time.Millisecond)
	}
	return fmt.Errorf("one from %v no longer reaches the socket", from)
}

func (d Datagram) send() error {
	fd, err := unix.Socket(sockets.FamilyOf(d.To.Addr()), unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.IPPROTO_UDP)
	if err != nil {
		return os.NewSyscallError("socket", err)
	}
	defer func() { _ = unix.Close(fd) }()
	hops := cmp.Or(int(d.Hops), usualHops)
	options := [][3]int{ // IPv4 needs no checksum.
		{unix.IPPROTO_IP, unix.IP_TRANSPARENT, 1}, {unix.IPPROTO_IP, unix.IP_TTL, hops}, {unix.IPPROTO_IP, unix.IP_TOS, int(d.Class)},
	}
	if d.To.Addr().Is6() {
		options = [][3]int{
			{unix.IPPROTO_IPV6, unix.IPV6_FREEBIND, 1}, {unix.IPPROTO_IPV6, unix.IPV6_CHECKSUM, checksumAt},
			{unix.IPPROTO_IPV6, unix.IPV6_UNICAST_HOPS, hops}, {unix.IPPROTO_IPV6, unix.IPV6_TCLASS, int(d.Class)},
		}
	}
	for _, o := range append(options, [3]int{unix.SOL_SOCKET, unix.SO_BROADCAST, 1}) {
		if err := unix.SetsockoptInt(fd, o[0], o[1], o[2]); err != nil {
			return os.NewSyscallError("setsockopt", err)
		}
	}
	if err := unix.Bind(fd, sockets.RawAddress(d.From.Addr())); err != nil {
		return err
	}
	var packet []byte
	for _, field := range []uint16{d.From.Port(), d.To.Port(), uint16(HeaderSize + len(d.Data)), 0} {
		packet = binary.BigEndian.AppendUint16(packet, field)
	}
	return os.NewSyscallError("sendto", unix.Sendto(fd, append(packet, d.Data...), 0, sockets.RawAddress(d.To.Addr())))
}
