package transport

import (
	"errors"
	"fmt"
	"io"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// Spreader is a Network that can spread one address's datagrams over several sockets, so that several
// cores can serve it. Datagrams from one sender all arrive on the same socket.
type Spreader interface {
	ListenPackets(l addr.Locator, sockets int) ([]PacketConn, error)
}

// ListenPackets implements Spreader with SO_REUSEPORT.
func (osNetwork) ListenPackets(l addr.Locator, sockets int) ([]PacketConn, error) {
	shared, err := openShared(l, max(sockets, 1), bySender(max(sockets, 1)))
	if err != nil {
		return nil, err
	}
	conns := make([]PacketConn, len(shared))
	for i, s := range shared {
		if conns[i], err = watchSocket(s); err != nil {
			return nil, errors.Join(err, closeAll(conns[:i]), closeAll(shared[i:]))
		}
	}
	return conns, nil
}

// openShared binds sockets to one address, among which a program chooses.
func openShared(l addr.Locator, n int, program []bpf.Instruction) ([]*Socket, error) {
	// Sharing would let a second process of the same user take part of the traffic with no error, so
	// the first socket binds without it.
	first, err := OpenSocket(l)
	if err != nil {
		return nil, err
	}
	sockets := []*Socket{first}
	if n == 1 {
		return sockets, nil
	}
	if err := unix.SetsockoptInt(first.fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1); err != nil {
		return nil, errors.Join(fmt.Errorf("share udp %v: %w", l, err), first.Close())
	}
	for range n - 1 {
		s, err := openSocket(l, option{unix.SOL_SOCKET, unix.SO_REUSEPORT, 1})
		if err != nil {
			return nil, errors.Join(err, closeAll(sockets))
		}
		sockets = append(sockets, s)
	}
	if err := sockets[0].steer(program); err != nil {
		return nil, errors.Join(err, closeAll(sockets))
	}
	return sockets, nil
}

func closeAll[C io.Closer](all []C) (err error) {
	for _, c := range all {
		err = errors.Join(err, c.Close())
	}
	return err
}

// bySender picks a socket by the sender that a datagram names, not by its source port. So a replay from any port
// meets the filter that saw the original.
func bySender(sockets int) []bpf.Instruction {
	return []bpf.Instruction{
		bpf.LoadAbsolute{Off: wire.SaltAt - 4, Size: 4}, // the end of its address, and its port
		bpf.ALUOpConstant{Op: bpf.ALUOpMul, Val: 0x9e3779b1},
		bpf.ALUOpConstant{Op: bpf.ALUOpShiftRight, Val: 16},
		bpf.ALUOpConstant{Op: bpf.ALUOpMod, Val: uint32(sockets)},
		bpf.RetA{},
	}
}

// steer gives the sockets that share an address a program, which reads a datagram and returns the index of the
// socket for it, in the order that they were bound.
func (s *Socket) steer(program []bpf.Instruction) error {
	code, err := bpf.Assemble(program)
	if err != nil {
		return err
	}
	filter := make([]unix.SockFilter, len(code))
	for i, c := range code {
		filter[i] = unix.SockFilter{Code: c.Op, Jt: c.Jt, Jf: c.Jf, K: c.K}
	}
	err = unix.SetsockoptSockFprog(s.fd, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})
	if err != nil {
		return fmt.Errorf("steer udp %v: %w", s.at, err)
	}
	return nil
}
