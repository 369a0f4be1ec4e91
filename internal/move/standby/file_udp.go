//go:build amd64

package standby

import (
	"encoding/binary"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/hidden"
	"perch.example/perch/internal/linux/sockets"
	"perch.example/perch/internal/move/part/datagrams"
	"perch.example/perch/internal/move/part/udpports"
)

// A udpSocket is made in the freeze, when no datagram can reach its source. One that has joined a group is left to the witness,
// which refuses it.
type udpSocket struct {
	Family        int
	Options       []socketOption
	Local, Remote netip.AddrPort
	// ChoseAddress and ChosePort say that a bind gave it those, which then outlast a change of its peer.
	ChoseAddress, ChosePort bool
	Shutdown                uint64
	Unread                  []datagrams.Datagram
	// Place is set if sharedPortKind must bind it. Release 0.7 passes over it, and binds in the order of descriptors.
	Place *udpports.Place
}

// follows stands for a usual value that is the host's, so that the option is always set.
const follows = -2

// These are read by getsockopt, since no TCP socket needs them.
var (
	udpOptions = []knownOption{
		{unix.SOL_SOCKET, unix.SO_BROADCAST, 0}, {unix.SOL_SOCKET, unix.SO_TIMESTAMP, 0}, {unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 0},
		{unix.SOL_SOCKET, unix.SO_RXQ_OVFL, 0}, {unix.SOL_SOCKET, unix.SO_NO_CHECK, 0},
		{unix.SOL_IP, unix.IP_PKTINFO, 0}, {unix.SOL_IP, unix.IP_RECVTOS, 0}, {unix.SOL_IP, unix.IP_RECVTTL, 0},
		{unix.SOL_IP, unix.IP_RECVORIGDSTADDR, 0}, {unix.SOL_IP, unix.IP_MTU_DISCOVER, follows},
		{unix.SOL_IP, unix.IP_MULTICAST_TTL, 1}, {unix.SOL_IP, unix.IP_MULTICAST_LOOP, 1}, {unix.SOL_IP, unix.IP_MULTICAST_ALL, 1},
		{unix.SOL_UDP, unix.UDP_GRO, 0}, {unix.SOL_UDP, unix.UDP_SEGMENT, 0},
	}
	udp6Options = []knownOption{
		{unix.SOL_IPV6, unix.IPV6_RECVPKTINFO, 0}, {unix.SOL_IPV6, unix.IPV6_RECVTCLASS, 0}, {unix.SOL_IPV6, unix.IPV6_RECVHOPLIMIT, 0},
		{unix.SOL_IPV6, unix.IPV6_RECVORIGDSTADDR, 0}, {unix.SOL_IPV6, unix.IPV6_RECVERR, 0}, {unix.SOL_IPV6, unix.IPV6_DONTFRAG, 0},
		{unix.SOL_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_WANT},
		{unix.SOL_IPV6, unix.IPV6_MULTICAST_HOPS, 1}, {unix.SOL_IPV6, unix.IPV6_MULTICAST_LOOP, 1}, {unix.SOL_IPV6, unix.IPV6_MULTICAST_ALL, 1},
	}
)

func claimsUDP(r *fileRecord) bool {
	return isInternet(r) && r.Socket.Type == unix.SOCK_DGRAM && r.Socket.Protocol == unix.IPPROTO_UDP
}

func (u *udpSocket) read(s *Source, r *fileRecord) error {
	const addressLock, portLock = 4, 8 // These are SOCK_BINDADDR_LOCK and SOCK_BINDPORT_LOCK.
	socket := &r.Socket
	if socket.Error != 0 {
		return refuse("descriptor %d is a UDP socket with an error that the program has yet to read", r.FD)
	}
	*u = udpSocket{
		Family: int(socket.Family), Shutdown: socket.Shutdown,
		ChoseAddress: socket.Options.Locks&addressLock != 0, ChosePort: socket.Options.Locks&portLock != 0,
		Options: append(socket.internetOptions(s.engine.tick), socket.unconnectedOptions(true)...),
	}
	u.Local, u.Remote = socket.ends()
	if socket.maySharePort() {
		place, err := s.placeOf(r)
		if err != nil {
			return err
		}
		u.Place = &place
	}
	err := borrow(s.pidfd, r.fd(), func(own int) error {
		u.Options = append(u.Options, askOptions(own, udpOptions)...)
		if u.Family == unix.AF_INET6 {
			u.Options = append(u.Options, askOptions(own, udp6Options)...)
		}
		return nil
	})
	if err != nil {
		return err
	}
	mtu, err := s.fileAt(r).ChosenMTU()
	if err != nil {
		return err
	}
	if mtu != 0 {
		u.Options = append(u.Options, intOption(unix.SOL_IPV6, unix.IPV6_MTU, uint64(mtu)))
	}
	all, err := s.fileAt(r).Datagrams()
	if err != nil {
		return err
	}
	if len(all) > mostMessages {
		return refuse("descriptor %d has %d unread datagrams", r.FD, len(all))
	}
	for i, m := range all {
		d, err := readDatagram(s, r, m, i == 0)
		if err != nil {
			return err
		}
		u.Unread = append(u.Unread, d)
	}
	return nil
}

