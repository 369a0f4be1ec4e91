package tcprepair

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A mark changes whenever a connection does.
type mark struct {
	state                   uint8
	in, out, unsent, unread uint32
}

func (c *calls) mark() (m mark, info unix.TCPInfo) {
	c.getBytes(unix.SOL_TCP, unix.TCP_INFO, unsafe.Pointer(&info), unix.SizeofTCPInfo)
	return mark{info.State, info.Segs_in, info.Segs_out, info.Notsent_bytes, c.length(unix.SIOCINQ)}, info
}

// Current reports whether the socket that s was dumped from has neither sent, received, been read nor been written
// since. That costs a tenth of a dump. So a mover may carry idle connections before the freeze, and check them in it.
func (s *Socket) Current(fd int) bool {
	c := calls{fd: fd}
	now, _ := c.mark()
	return c.err == nil && now == s.mark
}

// Dump reads a connection's state, and leaves it working. Nothing else may use the descriptor meanwhile. If a packet
// arrives during the call, which none does in a frozen task, it fails or the result is not [Socket.Current].
func Dump(fd int) (s Socket, err error) {
	c := &calls{fd: fd}
	var info unix.TCPInfo
	s.mark, info = c.mark()
	s.Local, s.Remote = c.ends()
	s.Options = c.options()
	if c.checkNoUrgent(s.mark.unread); c.err != nil {
		return s, c.err
	}
	s.setState(c, info.State)
	s.SACK, s.Timestamps = info.Options&hasSACK != 0, info.Options&hasTimestamps != 0
	if scales := (*[8]byte)(unsafe.Pointer(&info))[6]; info.Options&hasWindowScale != 0 { // unix.TCPInfo omits them
		s.SendScale, s.ReceiveScale = scales&15, scales>>4
	}
	s.Interactive = c.get(unix.SOL_TCP, unix.TCP_QUICKACK) == 0
	c.set(unix.SOL_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_ON)
	s.MSS, s.Clock = uint16(c.get(unix.SOL_TCP, unix.TCP_MAXSEG)), flagClock(uint32(c.get(unix.SOL_TCP, unix.TCP_TIMESTAMP)), info.Options)
	c.getBytes(unix.SOL_TCP, unix.TCP_REPAIR_WINDOW, unsafe.Pointer(&s.Window), uint32(unsafe.Sizeof(s.Window)))
	s.readQueues(c, &info)

	after := calls{fd: fd}
	after.leaveRepair(unix.TCP_REPAIR_OFF_NO_WP, s.Options)
	return s, cmp.Or(c.err, after.err)
}

func (c *calls) leaveRepair(how int, o *Options) {
	if c.set(unix.SOL_TCP, unix.TCP_REPAIR, how); o == nil || o.ReuseAddress { // which that has cleared
		c.set(unix.SOL_SOCKET, unix.SO_REUSEADDR, 1)
	}
}

func (c *calls) ends() (local, remote netip.AddrPort) {
	size, at, length := unix.SizeofSockaddrInet6, 8, 16 // of a sockaddr, and of the address in it
	c.do("getsockname", func() error {
		name, err := unix.Getsockname(c.fd)
		switch a := name.(type) {
		case *unix.SockaddrInet6:
			local = netip.AddrPortFrom(mapped(a.Addr[:]), uint16(a.Port))
		case *unix.SockaddrInet4:
			local, size, at, length = netip.AddrPortFrom(mapped(a.Addr[:]), uint16(a.Port)), unix.SizeofSockaddrInet4, 4, 4
		default:
			return cmp.Or(err, errors.New("the socket is not an Internet one"))
		}
		return nil
	})
	// Unlike getpeername, this answers before the handshake and after the close.
	var peer [unix.SizeofSockaddrInet6]byte
	c.getBytes(unix.SOL_SOCKET, unix.SO_PEERNAME, unsafe.Pointer(&peer), uint32(size))
	return local, netip.AddrPortFrom(mapped(peer[at:at+length]), uint16(peer[2])<<8|uint16(peer[3]))
}

// mapped returns an address of either length as IPv6.
func mapped(ip []byte) netip.Addr {
	a, _ := netip.AddrFromSlice(ip)
	return netip.AddrFrom16(a.As16())
}

func (c *calls) congestion() string {
	var name [16]byte
	c.getBytes(unix.SOL_TCP, unix.TCP_CONGESTION, unsafe.Pointer(&name), uint32(len(name)))
	return unix.ByteSliceToString(name[:])
}

