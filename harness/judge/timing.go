package judge

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"perch.example/perch/harness/history"
)

// unmeasured is the delay of a message that was excused for all its wait. It gives no sample, where a zero would
// flatter the percentiles, and it loses every comparison for the longest.
const unmeasured time.Duration = -1

// timeMessages works out the delay of every message.
func (e *evidence) timeMessages() {
	for _, s := range e.streams {
		s.freezes = union(slices.Concat(s.ends[sender].freezes, s.ends[receiver].freezes))
		s.excuses = e.findExcuses(s)
		s.excused = s.died != 0
		for i := range s.messages {
			m := &s.messages[i]
			if i > 0 {
				s.excuses.inherit(m, &s.messages[i-1])
			}
			m.delay = e.wait(m, m.due)
		}
	}
}

// answered returns when the wait for m ended: at its echo, or failing that at its task's death or the run's end.
func (e *evidence) answered(m *message) history.Time {
	return cmp.Or(m.echoed, m.stream.died, e.run.End)
}

// wait returns how long m was waited for from a time, less the scenario's freezes. An excuse stops the clock, which
// then starts again from zero, so the result is the longest stretch with no excuse.
func (e *evidence) wait(m *message, from history.Time) time.Duration {
	s, whole := m.stream, span{from, e.answered(m)}
	if whole.empty() && m.echoed == 0 {
		return unmeasured
	}
	excused := s.excuses.of(m).touching(whole)
	if len(excused) == 0 {
		return whole.length() - s.freezes.overlap(whole)
	}
	s.excused = true
	longest := unmeasured
	count := func(stretch span) {
		if !stretch.empty() {
			longest = max(longest, stretch.length()-s.freezes.overlap(stretch))
		}
	}
	for _, excuse := range excused {
		count(span{from, excuse.from})
		from = excuse.to
	}
	count(span{from, whole.to})
	return longest
}

// pair is one move and one stream with an end on the moved task.
type pair struct {
	move   *move
	stream *stream
	end    int
	first  int // the messages that belong to the pair's stall are from first to last
	last   int
}

// pairs yields every pair that has a message.
func (e *evidence) pairs() iter.Seq[pair] {
	return func(yield func(pair) bool) {
		for _, s := range e.streams {
			for end, t := range s.ends {
				if len(s.messages) == 0 || end == receiver && t == s.ends[sender] {
					break
				}
				for i, m := range t.moves {
					superseded := i+1 < len(t.moves) && t.moves[i+1].Asked <= s.opened
					if s.opened > m.to.Add(afterMove) && superseded {
						continue
					}
					if p := e.pair(m, s, end); p.first <= p.last && !yield(p) {
						return
					}
				}
			}
		}
	}
}

func (e *evidence) pair(m *move, s *stream, end int) pair {
	p := pair{move: m, stream: s, end: end, first: e.firstWaiting(s, m.Asked)}
	firstAfterEnd, lastInWindow := s.firstDue(m.to+1), s.firstDue(m.to.Add(afterMove)+1)-1
	p.last = min(max(firstAfterEnd, lastInWindow), len(s.messages)-1)
	return p
}

// firstDue returns the index of the first message due at or after t.
func (s *stream) firstDue(t history.Time) int {
	i, _ := slices.BinarySearchFunc(s.messages, t, func(m message, t history.Time) int { return cmp.Compare(m.due, t) })
	return i
}

// firstWaiting returns the index of the first message that was unanswered at t, or else of the next one due.
func (e *evidence) firstWaiting(s *stream, t history.Time) int {
	i := s.firstDue(t)
	for i > 0 && e.answered(&s.messages[i-1]) > t {
		i--
	}
	return i
}

// stall returns the pair's longest delay, and the index of the message that had it.
func (p pair) stall() (longest time.Duration, index int) {
	longest = unmeasured
	for i := p.first; i <= p.last; i++ {
		if delay := p.stream.messages[i].delay; delay > longest {
			longest, index = delay, i
		}
	}
	return longest, index
}

// resume returns how long after the commit the pair's stream took to bring back an echo, and that message's index.
func (e *evidence) resume(p pair) (time.Duration, int) {
	if p.move.committed == 0 {
		return unmeasured, 0
	}
	i := e.firstWaiting(p.stream, p.move.committed)
	if i == len(p.stream.messages) {
		return unmeasured, 0
	}
	m := &p.stream.messages[i]
	return e.wait(m, max(p.move.committed, m.due)), i
}

func (s *stream) moved() bool { return len(s.ends[sender].moves)+len(s.ends[receiver].moves) > 0 }

// appendQuiet appends the stream's longest delay in each window in which it has a message due.
func (e *evidence) appendQuiet(to []time.Duration, s *stream) []time.Duration {
	current := time.Duration(-1)
	for i := range s.messages {
		m := &s.messages[i]
		if m.delay == unmeasured {
			continue
		}
		if window := m.due.Sub(e.run.Start) / quietWindow; window != current {
			current, to = window, append(to, 0)
		}
		to[len(to)-1] = max(to[len(to)-1], m.delay)
	}
	return to
}