func readDatagram(s *Source, r *fileRecord, m hidden.Message, isFirst bool) (d datagrams.Datagram, err error) {
	const udpHeader, shortestHeader = 8, 20
	size := int(m.Transport - m.Network)
	if m.IsJoined || size < shortestHeader || size > pageSize {
		return d, refuse("descriptor %d has unread datagrams that the kernel has joined", r.FD)
	}
	headers, err := s.engine.states.AppendMemory(nil, m.Network, size+udpHeader)
	if err != nil {
		return d, err
	}
	data, err := s.readMessage(r, m, isFirst)
	if err != nil {
		return d, err
	}
	d, isSound := datagrams.Parse(headers[:size], headers[size:], data)
	if !isSound || !d.Travels() {
		return d, refuse("descriptor %d has an unread datagram that is damaged, or from another interface", r.FD)
	}
	return d, nil
}

func (u *udpSocket) open(table *descriptorTable, _ *descriptor) int {
	return table.create(unix.SYS_SOCKET, uint64(u.Family), unix.SOCK_DGRAM, unix.IPPROTO_UDP)
}

func (u *udpSocket) fill(t *Standby, d *descriptor) error {
	return borrow(t.pidfd, d.FD, func(own int) error {
		if err := setOptions(own, u.Options); err != nil {
			return err
		}
		if u.Place != nil {
			return nil
		}
		return u.start(d.FD, own)
	})
}

// start gives the standby's descriptor its ends and its queue. own is a copy of it.
func (u *udpSocket) start(fd, own int) error {
	if err := u.bind(own); err != nil {
		return refuse("descriptor %d cannot be bound to %v: %v", fd, u.Local, err)
	}
	if len(u.Unread) > 0 { // It is not yet connected, so it takes them from any sender.
		if err := datagrams.Refill(own, u.Unread); err != nil {
			return refuse("descriptor %d does not take its unread datagrams: %v", fd, err)
		}
	}
	if !u.Remote.Addr().Unmap().IsUnspecified() {
		connect := func() error { return unix.Connect(own, socketAddress(u.Family, u.Remote)) }
		if err := sockets.Untranslated(own, connect); err != nil { // Naming a Service's backend would cost it that Service's mark.
			return refuse("descriptor %d cannot be connected to %v: %v", fd, u.Remote, err)
		}
	}
	if u.Shutdown != 0 {
		_ = unix.Shutdown(own, int(u.Shutdown)-1) // That takes effect even where it fails for want of a peer.
	}
	return nil
}

// bind has the kernel choose again whatever it chose for the source, and leaves it only the same port to choose.
func (u *udpSocket) bind(own int) error {
	const portRange = 51 // This is IP_LOCAL_PORT_RANGE.
	address, port := u.Local.Addr(), u.Local.Port()
	if !u.ChoseAddress && u.Family == unix.AF_INET {
		address = netip.IPv4Unspecified()
	} else if !u.ChoseAddress {
		address = netip.IPv6Unspecified()
	}
	switch {
	case port == 0:
		return nil
	case u.ChosePort:
		return unix.Bind(own, socketAddress(u.Family, netip.AddrPortFrom(address, port)))
	}
	only := binary.NativeEndian.AppendUint32(nil, uint32(port)<<16|uint32(port))
	if err := unix.SetsockoptString(own, unix.SOL_IP, portRange, string(only)); err != nil {
		return os.NewSyscallError("setsockopt", err)
	}
	if err := unix.Bind(own, socketAddress(u.Family, netip.AddrPortFrom(address, 0))); err != nil {
		return err
	}
	return os.NewSyscallError("setsockopt", unix.SetsockoptInt(own, unix.SOL_IP, portRange, 0))
}
