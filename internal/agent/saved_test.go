package agent

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/agent/handoff"
	"perch.example/perch/internal/wire"
)

// rigJournal fails for good at one of its writes, which is where its agent dies.
type rigJournal struct {
	state, whole []byte // with its changes, and without
	written      int    // bytes
	floor        addr.Revision
	marks        Marks
	version      handoff.VersionNote
	writes       int
	dieAt        int
	room         *int // if set, how many more states fit
}

func (j *rigJournal) write(f func()) error {
	if j.writes++; j.dead() {
		return errors.New("killed")
	}
	f()
	return nil
}

func (j *rigJournal) dead() bool { return j.dieAt > 0 && j.writes >= j.dieAt }

func (j *rigJournal) SaveState(b []byte) error { return j.save(nil, bytes.Clone(b), len(b)) }

func (j *rigJournal) SaveChanges(b []byte) error { return j.save(b, j.whole, len(b)) }

func (j *rigJournal) save(changes, whole []byte, written int) error {
	if j.room != nil {
		*j.room--
		if *j.room < 0 {
			return errors.New("no space")
		}
	}
	return j.write(func() { j.state, j.whole, j.written = slices.Concat(changes, whole), whole, j.written+written })
}

func (j *rigJournal) SaveFloor(r addr.Revision) error { return j.write(func() { j.floor = r }) }

func (j *rigJournal) SaveVersion(note handoff.VersionNote) error {
	j.version = note
	return nil
}

func (h *rigHost) Adopt(_ time.Time, port *Port, _ string, _ bool) (Guest, error) {
	g := h.guests[port.ID()]
	if g == nil || g.stopped != 0 {
		return nil, errors.New("gone")
	}
	g.port = port
	if h.adopted != nil {
		h.adopted(port)
	}
	return g, nil
}

func (r *rig) journal(host addr.Locator) *rigJournal {
	r.hosts[host].Tick(r.now)
	j := r.hosts[host].journal
	j.writes = 0
	return j
}

func (h *rigHost) config(j *rigJournal) Config {
	return Config{Self: h.self, Floor: j.floor, Marks: &j.marks, Sender: h, Runtime: h, Rand: rand.New(rand.NewPCG(3, 4)), Journal: j, VersionNote: j.version}
}

func (r *rig) restart(host addr.Locator, j *rigJournal) {
	h := r.hosts[host]
	for _, g := range h.guests {
		g.running = false
	}
	j.dieAt = 0
	var err error
	if h.Agent, err = Recover(r.now, h.config(j), j.state); err != nil {
		r.t.Fatal(err)
	}
}

// Either agent is killed just before or just after each thing that it saves, and each datagram that it sends.
func TestTrapReleaseAndRefusalSurviveTheAgent(t *testing.T) {
	outcomes := map[wire.MoveState]int{}
	for _, victim := range []addr.Locator{hostA, hostB} {
		for point := range 24 {
			r := newRig(t)
			j, sent := r.journal(victim), 0
			if point%2 == 0 {
				j.dieAt = 1 + point/2
			}
			cutOff := func() bool { return point%2 == 1 && sent > point/2 }
			r.lose = func(from, to addr.Locator, _ wire.Message) bool {
				if from == victim {
					sent++
				}
				return (from == victim || to == victim) && cutOff()
			}
			r.begin()
			r.run(20 * time.Millisecond)
			r.lose = func(_, _ addr.Locator, _ wire.Message) bool { return false }
			r.restart(victim, j)
			for _, host := range []addr.Locator{hostA, hostB} { // the store sends its last order again
				op, other := wire.OpMoveOut, hostB
				if host == hostB {
					op, other = wire.OpMoveIn, hostA
				}
				r.inject(store, host, &wire.Orders{Incarnation: 5, First: r.hosts[host].orders, Orders: []wire.Order{{Op: op, Task: mover, Move: moveID, Peer: other}}})
			}
			r.run(time.Second)
			source, target := r.word(hostA), r.word(hostB)
			switch outcomes[source]++; {
			case source == wire.Released && target == wire.Running:
				r.expectMover(hostB, "")
			case source == wire.Kept && target != wire.Running:
				r.expectMover(hostA, "")
			default:
				t.Errorf("host %d killed at point %d: the source says %d and the target %d", victim, point, source, target)
			}
		}
	}
	if outcomes[wire.Kept] == 0 || outcomes[wire.Released] == 0 {
		t.Errorf("the source's words were %v; want some of each", outcomes)
	}
}

func TestAStartIsSavedBeforeItRuns(t *testing.T) {
	r := newRig(t)
	h, j := r.hosts[hostB], r.journal(hostB)
	kept, deleted := addr.Mapping{ID: 3, Locator: hostB, Version: 12, Epoch: 1}, addr.Mapping{ID: 4, Locator: hostB, Version: 13, Epoch: 1}
	j.room = new(0)
	r.order(hostB, wire.Order{Op: wire.OpStart, Task: kept})
	r.order(hostB, wire.Order{Op: wire.OpStart, Task: deleted})
	r.order(hostB, wire.Order{Op: wire.OpStop, Task: addr.Mapping{ID: deleted.ID, Version: 14, Epoch: 2}})
	if r.run(time.Second); h.guests[kept.ID].running {
		t.Fatal("a task runs that the next agent would start again")
	}
	j.room = nil
	if r.run(time.Second); !h.guests[kept.ID].running || h.guests[deleted.ID].running {
		t.Fatalf("with room again, the task runs: %v, and the deleted one: %v", h.guests[kept.ID].running, h.guests[deleted.ID].running)
	}
}

func TestTrapFloorIsSavedBeforeUseByAnAgentThatIsRecovered(t *testing.T) {
	r := newRig(t)
	j := r.journal(hostC)
	hint := func(m addr.Mapping) {
		r.inject(router1, hostC, &wire.Hints{Kind: wire.Redirect, Hints: []wire.Hint{{Mapping: m, AsOf: m.Version + 1}}})
	}
	hint(moved())
	r.restart(hostC, j)
	hint(mover)
	if m, ok := r.hosts[hostC].Lookup(mover.ID); ok {
		t.Errorf("after version %d, it installed %v", commitVersion, m)
	}
	hint(moved())
	if m, _ := r.hosts[hostC].Lookup(mover.ID); m != moved() {
		t.Errorf("it has %v, want %v", m, moved())
	}

	// A version that could not be saved is not used.
	j.dieAt, r.outside = j.writes+1, nil
	hint(addr.Mapping{ID: mover.ID, Locator: router2, Version: 99, Epoch: 1})
	if r.say("hello"); len(r.outside) > 0 {
		t.Errorf("it sent %v", r.outside)
	}
}

func FuzzRecover(f *testing.F) {
	r := newRig(new(testing.T))
	r.begin()
	for range 8 {
		r.run(latency)
		f.Add(r.journal(hostA).state)
		f.Add(r.journal(hostB).state)
	}
	f.Fuzz(func(t *testing.T, state []byte) {
		r := newRig(t)
		h := r.hosts[hostA]
		h.sender = senderFunc(func() {})
		if a, err := Recover(r.now, h.config(h.journal), state); err == nil {
			a.Tick(r.now.Add(time.Second))
			a.Shutdown(r.now)
		}
	})
}
