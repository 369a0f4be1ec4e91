package agent

import (
	"time"

	"perch.example/perch/internal/wire"
)

// targetPatience is how long a source listens to a silent target before it keeps the task.
const targetPatience = 500 * time.Millisecond

// patience tells a target's silence from the source's own deafness. A host that is flooded or short of CPU, and so
// most needs draining, reads its answers late or drops them. So a wait counts only for as long as it was meant to last,
// and past the first few, only if a marker that the source sent to itself has come through the same queue.
type patience struct {
	heard    time.Time
	silence  time.Duration
	round    uint32 // tells the markers of this silence from earlier ones
	listened bool   // a marker has come back since the last retry
}

func (p *patience) renew(now time.Time) { *p = patience{heard: now, round: p.round + 1} }

func (p *patience) markerBack(m *wire.Handoff) { p.listened = p.listened || m.Offset == p.round }

// outOfPatience is called as each wait for the target ends.
func (a *Agent) outOfPatience(now time.Time, mv *move) bool {
	p := &mv.out.patience
	if p.silence <= maxHandoffRetry || p.listened {
		p.silence += min(mv.out.wait, now.Sub(p.heard))
	}
	if p.listened = false; p.silence > maxHandoffRetry {
		a.handoff = wire.Handoff{Move: mv.id, Step: wire.StepPrepare, Offset: p.round}
		a.cfg.Sender.Send(a.cfg.Self, &a.handoff)
	}
	return p.silence >= targetPatience || now.Sub(p.heard) >= copyPatience
}
