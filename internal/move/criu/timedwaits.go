package criu

import (
	"context"

	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/internal/version"
	"perch.example/perch/mover"
)

// A waitWatch lets a live move's stops carry the task's timed waits on, as [trace.WatchWaits] describes. It is nil otherwise.
type waitWatch struct {
	begun   chan struct{}
	end     func()
	failure error
}

// watchWaits returns at once, since a watch can take 100 ms to begin.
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
