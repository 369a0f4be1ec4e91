//go:build amd64

package standby

import "perch.example/perch/internal/base/spare"

// A tracer is a thread that runs one function after another, since only the thread that has stopped a process may read it.
// Its end lets go of whatever it still holds.
type tracer struct {
	work    chan func() error
	results chan error
	ended   chan struct{}
}

func startTracer() *tracer { return startTracerOn(spare.Thread) }

// startTracerOn takes what runs a function on a thread, and then ends that thread.
func startTracerOn(onThread func(func() error) error) *tracer {
	t := &tracer{work: make(chan func() error, 1), results: make(chan error, 1), ended: make(chan struct{})}
	go func() {
		defer close(t.ended)
		_ = onThread(func() error { // It cannot fail.
			for f := range t.work {
				t.results <- f()
			}
			return nil
		})
	}()
	return t
}

func (t *tracer) do(f func() error) error {
	t.begin(f)
	return t.await()
}

// begin must be followed by await, which returns the result of f.
func (t *tracer) begin(f func() error) { t.work <- f }

func (t *tracer) await() error { return <-t.results }

func (t *tracer) end() {
	close(t.work)
	<-t.ended
}
