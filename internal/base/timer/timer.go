// Package timer keeps the deadlines of pure protocol logic in one heap. It reads no clock.
package timer

import "time"

// Timer calls Fire once for each time it is set. The zero Timer is stopped. A timer that is set must
// not be copied.
type Timer struct {
	Fire func(now time.Time)

	place int // in the heap, plus one; zero when stopped
}

// Pending reports whether the timer is set.
func (t *Timer) Pending() bool { return t.place != 0 }

// Heap holds the timers that are set. The zero Heap is empty.
type Heap struct {
	entries []entry
	origin  time.Time
}

// An entry has its timer's time as a number, so that sifting compares neighbours in memory and follows no pointer.
// With container/heap and time.Time, that was a twentieth of a busy host's work.
type entry struct {
	due   time.Duration // since the origin
	timer *Timer
}

// Set makes t fire at the given time and no other. The zero time stops it.
func (h *Heap) Set(t *Timer, at time.Time) {
	switch {
	case at.IsZero():
		h.Stop(t)
	case !t.Pending():
		if len(h.entries) == 0 {
			h.origin = at
		}
		h.entries = append(h.entries, entry{})
		h.place(len(h.entries)-1, entry{at.Sub(h.origin), t})
	default:
		if due := at.Sub(h.origin); due != h.entries[t.place-1].due {
			h.place(t.place-1, entry{due, t})
		}
	}
}

// Advance makes t fire no later than the given time.
func (h *Heap) Advance(t *Timer, at time.Time) {
	if !t.Pending() || at.Sub(h.origin) < h.entries[t.place-1].due {
		h.Set(t, at)
	}
}

// Stop keeps t from firing.
func (h *Heap) Stop(t *Timer) {
	if !t.Pending() {
		return
	}
	i, n := t.place-1, len(h.entries)-1
	last := h.entries[n]
	h.entries[n], h.entries, t.place = entry{}, h.entries[:n], 0
	if i < n {
		h.place(i, last)
	}
}

// Deadline returns when the next timer is due, or the zero time if none is set.
func (h *Heap) Deadline() time.Time {
	if len(h.entries) == 0 {
		return time.Time{}
	}
	return h.origin.Add(h.entries[0].due)
}

// Run fires the timers that are due, in order. It fires no more than were set at the start, so one that
// keeps setting itself in the past cannot starve the caller.
func (h *Heap) Run(now time.Time) { h.RunUpTo(now, now) }

// RunUpTo is Run for only the timers that were due by an earlier time.
func (h *Heap) RunUpTo(due, now time.Time) {
	for n := len(h.entries); n > 0 && h.runFirst(due, now); {
		n--
	}
}

// RunFirst fires the first timer if it is due, and reports whether it was.
func (h *Heap) RunFirst(now time.Time) bool { return h.runFirst(now, now) }

func (h *Heap) runFirst(due, now time.Time) bool {
	if len(h.entries) == 0 || h.entries[0].due > due.Sub(h.origin) {
		return false
	}
	t := h.entries[0].timer
	h.Stop(t)
	t.Fire(now)
	return true
}

// place puts an entry in the hole at i, or wherever above or below that it belongs.
func (h *Heap) place(i int, e entry) {
	for child := 2*i + 1; child < len(h.entries); child = 2*i + 1 {
		if child+1 < len(h.entries) && h.entries[child+1].due < h.entries[child].due {
			child++
		}
		if h.entries[child].due >= e.due {
			break
		}
		h.put(i, h.entries[child])
		i = child
	}
	for parent := (i - 1) / 2; i > 0 && e.due < h.entries[parent].due; parent = (i - 1) / 2 {
		h.put(i, h.entries[parent])
		i = parent
	}
	h.put(i, e)
}

func (h *Heap) put(i int, e entry) { h.entries[i], e.timer.place = e, i+1 }

// Earliest returns the first of some deadlines. The zero time means never.
func Earliest(deadlines ...time.Time) (first time.Time) {
	for _, at := range deadlines {
		if !at.IsZero() && (first.IsZero() || at.Before(first)) {
			first = at
		}
	}
	return first
}
