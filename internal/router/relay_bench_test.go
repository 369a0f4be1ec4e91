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
	b.Cleanup(func() { unix.Close(fd) })
	if err := errors.Join(unix.SetsockoptInt(fd, level, option, value), unix.Bind(fd, sockaddr(at))); err != nil {
		b.Fatal(err)
	}
	return fd
}

func sockaddr(l addr.Locator) unix.Sockaddr {
	return &unix.SockaddrInet4{Addr: l.AddrPort().Addr().As4(), Port: int(l.AddrPort().Port())}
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

// BenchmarkRelay floods a router and a bare relay with 200-byte payloads for scattered tasks on 1,000
// hosts, and reports what each passes on. The bare relay is recvmmsg and sendmmsg on the same sockets,
// with no cipher, table or hints. Each shard needs a core, and the flood about as many.
func BenchmarkRelay(b *testing.B) {
	hosts := sinks(b, 1000)
	store := newLiveStore(b, feed.DefaultLogSize)
	store.create(fleetTasks, hosts...)
	for _, shards := range []int{1, 2, 4, 8} {
		if 2*shards > runtime.GOMAXPROCS(0) {
			continue
		}
		b.Run(fmt.Sprintf("shards=%d/relay=bare", shards), func(b *testing.B) {
			at, meter := loopback(), &cpuMeter{Network: transport.OS}
			flood(b, store, at, shards, meter, bareRelay(b, must(meter.ListenPackets(at, shards)), hosts))
		})
		b.Run(fmt.Sprintf("shards=%d/relay=router", shards), func(b *testing.B) {
			meter := &cpuMeter{Network: transport.OS}
			r := ready(b, store.start(b, Config{Shards: shards, Network: meter}))
			flood(b, store, r.cfg.Listen, shards, meter, func() uint64 { return r.Stats().Forwarded })
			s := r.Stats()
			b.ReportMetric(float64(s.Hints)/float64(s.Forwarded), "hints/packet")
			if s.Held+s.HoldFull > 0 {
				b.Errorf("the flood kept the router from serving: %+v", s)
			}
			store.commit(feed.Change{Kind: feed.RouterRemoved, Locator: r.cfg.Listen})
		})
	}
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

// flood keeps a relay's sockets full for the length of the benchmark.
func flood(b *testing.B, store *liveStore, to addr.Locator, shards int, meter *cpuMeter, relayed func() uint64) {
	state, codec := store.Snapshot(), must(wire.NewCodec(loopback(), store.cluster.Keys, rand.Reader))
	task := func() addr.ID { return 1 + mathrand.N[addr.ID](fleetTasks) }
	const packets, burst = 1 << 18, 32
	var sealed []byte
	for range packets {
		src, _ := state.Table().Get(task())
		sealed = codec.Seal(sealed, to, &wire.Data{Origin: src.Locator, Src: src, Dst: task(), Payload: make([]byte, 200)})
	}
	size := len(sealed) / packets
	runtime.GC()

	ctx, stop := context.WithCancel(b.Context())
	var senders sync.WaitGroup
	defer senders.Wait()
	defer stop()
	for range shards {
		// The kernel cuts each burst into datagrams, which lets one sender outrun one shard.
		var sockets [64]int // enough that they are spread evenly over the shards
		for i := range sockets {
			sockets[i] = rawSocket(b, loopback(), unix.SOL_UDP, unix.UDP_SEGMENT, size)
		}
		senders.Go(func() {
			target := sockaddr(to)
			for i := mathrand.IntN(packets); ctx.Err() == nil; i++ {
				if err := unix.Sendto(sockets[i%len(sockets)], sealed[i*burst%packets*size:][:burst*size], 0, target); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	time.Sleep(300 * time.Millisecond)

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	start, cpu := relayed(), meter.used()
	for b.Loop() {
		time.Sleep(10 * time.Millisecond)
	}
	count := float64(relayed() - start)
	b.ReportMetric(count/(meter.used()-cpu).Seconds(), "packets/cpu-s")
	b.ReportMetric(count/b.Elapsed().Seconds(), "packets/s")
	runtime.ReadMemStats(&after)
	b.ReportMetric(float64(after.Mallocs-before.Mallocs)/count, "allocs/packet") // the feed's heartbeats too
	b.ReportMetric(0, "ns/op")
}
