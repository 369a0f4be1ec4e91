package main

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// From linux/tcp.h.
const (
	noQueue, receiveQueue, sendQueue = 0, 1, 2

	optionMSS, optionWindowScale, optionSACK, optionTimestamps = 2, 3, 4, 8
	hasTimestamps, hasSACK, hasWindowScale                     = 1, 2, 4

	stateEstablished = 1
)

// initialWindow segments can always be sent at once.
const initialWindow = 8

// socketState is an established connection.
type socketState struct {
	Local, Remote netip.AddrPort

	Unacked uint32 // the sequence number of Sent[0]
	Next    uint32 // the next that the peer is to send

	Sent, Unsent, Unread []byte

	Options                   []unix.TCPRepairOpt
	MSS, Timestamp            int
	SendBuffer, ReceiveBuffer int
	Window                    [5]uint32 // struct tcp_repair_window
}

// socket makes calls until one fails.
type socket struct {
	fd  int
	err error
}

func with(conn *net.TCPConn, f func(*socket)) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	var s socket
	err = raw.Control(func(fd uintptr) {
		s.fd = int(fd)
		f(&s)
	})
	return errors.Join(err, s.err)
}

func (s *socket) do(what string, f func() error) {
	if s.err == nil {
		s.err = os.NewSyscallError(what, f())
	}
}

func (s *socket) set(level, option, value int) {
	s.do(fmt.Sprint("set option ", option), func() error { return unix.SetsockoptInt(s.fd, level, option, value) })
}

func (s *socket) get(level, option int) (value int) {
	s.do(fmt.Sprint("get option ", option), func() (err error) {
		value, err = unix.GetsockoptInt(s.fd, level, option)
		return err
	})
	return value
}

func (s *socket) getStruct(option int, into unsafe.Pointer, size uint32) {
	s.do(fmt.Sprint("get option ", option), func() error {
		_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(s.fd), unix.SOL_TCP, uintptr(option), uintptr(into), uintptr(unsafe.Pointer(&size)), 0)
		if errno != 0 {
			return errno
		}
		return nil
	})
}

func (s *socket) length(request uint) (n int) {
	s.do("ioctl", func() (err error) {
		length, err := unix.IoctlGetUint32(s.fd, request)
		n = int(length)
		return err
	})
	return n
}

// peek returns a queue's bytes, and the sequence number that follows them.
func (s *socket) peek(queue, length int) (data []byte, end uint32) {
	s.set(unix.SOL_TCP, unix.TCP_REPAIR_QUEUE, queue)
	end, data = uint32(s.get(unix.SOL_TCP, unix.TCP_QUEUE_SEQ)), make([]byte, length+1<<16)
	if length > 0 {
		s.do("peek", func() error {
			// The send queue starts with a whole segment, though part of it may have been acknowledged.
			n, _, err := unix.Recvfrom(s.fd, data, unix.MSG_PEEK|unix.MSG_DONTWAIT)
			if err == nil && n < length {
				return fmt.Errorf("got %d bytes of %d", n, length)
			} else if err == nil {
				data = data[n-length:]
			}
			return err
		})
	}
	s.set(unix.SOL_TCP, unix.TCP_REPAIR_QUEUE, noQueue)
	return data[:length], end
}

// dump reads a connection's state, and leaves it in repair mode, where closing it sends nothing.
func dump(conn *net.TCPConn) (state socketState, err error) {
	state.Local, state.Remote = conn.LocalAddr().(*net.TCPAddr).AddrPort(), conn.RemoteAddr().(*net.TCPAddr).AddrPort()
	err = with(conn, func(s *socket) {
		var info struct{ state, _, _, _, _, options, scales, _ uint8 }
		if s.getStruct(unix.TCP_INFO, unsafe.Pointer(&info), 8); s.err == nil && info.state != stateEstablished {
			s.err = errors.New("it is closing; move the task again in a moment")
		}
		s.set(unix.SOL_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_ON)
		state.MSS, state.Timestamp = s.get(unix.SOL_TCP, unix.TCP_MAXSEG), s.get(unix.SOL_TCP, unix.TCP_TIMESTAMP)
		state.Options = []unix.TCPRepairOpt{{Code: optionMSS, Val: uint32(state.MSS)}}
		if info.options&hasWindowScale != 0 {
			state.Options = append(state.Options, unix.TCPRepairOpt{Code: optionWindowScale, Val: uint32(info.scales&15) | uint32(info.scales>>4)<<16})
		}
		if info.options&hasSACK != 0 {
			state.Options = append(state.Options, unix.TCPRepairOpt{Code: optionSACK})
		}
		if info.options&hasTimestamps != 0 {
			state.Options = append(state.Options, unix.TCPRepairOpt{Code: optionTimestamps})
		}
		state.SendBuffer, state.ReceiveBuffer = s.get(unix.SOL_SOCKET, unix.SO_SNDBUF), s.get(unix.SOL_SOCKET, unix.SO_RCVBUF)
		s.getStruct(unix.TCP_REPAIR_WINDOW, unsafe.Pointer(&state.Window), uint32(unsafe.Sizeof(state.Window)))

		state.Unread, state.Next = s.peek(receiveQueue, s.length(unix.SIOCINQ))
		queued, unsent := s.length(unix.SIOCOUTQ), s.length(unix.SIOCOUTQNSD)
		data, end := s.peek(sendQueue, queued)
		if s.err == nil {
			state.Sent, state.Unsent, state.Unacked = data[:queued-unsent], data[queued-unsent:], end-uint32(queued)
		}
	})
	return state, err
}

