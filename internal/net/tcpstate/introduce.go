package tcpstate

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/ipv4"
	"perch.example/perch/internal/net/segment"
)

// A restored socket has measured no round trip, so its first timeout is 3 s, unless its kernel remembers one to the
// same peer. A kernel learns that only from a connection that ends in good order. So the target plays one with its own
// kernel for each of the task's peers before the sockets are restored, and their timeouts start at the usual 200 ms.
const (
	// maxPeers is the number of slots in a large machine's table of round trips.
	maxPeers = 1 << 14
	// introPort is the peer's, which hears nothing of these connections.
	introPort = 9
	// introBatch keeps their round trips short, and their descriptors few.
	introBatch = 32
	// The replies to manyPeers, and their sockets' repeats, can overflow a device of the usual length after a long freeze.
	manyPeers = 256
)

// Peers are the addresses with which a task has connections.
type Peers []netip.Addr

// Append appends their encoding.
func (p Peers) Append(b []byte) []byte {
	b = binary.BigEndian.AppendUint16(b, uint16(len(p)))
	for _, peer := range p {
		b = appendAddr(b, peer)
	}
	return b
}

// ReadPeers reads what Append wrote, and no more.
func ReadPeers(r io.Reader) (Peers, error) {
	var count uint16
	if err := binary.Read(r, binary.BigEndian, &count); err != nil {
		return nil, err
	}
	raw, p := make([]byte, 16*int(count)), make(Peers, count)
	_, err := io.ReadFull(r, raw)
	for i := range p {
		p[i] = netip.AddrFrom16([16]byte(raw[16*i:]))
	}
	return p, err
}

// A roster collects a task's peers, from the start of a move until its end. A nil one is for any other time.
type roster struct {
	known  map[netip.Addr]bool
	untold Peers
}

func (r *roster) note(peer netip.Addr) {
	if r != nil && peer.IsValid() && !r.known[peer] && len(r.known) < maxPeers {
		put(&r.known, peer, true)
		r.untold = append(r.untold, peer)
	}
}

// NewPeers returns the peers that Prepare found, and at a later call those that the task has gained since.
func (w *Watch) NewPeers() (peers Peers) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.roster != nil {
		peers, w.roster.untold = w.roster.untold, nil
	}
	return peers
}

// Introduce gives a kernel a round trip to each peer, and room in its device if they are many. That device must be paused, and Unpack must follow.
func (w *Watch) Introduce(peers Peers) error {
	s := w.still()
	if s.kernel == nil || len(peers) == 0 {
		return nil
	}
	if len(peers) >= manyPeers {
		// The queue stays long, since Linux drops what is sent while its length changes. No socket has been restored yet.
		_ = s.kernel.Stretch(true) // the move may get through without
	}
	s.check(s.kernel.Inside(func() error {
		for batch := range slices.Chunk(peers, introBatch) {
			err := s.introduce(batch, mapped)
			if stack := s.kernel.IPv4(); err == nil && stack != nil && stack.Used() { // whose round trips the kernel keeps apart
				shown := slices.DeleteFunc(slices.Clone(batch), func(peer netip.Addr) bool { return !ipv4.Range.Contains(stack.Shown(peer)) })
				err = s.introduce(shown, func(a netip.Addr) netip.Addr { return mapped(stack.Shown(a)) })
			}
			if err != nil {
				return err
			}
		}
		return nil
	}))
	w.mu.Lock()
	defer w.mu.Unlock()
	w.early = append(w.early, s.packets()...)
	return s.err
}

// introduce runs in the namespace. The peer closes first, so nothing is left in TIME_WAIT.
func (s *still) introduce(peers Peers, as ipv4.Mapper) error {
	sockets := map[flow]int{}
	defer func() {
		s.drain(0)
		for f, fd := range sockets {
			_ = unix.Close(fd) // a socket's close cannot fail
			delete(s.segments, f)
		}
	}()
	for _, peer := range peers {
		f, fd, err := dial(as(s.self.Addr()), as(peer))
		if err != nil {
			return err
		}
		f.peer = peer
		sockets[f] = fd
	}
	for f, fd := range sockets {
		for deadline := time.Now().Add(answerPatience); len(s.segments[f]) == 0; s.drain(time.Until(deadline)) {
			if time.Now().After(deadline) && !s.drain(0) || s.err != nil {
				return fmt.Errorf("a SYN for %v did not reach the device", f.peer)
			}
		}
		next := s.segments[f][0].Seq() + 1
		s.give(f.toward(s.self, segment.SYN|segment.ACK, 0, next).Build())
		s.give(f.toward(s.self, segment.FIN|segment.ACK, 1, next).Build())
		s.check(os.NewSyscallError("shutdown", unix.Shutdown(fd, unix.SHUT_WR)))
		s.give(f.toward(s.self, segment.ACK, 2, next+1).Build())
	}
	return s.err
}

func dial(self, peer netip.Addr) (f flow, fd int, err error) {
	if fd, err = unix.Socket(unix.AF_INET6, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.IPPROTO_TCP); err != nil {
		return f, -1, os.NewSyscallError("socket", err)
	}
	var local unix.Sockaddr
	if addr.IsOutside(peer) { // or another interface's default route might take it
		err = unix.Bind(fd, &unix.SockaddrInet6{Addr: self.As16()})
	}
	if err == nil {
		err = unix.Connect(fd, &unix.SockaddrInet6{Addr: peer.As16(), Port: introPort})
	}
	if errors.Is(err, unix.EINPROGRESS) {
		local, err = unix.Getsockname(fd)
	}
	if at, ok := local.(*unix.SockaddrInet6); ok {
		return flow{peer, uint16(at.Port), introPort}, fd, nil
	}
	return f, -1, errors.Join(fmt.Errorf("connect to %v: %w", peer, err), unix.Close(fd))
}
