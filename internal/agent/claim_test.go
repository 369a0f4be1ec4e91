package agent

import (
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// A rigGuest is revivable, and has unread messages, if its rig says so.
func (g *rigGuest) Whole() bool        { return g.rig.unread }
func (*rigGuest) Revive(time.Time)     {}
func (g *rigGuest) Disclose(time.Time) { g.withheld = false }

func (g *rigGuest) Withhold() bool {
	g.withheld = g.rig.unread
	return g.withheld
}

// The store gives up the host that runs the task, which does not hear of that, and revives the other's copy if it can.
func TestUnreadMessagesReachExactlyOneCopy(t *testing.T) {
	for name, c := range map[string]struct {
		runs, other addr.Locator
		claimLost   bool
	}{
		"the source yields":        {hostB, hostA, false},
		"the source does not hear": {hostB, hostA, true},
		"the target yields":        {hostA, hostB, false},
		"the target does not hear": {hostA, hostB, true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.unread = true
			r.lose = func(_, _ addr.Locator, m wire.Message) bool {
				return c.claimLost && isStep(m, wire.StepRunning) || c.runs == hostA && isStep(m, wire.StepRestored)
			}
			r.begin()
			r.run(time.Second)
			r.expectMover(c.runs, "")
			read := !r.hosts[c.runs].guests[mover.ID].withheld

			lost := addr.Mapping{ID: mover.ID, Version: commitVersion, Epoch: 2}
			r.order(c.other, wire.Order{Op: wire.OpPeerGone, Move: moveID})
			r.order(c.other, wire.Order{Op: wire.OpKeep, Task: lost})
			r.lose = func(_, _ addr.Locator, _ wire.Message) bool { return false }
			r.run(time.Second)
			if late := !r.hosts[c.runs].guests[mover.ID].withheld; late != read {
				t.Error("a copy was yielded after the store had been promised it")
			}
			r.order(c.other, wire.Order{Op: wire.OpAbort, Task: lost, Move: moveID})
			r.order(c.other, wire.Order{Op: wire.OpRevive, Task: addr.Mapping{ID: mover.ID, Locator: c.other, Version: commitVersion + 1, Epoch: 2}})
			if revived := r.hosts[c.other].guests[mover.ID].running; revived != c.claimLost || read == revived {
				t.Errorf("the first copy read its messages: %v; the second was revived: %v", read, revived)
			}
		})
	}
}

// A source that is dead, or of 0.5, never yields.
func TestACommitDisclosesUnreadMessages(t *testing.T) {
	r := newRig(t)
	r.unread = true
	r.lose = func(_, _ addr.Locator, m wire.Message) bool { return isStep(m, wire.StepYield) }
	r.begin()
	r.run(time.Second)
	g := r.hosts[hostB].guests[mover.ID]
	before := g.withheld
	if r.commit(); !before || g.withheld {
		t.Errorf("withheld before the commit: %v, and after it: %v", before, g.withheld)
	}
}
