package router

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/feed"
	"perch.example/perch/internal/wire"
	"perch.example/perch/transport"
)

const fleetTasks = 2_000_000

// rawSocket returns a socket that Go's poller does not know of, so that the benchmark's own sockets do not
// contend with the relay's for it.
func rawSocket(b *testing.B, at addr.Locator, level, option, value int) int {
	fd := must(unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0))
	b.Cleanup(func() { _ = unix.Close(fd) })
	if err := errors.Join(unix.SetsockoptInt(fd, level, option, value), unix.Bind(fd, new(sockaddr(at)))); err != nil {
		b.Fatal(err)
	}
	return fd
}

func sockaddr(l addr.Locator) unix.SockaddrInet4 {
	return unix.SockaddrInet4{Addr: l.AddrPort().Addr().As4(), Port: int(l.AddrPort().Port())}
}

// sinks returns the addresses of sockets that nobody reads, and that hold next to nothing.
func sinks(b *testing.B, n int) []addr.Locator {
	all := make([]addr.Locator, n)
	for i := range all {
		all[i] = loopback()
		rawSocket(b, all[i], unix.SOL_SOCKET, unix.SO_RCVBUF, 1)
	}
	return all
}

// BenchmarkRelay floods a router and a bare relay in turn with 200-byte payloads for scattered tasks on
// 1,000 hosts, and reports what each passes on. The bare relay is recvmmsg and sendmmsg on the same kind
// of socket, with no cipher, table or hints. Each shard needs a core, and the flood as many again.
func BenchmarkRelay(b *testing.B) {
	hosts := sinks(b, 1000)
	store := newLiveStore(b, feed.DefaultLogSize)
	store.create(fleetTasks, hosts...)
	for shards := 1; shards <= min(8, runtime.GOMAXPROCS(0)/2); shards *= 2 {
		b.Run(fmt.Sprint("shards=", shards), func(b *testing.B) {
			bare, routed := newRelay(), newRelay()
			bare.relayed = bareRelay(b, must(bare.meter.ListenPackets(bare.at, shards)), hosts)
			r := ready(b, store.start(b, Config{Listen: routed.at, Shards: shards, Network: routed.meter}))
			defer store.commit(feed.Change{Kind: feed.RouterRemoved, Locator: routed.at})
			routed.relayed = func() uint64 { return r.Stats().Forwarded }

			var target atomic.Pointer[relay]
			target.Store(routed)
			defer flood(b, store, shards, routed.at, &target)()
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			for b.Loop() {
				bare.turn(&target)
				routed.turn(&target)
			}
			runtime.ReadMemStats(&after)

			s := r.Stats()
			if s.Held+s.HoldFull > 0 {
				b.Errorf("the flood kept the router from serving: %+v", s)
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(bare.packets/bare.cpu.Seconds(), "bare/cpu-s")
			b.ReportMetric(routed.packets/routed.cpu.Seconds(), "router/cpu-s")
			b.ReportMetric(routed.packets/routed.wall.Seconds(), "router/s")
			b.ReportMetric(100*routed.packets/routed.cpu.Seconds()/(bare.packets/bare.cpu.Seconds()), "%-of-bare")
			b.ReportMetric(float64(s.Hints)/float64(s.Forwarded), "hints/packet")
			b.ReportMetric(float64(after.Mallocs-before.Mallocs)/routed.packets, "allocs/packet") // the feed's heartbeats too
		})
	}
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
		conns[i] = meteredConn{conn, m}
	}
	return conns, err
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
		b.Cleanup(func() { conn.Close() })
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

// flood keeps the target's sockets full of packets that are sealed for one router.
func flood(b *testing.B, store *liveStore, shards int, router addr.Locator, target *atomic.Pointer[relay]) (stop func()) {
	state, codec := store.Snapshot(), must(wire.NewCodec(loopback(), must(store.cluster.DatagramKeys()), rand.Reader))
	task := func() addr.ID { return 1 + mathrand.N[addr.ID](fleetTasks) }
	const packets, burst = 1 << 18, 32
	var sealed []byte
	for range packets {
		src, _ := state.Table().Get(task())
		sealed = codec.Seal(sealed, router, &wire.Data{Origin: src.Locator, Src: src, Dst: task(), Payload: make([]byte, 200)})
	}
	size := len(sealed) / packets
	runtime.GC()

	ctx, cancel := context.WithCancel(b.Context())
	var senders sync.WaitGroup
	for range shards {
		// The kernel cuts each burst into datagrams, which lets one sender outrun one shard.
		var sockets [64]int // enough that they are spread evenly over the shards
		for i := range sockets {
			sockets[i] = rawSocket(b, loopback(), unix.SOL_UDP, unix.UDP_SEGMENT, size)
		}
		senders.Go(func() {
			var to unix.SockaddrInet4
			for i := mathrand.IntN(packets); ctx.Err() == nil; i++ {
				to = sockaddr(target.Load().at)
				if err := unix.Sendto(sockets[i%len(sockets)], sealed[i*burst%packets*size:][:burst*size], 0, &to); err != nil {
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
