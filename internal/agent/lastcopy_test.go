package agent

import (
	"errors"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

func (g *rigGuest) Whole() bool    { return g.rig.revivable }
func (*rigGuest) Revive(time.Time) {}

// The target dies after each datagram in turn. Its task resumes, fails to, or has not finished by then.
func TestASourceKeepsItsCopyUnlessTheTargetRanTheTask(t *testing.T) {
	for name, resume := range map[string]func(time.Time, Done){
		"resumes": nil,
		"fails":   func(now time.Time, done Done) { done(now, errors.New("no")) },
		"hangs":   func(time.Time, Done) {},
	} {
		t.Run(name, func(t *testing.T) {
			for passed, cut := 0, true; cut; passed++ {
				r, sent := newRig(t), 0
				r.revivable, r.resume = true, resume
				r.lose = func(_, _ addr.Locator, m wire.Message) bool {
					if m.Type() == wire.TypeHandoff {
						sent++
					}
					return m.Type() == wire.TypeHandoff && sent > passed
				}
				r.begin()
				r.run(20 * time.Millisecond)
				there, here := r.hosts[hostB].guests[mover.ID], r.hosts[hostA].guests[mover.ID]
				cut, r.resume = sent > passed, nil
				delete(r.hosts, hostB)
				r.order(hostA, wire.Order{Op: wire.OpPeerGone, Move: moveID})

				reports := sentOutside[*wire.Report](r)
				kept := here.running || here.stopped == 0 && reports[len(reports)-1].m.(*wire.Report).Moves[0].Checkpoint
				if ran := there != nil && there.running; !kept && (!ran || here.stopped != StopMoved) {
					t.Errorf("after %d datagrams, the source's copy is gone for reason %v; the target ran the task: %v", passed, here.stopped, ran)
				}
			}
		})
	}
}
