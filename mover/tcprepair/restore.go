package tcprepair

import (
	"errors"
	"math"
	"net/netip"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/net/segment"
)

// Restore makes the connection in the calling thread's namespace, without a handshake, and returns a working,
// non-blocking descriptor. Restore listeners first, or give them SO_REUSEADDR.
func (s *Socket) Restore() (fd int, err error) { return s.RestoreBy(sendToSelf) }

// RestoreBy is Restore with another way to give the namespace's kernel an IPv6 packet. Only a packet can tell a
// socket what its peer has closed.
func (s *Socket) RestoreBy(give func(packet []byte) error) (fd int, err error) {
	b, err := NewBlank()
	if err == nil {
		err = s.restore(b, give)
	}
	if err != nil {
		return -1, err
	}
	return b.FD, nil
}

// A Blank is a socket for [Socket.RestoreInto].
type Blank struct {
	FD int
	// SharesPort says that connect chose the connection's port, and may choose it again for other peers. That needs Linux 6.3.
	SharesPort bool
	// PeerHasGone says that the connection is over loopback, and that nothing is left of its other end. The kernel would answer
	// the acknowledgement of that end's FIN with a reset.
	PeerHasGone bool

	// Its settings, which a restore need not make again.
	congestion    string
	receiveBuffer int
	// isVacated says that it has kept its address from an earlier restore, and its port unless it shared that.
	isVacated bool
}

// NewBlank makes one in the calling thread's namespace. That is a quarter of a restore's work and needs no state, so a
// mover can do it before the freeze.
func NewBlank() (Blank, error) {
	fd, err := unix.Socket(unix.AF_INET6, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.IPPROTO_TCP)
	if err != nil {
		return Blank{FD: -1}, os.NewSyscallError("socket", err)
	}
	return BlankOf(fd)
}

// BlankOf makes one of a new TCP socket, which it closes if it fails.
func BlankOf(fd int) (Blank, error) {
	c := calls{fd: fd}
	b := Blank{FD: fd, congestion: c.congestion(), receiveBuffer: c.get(unix.SOL_SOCKET, unix.SO_RCVBUF)}
	c.set(unix.SOL_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_ON)
	if c.choose(receiveQueue); c.err != nil {
		return Blank{FD: -1}, errors.Join(c.err, unix.Close(fd))
	}
	return b, nil
}

// Vacate makes a blank of a socket that has been restored, for a later state of the same connection. The socket sends nothing,
// and keeps its watches and most of its options. Vacate closes it if it fails.
func Vacate(fd int) (Blank, error) {
	b, err := BlankOf(fd)
	if err != nil {
		return b, err
	}
	c := calls{fd: fd}
	if c.disconnect(); c.err != nil {
		return Blank{FD: -1}, errors.Join(c.err, unix.Close(fd))
	}
	b.isVacated = true
	return b, nil
}

func (c *calls) disconnect() {
	c.do("connect", func() error {
		nowhere := unix.RawSockaddr{Family: unix.AF_UNSPEC}
		if _, _, errno := unix.Syscall(unix.SYS_CONNECT, uintptr(c.fd), uintptr(unsafe.Pointer(&nowhere)), unsafe.Sizeof(nowhere)); errno != 0 {
			return errno
		}
		return nil
	})
}

// RestoreInto is Restore with a socket that is already made, which it closes if it fails. The calling thread need be in
// that socket's namespace only if s is [Socket.Ending].
func (s *Socket) RestoreInto(b Blank) error { return s.restore(b, sendToSelf) }

// Ending reports whether the peer has closed, reset or finished the connection, of which only a packet can tell a socket.
func (s *Socket) Ending() bool { return s.PeerClosed || s.Reset || s.Finished }

