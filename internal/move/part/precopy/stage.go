package precopy

import (
	"cmp"
	"io"
	"slices"

	"perch.example/perch/internal/linux/trace"
)

// A Stage keeps the pages of one tree at the target.
type Stage struct {
	// Restorer is the id of the CRIU that waits to restore it. If that is zero, or cannot map the arena, a file has the pages.
	Restorer int
	store    store      // nil until a page comes
	annex    *fileStore // likewise, for patches and overlays
}

// A store holds the arena.
type store interface {
	put(spans set, data []byte, huge bool) error
	// drop also ends a round.
	drop(set) error
	share(set) error
	// allowHuge comes between puts that are of whole huge pages and puts that are not.
	allowHuge(bool) error
	// data lists the pages of a span that have been put.
	data(Span) (set, error)
	io.ReaderAt
	io.Closer
}

func inAnnex(s Span) bool { return s.Start >= annex.Start }

// open returns the store for some spans.
func (s *Stage) open(spans set) (_ store, err error) {
	if slices.ContainsFunc(spans, inAnnex) {
		if s.annex == nil {
			s.annex, err = newFileStore()
		}
		return s.annex, err
	}
	if s.store == nil && s.Restorer != 0 && trace.Supported {
		if h, err := newHolder(s.Restorer); err == nil { // it cannot if the machine never overcommits memory
			s.store = h
		}
	}
	if s.store == nil {
		file, err := newFileStore()
		if err != nil {
			return nil, err
		}
		s.store = file
	}
	return s.store, nil
}

func (s *Stage) arrange(o op, spans set) error {
	inArena := slices.DeleteFunc(slices.Clone(spans), inAnnex)
	if s.annex != nil && o == opDrop {
		if err := s.annex.drop(slices.DeleteFunc(spans, Arena.Meets)); err != nil {
			return err
		}
	}
	switch {
	case s.store == nil:
		return nil
	case o == opShare:
		return s.store.share(inArena)
	}
	return s.store.drop(inArena)
}

// Inheritable reports whether the restorer has the arena.
func (s *Stage) Inheritable() bool {
	_, held := s.store.(*holder)
	return held
}

// Drain writes the pages of an area that cannot be inherited, and returns their addresses in the process. It frees them,
// unless the area is in the memory of a process with an overlay. Free does that for those. memory is nil for an object.
func (s *Stage) Drain(memory *Memory, area Staged, to io.Writer) (spans []Span, err error) {
	if s.store == nil {
		return nil, nil
	}
	buffer := buffers.Get().(*[bufferSize]byte)
	defer buffers.Put(buffer)
	for piece := range area.cut(32 * mebibyte) {
		parts, err := s.partsOf(memory, Staged{piece, area.inArena(piece).Start})
		if err != nil {
			return nil, err
		}
		for _, part := range parts {
			n, err := io.CopyBuffer(struct{ io.Writer }{to}, io.NewSectionReader(part.from, int64(part.At), int64(part.Size())), buffer[:huge])
			if err != nil {
				return nil, err
			}
			if uint64(n) != part.Size() {
				return nil, io.ErrUnexpectedEOF
			}
			spans = append(spans, part.Span)
		}
		if len(parts) > 0 && !memory.pooled() {
			if err := s.store.drop(set{area.inArena(piece)}); err != nil {
				return nil, err
			}
		}
	}
	return spans, nil
}

func (m *Memory) pooled() bool { return m != nil && m.Overlay != 0 }

// A storedPart is pages of a process, and where they are.
type storedPart struct {
	Staged
	from store
}

// partsOf lists a process's pages in a piece of an area, in order.
func (s *Stage) partsOf(memory *Memory, piece Staged) (parts []storedPart, err error) {
	pagesIn := func(from store, place Staged) (set, error) {
		data, err := from.data(place.inArena(piece.Span))
		for i := range data {
			data[i] = data[i].shifted(place.Start - place.At)
		}
		return data, err
	}
	inArena, err := pagesIn(s.store, piece)
	if err != nil {
		return nil, err
	}
	if memory.pooled() {
		inArena = inArena.minus(overlapping(memory.Foreign, piece.Span))
	}
	if memory.pooled() && s.annex != nil {
		own, err := pagesIn(s.annex, memory.overlay())
		if err != nil {
			return nil, err
		}
		inArena = inArena.minus(own)
		for _, span := range own {
			parts = append(parts, storedPart{Staged{span, memory.Overlay + span.Start}, s.annex})
		}
	}
	for _, span := range inArena {
		parts = append(parts, storedPart{Staged{span, piece.inArena(span).Start}, s.store})
	}
	slices.SortFunc(parts, func(a, b storedPart) int { return cmp.Compare(a.Start, b.Start) })
	return parts, nil
}

func (m *Memory) overlay() Staged { return Staged{Span{0, overlaySize}, m.Overlay} }

// Free drops the pages that Drain has left of a process, once every process has been drained.
func (s *Stage) Free(memory *Memory) error {
	if !memory.pooled() {
		return nil
	}
	spans := set{memory.overlay().inArena(memory.overlay().Span)}
	for _, a := range memory.Areas {
		if a.Object == 0 && !a.IsPatch() {
			spans = append(spans, a.inArena(a.Span))
		}
	}
	return s.arrange(opDrop, spans)
}

// Close frees all that the restorer's end does not.
func (s *Stage) Close() {
	if s.annex != nil {
		_ = s.annex.Close()
	}
	if s.store != nil {
		_ = s.store.Close()
	}
}
