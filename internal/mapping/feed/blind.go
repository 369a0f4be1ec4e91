package feed

import (
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/packed"
)

// A Span is the revisions between the place where one timeline was left and the start of the next.
type Span struct {
	After, Before addr.Revision
	// Decided are the locators of the nodes that the store has taken or given up all the same, sorted. That holds for
	// the earlier spans too.
	Decided []addr.Locator
	// Reach is as far as the history that the census's witnesses knew can have gone without another census, or 0 if
	// an older build took the census.
	Reach addr.Revision
}

// Strange reports whether an incarnation was given by a store that none of the census's witnesses knew.
func (s Span) Strange(incarnation uint64) bool {
	return s.Reach != 0 && uint64(s.Reach) < incarnation && incarnation < uint64(s.Before)
}

// A BlindSpot is the revisions that lost histories may have used. A host that registered in it was never
// given up, and keeps its tasks if it turns up. Those are Missing in the table. The zero BlindSpot is none.
type BlindSpot struct {
	Span           // up to the present timeline
	Earlier []Span // latest first
	// Current says that the last census knew of every move that committed.
	Current bool
	// Unsettled are the moves of which the census could not learn the end, sorted by task. A target that has the mapping
	// may have no release. They are kept for the next census, until their tasks change in another way than TaskPassed.
	Unsettled []Move
}

func (b *BlindSpot) settle(task addr.ID) {
	if i, found := findMove(b.Unsettled, task); found {
		b.Unsettled = slices.Concat(b.Unsettled[:i], b.Unsettled[i+1:])
	}
}

// BlindSpot returns what no census may have seen.
func (s *State) BlindSpot() BlindSpot { return s.blind }

// SetBlindSpot takes over its argument, and counts as a write.
func (s *State) SetBlindSpot(b BlindSpot) { s.blind = b }

// MissedHost reports whether an unlisted incarnation is of a history that this one never saw.
func (s *State) MissedHost(at addr.Locator, incarnation uint64) bool {
	_, listed := slices.BinarySearch(s.hosts, at)
	return !listed && (s.blind.Hides(at, incarnation) || s.Timeline() != 0 && incarnation > uint64(s.revision))
}

// Widen returns the blind spot of the next timeline.
func (b *BlindSpot) Widen(next Span) BlindSpot {
	wider := BlindSpot{Span: next}
	for _, s := range b.spans() {
		s.Decided = slices.DeleteFunc(slices.Clone(s.Decided), next.decided)
		wider.Earlier = append(wider.Earlier, s)
	}
	return wider
}

// spans returns them all, latest first.
func (b *BlindSpot) spans() []Span {
	if b.Before == 0 {
		return nil
	}
	return append([]Span{b.Span}, b.Earlier...)
}

func (s Span) decided(at addr.Locator) bool {
	_, found := slices.BinarySearch(s.Decided, at)
	return found
}

// undecided returns the spans in which a host that still runs may have registered at a locator, latest first.
func (b *BlindSpot) undecided(at addr.Locator) []Span {
	spans := b.spans()
	if i := slices.IndexFunc(spans, func(s Span) bool { return s.decided(at) }); i >= 0 {
		return spans[:i]
	}
	return spans
}

// Hides reports whether an incarnation began in the blind spot, and nobody has decided on it.
func (b *BlindSpot) Hides(at addr.Locator, incarnation uint64) bool {
	return slices.ContainsFunc(b.undecided(at), func(s Span) bool { return uint64(s.After) < incarnation && incarnation < uint64(s.Before) })
}

// Strange reports whether an incarnation is strange to any span.
func (b *BlindSpot) Strange(incarnation uint64) bool {
	return slices.ContainsFunc(b.spans(), func(s Span) bool { return s.Strange(incarnation) })
}

// SeenThrough returns the incarnation up to which none is hidden at a locator, unless none is at all.
func (b *BlindSpot) SeenThrough(at addr.Locator) (incarnation uint64, hides bool) {
	if spans := b.undecided(at); len(spans) > 0 {
		return uint64(spans[len(spans)-1].After), true
	}
	return 0, false
}

// decide, like settle, never changes a list in place, so clones share them.
func (b *BlindSpot) decide(at addr.Locator) {
	if b.Before == 0 || b.decided(at) {
		return
	}
	decided := locatorSet(slices.Clone(b.Decided))
	decided.add(at)
	b.Decided = decided
}

// Append appends the encoding to out, but for the reaches.
func (b *BlindSpot) Append(out []byte) []byte {
	head := uint64(len(b.Earlier)) << 1
	if b.Current {
		head |= 1
	}
	out = packed.AppendUints(out, uint64(b.After), uint64(b.Before), head)
	out = appendMoves((*locatorSet)(&b.Decided).append(out), b.Unsettled)
	for _, s := range b.Earlier {
		out = (*locatorSet)(&s.Decided).append(packed.AppendUints(out, uint64(s.After), uint64(s.Before)))
	}
	return out
}

// DecodeBlindSpot reads what Append wrote.
func DecodeBlindSpot(r *packed.Reader, newest addr.Revision) (b BlindSpot) {
	b.After, b.Before = addr.Revision(r.Uint()), addr.Revision(r.Uint())
	head := r.UpTo(uint64(r.Len()))
	b.Current, b.Decided, b.Unsettled = head&1 != 0, decodeLocators(r), decodeMoves(r, newest)
	for range head >> 1 {
		b.Earlier = append(b.Earlier, Span{After: addr.Revision(r.Uint()), Before: addr.Revision(r.Uint()), Decided: decodeLocators(r)})
	}
	return b
}

// HasReaches reports whether AppendReaches has anything to tell.
func (b *BlindSpot) HasReaches() bool {
	return slices.ContainsFunc(b.spans(), func(s Span) bool { return s.Reach != 0 })
}

// AppendReaches appends what Append leaves out.
func (b *BlindSpot) AppendReaches(out []byte) []byte {
	for _, s := range b.spans() {
		out = packed.AppendUints(out, uint64(s.Reach))
	}
	return out
}

// DecodeReaches reads what AppendReaches wrote.
func (b *BlindSpot) DecodeReaches(r *packed.Reader) {
	b.Reach = addr.Revision(r.Uint())
	for i := range b.Earlier {
		b.Earlier[i].Reach = addr.Revision(r.Uint())
	}
	if !b.HasReaches() {
		r.Failf("no reaches")
	}
}
