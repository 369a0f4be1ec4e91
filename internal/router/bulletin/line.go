package bulletin

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
)

// A class says how soon a host must hear. Whichever turn comes first, it is sent all that it lacks.
type class int

const (
	// prompt news has a caller waiting for it, or is of a fault.
	prompt class = iota
	// bulk news is of drains' moves and mass deletions. Waking a host costs far more than telling it one thing more,
	// so when these are many they wait for each other.
	bulk
	classes
)

// A line is the readers that wait for a turn of one class, oldest first. Each is in it at most once.
type line struct {
	turns []turn
	budget
}

type turn struct {
	*reader
	since addr.Revision // it lacks nothing of this class up to here
}

// sent returns a revision, no later than head, up to which the line's news has gone out.
func (l *line) sent(head addr.Revision) addr.Revision {
	if len(l.turns) == 0 {
		return head
	}
	return l.turns[0].since
}

// A classifier knows which open moves are drains'. One that began before it did counts as prompt.
type classifier map[addr.ID]struct{}

func (drained classifier) classify(c feed.Change) class {
	if c.ByDrain() {
		drained[c.ID] = struct{}{}
		return bulk
	}
	if c.Kind == feed.TaskNamed { // which leaves a move open
		return prompt
	}
	_, was := drained[c.ID]
	if delete(drained, c.ID); was && c.Kind == feed.TaskMoved {
		return bulk
	}
	return prompt
}

// A budget is time that accrues as it passes.
type budget struct{ spentTo time.Time }

// left returns what has accrued, up to a limit. It is negative while the budget is overdrawn.
func (b *budget) left(now time.Time, limit time.Duration) time.Duration {
	if unused := now.Add(-limit); b.spentTo.Before(unused) {
		b.spentTo = unused
	}
	return now.Sub(b.spentTo)
}

func (b *budget) spend(d time.Duration) { b.spentTo = b.spentTo.Add(d) }
