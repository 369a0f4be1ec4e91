// Package relay is for benchmarks that compare a node's packets for each CPU second with a bare relay's.
// The bare relay is recvmmsg and sendmmsg on the same kind of socket, with no cipher, table or hints.
package relay

import (
	"context"
	"crypto/rand"
	"errors"
	mathrand "math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/testkit/testnet"
	"perch.example/perch/internal/wire"
	"perch.example/perch/transport"
)

const (
	// PayloadBytes is the size of each packet's payload.
	PayloadBytes = 200

	burst = 32
)

// A Subject is a node under test.
type Subject struct {
	// Start runs the node on the network, and returns a count of the packets that it has passed on.
	Start func(at addr.Locator, network transport.Network) (relayed func() uint64)
	// Keys are those of the node.
	Keys []wire.Key
	// Fill addresses one packet, whose Origin must be among Hosts. Calls may overlap.
	Fill func(m *wire.Data)
	// Shards is how many sockets it reads. Each needs a core, and the flood as many again.
	Shards int
	// Hosts is where the packets go.
	Hosts []addr.Locator
}

// Compare floods the subject and a bare relay in turn, and reports what each passes on.
func Compare(b *testing.B, s Subject) {
	bare, node := newRelay(), newRelay()
	conns, err := bare.meter.ListenPackets(bare.at, s.Shards)
	if err != nil {
		b.Fatal(err)
	}
	bare.relayed, node.relayed = bareRelay(b, conns, s.Hosts), s.Start(node.at, node.meter)
	runtime.GC()

	var target atomic.Pointer[relay]
	target.Store(node)
	defer flood(b, s, node.at, &target)()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for b.Loop() {
		bare.turn(&target)
		node.turn(&target)
	}
	runtime.ReadMemStats(&after)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(bare.packets/bare.cpu.Seconds(), "bare/cpu-s")
	b.ReportMetric(node.packets/node.cpu.Seconds(), "node/cpu-s")
	b.ReportMetric(node.packets/node.wall.Seconds(), "node/s")
	b.ReportMetric(100*node.packets/node.cpu.Seconds()/(bare.packets/bare.cpu.Seconds()), "%-of-bare")
	b.ReportMetric(float64(after.Mallocs-before.Mallocs)/node.packets, "allocs/packet") // in the whole process
}

func loopback() addr.Locator { return testnet.Locators(1)[0] }

// rawSocket returns a socket that Go's poller does not know of, so that the benchmark's own sockets do not
// contend with the relay's for it.
func rawSocket(b *testing.B, at addr.Locator, level, option, value int) int {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = unix.Close(fd) })
	if err := errors.Join(unix.SetsockoptInt(fd, level, option, value), unix.Bind(fd, new(sockaddr(at)))); err != nil {
		b.Fatal(err)
	}
	return fd
}

func sockaddr(l addr.Locator) unix.SockaddrInet4 {
	return unix.SockaddrInet4{Addr: l.AddrPort().Addr().As4(), Port: int(l.AddrPort().Port())}
}

// Sinks returns the addresses of sockets that nobody reads, and that hold next to nothing.
func Sinks(b *testing.B, n int) []addr.Locator {
	all := make([]addr.Locator, n)
	for i := range all {
		all[i] = loopback()
		rawSocket(b, all[i], unix.SOL_SOCKET, unix.SO_RCVBUF, 1)
	}
	return all
}

// A relay is one of the two under test, and its totals.
type relay struct {
	at      addr.Locator
	meter   *cpuMeter
	relayed func() uint64

	packets   float64
	cpu, wall time.Duration
}

func newRelay() *relay {
	return &relay{at: loopback(), meter: &cpuMeter{Network: transport.OS}}
}

// turn is short, so that whatever else the machine is doing falls on both relays alike.
func (r *relay) turn(target *atomic.Pointer[relay]) {
	target.Store(r)
	time.Sleep(40 * time.Millisecond) // for the other's backlog to drain
	start, cpu, count := time.Now(), r.meter.used(), r.relayed()
	time.Sleep(80 * time.Millisecond)
	r.packets += float64(r.relayed() - count)
	r.cpu += r.meter.used() - cpu
	r.wall += time.Since(start)
}

