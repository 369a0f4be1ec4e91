package agent_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/harness/relay"
	"perch.example/perch/internal/agent"
	"perch.example/perch/internal/node/loop"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
	"perch.example/perch/transport"
)

// BenchmarkRelay floods a host with packets from 5,000 peers on 1,000 hosts. Each is opened and delivered
// to one of 50 tasks, which sends it on to another peer, by way of the cache.
func BenchmarkRelay(b *testing.B) {
	const tasks, peers = 50, 5000
	hosts, keys := relay.Sinks(b, 1000), []wire.Key{{ID: 1}}
	var socket *loop.Loop
	runtime := &passers{next: func() addr.ID { return tasks + 1 + rand.N[addr.ID](peers) }}
	relay.Compare(b, relay.Subject{
		Shards: 1, Hosts: hosts, Keys: keys,
		Start: func(at addr.Locator, network transport.Network) func() uint64 {
			var err error
			if socket, err = loop.Listen(network, at, keys); err != nil {
				b.Fatal(err)
			}
			b.Cleanup(func() { _ = socket.Close() })
			a := agent.New(time.Now(), agent.Config{Self: at, Incarnation: 1, Sender: socket, Runtime: runtime, Rand: rand.New(rand.NewPCG(1, 1))})
			socket.Start(a)
			orders := wire.Orders{Incarnation: 1, First: 1, Version: version.Latest}
			for id := addr.ID(1); id <= tasks; id++ {
				orders.Orders = append(orders.Orders, wire.Order{Op: wire.OpStart, Task: addr.Mapping{ID: id, Locator: at, Version: 1, Epoch: 1}})
			}
			socket.Do(func(now time.Time) { a.Receive(now, hosts[0], &orders) })
			return func() (n uint64) {
				socket.Read(func() { n = runtime.passed })
				return n
			}
		},
		Fill: func(m *wire.Data) {
			id := runtime.next()
			m.Origin, m.Dst, m.Stamp, m.Epoch = hosts[int(id)%len(hosts)], 1+rand.N[addr.ID](tasks), 1, 1
			m.Number = uint64(time.Now().UnixNano())
			m.Src = addr.Mapping{ID: id, Locator: m.Origin, Version: 1, Epoch: 1}
		},
	})
	// Only the first packets, before the cache has filled, have nowhere to go.
	if s := socket.Stats(); s.PacketsOut-s.SendFailed < runtime.passed*8/10 {
		b.Errorf("tasks sent %d packets, and the socket %+v", runtime.passed, s)
	}
}

// passers makes tasks that send each packet on.
type passers struct {
	agent.Runtime
	next   func() addr.ID
	passed uint64
}

type passer struct {
	agent.Guest
	*passers
	port *agent.Port
}

func (p *passers) Create(_ time.Time, port *agent.Port, _, _ []byte) (agent.Guest, error) {
	return &passer{passers: p, port: port}, nil
}

func (*passer) Resume(now time.Time, done agent.Done) { done(now, nil) }

func (p *passer) Deliver(now time.Time, _ addr.ID, _ uint32, payload []byte) {
	p.port.Send(now, p.next(), payload)
	p.passed++
}
