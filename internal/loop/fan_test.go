package loop

import (
	"slices"
	"sync"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
	"perch.example/perch/transport"
)

// tap keeps the destinations of each call of Send, and refuses one datagram of each.
type tap struct {
	transport.PacketConn
	mu    sync.Mutex
	calls [][]addr.Locator
}

func (c *tap) Send(batch []transport.Datagram) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	var to []addr.Locator
	for _, d := range batch {
		to = append(to, d.To)
	}
	c.calls = append(c.calls, to)
	return 1
}

func (*tap) Close() error { return nil }

func TestAFanSharesABurstByNodeAndFinishesFirst(t *testing.T) {
	const nodes, pages, width, last = 20, 5, 4, 99
	conn := new(tap)
	l, err := newLoop(nil, conn, 1, keys)
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	fan := l.Fan(width)
	l.Do(func(time.Time) {
		for i := range addr.Locator(nodes * pages) {
			fan.Send(1+i/pages, &wire.Ping{})
		}
		l.Send(last, &wire.Ping{})
	})
	if len(conn.calls) != width+1 || !slices.Equal(conn.calls[width], []addr.Locator{last}) {
		t.Fatalf("the calls were %v", conn.calls)
	}
	sent := 0
	for _, call := range conn.calls[:width] {
		if sent += len(call); len(call) != pages*len(slices.Compact(slices.Clone(call))) {
			t.Errorf("a node's datagrams were parted: %v", call)
		}
	}
	if s := l.Stats(); sent != nodes*pages || s.PacketsOut != nodes*pages+1 || s.SendFailed != width+1 {
		t.Errorf("%d were sent, and the counters are %+v", sent, s)
	}
}
