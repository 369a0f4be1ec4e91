package replica

import (
	"testing"
	"time"
)

func TestASlowCommandIsPreparedWhileHeartbeatsGoOn(t *testing.T) {
	w, leader, _ := runningWorld(t, 3)
	term, applied, prepared := leader.State().Term, len(leader.machine.values), 0
	for _, n := range w.nodes {
		n.machine.slow = func() { prepared++ }
		n.env = slowJobs{n.process}
	}
	leader.do(0, func() { leader.Propose(w.now, command(1<<40), func(time.Time, any, error) {}) })
	w.run(4 * time.Second)
	if len(leader.machine.values) != applied {
		w.fatalf("the command was applied before it had been prepared")
	}
	w.run(2 * time.Second)
	if w.settle(); prepared != 3 || len(leader.machine.values) != applied+1 || leader.State().Term != term || !leader.State().Leading {
		w.fatalf("%d replicas prepared it, and the term was %d", prepared, term)
	}
}

// slowJobs takes five seconds over a preparation.
type slowJobs struct{ *process }

func (p slowJobs) Go(work func(), done func(time.Time)) {
	if p.preparing && p.machine.slow == nil {
		p.env = p.process
		p.node.w.after(5*time.Second, func() { p.process.Go(work, done) })
		return
	}
	p.process.Go(work, done)
}
