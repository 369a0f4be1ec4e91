package main

import (
	"bytes"
	"context"
	"net/netip"
	"syscall"
	"time"
)

// A queue is a pipe or a pair of sockets, with what has been written and not read.
type queue struct {
	in, out int
	unread  [][]byte
}

var (
	background = context.Background()
	keeper     string
)

func queueing(messages bool, open func() (in, out int)) func(*place) {
	var q *queue
	return func(*place) {
		if q == nil {
			q = new(queue)
			q.in, q.out = open()
			must(syscall.SetNonblock(q.in, true))
			must(syscall.SetNonblock(q.out, true))
		}
		if len(q.unread) < 12 && rng.Intn(2) == 0 {
			data := noise(1 + rng.Intn(3000))
			if n, err := syscall.Write(q.in, data); err != syscall.EAGAIN {
				q.unread = append(q.unread, data[:get(n, err)])
			}
		} else if len(q.unread) > 0 {
			q.read(messages)
		} else if rng.Intn(4) == 0 {
			if must(syscall.Close(q.in)); q.out != q.in {
				must(syscall.Close(q.out))
			}
			q = nil
		}
	}
}

func (q *queue) read(messages bool) {
	want, has := q.unread[0], []byte(nil)
	for tries := 0; len(has) < len(want) && (has == nil || !messages) && tries < 10_000; tries++ {
		buf := make([]byte, page)
		if !messages {
			buf = buf[:len(want)-len(has)]
		}
		if n, err := syscall.Read(q.out, buf); err == syscall.EAGAIN {
			time.Sleep(time.Millisecond)
		} else {
			has = append(has, buf[:get(n, err)]...)
		}
	}
	if q.unread = q.unread[1:]; !bytes.Equal(has, want) {
		fail("it read %s", difference(has, want))
	}
}

func pair(kind int) func() (int, int) {
	return func() (int, int) {
		fds := get(syscall.Socketpair(syscall.AF_UNIX, kind, 0))
		return fds[0], fds[1]
	}
}

func connected(kind int, to syscall.Sockaddr) int {
	fd := get(syscall.Socket(syscall.AF_INET6, kind, 0))
	err := syscall.Connect(fd, to)
	for err == syscall.EINTR || err == syscall.EALREADY {
		err = syscall.Connect(fd, to)
	}
	if err != syscall.EISCONN {
		must(err)
	}
	_ = syscall.SetsockoptInt(fd, syscall.IPPROTO_TCP, syscall.TCP_NODELAY, 1)
	return fd
}

func loopback(kind int) func() (int, int) {
	return func() (int, int) {
		fd := get(syscall.Socket(syscall.AF_INET6, kind, 0))
		must(syscall.Bind(fd, &syscall.SockaddrInet6{Addr: netip.IPv6Loopback().As16()}))
		if kind == syscall.SOCK_DGRAM {
			return connected(kind, get(syscall.Getsockname(fd))), fd
		}
		defer syscall.Close(fd)
		must(syscall.Listen(fd, 1))
		in := connected(kind, get(syscall.Getsockname(fd)))
		out, _, err := syscall.Accept(fd)
		return in, get(out, err)
	}
}

var socketOperations = []operation{
	{"pipe", 2, queueing(false, func() (int, int) {
		var fds [2]int
		must(syscall.Pipe(fds[:]))
		return fds[1], fds[0]
	})},
	{"unix-stream", 2, queueing(false, pair(syscall.SOCK_STREAM))},
	{"unix-datagram", 2, queueing(true, pair(syscall.SOCK_DGRAM))},
	{"unix-packet", 2, queueing(true, pair(syscall.SOCK_SEQPACKET))},
	{"loopback-tcp", 2, queueing(false, loopback(syscall.SOCK_STREAM))},
	{"loopback-udp", 2, queueing(true, loopback(syscall.SOCK_DGRAM))},
	{"tcp", 2, queueing(false, func() (int, int) {
		fd := connected(syscall.SOCK_STREAM, &syscall.SockaddrInet6{Port: 9, Addr: netip.MustParseAddr(keeper).As16()})
		return fd, fd
	})},
}