func (s *Socket) restore(b Blank, give func([]byte) error) error {
	c, sized := &calls{fd: b.FD}, !s.fits(b)
	s.open(c, b, sized)
	if errors.Is(c.err, errOtherPort) {
		c.err, b.SharesPort, b.isVacated = nil, false, true
		c.disconnect()
		c.choose(receiveQueue)
		s.open(c, b, sized)
	}
	if !s.Connecting {
		s.setHandshake(c)
		s.fill(c, give, b.PeerHasGone)
	}
	if s.Interactive {
		c.set(unix.SOL_TCP, unix.TCP_QUICKACK, 0)
	}
	if sized {
		s.setBuffers(c)
	}
	if s.setOptions(c); c.err != nil {
		return errors.Join(c.err, Drop(b.FD))
	}
	return nil
}

// fits reports whether a blank's buffers will do, as for most idle connections. A send buffer that the kernel sizes grows
// with the congestion window, which starts again too.
func (s *Socket) fits(b Blank) bool {
	o := s.Options
	return o == nil || o.BufferLocks == 0 && o.ReceiveBuffer == b.receiveBuffer && len(s.Unread)+len(s.Unacked) == 0
}

func sockaddr(a netip.AddrPort, family int) unix.Sockaddr {
	if family == unix.AF_INET && a.Addr().Is4In6() {
		return &unix.SockaddrInet4{Addr: a.Addr().As4(), Port: int(a.Port())}
	}
	return &unix.SockaddrInet6{Addr: a.Addr().As16(), Port: int(a.Port())}
}

func (s *Socket) open(c *calls, b Blank, sized bool) {
	if o := s.Options; o != nil && o.Congestion != b.congestion {
		c.setBytes(unix.SOL_TCP, unix.TCP_CONGESTION, unsafe.Pointer(unsafe.StringData(o.Congestion)), uintptr(len(o.Congestion)))
		if errors.Is(c.err, unix.ENOENT) { // this machine lacks it, and the connection works without
			c.err = nil
		}
	}
	c.set(unix.SOL_TCP, unix.TCP_QUEUE_SEQ, int(s.ReceiveSeq))
	c.choose(sendQueue)
	c.set(unix.SOL_TCP, unix.TCP_QUEUE_SEQ, int(s.SendSeq))
	family := unix.AF_INET6
	if s.Local.Addr().Is4In6() {
		family = c.get(unix.SOL_SOCKET, unix.SO_DOMAIN)
	}
	if !b.isVacated && s.Local.Addr().Is4In6() && family == unix.AF_INET6 {
		c.set(unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, 0)
	}
	sharesPort := b.SharesPort && !s.Connecting // A real handshake must not leave from a wrong port.
	switch {
	case !sharesPort:
		s.bind(c, b, family)
	case !b.isVacated:
		s.bindAddress(c, family)
	}
	if s.Connecting {
		c.leaveRepair(unix.TCP_REPAIR_OFF_NO_WP, s.Options)
	} else {
		// Both are read by connect, and never again.
		c.set(unix.SOL_TCP, unix.TCP_MAXSEG, int(min(s.MSS, math.MaxInt16)))
		if sized {
			c.set(unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, s.Options.ReceiveBuffer/2) // the kernel doubles it
		}
	}
	if sharesPort {
		s.connectSharing(c, b, family)
	} else {
		s.connect(c, family)
	}
}

func (s *Socket) bind(c *calls, b Blank, family int) {
	c.do("bind", func() error {
		err := unix.Bind(c.fd, sockaddr(s.Local, family))
		if b.isVacated && errors.Is(err, unix.EINVAL) { // It has kept its port.
			return nil
		}
		return err
	})
}

func (s *Socket) connect(c *calls, family int) {
	c.do("connect", func() error {
		if err := unix.Connect(c.fd, sockaddr(s.Remote, family)); !errors.Is(err, unix.EINPROGRESS) {
			return err
		}
		return nil
	})
}

