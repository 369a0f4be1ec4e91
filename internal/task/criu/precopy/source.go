package precopy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"
	"strings"
	"sync/atomic"

	"perch.example/perch/internal/base/stamp"
)

// smallestProcess is the memory below which CRIU copies a process about as soon as it can inherit its pages.
const smallestProcess = 2 << 20

// maxTracked bounds the threads that a restore takes. CRIU copies any further processes.
const maxTracked = 64

// A Source copies the memory of one tree of processes.
type Source struct {
	forks forks

	kernel   *kernel // nil until a process is large enough
	trackers map[int]*tracker
	retired  []*tracker
	failures map[int]int // to begin tracking each process
	free     Span        // of the arena
	unwanted []Span      // of the arena, and yet to be dropped
	gaveUp   error
	writers  atomic.Pointer[[]int] // the tracked processes
	last     map[*tracker][]area   // as of the freeze
}

// NewSource returns the source of a tree whose memory has a limit, or none if that is zero.
func NewSource(limit uint64) *Source {
	return &Source{forks: forks{limit: limit}, trackers: map[int]*tracker{}, failures: map[int]int{}, free: Arena}
}

// GaveUp returns why all the tree's memory is left to the dump, if it is.
func (s *Source) GaveUp() error { return s.gaveUp }

// A Round is the pages that one scan has found changed.
type Round struct {
	Bytes uint64
	// Early says that a freeze would be long now, but may not be later.
	Early bool

	source  *Source
	changes []change
}

// Scan begins a round, which must be sent before the next. Parents come before their children in processes.
func (s *Source) Scan(processes []Process) Round {
	r := Round{source: s}
	if s.gaveUp == nil {
		if s.gaveUp = s.scan(processes, &r); s.gaveUp != nil {
			s.retire(func(*tracker) bool { return true })
			s.writers.Store(nil)
			r = Round{source: s}
		}
	}
	return r
}

// Send writes the round.
func (r Round) Send(ctx context.Context, to io.Writer) error {
	return r.source.send(ctx, to, r.changes, false)
}

func (s *Source) send(ctx context.Context, to io.Writer, changes []change, frozen bool) error {
	changes, s.unwanted = append(changes, change{drop: s.unwanted, tracker: new(tracker)}), nil
	return transmit(ctx, to, changes, frozen)
}

func (s *Source) scan(processes []Process, r *Round) (err error) {
	large := measure(processes)
	if !slices.ContainsFunc(large, sized.worthTracking) && len(s.trackers) == 0 {
		return nil
	}
	if s.kernel, err = loadKernel(); err != nil {
		return err
	}
	// A fork that is there from the start is taken to last. A later one, such as a snapshot's, may soon end.
	if r.Early = s.forks.shareTooMuch(large, true); r.Early && len(s.trackers) == 0 {
		return errForked
	} else if !r.Early {
		if err := s.track(processes, large); err != nil {
			return err
		}
	}
	areas, err := s.survey(processes)
	if err != nil {
		return err
	}
	var writers []int
	for _, t := range s.trackers {
		runs := stageable(areas[t])
		t.register(areas[t], runs)
		c, err := t.scan(t.place(runs, &s.free), false)
		if err != nil {
			return err
		}
		r.changes, r.Bytes, writers = append(r.changes, c), r.Bytes+c.send.size(), append(writers, t.PID)
	}
	s.writers.Store(&writers)
	return s.checkNoPins(processes)
}

func (s *Source) checkNoPins(processes []Process) error {
	for _, p := range processes {
		if err := s.kernel.checkNoPins(p.PID); err != nil {
			name, _ := os.ReadFile(procPath(p.PID, "comm")) // it may have ended
			return fmt.Errorf("process %q %w", strings.TrimSpace(string(name)), err)
		}
	}
	return nil
}

