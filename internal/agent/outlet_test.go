package agent

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// pressMover makes the mover send faster than its host reads, and gives its outlet enough segments to wait for that to end.
func (r *rig) pressMover() *Port {
	g := r.hosts[hostA].guests[mover.ID]
	r.hosts[hostA].Learn(r.now, peer)
	g.unreadSince = r.now.Add(-time.Second)
	for i := range uint32(20) {
		g.port.Send(r.now, peer.ID, []byte(segmentAt(10*i, fmt.Sprintf("<%d>", i))))
	}
	if sent := r.hosts[hostA].Stats().DataPackets; sent != 0 || !g.port.Parked() {
		r.t.Fatalf("%d segments have left at once", sent)
	}
	return g.port
}

// expectPressed checks that the peer has had those segments, once and in order, and then a text.
func (r *rig) expectPressed(then string) {
	r.t.Helper()
	heard := string(r.hosts[hostC].guests[peer.ID].state)
	for i := range 20 {
		var found bool
		text := fmt.Sprintf("<%d>", i)
		if _, heard, found = strings.Cut(heard, text); !found || strings.Contains(heard, text) {
			r.t.Fatalf("segment %d did not come once and in order", i)
		}
	}
	if !strings.Contains(heard, then) {
		r.t.Errorf("%q did not follow them", then)
	}
}

func TestNothingOfAConnectionOvertakesItsSegmentsInTheOutlet(t *testing.T) {
	long := []byte(segment(strings.Repeat("x", wire.MaxReceiptPayload-len(segment(""))) + "last"))
	syn := []byte(segment("last"))
	syn[len(segment(""))-len(tcpHeader)+13] = 0x02
	for name, send := range map[string]func(r *rig, port *Port){
		"small": func(r *rig, port *Port) { port.Send(r.now, peer.ID, []byte(segment("last"))) },
		"long":  func(r *rig, port *Port) { port.Send(r.now, peer.ID, long) },
		"train": func(r *rig, port *Port) { port.SendMore(r.now, peer.ID, []byte(segment("last"))) },
		"SYN":   func(r *rig, port *Port) { port.Send(r.now, peer.ID, syn) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			send(r, r.pressMover())
			r.run(50 * time.Millisecond) // the device is never emptied
			r.expectPressed("last")
		})
	}
}

func TestAnOutletWakesItsLane(t *testing.T) {
	r := newRig(t)
	r.pressMover()
	if due := r.hosts[hostA].Deadline(); due.IsZero() || due.After(r.now) {
		t.Errorf("the host sleeps until %v", due)
	}
}

func TestATaskSendsWhatItsOutletHasBeforeItMoves(t *testing.T) {
	r := newRig(t)
	r.pressMover()
	r.begin()
	r.run(5 * time.Millisecond)
	r.expectMover(hostB, "")
	r.expectPressed("")
}

func TestSegmentsInTheOutletFollowAPeerThatHasMoved(t *testing.T) {
	r := newRig(t)
	r.pressMover()
	r.order(hostC, wire.Order{Op: wire.OpMoveOut, Task: peer, Move: moveID, Peer: hostB})
	r.order(hostB, wire.Order{Op: wire.OpMoveIn, Task: peer, Move: moveID, Peer: hostC})
	r.run(50 * time.Millisecond)
	r.hosts[hostC].guests[peer.ID] = r.hosts[hostB].guests[peer.ID]
	r.expectPressed("")
}

func TestSegmentsInTheOutletOutliveTheirTask(t *testing.T) {
	r := newRig(t)
	r.pressMover()
	r.order(hostA, wire.Order{Op: wire.OpStop, Task: addr.Mapping{ID: mover.ID, Version: 30, Epoch: 2}})
	r.run(time.Millisecond)
	r.expectPressed("")
}

func TestAFullOutletSendsItsOldestSegments(t *testing.T) {
	const size, limit = 1000, 16 << 20
	r := newRig(t)
	port := r.pressMover()
	r.lose = func(_, _ addr.Locator, _ wire.Message) bool { return true }
	payload := []byte(segment(strings.Repeat("x", size)))
	for sent := range limit/size + 100 {
		port.Send(r.now, peer.ID, payload)
		if waiting := sent - int(r.hosts[hostA].Stats().DataPackets); waiting*size > limit {
			t.Fatalf("%d segments wait", waiting)
		}
	}
}

func TestAQuietTaskDoesNotWaitBehindANeighboursOutlet(t *testing.T) {
	r := newRig(t)
	c := r.hosts[hostC]
	var order []addr.ID
	r.watch(func(_, _ addr.Locator, m *wire.Data) bool {
		order = append(order, m.Src.ID)
		return true
	})
	quiet := r.startOnC(100)
	c.lag = time.Second
	for to := range addr.ID(200) {
		c.guests[peer.ID].port.Send(r.now, 1000+to, []byte(segment("busy")))
	}
	quiet.Send(r.now, mover.ID, []byte(segment("quiet")))
	r.run(50 * time.Millisecond)
	if at := slices.Index(order, 100); at < 0 || at > 1 {
		t.Errorf("its segment was number %d to leave", at)
	}
}

func TestAPeersTurnTakesItsSegmentsAndReceiptsTogether(t *testing.T) {
	r := newRig(t)
	a, port := r.hosts[hostA], r.pressMover()
	var receipts []uint64
	var last []byte
	r.watch(func(_, _ addr.Locator, m *wire.Data) bool {
		if m.Receipt.Bits != 0 {
			receipts = append(receipts, m.Receipt.Highest(uint64(r.now.UnixNano())+1<<20))
		}
		if len(m.Payload) > 0 {
			last = m.Payload
		}
		return true
	})
	var numbers []uint64
	for i := range uint32(3) {
		port.Send(r.now, peer.ID, joinable(1000+2*i, i, "ab"))
		m := r.packet(peer, mover.ID, segment("reply"))
		m.Registered, m.Number = true, uint64(r.now.UnixNano())+uint64(i)*wire.ReceiptSpan
		numbers = append(numbers, m.Number)
		a.Receive(r.now, hostC, m)
	}
	port.Send(r.now, peer.ID, joinable(1000, 3, "ab")) // a timeout
	if len(receipts) != 0 {
		t.Error("a receipt has had a send of its own")
	}
	a.guests[mover.ID].unreadSince = time.Time{}
	a.Tick(r.now)
	if want := joinable(1000, 3, "ababab"); !slices.Equal(last, want) || !slices.Equal(receipts, numbers) {
		t.Errorf("the turn ended with %q, and had receipts for %d, want %q and %d", last, receipts, want, numbers)
	}
}

// A packet that brings news is handled for its lane by control, which then only asks for the lane's deadline.
func TestALaneWakesForAPacketThatControlHasPutInItsIntake(t *testing.T) {
	r := trustingRig(t)
	r.watch(func(from, to addr.Locator, m *wire.Data) bool {
		m.Waited = time.Second
		host := r.hosts[to]
		host.Receive(r.now, from, m)
		if due := host.Deadline(); due.IsZero() || due.After(r.now) {
			t.Errorf("the host sleeps until %v", due)
		}
		return true
	})
	r.say(betweenTasks(tcpSegment(7, flagACK, 1000, 1, "request")))
	r.hosts[hostA].Tick(r.now)
	if r.heard(mover, "request") != 1 {
		t.Error("the request was not delivered")
	}
}
