package transport

import (
	"errors"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// Ports is how many source ports a Steerer's sockets send from, beside their own.
const Ports = wire.Buckets

// A Steerer is a Network that can give a host one socket for control and one for each lane, all on one address.
// A host on any other Network forwards on one core.
type Steerer interface {
	// ListenLanes returns the control socket and then the lanes'. A datagram may come to the wrong one, which only
	// costs time. A wrapper around a Network that is no Steerer returns [errors.ErrUnsupported].
	ListenLanes(l addr.Locator, lanes int) ([]PolledConn, error)
}

// A PolledConn is a UDP socket that its user polls.
type PolledConn interface {
	// Fd returns a descriptor that is readable while Receive has work.
	Fd() int
	// Receive hands over some of what has arrived, as PacketConn.Serve does, and reports whether more may be there.
	// congested says that the network marked the batch with ECN's CE. It never blocks, and must not overlap or follow Close.
	Receive(handle func(batch [][]byte, congested bool)) (more bool, err error)
	// Arrived returns when the last datagram that Receive has handed over reached the socket, by the wall clock. It is
	// the zero time if that is unknown. Only Receive's caller may ask.
	Arrived() time.Time
	// SetReadBuffer asks for room for so many bytes of datagrams. The kernel may give less.
	SetReadBuffer(bytes int) error
	// Send is PacketConn's.
	Send(batch []Datagram) (dropped int)
	// Backlog returns about how many bytes, sent from this address's Ports, still wait for the link.
	Backlog() int
	// Overflows returns how many datagrams have found the socket full.
	Overflows() uint64
	Close() error
}

// ListenLanes implements Steerer.
func (osNetwork) ListenLanes(l addr.Locator, lanes int) ([]PolledConn, error) {
	sockets, err := openShared(l, 1+lanes, byBucket(lanes))
	if err != nil {
		return nil, err
	}
	growDescriptorTable(sockets[0].fd)
	conns, ports := make([]PolledConn, len(sockets)), &sourcePorts{main: sockets[0]}
	for i, s := range sockets {
		_ = unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) // without it, a host seems never to lag
		conns[i] = laneConn{s, ports}
	}
	return conns, nil
}

// growDescriptorTable makes room now for what a host opens while it forwards. Each time that the table doubles,
// the thread that opens waits for an RCU grace period, which takes tens of milliseconds.
func growDescriptorTable(fd int) {
	const room = 1000 // under the usual limit
	if high, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, room); err == nil {
		_ = unix.Close(high)
	}
}

// byBucket gives control to the first socket, and deals the buckets out to the rest.
func byBucket(lanes int) []bpf.Instruction {
	return []bpf.Instruction{
		bpf.LoadAbsolute{Off: wire.SteerAt, Size: 1},
		bpf.JumpIf{Cond: bpf.JumpGreaterOrEqual, Val: uint32(wire.FirstLaneSteer), SkipTrue: 1},
		bpf.RetConstant{Val: 0},
		bpf.ALUOpConstant{Op: bpf.ALUOpMod, Val: wire.Buckets},
		bpf.ALUOpConstant{Op: bpf.ALUOpMod, Val: uint32(lanes)},
		bpf.ALUOpConstant{Op: bpf.ALUOpAdd, Val: 1},
		bpf.RetA{},
	}
}

type laneConn struct {
	*Socket
	ports *sourcePorts
}

func (c laneConn) Receive(handle func([][]byte, bool)) (more bool, err error) {
	return c.receive(handle)
}

func (c laneConn) Arrived() time.Time { return c.arrived }

func (c laneConn) SetReadBuffer(bytes int) error {
	return setBuffer(c.fd, unix.SO_RCVBUFFORCE, unix.SO_RCVBUF, bytes)
}

func (c laneConn) Send(batch []Datagram) (dropped int) { return c.ports.send(batch) }

func (c laneConn) Backlog() int { return c.ports.backlog() }

func (c laneConn) Close() error {
	if c.Socket != c.ports.main {
		return c.Socket.Close()
	}
	return errors.Join(c.ports.close(), c.Socket.Close())
}

// sourcePorts are sockets that only send, so that the traffic between two hosts takes several of the network's
// paths and of the receiver's queues. Each is opened on first use.
type sourcePorts struct {
	main    *Socket
	sockets [Ports]atomic.Pointer[Socket]
	used    atomic.Uint32 // a bit for each that may have a backlog

	mu     sync.Mutex // held to open or close them
	closed bool
}

var gathered = freeList[[]Datagram]{init: func(*[]Datagram) {}}

func (p *sourcePorts) send(batch []Datagram) (dropped int) {
	var present uint32
	for i := range batch {
		present |= 1 << (batch[i].Port % (Ports + 1))
	}
	if bits.OnesCount32(present) == 1 {
		return p.sendFrom(bits.TrailingZeros32(present), batch)
	}
	some := gathered.get()
	defer gathered.put(some)
	for ; present != 0; present &= present - 1 {
		port := bits.TrailingZeros32(present)
		*some = (*some)[:0]
		for _, d := range batch {
			if int(d.Port%(Ports+1)) == port {
				*some = append(*some, d)
			}
		}
		dropped += p.sendFrom(port, *some)
		clear(*some)
	}
	return dropped
}

func (p *sourcePorts) sendFrom(port int, batch []Datagram) (dropped int) {
	if port == 0 {
		return p.main.Send(batch)
	}
	s := p.sockets[port-1].Load()
	if s == nil {
		s = p.open(port - 1)
	}
	dropped = s.Send(batch)
	if bit := uint32(1) << (port - 1); s != p.main && p.used.Load()&bit == 0 {
		p.used.Or(bit)
	}
	return dropped
}

// open returns the main socket while it cannot open another, since a lack of descriptors must not stop traffic.
func (p *sourcePorts) open(i int) *Socket {
	p.mu.Lock()
	defer p.mu.Unlock()
	if s := p.sockets[i].Load(); s != nil {
		return s
	}
	if p.closed {
		return p.main
	}
	s, err := openSender(p.main.at)
	if err != nil {
		return p.main
	}
	p.sockets[i].Store(s)
	return s
}

func (p *sourcePorts) backlog() (bytes int) {
	for used := p.used.Load(); used != 0; used &= used - 1 {
		i := bits.TrailingZeros32(used)
		n := int(p.sockets[i].Load().memory().unsent)
		if n == 0 {
			p.used.And(^uint32(1 << i))
		}
		bytes += n
	}
	return bytes
}

func (p *sourcePorts) close() (err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	for i := range p.sockets {
		if s := p.sockets[i].Load(); s != nil {
			err = errors.Join(err, s.Close())
		}
	}
	return err
}
