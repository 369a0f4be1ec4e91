package precopy

import (
	"context"
	"sync/atomic"
	"time"

	"perch.example/perch/internal/base/spare"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/internal/move/priority"
)

const throttlePeriod = 10 * time.Millisecond

// Throttle is [Writers.Throttle] for the processes that are followed.
func (s *Source) Throttle(ctx context.Context, percent *atomic.Int64) (held time.Duration) {
	return s.writers.Throttle(ctx, percent)
}

// Throttle keeps the writers from running for a percentage of every 10 ms, until ctx ends, and returns for how long it has held
// any thread. It spares a thread whose work is piling up, as [backlog] describes.
//
// It stops threads as their tracer, since a signal, a freezer or a cgroup's quota would outlast a caller that is killed.
func (w *Writers) Throttle(ctx context.Context, percent *atomic.Int64) (held time.Duration) {
	backlogs := make(map[int]*backlog)
	for ctx.Err() == nil {
		if percent.Load() == 0 {
			wait.For(ctx, throttlePeriod)
			continue
		}
		relax := priority.Hurry()             // or a hold would last for as long as this process waits for a core
		_ = spare.Thread(func() (err error) { // whose end frees a thread that was slow to stop
			for err == nil && ctx.Err() == nil && percent.Load() > 0 {
				hold := throttlePeriod * time.Duration(percent.Load()) / 100
				if !wait.For(ctx, throttlePeriod-hold) {
					break
				}
				tids := w.threadsToHold(backlogs, hold)
				if len(tids) == 0 {
					wait.For(ctx, hold)
					continue
				}
				err = trace.Hold(tids, time.Now().Add(hold))
				held += hold
			}
			return err
		})
		relax()
	}
	return held
}

// threadsToHold leaves out those that sleep, whose waits a stop might cut short, and those that must catch up.
func (w *Writers) threadsToHold(backlogs map[int]*backlog, hold time.Duration) (tids []int) {
	for _, t := range w.threads() {
		if !t.isRunning() {
			continue
		}
		now := t.readUsage()
		if backlogs[t.tid] == nil {
			backlogs[t.tid] = newBacklog(w.firstUsage(t.tid, now), now)
		}
		if backlogs[t.tid].admitHold(now, hold) {
			tids = append(tids, t.tid)
		}
	}
	return tids
}