// track begins to follow the processes that have become large enough.
func (s *Source) track(processes []Process, large []sized) error {
	const tries = 5
	checked := false
	for _, p := range large {
		for p.worthTracking() && s.trackers[p.PID] == nil && len(s.trackers) < maxTracked && s.failures[p.PID] < tries {
			if !checked { // so that a task which would be given up is not disturbed
				if err := s.checkNoPins(processes); err != nil {
					return err
				}
				checked = true
			}
			areas, err := s.kernel.areas.of(p.PID)
			if err != nil {
				return err
			}
			if s.failures[p.PID]++; len(areas) == 0 || s.tracks(areas[0].memory) {
				break
			} else if t, err := newTracker(p.Process, areas[0].memory); err == nil { // or CRIU copies that one
				s.trackers[p.PID] = t
				delete(s.failures, p.PID)
			}
		}
	}
	return nil
}

// tracks reports whether an address space is followed already. Two trackers would clear each other's marks.
func (s *Source) tracks(memory uint64) bool {
	for _, t := range s.trackers {
		if t.memory == memory {
			return true
		}
	}
	return false
}

// survey lists the trackers' areas, and retires those whose processes have ended or run another program.
func (s *Source) survey(processes []Process) (areas map[*tracker][]area, err error) {
	areas = map[*tracker][]area{}
	for _, t := range s.trackers {
		if areas[t], err = s.kernel.areas.of(t.PID); err != nil {
			return nil, err
		}
	}
	s.retire(func(t *tracker) bool { return !slices.Contains(processes, t.Process) || !t.follows(areas[t]) })
	return areas, nil
}

func (s *Source) retire(due func(*tracker) bool) {
	for pid, t := range s.trackers {
		if due(t) {
			s.unwanted, s.retired = append(s.unwanted, t.unwanted(nil)...), append(s.retired, t)
			delete(s.trackers, pid)
		}
	}
}

// Freeze settles which areas are staged, once no process can run. It returns what CRIU must read as those processes'
// smaps. There each staged area is droppable, so CRIU does not dump its pages.
func (s *Source) Freeze(processes []Process) (smaps map[Process][]byte, err error) {
	if len(s.trackers) > 0 && s.forks.shareTooMuch(measure(processes), false) {
		s.gaveUp = errForked
		s.retire(func(*tracker) bool { return true })
	}
	if s.last, err = s.survey(processes); err != nil {
		return nil, err
	}
	smaps = map[Process][]byte{}
	for _, t := range s.trackers {
		areas := slices.Clone(s.last[t])
		for i := range stagedIn(areas, t.place(stageable(areas), &s.free)) {
			areas[i].flags |= droppable
		}
		if smaps[t.Process], err = describe(t.PID, areas); err != nil {
			return nil, err
		}
	}
	return smaps, nil
}

// stagedIn gives the areas that make up runs, each with its index.
func stagedIn(areas []area, runs []Staged) iter.Seq2[int, Staged] {
	return func(yield func(int, Staged) bool) {
		for i := 0; len(runs) > 0; i++ {
			if a := areas[i]; runs[0].contains(a.Span) && !yield(i, Staged{a.Span, runs[0].inArena(a.Span).Start}) {
				return
			} else if a.End == runs[0].End {
				runs = runs[1:]
			}
		}
	}
}

// SendRest writes the last round, after Freeze. It may run beside the dump.
func (s *Source) SendRest(ctx context.Context, to io.Writer) (Layout, error) {
	var changes []change
	layout := Layout{}
	for _, t := range s.trackers {
		areas, m := s.last[t], new(Memory)
		c, err := t.scan(t.place(stageable(areas), &s.free), true)
		if err == nil {
			m.Guards, err = t.allGuards(areas)
		}
		if err != nil {
			return nil, err
		}
		for _, a := range stagedIn(areas, t.runs) {
			m.Areas = append(m.Areas, a)
		}
		changes, layout[t.OwnID] = append(changes, c), m
	}
	stamp.At("last round scanned")
	defer stamp.At("last round sent")
	return layout, s.send(ctx, to, changes, true)
}

// Release lets go of the processes that are no longer followed.
func (s *Source) Release() {
	for _, t := range s.retired {
		t.release()
	}
	s.retired = nil
}

// Close leaves all the processes as they were.
func (s *Source) Close() {
	s.retire(func(*tracker) bool { return true })
	s.Release()
}

var errForked = errors.New("its processes share much of their memory since a fork, and each would get a copy")
