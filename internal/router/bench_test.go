package router

import (
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/feed"
	"perch.example/perch/internal/wire"
	"perch.example/perch/transport"
)

const fleetTasks = 2_000_000

// fleet returns a store of 2 million tasks, spread over the given hosts.
func fleet(b *testing.B, hosts []addr.Locator) *liveStore {
	store := newLiveStore(b, feed.DefaultLogSize)
	store.create(fleetTasks, hosts...)
	return store
}

// sinks returns the addresses of sockets that nobody reads. They take packets as a host's would, and
// cost no CPU beyond the sender's.
func sinks(b *testing.B, n int) []addr.Locator {
	all := make([]addr.Locator, n)
	for i := range all {
		all[i] = loopback()
		conn := must(transport.OS.ListenPacket(all[i]))
		b.Cleanup(func() { conn.Close() })
	}
	return all
}

// BenchmarkRelay floods a router and a bare relay with 200-byte payloads for scattered tasks on 1,000
// hosts, and reports what each passes on. The bare relay is recvmmsg and sendmmsg on the same sockets,
// with no cipher, table or hints. Each shard needs a core, and the flood two more for each shard.
func BenchmarkRelay(b *testing.B) {
	hosts := sinks(b, 1000)
	store := fleet(b, hosts)
	for _, shards := range []int{1, 2, 4, 8} {
		if 3*shards > runtime.GOMAXPROCS(0) {
			continue
		}
		b.Run(fmt.Sprintf("shards=%d/relay=bare", shards), func(b *testing.B) {
			at := loopback()
			flood(b, store, hosts, at, shards, bareRelay(b, at, shards, hosts))
		})
		b.Run(fmt.Sprintf("shards=%d/relay=router", shards), func(b *testing.B) {
			r := ready(b, store.start(b, Config{Shards: shards}))
			before := r.Stats()
			flood(b, store, hosts, r.cfg.Listen, shards, func() uint64 { return r.Stats().Forwarded })
			after := r.Stats()
			b.ReportMetric(float64(after.Hints-before.Hints)/float64(after.Forwarded-before.Forwarded), "hints/packet")
			if after.Held+after.HoldFull > 0 {
				b.Errorf("the flood kept the router from serving: %+v", after)
			}
			store.commit(feed.Change{Kind: feed.RouterRemoved, Locator: r.cfg.Listen})
		})
	}
}

func bareRelay(b *testing.B, at addr.Locator, shards int, hosts []addr.Locator) (relayed func() uint64) {
	var count atomic.Uint64
	for _, conn := range must(transport.OS.(transport.Spreader).ListenPackets(at, shards)) {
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

// flood keeps a relay's sockets full until it has passed on b.N packets.
func flood(b *testing.B, store *liveStore, hosts []addr.Locator, to addr.Locator, shards int, relayed func() uint64) {
	ctx, stop := context.WithCancel(b.Context())
	var senders sync.WaitGroup
	defer senders.Wait()
	defer stop()
	for range 2 * shards {
		codec := must(wire.NewCodec(hosts[0], store.cluster.Keys, rand.Reader))
		packets := make([]transport.Datagram, 1<<17)
		for i := range packets {
			task := func() addr.ID { return 1 + mathrand.N[addr.ID](fleetTasks) }
			src, _ := store.state.Table().Get(task())
			m := wire.Data{Origin: src.Locator, Src: src, Dst: task(), Payload: make([]byte, 200)}
			packets[i] = transport.Datagram{To: to, Data: codec.Seal(nil, to, &m)}
		}
		var conns [64]transport.PacketConn // enough that the kernel spreads them evenly
		for i := range conns {
			conns[i] = must(transport.OS.ListenPacket(loopback()))
			b.Cleanup(func() { conns[i].Close() })
		}
		senders.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				conns[i%len(conns)].Send(packets[i*32%len(packets):][:32])
			}
		})
	}
	runtime.GC()
	time.Sleep(200 * time.Millisecond)
	b.ReportAllocs()
	b.ResetTimer()
	start, count := relayed(), uint64(0)
	for ; count < uint64(b.N); count = relayed() - start {
		time.Sleep(10 * time.Millisecond)
	}
	b.StopTimer()
	b.ReportMetric(float64(count)/b.Elapsed().Seconds(), "packets/s")
}

// BenchmarkStart times routers from Start until all of them serve 2 million mappings.
func BenchmarkStart(b *testing.B) {
	hosts := make([]addr.Locator, 40_000)
	for i := range hosts {
		hosts[i] = loopback() // never sent to
	}
	store := fleet(b, hosts)
	for _, c := range []struct {
		routers int
		disk    string
	}{{1, "empty"}, {1, "intact"}, {16, "empty"}, {16, "intact"}} {
		b.Run(fmt.Sprintf("routers=%d/disk=%s", c.routers, c.disk), func(b *testing.B) {
			configs := make([]Config, c.routers)
			for i := range configs {
				if configs[i] = (Config{Cluster: store.cluster, Listen: loopback()}); c.disk == "intact" {
					configs[i].DataDir = b.TempDir()
				}
			}
			startAll(b, configs)()
			for b.Loop() {
				closeAll := startAll(b, configs)
				b.StopTimer()
				closeAll()
				b.StartTimer()
			}
			for _, cfg := range configs {
				store.commit(feed.Change{Kind: feed.RouterRemoved, Locator: cfg.Listen})
			}
		})
	}
}

func startAll(b *testing.B, configs []Config) (closeAll func()) {
	routers := make([]*Router, len(configs))
	var starting sync.WaitGroup
	for i, cfg := range configs {
		starting.Go(func() { routers[i] = must(Start(b.Context(), cfg)) })
	}
	starting.Wait()
	for _, r := range routers {
		ready(b, r)
	}
	return func() {
		for _, r := range routers {
			r.Close()
		}
		runtime.GC()
	}
}
