package router

import (
	"slices"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/wire"
	"perch.example/perch/internal/wire/hint"
)

func TestForwardsAMissAndRedirectsItsOrigin(t *testing.T) {
	w := newWorld(t, 1, r0)
	version := w.move(1, hostB)
	w.create(hostC)
	w.run(2 * ms)
	// The packet comes by way of another host, and the hint must not go there.
	w.flying = append(w.flying, sent{hostA, r0, w.missedPacket(1, 1)})
	o := w.send(r0, 3*ms)
	if !o.deliveredTo(hostB) {
		t.Fatalf("%+v", o)
	}
	if m := o.data(0); m.Stamp != version || m.Epoch != 1 || m.Flags != wire.FlagMissed|wire.FlagRouted || string(m.Payload) != "hello" {
		t.Errorf("forwarded %+v", m)
	}
	if want := []wire.Hint{{Mapping: w.mapping(1), AsOf: version + 1}}; !slices.Equal(o.hints, want) {
		t.Errorf("hints are %+v", o.hints)
	}
}

func TestLimitsHintsButNotThoseOfASecondMove(t *testing.T) {
	w := newWorld(t, 1, r0)
	if o := w.send(r0, 2*ms, w.packet(1), w.packet(1), w.packet(1)); len(o.packets) != 3 || len(o.hints) != 1 {
		t.Fatalf("a burst: %+v", o)
	}
	w.move(1, hostB)
	w.run(ms)
	if o := w.send(r0, hint.Interval, w.packet(1)); len(o.hints) != 1 || o.hints[0].Locator != hostB {
		t.Fatalf("after a move: %+v", o)
	}
	if o := w.send(r0, 2*ms, w.packet(1)); len(o.hints) != 1 {
		t.Fatalf("a lost hint is not repeated: %+v", o)
	}
}

func TestAnswersLookupsAndPings(t *testing.T) {
	w := newWorld(t, 1, r0)
	asOf := w.commit(feed.Change{Kind: feed.TaskDeleted, ID: 3, Epoch: 2})
	w.run(2 * ms)
	o := w.send(r0, 2*ms, &wire.Lookup{IDs: []addr.ID{99, 3, 1}}, &wire.Ping{}, &wire.Ping{Reply: true}, &wire.Report{})
	want := []wire.Hint{
		{Mapping: addr.Mapping{ID: 99}, AsOf: asOf},
		{Mapping: addr.Mapping{ID: 3, Version: asOf, Epoch: 2}, AsOf: asOf},
		{Mapping: w.mapping(1), AsOf: asOf},
	}
	if !slices.Equal(o.hints, want) || o.pongs != 1 || w.routers[r0].Stats().Dropped.Unexpected != 1 {
		t.Fatalf("%+v", o)
	}
}

func TestTrapStampsStrictlyRiseAtTheRouter(t *testing.T) {
	w := newWorld(t, 1, r0)
	o := w.send(r0, holdFor+5*ms, w.missedPacket(1, w.mapping(1).Version))
	if stats := w.routers[r0].Stats(); len(o.packets) != 0 || stats.Dropped.Missed != 1 || stats.Holding != 0 {
		t.Fatalf("a packet went back to the host that it missed at: %+v, %+v", o, stats)
	}
}

func TestHeldPacketsLeaveInOrderAtTheCommit(t *testing.T) {
	w := newWorld(t, 1, r0)
	move := w.commit(feed.Change{Kind: feed.MoveBegun, ID: 1, Locator: hostB})
	var packets []wire.Message
	for i := range byte(6) {
		m := w.missedPacket(addr.ID(1+2*(i%2)), move) // every other one is for a task that stays
		m.Payload = []byte{i}
		packets = append(packets, m)
	}
	if o := w.send(r0, 50*ms, packets...); len(o.packets) != 0 {
		t.Fatalf("before the commit: %+v", o)
	}
	for _, m := range packets {
		m.(*wire.Data).Payload[0] = 0xff // as the socket's buffer is reused
	}
	w.move(1, hostB)
	o := w.send(r0, 3*ms)
	var order []byte
	for i, p := range o.packets {
		if order = append(order, o.data(i).Payload...); p.to != hostB {
			t.Errorf("a packet went to %d", p.to)
		}
	}
	if !slices.Equal(order, []byte{0, 2, 4}) || w.routers[r0].Stats().Holding != 3 {
		t.Fatalf("got packets %v", order)
	}
}

func TestPacketThatOutrunsTheFeedWaitsForIt(t *testing.T) {
	w := newWorld(t, 1, r0)
	w.loseFeed = between(r0, replicaNames...)
	stamped := w.packet(1)
	stamped.Stamp = w.move(1, hostB)
	w.create(hostB)
	if o := w.send(r0, 20*ms, stamped, w.packet(5)); len(o.packets) != 0 || !o.silent() {
		t.Fatalf("while behind: %+v", o)
	}
	w.loseFeed = never
	if o := w.send(r0, 3*ms); len(o.packets) != 2 || o.packets[0].to != hostB || o.packets[1].to != hostB || len(o.hints) != 2 {
		t.Fatalf("after catching up: %+v", o)
	}
}