// A cpuMeter gives each socket's reader a thread of its own, and adds up their CPU time, the kernel's
// included. That tells a relay's cost from the flood's, and holds up on a busy machine.
type cpuMeter struct {
	transport.Network
	threads sync.Map
}

type meteredConn struct {
	transport.PacketConn
	meter *cpuMeter
}

func (m *cpuMeter) ListenPackets(l addr.Locator, sockets int) ([]transport.PacketConn, error) {
	conns, err := m.Network.(transport.Spreader).ListenPackets(l, sockets)
	for i, conn := range conns {
		conns[i] = m.wrap(conn)
	}
	return conns, err
}

func (m *cpuMeter) ListenPacket(l addr.Locator) (transport.PacketConn, error) {
	conn, err := m.Network.ListenPacket(l)
	if err != nil {
		return nil, err
	}
	return m.wrap(conn), nil
}

// wrap also has the kernel cut up the flood's bursts, which stand for packets from scattered hosts.
func (m *cpuMeter) wrap(conn transport.PacketConn) transport.PacketConn {
	_ = unix.SetsockoptInt(conn.(interface{ Fd() int }).Fd(), unix.SOL_UDP, unix.UDP_GRO, 0) // it is off if it fails
	return meteredConn{conn, m}
}

func (c meteredConn) Serve(handle func([][]byte)) error {
	runtime.LockOSThread()
	c.meter.threads.Store(unix.Gettid(), nil)
	return c.PacketConn.Serve(handle)
}

func (m *cpuMeter) used() (total time.Duration) {
	for tid := range m.threads.Range {
		var t unix.Timespec
		clock := int32(^tid.(int)<<3 | 6) // as pthread_getcpuclockid makes it
		if err := unix.ClockGettime(clock, &t); err != nil {
			panic(err)
		}
		total += time.Duration(t.Nano())
	}
	return total
}

func bareRelay(b *testing.B, conns []transport.PacketConn, hosts []addr.Locator) (relayed func() uint64) {
	var count atomic.Uint64
	for _, conn := range conns {
		b.Cleanup(func() { _ = conn.Close() })
		go func() {
			var out []transport.Datagram
			_ = conn.Serve(func(batch [][]byte) {
				out = out[:0]
				for _, datagram := range batch {
					out = append(out, transport.Datagram{To: hosts[mathrand.IntN(len(hosts))], Data: datagram})
				}
				count.Add(uint64(len(out) - conn.Send(out)))
			})
		}()
	}
	return count.Load
}

// flood keeps the target's sockets full. Each packet is newly sealed by its own host, since a node would treat
// a recording as a replay.
func flood(b *testing.B, s Subject, node addr.Locator, target *atomic.Pointer[relay]) (stop func()) {
	ctx, cancel := context.WithCancel(b.Context())
	var senders sync.WaitGroup
	for range s.Shards {
		codecs := make(map[addr.Locator]*wire.Codec)
		for _, h := range s.Hosts {
			var err error
			if codecs[h], err = wire.NewCodec(h, s.Keys, rand.Reader); err != nil {
				b.Fatal(err)
			}
		}
		m := &wire.Data{Payload: make([]byte, PayloadBytes)}
		seal := func(buf []byte) []byte {
			s.Fill(m)
			return codecs[m.Origin].Seal(buf, node, m)
		}
		sealed := seal(nil)
		// The kernel cuts each burst into datagrams, which lets one sender outrun one shard.
		var sockets [64]int // enough that they are spread evenly over the shards
		for i := range sockets {
			sockets[i] = rawSocket(b, loopback(), unix.SOL_UDP, unix.UDP_SEGMENT, len(sealed))
		}
		senders.Go(func() {
			var to unix.SockaddrInet4
			for i := 0; ctx.Err() == nil; i++ {
				sealed = sealed[:0]
				for range burst {
					sealed = seal(sealed)
				}
				to = sockaddr(target.Load().at)
				if err := unix.Sendto(sockets[i%len(sockets)], sealed, 0, &to); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	return func() {
		cancel()
		senders.Wait()
	}
}
