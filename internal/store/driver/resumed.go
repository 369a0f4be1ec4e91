package driver

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

// resumeWatch ends the checkpoints that a restored store keeps until their tasks run. See state.Machine.Unresumed.
type resumeWatch struct {
	poll  timer.Timer
	asked map[addr.ID]bool
}

// watchResumes must follow each step of a host's rejoining.
func (l *leader) watchResumes(now time.Time) {
	if l.resumes.asked == nil {
		l.resumes.asked, l.resumes.poll.Fire = make(map[addr.ID]bool), l.askResumed
	}
	l.timers.Advance(&l.resumes.poll, now.Add(checkRetry))
}

func (l *leader) askResumed(now time.Time) {
	for _, t := range l.m.Unresumed() {
		l.watchResumes(now)
		h := l.m.HostAt(t.Locator)
		if h.Uncounted != 0 || l.resumes.asked[t.ID] {
			continue
		}
		l.resumes.asked[t.ID] = true
		l.Check(now, h.ID, wire.Check{Task: t.ID, RunsAt: t.Epoch}, func(_ time.Time, reply wire.CheckReply, _ error) {
			if !reply.Runs {
				delete(l.resumes.asked, t.ID)
				return
			}
			l.propose(&state.Resumed{Task: t}, func(time.Time, state.Outcome, error) { delete(l.resumes.asked, t.ID) })
		})
	}
}
