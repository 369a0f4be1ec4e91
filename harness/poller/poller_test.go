package poller

import (
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/testkit/testnet"
	"perch.example/perch/transport"
)

type host struct {
	*Lane
	at     addr.Locator
	conn   transport.PacketConn
	got    chan byte
	rung   chan time.Time
	served chan error
}

func start(t *testing.T, n int) (*Poller, []*host) {
	p, err := New()
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = p.Run() }()
	p.Batch(time.Millisecond)
	var hosts []*host
	for _, at := range testnet.Locators(n) {
		hosts = append(hosts, listen(t, p, at))
	}
	return p, hosts
}

func listen(t *testing.T, p *Poller, at addr.Locator) *host {
	h := &host{Lane: p.NewLane(), at: at, got: make(chan byte, 256), rung: make(chan time.Time, 8), served: make(chan error, 2)}
	var err error
	if h.conn, err = h.ListenPacket(at); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = h.conn.Close() })
	go func() {
		h.served <- h.conn.Serve(func(batch [][]byte) {
			for _, datagram := range batch {
				h.got <- datagram[0]
			}
		})
	}()
	go func() { h.served <- h.Waker().Serve(func() { h.rung <- time.Now() }) }()
	return h
}

func (h *host) send(to *host, b byte) {
	h.conn.Send([]transport.Datagram{{To: to.at, Data: []byte{b}}})
}

func next[T any](t *testing.T, c <-chan T) (v T) {
	t.Helper()
	select {
	case v = <-c:
	case <-time.After(10 * time.Second):
		t.Fatal("nothing came")
	}
	return v
}

func TestPauseHoldsOneHostAndLosesNothing(t *testing.T) {
	_, hosts := start(t, 2)
	paused, other := hosts[0], hosts[1]
	paused.Pause()
	paused.Waker().Set(time.Now())
	const count = 100 // several batches
	for i := range byte(count) {
		other.send(paused, i)
	}
	for i := range byte(3) { // each takes a round
		other.send(other, i)
		next(t, other.got)
	}
	if len(paused.got) > 0 || len(paused.rung) > 0 {
		t.Fatal("a paused host ran")
	}
	paused.Resume()
	next(t, paused.rung)
	for i := range byte(count) {
		if got := next(t, paused.got); got != i {
			t.Fatalf("datagram %d came in place of %d", got, i)
		}
	}
}

func TestDeadlineRingsOnceAndNotEarly(t *testing.T) {
	_, hosts := start(t, 2)
	hosts[1].Waker().Set(time.Now().Add(time.Hour))
	at := time.Now().Add(20 * time.Millisecond)
	hosts[0].Waker().Set(at)
	if rung := next(t, hosts[0].rung); rung.Before(at) {
		t.Errorf("rang %v early", at.Sub(rung))
	}
	for i := range byte(3) {
		hosts[0].send(hosts[0], i)
		next(t, hosts[0].got)
	}
	if len(hosts[0].rung)+len(hosts[1].rung) > 0 {
		t.Error("a deadline rang that was not due")
	}
}

func TestCloseFreesTheAddressForTheNextLife(t *testing.T) {
	p, hosts := start(t, 2)
	if err := hosts[0].conn.Close(); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		if err := next(t, hosts[0].served); err != nil {
			t.Error(err)
		}
	}
	reborn := listen(t, p, hosts[0].at)
	hosts[1].send(reborn, 7)
	if got := next(t, reborn.got); got != 7 || len(hosts[0].got) > 0 {
		t.Errorf("the new life got %d, and the old one %d datagrams", got, len(hosts[0].got))
	}
}
