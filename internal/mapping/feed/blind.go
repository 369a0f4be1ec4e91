package feed

import (
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/packed"
)

// A BlindSpot is the part of a lost history that the last census may not have seen. A host that registered in it was
// never given up, and keeps its tasks if it turns up. The zero BlindSpot is none.
type BlindSpot struct {
	// It has the revisions between these two. Its tasks are Missing in the table.
	After, Before addr.Revision
	// Current says that the census knew of every move that committed.
	Current bool
	// Decided are the locators of the hosts that the store has taken or given up all the same, sorted.
	Decided []addr.Locator
	// Unsettled are the moves of which the census could not learn the end, sorted by task. A target that has the mapping
	// may have no release. They are kept for the next census, until their tasks change in another way than TaskPassed.
	Unsettled []Move
}

// Unsettled returns a task's unsettled move.
func (s *State) Unsettled(task addr.ID) (Move, bool) {
	if i, found := findMove(s.blind.Unsettled, task); found {
		return s.blind.Unsettled[i], true
	}
	return Move{}, false
}

func (b *BlindSpot) settle(task addr.ID) {
	if i, found := findMove(b.Unsettled, task); found {
		b.Unsettled = slices.Concat(b.Unsettled[:i], b.Unsettled[i+1:])
	}
}

// BlindSpot returns what the last census may not have seen.
func (s *State) BlindSpot() BlindSpot { return s.blind }

// SetBlindSpot takes over its argument, and counts as a write.
func (s *State) SetBlindSpot(b BlindSpot) { s.blind = b }

// MissedHost reports whether an incarnation is one that the last census did not know of.
func (s *State) MissedHost(at addr.Locator, incarnation uint64) bool {
	_, listed := slices.BinarySearch(s.hosts, at)
	return !listed && s.blind.Hides(at, incarnation)
}

// Hides reports whether an incarnation began in the blind spot, and nobody has decided on it.
func (b *BlindSpot) Hides(at addr.Locator, incarnation uint64) bool {
	_, decided := slices.BinarySearch(b.Decided, at)
	return uint64(b.After) < incarnation && incarnation < uint64(b.Before) && !decided
}

// decide, like settle, never changes a list in place, so clones share them.
func (b *BlindSpot) decide(at addr.Locator) {
	decided := locatorSet(slices.Clone(b.Decided))
	decided.add(at)
	b.Decided = decided
}

// Append appends the encoding to out.
func (b *BlindSpot) Append(out []byte) []byte {
	out = packed.AppendBools(packed.AppendUints(out, uint64(b.After), uint64(b.Before)), b.Current)
	return appendMoves((*locatorSet)(&b.Decided).append(out), b.Unsettled)
}

// DecodeBlindSpot reads what Append wrote.
func DecodeBlindSpot(r *packed.Reader, newest addr.Revision) BlindSpot {
	return BlindSpot{addr.Revision(r.Uint()), addr.Revision(r.Uint()), r.Bool(), decodeLocators(r), decodeMoves(r, newest)}
}
