package router

import (
	"fmt"
	mathrand "math/rand/v2"
	"runtime"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/harness/relay"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/wire"
	"perch.example/perch/transport"
)

const fleetTasks = 2_000_000

// BenchmarkRelay floods a router with packets for scattered tasks on 1,000 hosts.
func BenchmarkRelay(b *testing.B) {
	hosts := relay.Sinks(b, 1000)
	store := newLiveStore(b, feed.DefaultLogSize)
	store.create(fleetTasks, hosts...)
	state := store.Snapshot()
	task := func() addr.ID { return 1 + mathrand.N[addr.ID](fleetTasks) }
	for shards := 1; shards <= min(8, runtime.GOMAXPROCS(0)/2); shards *= 2 {
		b.Run(fmt.Sprint("shards=", shards), func(b *testing.B) {
			var r *Router
			relay.Compare(b, relay.Subject{
				Shards: shards, Hosts: hosts, Keys: must(store.cluster.DatagramKeys()),
				Start: func(at addr.Locator, network transport.Network) func() uint64 {
					r = ready(b, store.start(b, Config{Listen: at, Shards: shards, Network: network}))
					return func() uint64 { return r.Stats().Forwarded }
				},
				Fill: func(m *wire.Data) {
					m.Src, _ = state.Table().Get(task())
					m.Origin, m.Dst = m.Src.Locator, task()
				},
			})
			s := r.Stats()
			store.commit(feed.Change{Kind: feed.RouterRemoved, Locator: r.cfg.Listen})
			if s.Held+s.HoldFull > 0 {
				b.Errorf("the flood kept the router from serving: %+v", s)
			}
			b.ReportMetric(float64(s.Hints)/float64(s.Forwarded), "hints/packet")
		})
	}
}
