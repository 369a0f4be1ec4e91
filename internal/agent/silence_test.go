package agent

import (
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

func TestASourceOutwaitsASilenceThatIsShorterThanItsCopy(t *testing.T) {
	const second = time.Second
	for name, c := range map[string]struct {
		// The copy takes 2 s, and the freeze 3 s.
		after, silence time.Duration
		arrives        bool
	}{
		"a stall late in the copy":     {after: 1500 * time.Millisecond, silence: second, arrives: true},
		"a stall early in the copy":    {after: second / 10, silence: second},
		"a stall longer than the copy": {after: 1500 * time.Millisecond, silence: 3 * second},
		"a stall in the freeze":        {after: 4900 * time.Millisecond, silence: second},
	} {
		t.Run(name, func(t *testing.T) {
			r := newCopiers(t)
			r.freeze = 3 * second
			r.move(100, 20*gib, hostA, hostB)
			r.run(c.after)
			target := r.hosts[hostB]
			delete(r.hosts, hostB)
			r.run(c.silence)
			r.hosts[hostB] = target
			r.run(6 * second)
			if r.runsOn(hostB, 100) != c.arrives || r.runsOn(hostA, 100) == c.arrives {
				t.Errorf("the task does not run where it should; whether it is to arrive: %v", c.arrives)
			}
		})
	}
}

func TestALostWishForATurnIsRepeatedWhileTheRoundsGoOn(t *testing.T) {
	r, isLost := newCopiers(t), false
	r.lose = func(_, _ addr.Locator, m wire.Message) bool {
		loses := !isLost && isStep(m, wire.StepPrepare) && m.(*wire.Handoff).Converged
		isLost = isLost || loses
		return loses
	}
	r.move(100, gib, hostA, hostB)
	r.run(time.Second)
	if !isLost || !r.runsOn(hostB, 100) {
		t.Errorf("the task has not arrived, or no wish was lost (%v)", isLost)
	}
}