func TestLostDeletedAndFencedTasks(t *testing.T) {
	w := newWorld(t, 1, r0)
	fromOldCopy := w.packet(4)
	w.commit(feed.Change{Kind: feed.TaskLost, ID: 1, Epoch: 2})
	w.commit(feed.Change{Kind: feed.TaskLost, ID: 2, Epoch: 2})
	w.commit(feed.Change{Kind: feed.TaskRestarted, ID: 2, Locator: hostB, Epoch: 2})
	w.commit(feed.Change{Kind: feed.TaskDeleted, ID: 3, Epoch: 2})
	w.run(2 * ms)
	o := w.send(r0, 2*ms, w.packet(1), fromOldCopy, w.packet(3))
	if dropped := w.routers[r0].Stats().Dropped; len(o.packets) != 0 || dropped != (Drops{Fenced: 1, Nowhere: 2}) {
		t.Fatalf("%+v, %+v", o, dropped)
	}
	for id := addr.ID(1); id <= 3; id++ {
		if !slices.ContainsFunc(o.hints, func(h wire.Hint) bool { return h.Mapping == w.mapping(id) }) {
			t.Errorf("no hint about task %d in %+v", id, o.hints)
		}
	}
	if o := w.send(r0, 2*ms, w.packet(4)); !o.deliveredTo(hostA) {
		t.Errorf("from the new copy: %+v", o)
	}
}

// Tasks are not trusted, and can send to any address.
func TestMadeUpIdentifiersNeitherSilenceNorFillTheRouter(t *testing.T) {
	w := newWorld(t, 1, r0)
	var flood []wire.Message
	for i := range addr.ID(2 * maxHeld) {
		flood = append(flood, w.packet(1000+i))
	}
	w.send(r0, 100*ms, append(flood, w.missedPacket(1, 1))...)
	if stats := w.routers[r0].Stats(); stats.Holding != maxHeldUnissued+1 || stats.Mode != Serving {
		t.Fatalf("%+v", stats)
	}
	w.move(1, hostB)
	o := w.send(r0, holdFor)
	if stats := w.routers[r0].Stats(); !o.deliveredTo(hostB) || stats.Dropped.Unissued != 2*maxHeld || stats.Holding != 0 {
		t.Fatalf("%+v", stats)
	}
	if !slices.ContainsFunc(o.hints, func(h wire.Hint) bool { return h.ID == 1000 && h.Version == 0 }) {
		t.Error("the sender was never told")
	}
}

func TestHoldIsBounded(t *testing.T) {
	w := newWorld(t, 1, r0)
	var flood []wire.Message
	for range maxHeld + 7 {
		flood = append(flood, w.missedPacket(1, 1))
	}
	w.send(r0, ms, flood...)
	if stats := w.routers[r0].Stats(); stats.Holding != maxHeld || stats.HoldFull != 7 || stats.Dropped.Missed != 7 {
		t.Fatalf("%+v", stats)
	}
}

func TestOverloadShedsHintsAndNoPackets(t *testing.T) {
	w := newWorld(t, 1, r0)
	next := addr.ID(1000)
	batch := func(size int) outcome {
		var packets []wire.Message
		for range size {
			packets = append(packets, w.packet(next%1000+1))
			next++
		}
		w.send(r0, ms, packets...)
		return w.send(r0, ms)
	}
	for range 1000 {
		w.create(hostB)
	}
	w.until(200*ms, "has the tasks", w.current(r0))
	for range busyBatches {
		if o := batch(fullBatch); len(o.hints) != fullBatch {
			t.Fatalf("a short burst got %d hints", len(o.hints))
		}
	}
	if o := batch(fullBatch); len(o.packets) != fullBatch || len(o.hints) != busyHints {
		t.Fatalf("under overload: %d packets, %d hints", len(o.packets), len(o.hints))
	}
	batch(1)
	if o := batch(fullBatch); len(o.hints) != fullBatch || w.routers[r0].Stats().HintsShed != fullBatch-busyHints {
		t.Fatalf("afterwards: %d hints", len(o.hints))
	}
}

type discard struct{}

func (discard) Send(addr.Locator, wire.Message) {}

func TestNoAllocationForEachPacket(t *testing.T) {
	w := newWorld(t, 1, r0)
	c := w.routers[r0]
	c.sender, c.lane.sender = discard{}, discard{}
	miss, held, lookup := *w.packet(1), *w.missedPacket(3, 3), &wire.Lookup{IDs: []addr.ID{1, 2}}
	m := new(wire.Data)
	round := func() {
		for _, *m = range [...]wire.Data{miss, held} {
			c.Receive(w.now, origin, m)
		}
		c.Receive(w.now, origin, lookup)
		c.expire(w.now.Add(holdFor))
		c.Tick(w.now)
	}
	if n := testing.AllocsPerRun(100, round); n != 0 || c.Stats().Forwarded != 101 || c.Stats().Held != 101 {
		t.Fatalf("%v allocations: %+v", n, c.Stats())
	}
}