func sockaddr(a netip.AddrPort) unix.Sockaddr {
	return &unix.SockaddrInet6{Addr: a.Addr().As16(), Port: int(a.Port())}
}

// rebuild makes a connection in repair mode, without a handshake. It returns what must be written to it first.
func rebuild(state socketState) (conn *net.TCPConn, unsent []byte, err error) {
	fd, err := unix.Socket(unix.AF_INET6, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.IPPROTO_TCP)
	if err != nil {
		return nil, nil, err
	}
	file := os.NewFile(uintptr(fd), "tcp")
	defer func() { _ = file.Close() }()

	// What the old socket sent after the freeze never left its machine, and a new socket, which has measured
	// no round trip, would wait seconds to resend it. A little can simply be sent again at once. More must
	// count as sent, because the peer may acknowledge all of it. It then starts with one byte that the peer
	// already has, so that the very first acknowledgement is a measurement.
	sent, unsent := state.Sent, state.Unsent
	if len(sent) <= initialWindow*state.MSS {
		sent, unsent = nil, append(sent, unsent...)
	} else {
		state.Unacked--
	}

	s := &socket{fd: fd}
	s.set(unix.SOL_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_ON)
	s.set(unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, max(state.SendBuffer/2, len(state.Sent))) // the kernel doubles both
	s.set(unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, state.ReceiveBuffer/2)
	s.set(unix.SOL_TCP, unix.TCP_REPAIR_QUEUE, receiveQueue)
	s.set(unix.SOL_TCP, unix.TCP_QUEUE_SEQ, int(int32(state.Next)))
	s.set(unix.SOL_TCP, unix.TCP_REPAIR_QUEUE, sendQueue)
	s.set(unix.SOL_TCP, unix.TCP_QUEUE_SEQ, int(int32(state.Unacked)))
	s.do("bind", func() error { return unix.Bind(fd, sockaddr(state.Local)) })
	s.do("connect", func() error { return unix.Connect(fd, sockaddr(state.Remote)) })
	s.do("set options", func() error {
		return unix.SetsockoptTCPRepairOpt(fd, unix.SOL_TCP, unix.TCP_REPAIR_OPTIONS, state.Options)
	})
	s.set(unix.SOL_TCP, unix.TCP_TIMESTAMP, state.Timestamp)
	window := unsafe.String((*byte)(unsafe.Pointer(&state.Window)), unsafe.Sizeof(state.Window))
	s.do("set the window", func() error { return unix.SetsockoptString(fd, unix.SOL_TCP, unix.TCP_REPAIR_WINDOW, window) })

	if len(sent) > 0 {
		// This byte really goes. The window probe that ends repair mode would draw an acknowledgement too,
		// but the peer answers only two of those a second.
		s.set(unix.SOL_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_OFF_NO_WP)
		s.do("write", func() error { return unix.Send(fd, []byte{0}, unix.MSG_EOR) })
		s.set(unix.SOL_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_ON)
		s.set(unix.SOL_TCP, unix.TCP_REPAIR_QUEUE, sendQueue)
	}
	for len(sent) > 0 && s.err == nil {
		s.do("write", func() error {
			n, err := unix.Write(fd, sent)
			sent = sent[max(n, 0):]
			return err
		})
	}
	s.set(unix.SOL_TCP, unix.TCP_REPAIR_QUEUE, noQueue)
	if s.err != nil {
		return nil, nil, s.err
	}
	c, err := net.FileConn(file)
	if err != nil {
		return nil, nil, err
	}
	return c.(*net.TCPConn), unsent, nil
}

// reopen ends repair mode, and writes as much as fits before the peer's acknowledgements are let in.
func reopen(conn *net.TCPConn, data []byte) (sent int, err error) {
	err = with(conn, func(s *socket) {
		if s.set(unix.SOL_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_OFF); s.err == nil && len(data) > 0 {
			n, _ := unix.Write(s.fd, data) // the session meets any error again
			sent = max(n, 0)
		}
	})
	return sent, err
}
