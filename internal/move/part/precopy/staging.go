package precopy

// A staging is what the target has of a process's private memory, or of an object.
type staging struct {
	runs  []Staged // that the last round covered
	held  set      // the pages that the target has, fresh or stale
	stale set      // those that it was sent something else for
	small set      // the areas that must not have huge pages
	// pooled says that other processes may have pages in its runs.
	pooled bool
}

// A change is what brings one up to date.
type change struct {
	*staging
	read func(Span, []byte) (whole bool)
	send set
	drop []Span // in the arena
	// protect, if set, forgets the writes so far to a span that is yet to be read.
	protect func(Span)
	// pinned, if set, returns the pages of such a span that may change unseen after the reading.
	pinned func(Span) set
}

// unwanted returns the parts of the arena with pages that are not kept. Each costs the target a call, so each is a
// whole gap, unless another process may have pages there.
func (t *staging) unwanted(kept set) (all []Span) {
	gone := t.held.minus(kept)
	if len(gone) == 0 {
		return nil
	}
	gaps := gone
	if !t.pooled {
		gaps = set{{gone[0].Start, gone[len(gone)-1].End}}.minus(kept)
	}
	for gap := range inRuns(gaps, t.runs) {
		for len(gone) > 0 && gone[0].End <= gap.Start {
			gone = gone[1:]
		}
		if len(gone) > 0 && gone[0].Meets(gap.Span) {
			all = append(all, gap.inArena(gap.Span))
		}
	}
	return all
}

// inRuns gives the parts of a set that are in runs, each with its place.
func inRuns(spans set, runs []Staged) func(yield func(Staged) bool) {
	return func(yield func(Staged) bool) {
		for _, s := range spans {
			for len(runs) > 0 && runs[0].End <= s.Start {
				runs = runs[1:]
			}
			for i := 0; i < len(runs) && runs[i].Start < s.End; i++ {
				part := Span{max(s.Start, runs[i].Start), min(s.End, runs[i].End)}
				if !yield(Staged{part, runs[i].inArena(part).Start}) {
					return
				}
			}
		}
	}
}
