// Package timer keeps the deadlines of pure protocol logic in one heap. It reads no clock.
package timer

import (
	"container/heap"
	"time"
)

// Timer calls Fire once for each time it is set. The zero Timer is stopped. A timer that is set must
// not be copied.
type Timer struct {
	Fire func(now time.Time)

	at    time.Time
	place int // in the heap, plus one; zero when stopped
}

// Pending reports whether the timer is set.
func (t *Timer) Pending() bool { return t.place != 0 }

// Heap holds the timers that are set. The zero Heap is empty.
type Heap struct{ timers timers }

// Set makes t fire at the given time and no other. The zero time stops it.
func (h *Heap) Set(t *Timer, at time.Time) {
	switch {
	case at.IsZero():
		h.Stop(t)
	case !t.Pending():
		t.at = at
		heap.Push(&h.timers, t)
	case !at.Equal(t.at):
		t.at = at
		heap.Fix(&h.timers, t.place-1)
	}
}

// Advance makes t fire no later than the given time.
func (h *Heap) Advance(t *Timer, at time.Time) {
	if !t.Pending() || at.Before(t.at) {
		h.Set(t, at)
	}
}

// Stop keeps t from firing.
func (h *Heap) Stop(t *Timer) {
	if t.Pending() {
		heap.Remove(&h.timers, t.place-1)
	}
}

// Deadline returns when the next timer is due, or the zero time if none is set.
func (h *Heap) Deadline() time.Time {
	if len(h.timers) == 0 {
		return time.Time{}
	}
	return h.timers[0].at
}

// Run fires the timers that are due, in order. It fires no more than were set at the start, so one that
// keeps setting itself in the past cannot starve the caller.
func (h *Heap) Run(now time.Time) {
	for n := len(h.timers); n > 0 && len(h.timers) > 0 && !h.timers[0].at.After(now); n-- {
		t := h.timers[0]
		h.Stop(t)
		t.Fire(now)
	}
}

// timers implements heap.Interface.
type timers []*Timer

func (s timers) Len() int           { return len(s) }
func (s timers) Less(i, j int) bool { return s[i].at.Before(s[j].at) }

func (s timers) Swap(i, j int) {
	s[i], s[j] = s[j], s[i]
	s[i].place, s[j].place = i+1, j+1
}

func (s *timers) Push(x any) {
	t := x.(*Timer)
	*s = append(*s, t)
	t.place = len(*s)
}

func (s *timers) Pop() any {
	last := len(*s) - 1
	t := (*s)[last]
	(*s)[last], *s, t.place = nil, (*s)[:last], 0
	return t
}

// Earliest returns the first of some deadlines. The zero time means never.
func Earliest(deadlines ...time.Time) (first time.Time) {
	for _, at := range deadlines {
		if !at.IsZero() && (first.IsZero() || at.Before(first)) {
			first = at
		}
	}
	return first
}
