package precopy

import (
	"cmp"
	"maps"
	"slices"
)

// After a fork, processes share pages until they write them. A copy for each would multiply the task's memory, and only a
// fork can share anonymous pages again. So the areas that share pages get one place in the arena, a pool, which every one
// of their processes inherits:
//
//   - At each address of a pool, one process supplies the page, and its tracker keeps that up to date as it would any other.
//   - A process that has the same frame there borrows the page, and sends nothing.
//   - A process that has another page there sends that to its overlay, from which the restore copies it over the pool's.
//   - A process that has no page there drops the pool's, which is foreign to it.
//
// Each round settles these roles afresh, and the last does so while nothing runs. So no history has to be right.

// overlays stands for the addresses of every tracker's overlay, which a Stage keeps in a file. In the arena those pages
// would count against the task's limit twice, until the last process had been restored.
var overlays = Span{1 << 56, 1<<56 + maxSharers*overlaySize}

// overlaySize is the addresses that an overlay covers, from zero.
const overlaySize = 1 << 48

// maxSharers bounds the trackers, with those that only the freeze adds.
const maxSharers = 1024

// A membership says that a process's areas around a span belong in another process's extent.
type membership struct {
	Span
	extent Staged
}

// add takes on a tracker. If it may be the result of a fork, its areas join the pools with which they share pages.
func (s *Source) add(t *tracker, areas []area, forked bool) {
	others := s.orderedTrackers()
	at := overlays.Start
	for _, other := range others {
		if other.overlayAt() == at {
			at += overlaySize
		}
	}
	everything := Span{0, overlaySize}
	t.overlay = staging{runs: []Staged{{everything, at}}, small: set{everything}}
	if forked {
		for _, run := range stageable(areas) {
			for _, piece := range separable(run, areas) {
				t.join(piece, others)
			}
		}
	}
	t.place(areas, &s.free)
	s.trackers[t.PID] = t
}

func (s *Source) orderedTrackers() []*tracker {
	return slices.SortedFunc(maps.Values(s.trackers), func(a, b *tracker) int { return cmp.Compare(a.overlayAt(), b.overlayAt()) })
}

func (t *tracker) overlayAt() uint64 { return t.overlay.runs[0].At }

// separable cuts a run between those areas that Linux would never merge, so the pieces may come from different places.
func separable(run Span, areas []area) (pieces []Span) {
	var last area // that has had pages
	for _, a := range overlapping(areas, run) {
		if a.anonVMA == 0 {
			continue
		}
		continues := a.anonVMA == last.anonVMA && a.firstPage-last.firstPage == (a.Start-last.Start)/page
		if last.anonVMA != 0 && !continues {
			pieces = append(pieces, Span{run.Start, a.Start})
			run.Start = a.Start
		}
		last = a
	}
	return append(pieces, run)
}

// join makes a piece a member of the first pool with which it shares more than a negligible part of its pages.
func (t *tracker) join(piece Span, others []*tracker) {
	type candidate struct {
		*tracker
		run    Span
		extent Staged
		shared uint64
	}
	var candidates []*candidate
	for _, other := range others {
		for _, run := range overlapping(other.placed, piece) {
			if run.extent.contains(piece) && run.extent.End <= overlaySize {
				candidates = append(candidates, &candidate{tracker: other, run: run.Span, extent: run.extent})
			}
		}
	}
	if len(candidates) == 0 {
		return
	}
	var data set
	// Ignore errors: the round's own scan reads the same pages, and reports them.
	_ = t.pagemap.scan(piece, 0, func(r region) { data.add(r.Span) })
	enough := data.size() / negligibleShare
	for _, w := range windowsOf([]set{data}) {
		own, sharable := t.pagemap.frames(w.Span)
		for i := 0; i < len(candidates) && sharable > 0; i++ {
			c := candidates[i]
			if !c.run.Meets(w.Span) {
				continue
			}
			theirs, _ := c.pagemap.frames(w.Span)
			for j, frame := range own {
				if frame != 0 && frame == theirs[j] {
					c.shared += page
				}
			}
			if c.shared > enough {
				t.joined = append(t.joined, membership{piece, c.extent})
				t.pooled, c.pooled = true, true
				return
			}
		}
	}
}

// A member is what one scan has found of a process in one pool.
type member struct {
	*findings
	// covered is its runs, and data its pages in those.
	covered, data set
	// These are its roles.
	supplies, overlays set
	// contested has the windows in which others have pages too.
	contested set
}

