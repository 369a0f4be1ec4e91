package agent_test

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/harness/relay"
	"perch.example/perch/internal/agent"
	"perch.example/perch/internal/node/loop"
	"perch.example/perch/internal/testkit/testnet"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
	"perch.example/perch/transport"
)

const laneTasks, lanePeers = 50, 5000

// BenchmarkLanes is BenchmarkRelay's work on more and more lanes. With 1,000 hosts to send to, batching gains nothing.
// Each lane needs a core, and the flood three more.
func BenchmarkLanes(b *testing.B) {
	hosts, keys := relay.Sinks(b, 1000), []wire.Key{{ID: 1}}
	for _, lanes := range []int{1, 2, 4, 8} {
		b.Run(fmt.Sprint(lanes), func(b *testing.B) {
			at := testnet.Locators(1)[0]
			socket, err := loop.ListenLanes(nil, at, keys, lanes)
			if err != nil {
				b.Fatal(err)
			}
			defer socket.Close()
			passed := startPassers(socket, at)
			ctx, stop := context.WithCancel(b.Context())
			var flood sync.WaitGroup
			defer flood.Wait()
			defer stop()
			for i := range 3 {
				flood.Go(func() { floodHost(ctx, b, at, keys, hosts, i, 3) })
			}
			time.Sleep(time.Second) // for the cache to fill and the workers to start
			before := passed()
			for b.Loop() {
				time.Sleep(100 * time.Millisecond)
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(passed()-before)/b.Elapsed().Seconds(), "packets/s")
		})
	}
}

func somePeer() addr.ID { return laneTasks + 1 + rand.N[addr.ID](lanePeers) }

// ownCounts makes passers that share no counter.
type ownCounts struct {
	agent.Runtime
	all []*passers
}

func (o *ownCounts) Create(now time.Time, port *agent.Port, kind, args []byte) (agent.Guest, error) {
	o.all = append(o.all, &passers{next: somePeer})
	return o.all[len(o.all)-1].Create(now, port, kind, args)
}

func startPassers(socket *loop.Loop, at addr.Locator) (passed func() uint64) {
	tasks := new(ownCounts)
	cfg := agent.Config{Self: at, Incarnation: 1, Sender: socket, Runtime: tasks, Rand: rand.New(rand.NewPCG(1, 1))}
	for _, lane := range socket.Lanes() {
		cfg.Lanes = append(cfg.Lanes, lane)
	}
	a := agent.New(time.Now(), cfg)
	var lanes []loop.LaneNode
	for _, lane := range a.DetachLanes() {
		lanes = append(lanes, lane)
	}
	socket.Start(a, lanes...)
	orders := wire.Orders{Incarnation: 1, First: 1, Version: version.Latest}
	for id := addr.ID(1); id <= laneTasks; id++ {
		orders.Orders = append(orders.Orders, wire.Order{Op: wire.OpStart, Task: addr.Mapping{ID: id, Locator: at, Version: 1, Epoch: 1}})
	}
	socket.Do(func(now time.Time) { a.Receive(now, at, &orders) })
	return func() (n uint64) {
		socket.Read(func() {
			for _, task := range tasks.all {
				n += task.passed
			}
		})
		return n
	}
}

// floodHost sends to one share of the tasks. A burst is for one task, so that it can cross the kernel as a run.
func floodHost(ctx context.Context, b *testing.B, at addr.Locator, keys []wire.Key, hosts []addr.Locator, share, shares int) {
	socket, err := transport.OpenSocket(testnet.Locators(1)[0])
	codecs := make([]*wire.Codec, len(hosts))
	for i := 0; i < len(hosts) && err == nil; i++ {
		codecs[i], err = wire.NewCodec(hosts[i], keys, cryptorand.Reader)
	}
	if err != nil {
		b.Error(err)
		return
	}
	defer socket.Close()
	m := &wire.Data{Stamp: 1, Epoch: 1, Payload: make([]byte, relay.PayloadBytes)}
	burst, space := make([]transport.Datagram, 16), make([]byte, 0, 16*wire.MaxDatagram)
	for n := share; ctx.Err() == nil; n += shares {
		if n >= laneTasks {
			n = share
		}
		m.Dst, space = addr.ID(1+n), space[:0]
		for i := range burst {
			peer, start := somePeer(), len(space)
			host := int(peer) % len(hosts)
			m.Origin, m.Number = hosts[host], uint64(time.Now().UnixNano())
			m.Src = addr.Mapping{ID: peer, Locator: m.Origin, Version: 1, Epoch: 1}
			space = codecs[host].Seal(space, at, m)
			burst[i] = transport.Datagram{To: at, Data: space[start:]}
		}
		socket.Send(burst)
	}
}
