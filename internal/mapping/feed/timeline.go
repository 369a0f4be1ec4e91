package feed

import "perch.example/perch/addr"

// Timeline returns the revision at which the store last carried on after losing history, or 0 if it never has. It names
// the history since then, and a later one has a higher number. BlindSpot has the ancestors, and where each was left.
func (s *State) Timeline() addr.Revision { return s.blind.Before }

// Closed reports whether the timeline has yet to be reopened. Until then a task that is mapped nowhere may still turn up.
func (s *State) Closed() bool { return s.closed }

// Branch begins a timeline, which leaves the present one at a revision. No change leads there: every mapping takes the
// timeline as its version, open moves are dropped, and the identifiers up to skipped are Missing.
func (s *State) Branch(left, timeline addr.Revision, skipped addr.ID) {
	s.blind = s.blind.Widen(Span{After: left, Before: timeline})
	s.table.Skip(skipped, timeline)
	s.table.RaiseVersions(timeline)
	s.revision, s.moves, s.closed = timeline, nil, true
}