// shareOut settles who supplies each page of each pool.
func shareOut(all []*findings) {
	pools := map[uint64][]*member{} // by how far the arena's addresses are from the processes'
	for _, f := range all {
		if !f.pooled {
			f.supplies = f.data
			continue
		}
		covered := map[uint64]set{}
		for _, run := range f.runs {
			spans := covered[run.At-run.Start]
			spans.add(run.Span)
			covered[run.At-run.Start] = spans
		}
		for distance, spans := range covered {
			pools[distance] = append(pools[distance], &member{findings: f, covered: spans, data: f.data.within(spans)})
		}
	}
	for _, members := range pools {
		elect(members)
		var supplied []Span
		for _, m := range members {
			supplied = append(supplied, m.supplies...)
		}
		inPool := setOf(supplied...)
		for _, m := range members {
			m.findings.supplies = m.findings.supplies.plus(m.supplies)
			m.findings.overlays = m.findings.overlays.plus(m.overlays)
			m.lent = m.lent.plus(m.contested)
			m.foreign = m.foreign.plus(m.covered.minus(m.data).within(inPool))
		}
	}
}

// A ballot settles the roles in one window of a pool. Its slices have an item for each of the window's holders.
type ballot struct {
	window
	supplies, overlays []set
}

func elect(members []*member) {
	data := make([]set, len(members))
	for i, m := range members {
		data[i] = m.data
	}
	var ballots []ballot
	for _, w := range windowsOf(data) {
		ballots = append(ballots, ballot{w, make([]set, len(w.holders)), make([]set, len(w.holders))})
	}
	inParallel(ballots, func(b *ballot) { b.count(members) })
	for _, b := range ballots {
		for i, holder := range b.holders {
			members[holder].supplies.add(b.supplies[i]...)
			members[holder].overlays.add(b.overlays[i]...)
			if len(b.holders) > 1 {
				members[holder].contested.add(b.Span)
			}
		}
	}
}

// A voter is a holder's pages in a window.
type voter struct {
	pagemap pagemap
	// has marks its pages, and held those that it supplied in the last round.
	has, held []bool
	frames    []frameID
	// again has the frames as of a second reading, if there has been one.
	again []frameID
}

func (b *ballot) count(members []*member) {
	if len(b.holders) == 1 {
		b.supplies[0] = set(overlapping(members[b.holders[0]].data, b.Span)).within(set{b.Span})
		return
	}
	voters := make([]voter, len(b.holders))
	for i, holder := range b.holders {
		m := members[holder]
		voters[i] = voter{pagemap: m.pagemap, has: m.data.marks(b.Span), held: m.held.marks(b.Span)}
		voters[i].frames, _ = m.pagemap.frames(b.Span)
	}
	scratch := make([]frameID, len(voters))
	for n := range int(b.Size() / page) {
		at := Span{b.Start + uint64(n)*page, b.Start + uint64(n+1)*page}
		supplier := chooseSupplier(voters, n, scratch)
		for i := range voters {
			switch {
			case i == supplier:
				b.supplies[i].add(at)
			case voters[i].has[n] && !b.sameFrame(&voters[min(i, supplier)], &voters[max(i, supplier)], n):
				b.overlays[i].add(at)
			}
		}
	}
}

// chooseSupplier returns a voter that has the commonest frame at a page, or -1 if none has the page. It prefers the last
// round's supplier, whose page need not be sent again.
func chooseSupplier(voters []voter, n int, scratch []frameID) (supplier int) {
	frames, preferred := scratch[:0], frameID(0)
	for i := range voters {
		if v := &voters[i]; v.has[n] {
			frames = append(frames, v.frames[n])
			if v.held[n] {
				preferred = v.frames[n]
			}
		}
	}
	best, _ := commonest(frames, preferred)
	supplier = -1
	for i := range voters {
		if v := &voters[i]; v.has[n] && v.frames[n] == best && (supplier < 0 || v.held[n]) {
			supplier = i
		}
	}
	return supplier
}

// sameFrame reports whether two voters share a page. The kernel may migrate or swap pages even while nothing runs, and so
// give the later voter a frame that the earlier has left. Reading the earlier one again rules that out.
func (b *ballot) sameFrame(earlier, later *voter, n int) bool {
	if earlier.frames[n] == 0 || earlier.frames[n] != later.frames[n] {
		return false
	}
	if earlier.again == nil {
		earlier.again, _ = earlier.pagemap.frames(b.Span)
	}
	return earlier.again[n] == earlier.frames[n]
}

// addLateSharers takes on the processes that share pages but are not followed, once none can run. They may be small or new,
// or the tree's writes may not be traceable at all. Their pages go in the last round, where a shared one is sent only once.
// It adds their areas to those of the other trackers.
func (s *Source) addLateSharers(all []sized, known map[*tracker][]area) error {
	for t, areas := range known { // Their areas may have changed since the last round.
		t.place(areas, &s.free)
	}
	var late []*tracker
	for _, p := range all {
		if s.trackers[p.PID] != nil || len(s.trackers) == maxSharers {
			continue
		}
		areas, err := s.kernel.areas.of(p.PID)
		if err != nil {
			return err
		}
		if len(areas) == 0 || s.tracks(areas[0].memory) {
			continue
		}
		t, err := openTracker(p.Process, areas[0].memory)
		if err != nil {
			return err
		}
		s.add(t, areas, true)
		known[t], late = areas, append(late, t)
	}
	s.retire(func(t *tracker) bool { return !t.pooled && slices.Contains(late, t) })
	return nil
}
