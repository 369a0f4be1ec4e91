package judge

import (
	"cmp"
	"math"
	"slices"
	"time"

	"perch.example/perch/harness/history"
)

// forever is the end of what never ended. It leaves room to add to.
const forever = history.Time(math.MaxInt64 / 2)

// orForever reads a Time in which zero means never.
func orForever(t history.Time) history.Time { return cmp.Or(t, forever) }

// span is the times from one up to another.
type span struct{ from, to history.Time }

func (s span) empty() bool                  { return s.to <= s.from }
func (s span) contains(t history.Time) bool { return s.from <= t && t < s.to }
func (s span) within(o span) span           { return span{max(s.from, o.from), min(s.to, o.to)} }
func (s span) length() time.Duration        { return max(s.to.Sub(s.from), 0) }

// spans is a set of times: in order, apart and none empty.
type spans []span

// union makes a set of any spans, in their own memory.
func union(all []span) spans {
	slices.SortFunc(all, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	set := spans(all[:0])
	for _, s := range all {
		if last := len(set) - 1; last >= 0 && s.from <= set[last].to {
			set[last].to = max(set[last].to, s.to)
		} else if !s.empty() {
			set = append(set, s)
		}
	}
	return set
}

// touching returns those of the spans that share a time with s.
func (set spans) touching(s span) spans {
	if len(set) == 0 || s.empty() {
		return nil
	}
	first, _ := slices.BinarySearchFunc(set, s.from+1, func(a span, t history.Time) int { return cmp.Compare(a.to, t) })
	end := first
	for end < len(set) && set[end].from < s.to {
		end++
	}
	return set[first:end]
}

// appendWithin appends the part of the set that lies in s.
func (set spans) appendWithin(to []span, s span) []span {
	for _, part := range set.touching(s) {
		to = append(to, part.within(s))
	}
	return to
}

// overlap returns how much of s is in the set.
func (set spans) overlap(s span) (total time.Duration) {
	for _, part := range set.touching(s) {
		total += part.within(s).length()
	}
	return total
}
