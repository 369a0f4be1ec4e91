package loop

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"syscall"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
	"perch.example/perch/transport"
)

var keys = []wire.Key{{ID: 1}}

// recorder reports each message's sender, and zero when its deadline passes.
type recorder struct {
	events   chan addr.Locator
	deadline time.Time
	payloads [][]byte
}

func (r *recorder) Receive(_ time.Time, from addr.Locator, m wire.Message) {
	if d, ok := m.(*wire.Data); ok {
		r.payloads = append(r.payloads, bytes.Clone(d.Payload))
	}
	r.events <- from
}

func (r *recorder) Deadline() time.Time { return r.deadline }

func (r *recorder) Tick(now time.Time) {
	if !r.deadline.IsZero() && !now.Before(r.deadline) {
		r.deadline = time.Time{}
		r.events <- 0
	}
}

func (r *recorder) expect(t *testing.T, want addr.Locator) {
	t.Helper()
	select {
	case got := <-r.events:
		if got != want {
			t.Fatalf("event from %v, want %v", got, want)
		}
	case <-time.After(30 * time.Second):
		t.Fatalf("no event from %v", want)
	}
}

func onEachNetwork(t *testing.T, test func(*testing.T, transport.Network)) {
	t.Run("plain", func(t *testing.T) { test(t, nil) })
}

func start(t *testing.T, network transport.Network) (*Loop, addr.Locator, *recorder) {
	t.Helper()
	for {
		ip := netip.AddrFrom4([4]byte{127, 200, byte(rand.N(256)), 1})
		self, _ := addr.LocatorFrom(netip.AddrPortFrom(ip, 10000+rand.N[uint16](10000)))
		l, err := Listen(network, self, keys)
		if errors.Is(err, syscall.EADDRINUSE) {
			continue
		} else if err != nil {
			t.Fatal(err)
		}
		r := &recorder{events: make(chan addr.Locator, 1000)}
		l.Start(r)
		t.Cleanup(func() {
			if err := l.Close(); err != nil || l.Do(func(time.Time) {}) {
				t.Errorf("Close: %v, or the loop still runs", err)
			}
		})
		return l, self, r
	}
}

func TestBurstsOfEverySizeArriveWholeAndInOrder(t *testing.T) {
	onEachNetwork(t, func(t *testing.T, network transport.Network) {
		a, from, _ := start(t, network)
		b, to, r := start(t, network)
		var sent [][]byte
		for burst := range 100 {
			a.Do(func(time.Time) {
				for range burst {
					payload := fmt.Appendf(nil, "%0500d", len(sent))
					sent = append(sent, payload)
					a.Send(to, &wire.Data{Src: addr.Mapping{ID: 1}, Dst: 2, Payload: payload})
				}
			})
			for range burst {
				r.expect(t, from)
			}
		}
		b.Read(func() {
			if !slices.EqualFunc(r.payloads, sent, bytes.Equal) {
				t.Errorf("the %d that arrived differ from the %d that were sent", len(r.payloads), len(sent))
			}
		})
	})
}

func TestNoDeadlineIsMissed(t *testing.T) {
	l, _, r := start(t, nil)
	for i := range 500 {
		l.Do(func(now time.Time) { r.deadline = now.Add(time.Duration(i) * time.Microsecond) })
		r.expect(t, 0)
	}
}

func TestBadDatagramsAreCountedAndDropped(t *testing.T) { onEachNetwork(t, testBadDatagrams) }

func testBadDatagrams(t *testing.T, network transport.Network) {
	a, from, _ := start(t, network)
	b, to, r := start(t, network)
	forged := make([]byte, 60)
	forged[0] = wire.Version
	a.control.conn.Send([]transport.Datagram{
		{To: to}, {To: to, Data: make([]byte, 9000)}, {To: to, Data: make([]byte, 60)}, {To: to, Data: forged},
	})
	a.Do(func(time.Time) { a.Send(to, &wire.Ping{}) })
	r.expect(t, from)
	if s := b.Stats(); s.Malformed != 2 || s.WrongVersion != 1 || s.Unauthenticated != 1 {
		t.Errorf("stats are %+v", s)
	}
}

func TestAMalformedMessageIsLoggedWithItsSender(t *testing.T) {
	a, from, _ := start(t, nil)
	b, to, r := start(t, nil)
	var log bytes.Buffer
	b.complaints.mu.Lock()
	b.complaints.logger = slog.New(slog.NewTextHandler(&log, nil))
	b.complaints.mu.Unlock()
	a.Do(func(time.Time) {
		a.control.outbox.SendRecord(wire.ChannelOf(to, &wire.Ping{}), []byte{byte(wire.TypePing), 0, 0}) // with no body
		a.Send(to, &wire.Ping{})
	})
	r.expect(t, from)
	if n := b.Stats().Malformed; n != 1 || !bytes.Contains(log.Bytes(), []byte(from.String())) {
		t.Errorf("%d are counted, and the log is %q", n, &log)
	}
}
