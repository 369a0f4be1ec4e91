package state

import (
	"slices"
	"strings"

	"perch.example/perch/addr"
)

// Target returns where a drain would move a task now, or nil and a refusal.
func (m *Machine) Target(d *Drain, t DrainTask) (*Host, Outcome) {
	if m.edition >= edition6 {
		return m.TargetAmong(d, t, anywhere, nil)
	}
	// Stored entries of earlier editions rank a spread group above failures.
	return m.crowdFor(t.Task, t.To).keepApart(func(apart func(*Host) bool) (*Host, Outcome) {
		return m.leastFailed(d, t, crowd{}, apart, nil)
	})
}

// TargetAmong is Target, with only the hosts that fit. burden, unless nil, adds to their loads.
func (m *Machine) TargetAmong(d *Drain, t DrainTask, fits func(*Host) bool, burden func(HostID) Burden) (*Host, Outcome) {
	return m.leastFailed(d, t, m.crowdFor(t.Task, t.To), fits, burden)
}

// leastFailed returns the best host that fits, of those that have failed the task least often. Only among those does it
// keep the task apart from a crowd.
func (m *Machine) leastFailed(d *Drain, t DrainTask, c crowd, fits func(*Host) bool, burden func(HostID) Burden) (*Host, Outcome) {
	if to := m.byName[t.To]; to != nil && m.edition >= edition3 && d.rulesOut(to) { // it has changed its rack since the plan
		return nil, Refusal(NoTarget, "host %q is in an excluded rack, or not among the drain's targets", t.To)
	}
	mapping, _ := m.feed.Table().Get(t.Task)
	if refusal, held := m.heldBack(mapping, d); held {
		return nil, refusal
	}
	w := d.wish()
	w.burden = burden
	best := func(unfit func(*Host) bool) (*Host, Outcome) {
		return c.keepApart(func(apart func(*Host) bool) (*Host, Outcome) {
			w.except = func(h *Host) bool { return !apart(h) || unfit(h) }
			return m.target(mapping, t.To, w)
		})
	}
	var to *Host
	var refusal Outcome
	for allowed := 0; allowed < maxFailuresAtOneHost; allowed++ {
		unfit := func(h *Host) bool { return d.has(h) || t.failuresAt(h) > allowed || !fits(h) }
		if len(t.FailedAt) >= provenAfter && t.To == "" {
			if to, _ = best(func(h *Host) bool { return unfit(h) || h.Tasks() == 0 || h.Suspect }); to != nil {
				return to, Outcome{}
			}
		}
		to, refusal = best(unfit)
		if to != nil || refusal.Reason == Overloaded || len(t.FailedAt) == 0 {
			return to, refusal
		}
	}
	if !t.NoTarget {
		refusal.Detail += lastFailure + t.Detail
	}
	return nil, refusal
}

const lastFailure = "; the last move failed because "

// WhyNoTarget returns why a task that had no target has none now, or "" if it has one. Its Detail has only the first reason.
func (m *Machine) WhyNoTarget(d *Drain, t DrainTask) string {
	to, refusal := m.Target(d, t)
	if to != nil || refusal.Reason == Overloaded {
		return ""
	}
	if i := strings.LastIndex(t.Detail, lastFailure); i >= 0 {
		return refusal.Detail + t.Detail[i:]
	}
	return refusal.Detail
}

// Evict begins a drain's move of one task. It is refused as outdated if the drain may not move the task now.
type Evict struct {
	Drain Key
	Task  addr.ID
	// The rest is what the leader has decided from hosts' words, which are not replicated.
	Cold   bool
	To     HostID // a target that has room; zero leaves the choice open
	NoRoom string // why no target has
	// Neighbours are those that the task had at To. Moves that were ahead in the log may have added some.
	Neighbours Neighbours
	// Again gives a task that was unmovable another live try, before it would go cold.
	Again bool
}

func (*Evict) opcode() opcode { return opEvict }

func (op *Evict) code(c *codec) {
	codeKey(c, &op.Drain)
	number(c, &op.Task)
	added(c, edition3, func() {
		flag(c, &op.Cold)
		number(c, &op.To)
		text(c, &op.NoRoom)
	})
	added(c, edition5, func() {
		number(c, &op.Neighbours.Host)
		number(c, &op.Neighbours.Rack)
	})
	added(c, edition6, func() { flag(c, &op.Again) })
}

func (*Evict) check() error { return nil }

func (op *Evict) apply(m *Machine, _ request) Outcome {
	d := m.drains[op.Drain]
	mapping, _, ok := m.still(Ref{ID: op.Task})
	from := m.byLocator[mapping.Locator]
	if !ok || from == nil || !slices.Contains(from.drains, d) {
		return outdated
	}
	if m.edition < edition2 {
		return m.evict1(d, from, op)
	}
	t := d.Task(op.Task).For(op.Cold)
	t.Unmovable = t.Unmovable && !op.Again
	if from.MovedBy() != d || d.Paused || t.Unmovable || !m.Covers(d, t) || t.Group != "" && m.Room(d, t.Group) <= 0 || from.HeldGroup(op.Task) != "" {
		return outdated
	}
	aimed := t
	if chosen := m.Host(op.To); chosen != nil && t.To == "" {
		if now := m.Neighbours(op.Task, chosen); now.Host > op.Neighbours.Host || now.Rack > 0 && op.Neighbours.Rack == 0 {
			return outdated
		}
		aimed.To = chosen.Name
	}
	to, refusal := m.Target(d, aimed)
	if to == nil && op.To != 0 {
		return outdated
	} else if to != nil && op.NoRoom != "" {
		to, refusal = nil, Refusal(NoTarget, "%s", op.NoRoom)
	}
	if to == nil {
		if refusal.Reason != Overloaded && !t.NoTarget {
			t.NoTarget, t.Detail = true, refusal.Detail
			m.setTask(d, t)
			m.addEvent(d, from, Event{Type: MoveEnded, Status: Refused, Reason: NoTarget, Detail: t.Detail, Task: mapping})
		}
		return refusal
	}
	if t.NoTarget || op.Again {
		t.NoTarget = false
		m.setTask(d, t)
	}
	mv := &Move{Task: mapping, Drain: d.Key(), why: Why{Origin: d.Origin, Drain: d.ID(), Cold: op.Cold}}
	if m.edition >= edition5 && !op.Cold {
		mv.MaxStall = m.stallLimitOf(d, from)
	}
	return m.begin(mv, to.Name, wish{})
}
