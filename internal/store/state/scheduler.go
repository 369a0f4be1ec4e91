package state

import "cmp"

// Scheduler is what the store keeps for the scheduler that is in charge.
type Scheduler struct {
	// Term is the only one that a write may carry, unless it carries none. Zero is before the first.
	Term   uint64
	Holder string
	// ExplicitPlacement forbids the store to choose a host for a task.
	ExplicitPlacement bool
	// HostBudget is the most hosts that drains may take out of service, or zero; see budget.go.
	HostBudget uint32

	// leastEpoch is the recovery's when the term began. A census raises that, and so ends the term: the
	// history that was lost may have held a later one.
	leastEpoch uint32
}

func (s *Scheduler) code(c *codec) {
	number(c, &s.Term)
	text(c, &s.Holder)
	flag(c, &s.ExplicitPlacement)
	number(c, &s.leastEpoch)
	added(c, edition5, func() { number(c, &s.HostBudget) })
}

func freezeScheduler(m *Machine) section { return new(m.scheduler) }

func (s *Scheduler) install(m *Machine) error {
	m.setScheduler(*s)
	return nil
}

func (m *Machine) setScheduler(s Scheduler) {
	share := func(s Scheduler) uint64 {
		if s == (Scheduler{}) {
			return 0
		}
		return hash(m, 0, &s, func(c *codec, s *Scheduler) { s.code(c) })
	}
	m.sum += share(s) - share(m.scheduler)
	m.scheduler = s
}

// Scheduler returns the present term and settings.
func (m *Machine) Scheduler() Scheduler {
	if s := m.scheduler; s.leastEpoch == m.recovery.leastEpoch {
		return s
	}
	return Scheduler{ExplicitPlacement: m.scheduler.ExplicitPlacement, HostBudget: m.scheduler.HostBudget}
}

// applyInTerm applies a request, unless its caller has been replaced.
func (m *Machine) applyInTerm(c decoded) Outcome {
	if refusal, stale := m.Stale(c.origin.Term); stale {
		return refusal
	}
	return m.applyByName(c)
}

// Stale refuses a term that is not in force. Zero stands for none, and passes.
func (m *Machine) Stale(term uint64) (refusal Outcome, stale bool) {
	switch s := m.Scheduler(); {
	case term == 0 || term == s.Term:
		return refusal, false
	case s.Term == 0:
		return Refusal(StaleTerm, "term %d is not in force, and nor is any other", term), true
	default:
		return Refusal(StaleTerm, "term %d is not in force; %q holds term %d", term, s.Holder, s.Term), true
	}
}

// KnownStale is Stale for a state that may be behind, and so may lack the term's beginning.
func (m *Machine) KnownStale(term uint64) (refusal Outcome, stale bool) {
	refusal, stale = m.Stale(term)
	return refusal, stale && (term <= m.scheduler.Term || term < uint64(m.Timeline()))
}

// BeginTerm puts a scheduler in charge. The outcome has the new term.
type BeginTerm struct {
	Holder string
	// Previous, if set, must be the term in force, so that only one of several rivals succeeds.
	Previous *uint64
}

func (*BeginTerm) opcode() opcode { return opBeginTerm }

func (op *BeginTerm) code(c *codec) {
	text(c, &op.Holder)
	optional(c, &op.Previous)
}

func (op *BeginTerm) check() error { return checkText("a scheduler's name", op.Holder, MaxName) }

func (op *BeginTerm) apply(m *Machine, _ request) Outcome {
	s := m.Scheduler()
	if previous := *cmp.Or(op.Previous, &s.Term); previous != s.Term {
		return Refusal(StaleTerm, "the term in force is %d, not %d", s.Term, previous)
	}
	// Revisions leap after a restore, so terms that follow them are never issued twice.
	s.Term, s.Holder, s.leastEpoch = max(m.scheduler.Term+1, m.Revision()), op.Holder, m.recovery.leastEpoch
	m.setScheduler(s)
	return Outcome{Status: Committed, Term: s.Term}
}

// SetPlacement forbids the store to choose hosts for tasks, or allows it again.
type SetPlacement struct{ Explicit bool }

func (*SetPlacement) opcode() opcode   { return opSetPlacement }
func (op *SetPlacement) code(c *codec) { flag(c, &op.Explicit) }
func (*SetPlacement) check() error     { return nil }

func (op *SetPlacement) apply(m *Machine, _ request) Outcome {
	s := m.scheduler
	s.ExplicitPlacement = op.Explicit
	m.setScheduler(s)
	for _, d := range m.Drains() {
		if !d.Ended {
			m.replanned(d, nil)
		}
	}
	return Outcome{Status: Committed}
}

var noPlacement = Refusal(NoTarget, "placement is explicit in this cluster, so name a host for each task")
