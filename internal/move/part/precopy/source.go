package precopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"perch.example/perch/internal/move/priority"
)

// smallestProcess is the memory below which CRIU copies a process about as soon as it can inherit its pages.
const smallestProcess = 2 << 20

// maxHeirs bounds the processes that are followed, each of which takes a thread in the restore. CRIU copies any further
// processes, unless they share pages.
const maxHeirs = 128

// Options describe a tree and its move.
type Options struct {
	// Limit is the bytes of memory that the tree may have, or zero if there is no limit.
	Limit uint64
	// NoPools is why the target could not share staged pages between processes, or nil if it can.
	NoPools error
}

// A Source copies the memory of one tree of processes.
type Source struct {
	Options
	Sizer
	planned bool // the first scan has chosen how shared pages travel

	kernel   *kernel // nil until a process is large enough
	trackers map[int]*tracker
	objects  map[uint64]*object // by their inodes
	retired  []*tracker
	failures map[int]failure // to begin tracking each process
	free     Span            // of the arena
	annex    Span            // what is free of it
	unwanted []Span          // of the arena, and yet to be dropped
	gaveUp   error
	missed   error   // why a process was still not tracked at the freeze
	writers  Writers // the tracked processes
	unshared []Span  // of the arena, and yet to be made objects

	frozen map[Process]*frozen
}

// NewSource returns one that has yet to look at its tree.
func NewSource(o Options) *Source {
	return &Source{
		Options: o, Sizer: *NewSizer(o.Limit), free: Arena, annex: annex,
		trackers: map[int]*tracker{}, failures: map[int]failure{}, objects: map[uint64]*object{},
	}
}

// GaveUp returns why the private memory of the tree, or of a large process, is left to the dump, if it is.
func (s *Source) GaveUp() error { return cmp.Or(s.gaveUp, s.missed) }

// A Round is the pages that one scan has found changed.
type Round struct {
	Bytes uint64
	// Early says that a freeze would be long now, but may not be later.
	Early bool

	source    *Source
	changes   []change
	processes []Process
}

// Scan begins a round, which must be sent before the next. Parents come before their children in processes.
func (s *Source) Scan(processes []Process) (r Round, err error) {
	r.source, r.processes = s, processes
	sizes := s.measureRunning(processes)
	s.forks.noteNew(sizes)
	needsPools, err := s.plan(sizes)
	if err != nil {
		return r, err
	}
	if s.kernel == nil && s.gaveUp == nil && (needsPools || slices.ContainsFunc(sizes, sized.worthTracking) || slices.ContainsFunc(processes, mayShare)) {
		s.kernel, s.gaveUp = loadTracking()
	}
	if s.kernel == nil {
		return r, nil
	}
	if _, _, err := s.findObjects(processes, true); err != nil {
		return r, err
	}
	shared, err := s.scanObjects(false)
	if s.gaveUp == nil {
		if why := s.scan(processes, sizes, &r); why != nil {
			for _, c := range r.changes { // The trackers no longer know of the pages that these would have dropped.
				s.unwanted = append(s.unwanted, c.drop...)
			}
			s.giveUp(why)
			r.changes, r.Early = nil, false
		}
	}
	r.changes = append(r.changes, shared...)
	for _, c := range r.changes {
		r.Bytes += c.send.size()
	}
	return r, err
}

// plan chooses, once, between pools and CRIU for the pages that the tree shares. It reports whether CRIU would lose too many.
func (s *Source) plan(all []sized) (needsPools bool, err error) {
	first := !s.planned
	s.planned = true
	if !first || s.NoPools != nil || !s.forks.saveMuch(all) {
		return false, nil
	}
	f, err := forecastGrowth(all, s.forks.mostSaved(all))
	if err != nil {
		return false, err
	}
	if f.pooled > s.allowance(all) && f.dumped < f.pooled {
		s.NoPools = errors.New("several generations of processes share it")
	}
	return f.dumped > s.forks.negligible(all), nil
}

// pools reports whether shared pages are to be looked for, and sent once.
func (s *Source) pools(all []sized) bool { return s.NoPools == nil && s.forks.saveMuch(all) }

// wouldSwell reports whether staging would give each process a copy of too much that they share. CRIU then does better.
func (s *Source) wouldSwell(all []sized) bool {
	return s.NoPools != nil && s.forks.mostSaved(all) > s.allowance(all)
}

func (s *Source) errForked() error {
	return fmt.Errorf("its processes share much of their memory since a fork, and each would get a copy: %w", s.NoPools)
}

func (s *Source) giveUp(why error) {
	s.gaveUp = why
	s.retire(func(*tracker) bool { return true })
	s.writers.Set(nil)
}

