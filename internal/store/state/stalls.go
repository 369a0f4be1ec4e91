package state

import (
	"cmp"
	"fmt"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// maxStalledTries is how often a drain lets a task reach its greatest stall if no other host is left.
// The second allows for a moment's bad luck.
const maxStalledTries = 2

func checkMaxStall(limit time.Duration) error {
	if limit < 0 || limit > wire.NoMaxStall {
		return fmt.Errorf("a greatest stall can be at most %v", wire.NoMaxStall)
	}
	return nil
}

// ownStallLimit returns the limit that a drain asks of its live moves, or zero for the default. A task that may go cold has no
// default, or it would lose its memory to be spared a stall. Under a deadline no task has, or it would end with its host.
func (m *Machine) ownStallLimit(d *Drain) time.Duration {
	switch {
	case d.MaxStall != 0 || !d.AllowsCold():
		return d.MaxStall
	case d.hasDeadline() || m.edition < edition6:
		return wire.NoMaxStall
	}
	return wire.NoMaxStallIfCold
}

// stallLimitOff returns the least limit that the drains of a host have set, or zero.
func (m *Machine) stallLimitOff(h *Host) (least time.Duration) {
	for _, d := range h.drains {
		counts := m.edition >= edition6 || d == h.MovedBy()
		if counts && d.MaxStall != 0 && (least == 0 || d.MaxStall < least) {
			least = d.MaxStall
		}
	}
	return least
}

// stallLimitOf returns the limit of a drain's own live move off a host. If the drain has set none, that of another holds.
func (m *Machine) stallLimitOf(d *Drain, from *Host) time.Duration {
	if m.edition < edition6 {
		return m.ownStallLimit(d)
	}
	return cmp.Or(d.MaxStall, m.stallLimitOff(from), m.ownStallLimit(d))
}

// overLimit reports whether a live move has frozen its task for longer than its caller's limit, or else the default.
// Only the source knows a task's own limit, and aborts the move at that.
func (mv *Move) overLimit(e ending) bool {
	limit := mv.MaxStall
	if limit == wire.NoMaxStall || limit == wire.NoMaxStallIfCold {
		limit = 0 // Such a stall was allowed, but is still worth naming.
	}
	return !mv.Cold() && (e.Cause == Stalled || e.Frozen > cmp.Or(limit, wire.DefaultMaxStall))
}

// Freezes sums up those of a drain's live moves, aborted ones too.
type Freezes struct {
	Longest   time.Duration
	Task      addr.ID // that had the longest
	OverLimit uint32
}

func (f *Freezes) code(c *codec) {
	number(c, &f.Longest)
	number(c, &f.Task)
	number(c, &f.OverLimit)
}

func (f *Freezes) add(e Event) {
	if !e.Cold && e.Frozen > f.Longest {
		f.Longest, f.Task = e.Frozen, e.Task.ID
	}
	if e.OverLimit {
		f.OverLimit++
	}
}
