// Package stage lets the next steps of a packet path use more cores, only while there is bulk traffic.
// A lone packet never waits for another goroutine to wake.
package stage

import "sync"

const (
	// worthwhile is the number of packets whose work outweighs a wake-up.
	worthwhile = 16
	// depth bounds the batches that wait, and so the memory and the delay. Half as many must last longer
	// than a goroutine takes to wake.
	depth = 32
)

// A Stage works on batches in the order given. Its methods must not be called from work, nor overlap.
type Stage[B any] struct {
	prepare func(*B) // may be nil
	work    func(*B)
	drain   func() // bound once, so that starting it does not allocate

	mu      sync.Mutex
	changed sync.Cond
	queue   []*job[B] // the first is being worked on
	free    []*job[B]
}

type job[B any] struct {
	batch     *B
	preparing sync.WaitGroup
}

// New returns a stage. work must leave a batch ready to be filled again.
func New[B any](work func(*B)) *Stage[B] { return NewPrepared(nil, work) }

// NewPrepared returns a stage that gives each batch to prepare before work. Many may be prepared at once.
func NewPrepared[B any](prepare, work func(*B)) *Stage[B] {
	s := &Stage[B]{prepare: prepare, work: work}
	s.changed.L, s.drain = &s.mu, s.run
	return s
}

// Submit takes a batch of some packets, and returns the batch to fill next, which may be a zero one. It does
// the work itself if there is little and the stage is idle, and waits if the stage is far behind.
func (s *Stage[B]) Submit(b *B, packets int) *B {
	small := packets < worthwhile
	if small && s.prepare != nil {
		s.prepare(b)
	}
	s.mu.Lock()
	if len(s.queue) == 0 && small {
		s.mu.Unlock()
		s.work(b)
		return b
	}
	defer s.mu.Unlock()
	for len(s.queue) == depth {
		s.changed.Wait()
	}
	if len(s.free) == 0 {
		s.free = append(s.free, &job[B]{batch: new(B)})
	}
	j := s.free[len(s.free)-1]
	next := j.batch
	j.batch, s.free = b, s.free[:len(s.free)-1]
	if !small && s.prepare != nil {
		j.preparing.Go(func() { s.prepare(b) })
	}
	if s.queue = append(s.queue, j); len(s.queue) == 1 {
		go s.drain()
	}
	return next
}

func (s *Stage[B]) run() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.queue) > 0 {
		j := s.queue[0]
		s.mu.Unlock()
		j.preparing.Wait()
		s.work(j.batch)
		s.mu.Lock()
		s.queue, s.free = append(s.queue[:0], s.queue[1:]...), append(s.free, j)
		if len(s.queue) <= depth/2 {
			s.changed.Signal()
		}
	}
}

// Wait returns once all the work is done.
func (s *Stage[B]) Wait() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.queue) > 0 {
		s.changed.Wait()
	}
}