func (s *Socket) setHandshake(c *calls) {
	c.set(unix.SOL_TCP, unix.TCP_MAXSEG, 0) // The program would otherwise see it, once the connection has ended.
	options := append(make([]unix.TCPRepairOpt, 0, 4),
		unix.TCPRepairOpt{Code: optionWindowScale, Val: uint32(s.SendScale) | uint32(s.ReceiveScale)<<16},
		unix.TCPRepairOpt{Code: optionMSS, Val: uint32(s.MSS)}, // TCP_MAXSEG takes only half of its range.
	)
	if s.SACK {
		options = append(options, unix.TCPRepairOpt{Code: optionSACK})
	}
	if s.Timestamps {
		options = append(options, unix.TCPRepairOpt{Code: optionTimestamps})
		c.set(unix.SOL_TCP, unix.TCP_TIMESTAMP, int(s.Clock+2)) // its lowest bit is a flag, so it was rounded down
	}
	c.setBytes(unix.SOL_TCP, unix.TCP_REPAIR_OPTIONS, unsafe.Pointer(&options[0]), uintptr(len(options))*unsafe.Sizeof(options[0]))
}

// fill restores the queues, the windows and the closing, and ends repair mode.
func (s *Socket) fill(c *calls, give func([]byte) error, peerHasGone bool) {
	const roomy = math.MaxInt32 / 4
	if len(s.Unread) > 0 {
		c.set(unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, roomy)
		c.choose(receiveQueue)
		c.write(s.Unread)
		c.choose(sendQueue)
	}
	if len(s.Unacked) > 0 {
		c.set(unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, roomy)
	}
	next, w := s.ReceiveSeq+uint32(len(s.Unread)), s.Window
	w.MaxSend = max(w.MaxSend, w.Send) // A socket in use may have been read between the changes of the two.
	owesAck := w.ReceiveFrom != next
	if segment.Before(next, w.ReceiveFrom) { // it has acknowledged a FIN that has yet to be given
		w.ReceiveFrom, w.Receive = next, w.Receive+1
	}
	if segment.Before(next, w.UpdateSeq) {
		w.UpdateSeq = next
	}
	c.setBytes(unix.SOL_TCP, unix.TCP_REPAIR_WINDOW, unsafe.Pointer(&w), unsafe.Sizeof(w))
	fromPeer := func(flags segment.Flags, acked uint32) {
		h := segment.Header{From: s.Remote, To: s.Local, Flags: flags, Seq: next, Ack: s.SendSeq + acked, Window: uint16(min(w.Send>>s.SendScale, math.MaxUint16))}
		c.do("give a packet", func() error { return give(h.Build().Packet) })
	}
	shutdown := func() { c.do("shutdown", func() error { return unix.Shutdown(c.fd, unix.SHUT_WR) }) }

	// The peer may acknowledge all that was sent, and a socket ignores an acknowledgement of more than it has sent.
	sent := min(int(s.Sent), len(s.Unacked))
	finSent := s.Closed && int(s.Sent) > sent
	if finSent && !s.PeerClosed && sent > 0 && sent < s.smallSegment() {
		c.writeForFIN(s.Unacked[:sent], s.Options)
	} else {
		c.write(s.Unacked[:sent])
	}
	switch {
	case !s.PeerClosed || s.Finished:
	case peerHasGone:
		c.deafToResets(func() { // The repeat has it acknowledge the FIN now, and not some 40 ms later.
			fromPeer(segment.FIN|segment.ACK, 0)
			fromPeer(segment.FIN|segment.ACK, 0)
		})
	default:
		fromPeer(segment.FIN|segment.ACK, 0)
	}
	if finSent {
		shutdown()
	}
	if owesAck && !s.Reset {
		c.leaveRepair(unix.TCP_REPAIR_OFF, s.Options) // whose window probe makes the agent send one
	} else {
		c.leaveRepair(unix.TCP_REPAIR_OFF_NO_WP, s.Options)
	}
	c.writeUnsent(s.Unacked[sent:])
	switch {
	case s.Reset:
		fromPeer(segment.RST, 0)
	case s.Finished && s.PeerClosed:
		fromPeer(segment.FIN|segment.ACK, s.Sent)
	case s.Finished:
		fromPeer(segment.ACK, s.Sent)
	case s.Closed && !finSent:
		shutdown()
	}
}

