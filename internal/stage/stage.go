// Package stage lets the next step of a packet path use a second core, only while there is bulk traffic.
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
	work  func(*B)
	drain func() // bound once, so that starting it does not allocate

	mu      sync.Mutex
	changed sync.Cond
	queue   []*B // the first is being worked on
	free    []*B
}

// New returns a stage. work must leave a batch ready to be filled again.
func New[B any](work func(*B)) *Stage[B] {
	s := &Stage[B]{work: work}
	s.changed.L, s.drain = &s.mu, s.run
	return s
}

// Submit takes a batch of some packets, and returns the batch to fill next, which may be a zero one. It does
// the work itself if there is little and the stage is idle, and waits if the stage is far behind.
func (s *Stage[B]) Submit(b *B, packets int) *B {
	s.mu.Lock()
	if len(s.queue) == 0 && packets < worthwhile {
		s.mu.Unlock()
		s.work(b)
		return b
	}
	defer s.mu.Unlock()
	for len(s.queue) == depth {
		s.changed.Wait()
	}
	if s.queue = append(s.queue, b); len(s.queue) == 1 {
		go s.drain()
	}
	if n := len(s.free); n > 0 {
		b, s.free = s.free[n-1], s.free[:n-1]
		return b
	}
	return new(B)
}

func (s *Stage[B]) run() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.queue) > 0 {
		b := s.queue[0]
		s.mu.Unlock()
		s.work(b)
		s.mu.Lock()
		s.queue, s.free = append(s.queue[:0], s.queue[1:]...), append(s.free, b)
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