func (c *calls) options() *Options {
	o := &Options{
		Congestion: c.congestion(),
		NoDelay:    c.get(unix.SOL_TCP, unix.TCP_NODELAY) != 0, ReuseAddress: c.get(unix.SOL_SOCKET, unix.SO_REUSEADDR) != 0,
		SendBuffer: c.get(unix.SOL_SOCKET, unix.SO_SNDBUF), ReceiveBuffer: c.get(unix.SOL_SOCKET, unix.SO_RCVBUF),
		BufferLocks: c.get(unix.SOL_SOCKET, unix.SO_BUF_LOCK), UserTimeout: c.get(unix.SOL_TCP, unix.TCP_USER_TIMEOUT),
	}
	if c.get(unix.SOL_SOCKET, unix.SO_KEEPALIVE) != 0 {
		for i, option := range keepAliveOptions {
			o.KeepAlive[i] = c.get(unix.SOL_TCP, option)
		}
	}
	return o
}

func (s *Socket) setState(c *calls, state uint8) {
	switch state {
	case unix.BPF_TCP_ESTABLISHED:
	case unix.BPF_TCP_SYN_SENT:
		s.Connecting = true
	case unix.BPF_TCP_CLOSE_WAIT:
		s.PeerClosed = true
	case unix.BPF_TCP_FIN_WAIT1:
		s.Closed = true
	case unix.BPF_TCP_FIN_WAIT2:
		s.Closed, s.Finished = true, true
	case unix.BPF_TCP_LAST_ACK, unix.BPF_TCP_CLOSING:
		s.Closed, s.PeerClosed = true, true
	case unix.BPF_TCP_CLOSE:
		if s.Reset = c.failed(); !s.Reset {
			s.Closed, s.Finished, s.PeerClosed = true, true, true
		}
	default:
		c.err = fmt.Errorf("a socket in state %d cannot be carried", state)
	}
}

func (s *Socket) readQueues(c *calls, info *unix.TCPInfo) {
	queued, unsent, fin := uint32(0), info.Notsent_bytes, uint32(number(s.Closed))
	if info.Unacked+unsent+fin > 0 {
		queued = c.length(unix.SIOCOUTQ)
	}
	switch {
	case s.Connecting: // the SYN is all that there is
		_, end := c.peek(sendQueue, 0)
		s.SendSeq = end - 1
		return
	case s.Finished || s.Reset:
		queued, unsent = fin, 0
	case queued < max(unsent, fin):
		c.err = cmp.Or(c.err, errors.New("the connection changed during the dump"))
		return
	}
	var end uint32
	s.Unacked, end = c.peek(sendQueue, queued-fin)
	s.SendSeq, s.Sent = end-queued, queued-unsent
	s.Unread, end = c.peek(receiveQueue, s.mark.unread)
	s.ReceiveSeq = end - s.mark.unread - uint32(number(s.PeerClosed))
}

// peek returns a queue's bytes, and the sequence number that follows it.
func (c *calls) peek(queue int, length uint32) (data []byte, end uint32) {
	if length > 0 && c.err == nil {
		// The send queue starts with a whole segment, though part of it may have been acknowledged.
		data = make([]byte, length+uint32(number(queue == sendQueue))<<16)
	}
	// While the send queue is chosen, what a timer sends is only marked as sent. So that is brief.
	c.choose(queue)
	end = uint32(c.get(unix.SOL_TCP, unix.TCP_QUEUE_SEQ))
	if data != nil {
		c.do("peek", func() error {
			n, _, err := unix.Recvfrom(c.fd, data, unix.MSG_PEEK|unix.MSG_DONTWAIT)
			if err == nil && n < int(length) {
				return fmt.Errorf("got %d bytes of %d", n, length)
			} else if err == nil {
				data = data[n-int(length) : n]
			}
			return err
		})
	}
	return data, end
}

// Drop closes a socket without a packet to its peer, and leaves nothing of it in the kernel.
func Drop(fd int) error {
	c := calls{fd: fd}
	c.set(unix.SOL_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_ON)
	return errors.Join(unix.Close(fd), c.err)
}

// flagClock makes the lowest bit say whether timestamps count microseconds, as a newer kernel will read it. An older
// one gives a plain clock.
func flagClock(clock uint32, options uint8) uint32 {
	if options&hasMicroseconds != 0 {
		return clock | 1
	}
	return clock &^ 1
}