// smallSegment returns a size below which data fits one segment on any path.
func (s *Socket) smallSegment() int {
	const leastPayload, mostOptions = 1220, 40
	return min(int(s.MSS), leastPayload) - mostOptions
}

// writeForFIN queues a short request so that the FIN which follows joins its segment. A peer that has only a SYN cookie resets a
// connection whose FIN is sent again by itself. Repair mode would mark the data as sent at once, and nothing joins it then.
func (c *calls) writeForFIN(data []byte, o *Options) {
	c.leaveRepair(unix.TCP_REPAIR_OFF_NO_WP, o)
	c.writeWith(data, unix.MSG_MORE)
	c.set(unix.SOL_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_ON)
	c.choose(sendQueue)
}

// writeUnsent lifts TCP_NOTSENT_LOWAT and its sysctl meanwhile. The source may have passed that mark by a whole segment.
func (c *calls) writeUnsent(data []byte) {
	if len(data) == 0 {
		return
	}
	mark := c.get(unix.SOL_TCP, unix.TCP_NOTSENT_LOWAT)
	c.set(unix.SOL_TCP, unix.TCP_NOTSENT_LOWAT, math.MaxInt32)
	c.write(data)
	c.set(unix.SOL_TCP, unix.TCP_NOTSENT_LOWAT, mark)
}

// deafToResets gives the socket a filter that drops them while f runs.
func (c *calls) deafToResets(f func()) {
	const flagsOffset = 13
	code := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: flagsOffset},
		{Code: unix.BPF_JMP | unix.BPF_JSET, K: uint32(segment.RST), Jf: 1},
		{Code: unix.BPF_RET, K: 0},
		{Code: unix.BPF_RET, K: math.MaxUint32},
	}
	c.do("attach a filter", func() error {
		return unix.SetsockoptSockFprog(c.fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(code)), Filter: &code[0]})
	})
	f()
	c.set(unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
}

func (s *Socket) setBuffers(c *calls) {
	c.set(unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, s.Options.SendBuffer/2)
	c.set(unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, s.Options.ReceiveBuffer/2)
	c.set(unix.SOL_SOCKET, unix.SO_BUF_LOCK, s.Options.BufferLocks)
}

func (s *Socket) setOptions(c *calls) {
	o := s.Options
	if o == nil {
		return
	}
	if o.NoDelay {
		c.set(unix.SOL_TCP, unix.TCP_NODELAY, 1)
	}
	if o.UserTimeout != 0 {
		c.set(unix.SOL_TCP, unix.TCP_USER_TIMEOUT, o.UserTimeout)
	}
	if o.KeepAlive != [3]int{} {
		for i, option := range keepAliveOptions {
			c.set(unix.SOL_TCP, option, o.KeepAlive[i])
		}
		c.set(unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1)
	}
}

// sendToSelf needs the namespace's loopback device to be up. The socket keeps the route that the packet took for as
// long as it lives, and one to the task's own address would keep the task's device from being deleted.
func sendToSelf(packet []byte) error {
	family, loopback := unix.AF_INET6, netip.IPv6Loopback()
	if s, _ := segment.Parse(packet); s.To().Addr().Is4In6() {
		family, loopback, packet = unix.AF_INET, netip.MustParseAddr("::ffff:127.0.0.1"), asIPv4(s)
	}
	raw, err := unix.Socket(family, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.IPPROTO_RAW)
	if err != nil {
		return err
	}
	return errors.Join(unix.Sendto(raw, packet, 0, sockaddr(netip.AddrPortFrom(loopback, 0), family)), unix.Close(raw))
}

// asIPv4 takes a segment between mapped addresses, whose prefixes add nothing to TCP's checksum. The kernel fills in the new
// header's length and checksum.
func asIPv4(s segment.Segment) []byte {
	const versionAndSize, hops, oldSize = 0x45, 64, 40
	from, to := s.From().Addr().As4(), s.To().Addr().As4()
	return slices.Concat([]byte{0: versionAndSize, 8: hops, 9: unix.IPPROTO_TCP, 11: 0}, from[:], to[:], s.Packet[oldSize:])
}