// findObjects is the kernel's. It retires the objects that can no longer be staged, and may take on new ones.
func (s *Source) findObjects(processes []Process, adopt bool) (map[uint64][]view, map[Process][]area, error) {
	views, areas, err := s.kernel.findObjects(processes)
	if err != nil {
		return nil, nil, err
	}
	for inode, o := range s.objects {
		o.views = views[inode]
		if !o.isShownBy(o.views) || o.sealed() {
			s.unwanted = append(s.unwanted, o.unwanted(nil)...)
			delete(s.objects, inode)
		}
	}
	for inode, v := range views {
		if !adopt || s.objects[inode] != nil {
			continue
		}
		if o := newObject(v, &s.free); o != nil {
			s.objects[inode], s.unshared = o, append(s.unshared, o.runs[0].inArena(o.runs[0].Span))
		}
	}
	return views, areas, nil
}

func (s *Source) scanObjects(frozen bool) (changes []change, err error) {
	for _, o := range s.objects {
		c, err := o.scan()
		if errors.Is(err, ErrUnmapped) && !frozen { // The next round finds where it has gone.
			continue
		}
		if err != nil {
			return nil, err
		}
		changes = append(changes, c)
	}
	return changes, nil
}

// Send writes the round.
func (r Round) Send(ctx context.Context, to io.Writer) error {
	return r.source.send(ctx, to, r.changes, false, func() error { return r.source.checkNoPins(r.processes) })
}

func (s *Source) scan(processes []Process, large []sized, r *Round) error {
	if s.wouldSwell(large) && time.Since(s.forks.measured) > time.Second {
		s.forks.measure(large)
	}
	// A fork that is there from the start is taken to last. A later one, such as a snapshot's, may soon end.
	r.Early = s.wouldSwell(large)
	if r.Early && len(s.trackers) == 0 {
		return s.errForked()
	}
	// From here on, the task's threads may wait for this process: for their tracer, or for the lock on their areas.
	defer priority.Hurry()()
	if !r.Early {
		if err := s.track(processes, large, r); err != nil {
			return err
		}
	}
	areas, err := s.survey(processes)
	if err != nil {
		return err
	}
	var writers []int
	var found []*findings
	for _, t := range s.orderedTrackers() {
		t.noteSmall(areas[t])
		t.register(areas[t])
		f, err := t.scan(t.place(areas[t], &s.free), false)
		if err != nil && !alive(t.mem) { // it has ended, or run another program, since the survey
			s.retire(func(other *tracker) bool { return other == t })
			continue
		}
		if err != nil {
			return err
		}
		found, writers = append(found, f), append(writers, t.PID)
		s.unwanted = append(s.unwanted, t.findPatches(s.patchable(areas[t], large), &s.annex)...)
		r.changes = append(r.changes, t.comparePatches()...)
	}
	r.changes = append(changesOf(found), r.changes...)
	s.writers.Set(writers)
	return s.checkNoPins(processes)
}

func (s *Source) checkNoPins(processes []Process) error {
	anyPins := false
	for _, p := range processes {
		pins, err := s.kernel.findHazards(p.PID)
		if err != nil {
			name, _ := os.ReadFile(procPath(p.PID, "comm")) // it may have ended
			return fmt.Errorf("process %q %w", strings.TrimSpace(string(name)), err)
		}
		anyPins = anyPins || pins
	}
	for _, t := range s.trackers {
		t.mayPin = t.mayPin || anyPins
		t.awaitOutsiders()
	}
	return nil
}

// A failure is the tries to begin tracking a process.
type failure struct {
	tries int
	why   error
	next  time.Time
}

// track begins to follow the processes that have become large enough. The round is early while one is yet to be tried again.
func (s *Source) track(processes []Process, large []sized, r *Round) error {
	// A slow try has waited for one thread while it held others, so the process gets a rest.
	const tries, slow, rest = 8, 200 * time.Millisecond, time.Second
	checked := false
	for _, p := range large {
		for f := s.failures[p.PID]; p.worthTracking() && s.trackers[p.PID] == nil && len(s.trackers) < maxHeirs && f.tries < tries; {
			if time.Now().Before(f.next) {
				r.Early = true
				break
			}
			if !checked { // so that a task which would be given up is not disturbed
				if err := s.checkNoPins(processes); err != nil {
					return err
				}
				checked = true
			}
			areas, err := s.kernel.areas.of(p.PID)
			if err != nil {
				return err
			} else if len(areas) == 0 || s.tracks(areas[0].memory) {
				break
			}
			began := time.Now()
			t, why := newTracker(p.Process, areas[0].memory)
			if why == nil {
				s.add(t, areas, s.pools(large))
				delete(s.failures, p.PID)
				break
			}
			if f.tries, f.why = f.tries+1, why; time.Since(began) > slow {
				f.next = time.Now().Add(rest)
			}
			s.failures[p.PID] = f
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
			s.unwanted, s.retired = slices.Concat(s.unwanted, t.unwanted(nil), t.overlay.unwanted(nil), t.findPatches(nil, nil)), append(s.retired, t)
			delete(s.trackers, pid)
		}
	}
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
	clear(s.objects)
	s.Release()
}
