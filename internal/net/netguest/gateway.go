package netguest

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/agent"
	"perch.example/perch/internal/mapping/aliases"
	"perch.example/perch/internal/net/ipv4"
	"perch.example/perch/internal/node/loop"
	"perch.example/perch/internal/wire"
)

// GatewayConfig describes the runtime of a gateway.
type GatewayConfig struct {
	// Queues are the descriptors of one TUN device, which stay the caller's. Each gets a task.
	Queues []int
	// Prefixes include the embedded forms of those in IPv4.
	Prefixes, IPv4 []netip.Prefix
	// Watch is as in Config.
	Watch func(task addr.ID, fd int, turn loop.Turn) (*loop.Watch, error)
	// Placed reports whether the cache has a place for a task. Lanes call it.
	Placed func(addr.ID) bool
	// Started is told of each task, and Failed why the gateway cannot go on. Neither may block.
	Started func(addr.ID)
	Failed  func(error)
}

// Gateway implements agent.Runtime. Its tasks pass packets between the other tasks and a device in an ordinary network.
// They are alike, and are several only to use several lanes.
type Gateway struct {
	cfg     GatewayConfig
	queues  []*queue
	aliases ipv4.Directory
	packetPath
	inward, outward traffic
	handshakes      handshakes
}

type traffic struct{ packets, bytes atomic.Uint64 }

func (t *traffic) add(packets, bytes int) {
	t.packets.Add(uint64(packets))
	t.bytes.Add(uint64(bytes))
}

// GatewayStats counts what has passed a gateway, to the tasks and from them.
type GatewayStats struct{ PacketsIn, BytesIn, PacketsOut, BytesOut uint64 }

// NewGateway returns a gateway without tasks.
func NewGateway(cfg GatewayConfig) (*Gateway, error) {
	g := &Gateway{cfg: cfg}
	for _, fd := range cfg.Queues {
		t, err := newTUN(fd)
		if err != nil {
			return nil, fmt.Errorf("set up the device: %w", err)
		}
		g.queues = append(g.queues, &queue{gateway: g, tun: t, inquiries: map[aliases.Entry]*inquiry{}})
	}
	return g, nil
}

// Stats is safe anywhere.
func (g *Gateway) Stats() GatewayStats {
	return GatewayStats{g.inward.packets.Load(), g.inward.bytes.Load(), g.outward.packets.Load(), g.outward.bytes.Load()}
}

var errStays = errors.New("a gateway's tasks do not move")

// Create implements agent.Runtime.
func (g *Gateway) Create(_ time.Time, port *agent.Port, _, _ []byte) (agent.Guest, error) {
	i := slices.IndexFunc(g.queues, func(q *queue) bool { return q.port == nil })
	if i < 0 {
		return nil, errors.New("only the gateway itself makes tasks of this kind")
	}
	q := g.queues[i]
	q.port, q.flush.Fire = port, func(time.Time) { q.writeOut() }
	return q, nil
}

// Expect implements agent.Runtime.
func (*Gateway) Expect(time.Time, *agent.Port, string) (agent.Guest, error) { return nil, errStays }

// passes reports whether an address is one that the gateway was given.
func (g *Gateway) passes(a netip.Addr) bool {
	return addr.IsOutside(a) && slices.ContainsFunc(g.cfg.Prefixes, func(p netip.Prefix) bool { return p.Contains(a) })
}

// admit returns the task that a packet from outside is for.
func (g *Gateway) admit(packet []byte) (addr.ID, Drop) {
	if !isIPv6(packet) {
		return 0, DropNotIPv6
	}
	to, ok := addr.IDFrom(netip.AddrFrom16([16]byte(packet[atDestination:])))
	switch quoted, isError := quotedDestination(packet); {
	case !ok || to > wire.MaxID:
		return 0, DropNotATask
	// An error about a packet between tasks could lower their MTU, or end their handshake.
	case !g.passes(netip.AddrFrom16([16]byte(packet[atSource:]))), isError && !g.passes(quoted):
		return 0, DropForeignSource
	}
	return to, dropNone
}
