package precopy

import (
	"fmt"

	"perch.example/perch/internal/linux/headroom"
)

// A Sizer keeps a move from making a tree of processes larger, under either engine. It has the kernel take the tree's lazily
// freed pages before they are copied, and it measures the frozen tree for [Footprint.Compare].
type Sizer struct {
	forks forks
	// size is the tree's, as last measured.
	size uint64
	// mostLazy returns an upper bound of its lazily freed bytes, without a walk of its pages. It is nil until the first round.
	mostLazy    func() uint64
	frozenSizes []sized
}

// NewSizer takes the bytes of memory that the tree may have, or zero if there is no limit.
func NewSizer(limit uint64) *Sizer { return &Sizer{forks: forks{limit: limit}} }

// BeforeRound comes before each scan of the running tree. It seldom calls list, which returns the processes with parents first.
func (s *Sizer) BeforeRound(list func() ([]Process, error)) error {
	if s.mostLazy != nil && !s.mayHaveMuchLazy() {
		return nil
	}
	processes, err := list()
	if err != nil {
		return err
	}
	s.forks.noteNew(s.measureRunning(processes))
	return nil
}

// measureRunning also takes the lazily freed pages that a fork has shared, if the freeze would fail for them. Only the reclaim of the
// whole cgroup does that. It costs the task its cached files, and may wait for their write-back, so it is never done in the freeze.
func (s *Sizer) measureRunning(processes []Process) []sized {
	all, left := s.measureWithoutLazy(processes)
	if checkLazyFits(left, s.forks.limit) == nil {
		return all
	}
	if reclaim := headroom.FileReclaimer(all[0].PID, s.forks.limit); reclaim != nil {
		reclaim()
		return measure(processes)
	}
	return all
}

// BeforeLastRound is BeforeRound for a tree that cannot run. It fails if lazily freed pages are left that would take much of
// the copy's limit.
func (s *Sizer) BeforeLastRound(processes []Process) error {
	var left uint64
	s.frozenSizes, left = s.measureWithoutLazy(processes)
	return checkLazyFits(left, s.forks.limit)
}

// CheckLazilyFreed forecasts that failure for a running tree, and changes nothing.
func CheckLazilyFreed(processes []Process, limit uint64) error {
	if limit == 0 || len(processes) < 2 || checkLazyFits(headroom.LazyFreeBound(processes[0].PID)(), limit) == nil {
		return nil
	}
	if headroom.FileReclaimer(processes[0].PID, limit) != nil { // The rounds will take them.
		return nil
	}
	var most uint64
	for _, p := range lazilyFreed(measure(processes)) {
		if checkLazyFits(p.bytes, limit) != nil {
			most = max(most, sharedLazilyFreed(p.PID))
		}
	}
	return checkLazyFits(most, limit)
}

func checkLazyFits(left, limit uint64) error {
	if limit > 0 && left > limit/allowedShare {
		const text = "its processes share %d MiB that were freed with MADV_FREE before a fork, which the copy would keep for good, and could be killed for at its limit"
		return fmt.Errorf(text, left/mebibyte)
	}
	return nil
}

func (s *Sizer) mayHaveMuchLazy() bool { return s.mostLazy() > negligible(s.size, s.forks.limit) }

// measureWithoutLazy first has the lazily freed pages reclaimed, unless they are few. left is the most that one process then has.
func (s *Sizer) measureWithoutLazy(processes []Process) (all []sized, left uint64) {
	all = measure(processes)
	if len(all) == 0 {
		return nil, 0
	}
	if s.mostLazy == nil {
		s.mostLazy = headroom.LazyFreeBound(all[0].PID)
	}
	s.size, _ = resident(all)
	if !s.mayHaveMuchLazy() {
		return all, 0
	}
	lazy := lazilyFreed(all)
	if total, _ := resident(lazy); total <= negligible(s.size, s.forks.limit) {
		return all, 0
	}
	for _, p := range lazy {
		if p.bytes > 0 {
			reclaimLazilyFreed(p.PID)
		}
	}
	for _, p := range lazilyFreed(all) {
		left = max(left, p.bytes)
	}
	return measure(processes), left
}

// Footprint follows BeforeLastRound. It may run beside the last round.
func (s *Sizer) Footprint() Footprint {
	var f Footprint
	f.Resident, _ = resident(s.frozenSizes)
	if s.forks.mostSaved(s.frozenSizes) > s.allowance(s.frozenSizes) {
		f.Saved = min(savedBySharing(s.frozenSizes), f.Resident)
	}
	f.Error = measuringError(len(s.frozenSizes))
	f.Allowance = allowance(f.Resident-f.Saved, s.forks.limit) + f.Error
	return f
}

func (s *Sizer) allowance(all []sized) uint64 {
	return allowance(s.forks.footprint(all), s.forks.limit)
}
