package criu

import (
	"context"
	"time"

	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/internal/version"
	"perch.example/perch/mover"
)

// A waitWatch lets a live move's stops find the deadlines of the task's timed waits, as [trace.WatchWaits] describes. It is nil otherwise.
type waitWatch struct {
	begun   chan struct{}
	end     func()
	failure error
}

// watchWaits returns at once, since a watch can take 100 ms to begin. A host of 0.7 would not take the freeze off a
// wait, and then EINTR does less harm.
func watchWaits(t mover.Task) *waitWatch {
	if t.Cold || version.Number(t.Version) < version.V8 {
		return nil
	}
	w := &waitWatch{begun: make(chan struct{})}
	go func() {
		defer close(w.begun)
		w.end, w.failure = trace.WatchWaits()
	}()
	return w
}

// await comes before the first stop.
func (w *waitWatch) await(ctx context.Context) {
	if w == nil {
		return
	}
	<-w.begun
	if w.failure != nil {
		mover.Warn(ctx, "its timed waits may end with EINTR: "+w.failure.Error())
	}
}

// close may be called again, and does not wait for the watch to begin.
func (w *waitWatch) close() {
	if w == nil {
		return
	}
	go func() {
		<-w.begun
		if w.failure == nil {
			w.end()
		}
	}()
}

// briefHold is how late a standby's timed waits may be. Their timeouts are set as its tracer lets go, and it then stands frozen until
// the move has committed. To set them once more takes a look at every thread, and another stop of some, which the stall would include.
const briefHold = 50 * time.Millisecond

// thawWaits calls thaw, and keeps the time in the freezer from making the container's timed waits late.
func (m *member) thawWaits(thaw func() error) error {
	isBraked := m.brake != nil && m.brake.notes != nil // Its threads stay stopped, and resumeSleeps follows.
	if isBraked || time.Since(m.pausedAt) < briefHold {
		return thaw()
	}
	var tids []int
	pids, _ := tree(m.root) // A wait that is passed over is only late.
	for _, pid := range pids {
		more, _ := threadsOf(pid)
		tids = append(tids, more...)
	}
	return trace.ThawWaits(tids, &m.lateWaits, thaw)
}
