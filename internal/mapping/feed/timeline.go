package feed

import "perch.example/perch/addr"

// Timeline returns the revision at which the store last carried on after losing history, or 0 if it never has. It names
// the history since then, and a later one has a higher number. BlindSpot has the ancestors, and where each was left.
func (s *State) Timeline() addr.Revision { return s.blind.Before }

const notYet addr.Revision = 1

// Closed reports whether the timeline has yet to be reopened.
func (s *State) Closed() bool { return s.reopened == notYet }

// Unclaimed reports whether a task is mapped nowhere, but may still turn up on a host that has yet to rejoin.
func (s *State) Unclaimed(t addr.Mapping) bool {
	return t.Locator == 0 && (s.Closed() || t.Version < s.reopened)
}

// Branch begins a timeline, which leaves the present one at a revision. No change leads there: every mapping takes the
// timeline as its version, open moves are dropped, and the identifiers up to skipped are Missing.
func (s *State) Branch(left, timeline addr.Revision, skipped addr.ID) {
	s.blind = s.blind.Widen(Span{After: left, Before: timeline})
	s.table.Skip(skipped, timeline)
	s.table.RaiseVersions(timeline)
	s.revision, s.moves, s.reopened = timeline, nil, notYet
}
