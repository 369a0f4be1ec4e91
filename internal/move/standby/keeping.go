//go:build amd64

package standby

import (
	"os"
	"sort"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/peek"
	"perch.example/perch/internal/move/part/precopy"
)

// This file maps areas of a standby afresh, and keeps their pages. The source would not send those again.

// mostKeptInMover bounds the bytes that wait in the mover meanwhile. Any more wait in the standby, so that they never exist twice.
const mostKeptInMover = 4 << 20

// keepingPages makes the calls that mapAfresh adds for each of some areas, and then gives them their own pages back.
func keepingPages(t *Standby, areas []area, mapAfresh func(area)) error {
	return keepingAllPages(t, areas, func() {
		for _, a := range areas {
			mapAfresh(a)
		}
	})
}

// keepingAllPages is keepingPages for areas that are mapped together.
func keepingAllPages(t *Standby, areas []area, mapAfresh func()) error {
	spans, err := ownPages(t, areas)
	if err != nil {
		return err
	}
	if err := t.noteCopying(spans); err != nil {
		return err
	}
	var putBack func() error
	if sizeOfAll(spans) > mostKeptInMover {
		putBack, err = keepInStandby(t, areas, spans)
	} else {
		putBack, err = keepInMover(t, spans)
	}
	if err != nil {
		return err
	}
	mapAfresh()
	if err := t.stub.run(t.founder); err != nil {
		return err
	}
	return putBack()
}

func sizeOfAll(spans []precopy.Span) (bytes uint64) {
	for _, s := range spans {
		bytes += s.Size()
	}
	return bytes
}

func keepInMover(t *Standby, spans []precopy.Span) (putBack func() error, _ error) {
	contents := make([][]byte, len(spans))
	for i, s := range spans {
		contents[i] = make([]byte, s.Size())
		if _, err := t.memory.ReadAt(contents[i], int64(s.Start)); err != nil {
			return nil, err
		}
	}
	return func() error {
		for i, s := range spans {
			if err := writePages(t, contents[i], s.Start); err != nil {
				return err
			}
		}
		return nil
	}, nil
}

// A parkedArea is a part of one of the standby's areas whose pages have been moved to the address at.
type parkedArea struct {
	precopy.Span
	at    uint64
	pages []precopy.Span
}

// keepInStandby moves the pages to addresses that the kernel chooses. Their areas stay, so it chooses none that is needed.
func keepInStandby(t *Standby, areas []area, spans []precopy.Span) (putBack func() error, _ error) {
	records, err := peek.OfProcess[areaRecord](t.engine.areas, t.pid)
	if err != nil {
		return nil, err
	}
	parked := groupByArea(spans, areas, records)
	for i := range parked {
		p := &parked[i]
		if p.at, err = t.stub.call(t.founder, unix.SYS_MREMAP, p.Start, p.Size(), p.Size(), unix.MREMAP_MAYMOVE|unix.MREMAP_DONTUNMAP, 0); err != nil {
			return nil, err
		}
	}
	return func() error {
		for _, p := range parked {
			if err := p.putBack(t); err != nil {
				return err
			}
		}
		return nil
	}, nil
}

// groupByArea divides the pages of some areas so that one call of mremap can move each group, and no other page with it. So a group
// lies within one of the source's areas, and within one of the standby's records.
func groupByArea(spans []precopy.Span, areas []area, records []areaRecord) (all []parkedArea) {
	var limit uint64 // of the last group
	for _, s := range spans {
		for s.Start < s.End {
			if s.Start >= limit {
				a := areas[sort.Search(len(areas), func(i int) bool { return areas[i].End > s.Start })]
				r := records[sort.Search(len(records), func(i int) bool { return records[i].End > s.Start })]
				all, limit = append(all, parkedArea{Span: s}), min(a.End, r.End)
			}
			p, part := &all[len(all)-1], precopy.Span{Start: s.Start, End: min(s.End, limit)}
			p.End, p.pages, s.Start = part.End, append(p.pages, part), part.End
		}
	}
	return all
}

// putBack copies the pages home, and frees the parked ones as it goes.
func (p *parkedArea) putBack(t *Standby) error {
	freed, unfreed := p.Start, 0
	freeUpTo := func(end uint64) error {
		t.stub.add(unix.SYS_MUNMAP, p.at+freed-p.Start, end-freed)
		freed, unfreed = end, 0
		return t.stub.run(t.founder)
	}
	return eachChunk(p.pages, func(spans []precopy.Span, room []byte) error {
		for _, s := range spans {
			if _, err := t.memory.ReadAt(room[:s.Size()], int64(p.at+s.Start-p.Start)); err != nil {
				return err
			}
			if err := writePages(t, room[:s.Size()], s.Start); err != nil {
				return err
			}
		}
		unfreed += len(room)
		if end := spans[len(spans)-1].End; unfreed >= mostKeptInMover || end == p.End {
			return freeUpTo(end)
		}
		return nil
	})
}

// ownPages lists those that have been written to the private ones among some areas.
func ownPages(t *Standby, areas []area) (all []precopy.Span, _ error) {
	pagemap, err := os.Open(procPath(t.pid, "pagemap"))
	if err != nil {
		return nil, err
	}
	defer func() { _ = pagemap.Close() }()
	for _, a := range areas {
		if a.isShared() {
			continue
		}
		spans, err := precopy.Filled(pagemap, a.Span)
		if err != nil {
			return nil, err
		}
		all = append(all, spans...)
	}
	return all, nil
}
