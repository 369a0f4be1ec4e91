package precopy

import (
	"errors"
	"math/bits"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/stamp"
	"perch.example/perch/internal/linux/trace"
)

// Bequeath says whether the next children of a process have the arena too. That costs each fork a millisecond a GiB.
func Bequeath(pid int, inherited bool) error {
	advice := uint64(unix.MADV_DONTFORK)
	if inherited {
		advice = unix.MADV_DOFORK
	}
	return trace.Intercept(pid, func(c *trace.Caller) error { return c.Insert(unix.SYS_MADVISE, Arena.Start, Arena.Size(), advice) })
}

// Disown takes the arena from a restorer that has forked. While it has the pages too, each write copies one.
func (s *Stage) Disown() error {
	return trace.Intercept(s.Restorer, func(c *trace.Caller) error { return c.Insert(unix.SYS_MUNMAP, Arena.Start, Arena.Size()) })
}

// A Placement is a staged area, and what CRIU would have mapped it with.
type Placement struct {
	Area
	Protection uint32
	Locked     bool
	// Advice has a bit for each MADV_ value.
	Advice uint64
}

// Inherit gives its areas to a process that CRIU is restoring, and that will not map them itself. The process waits
// for proceed to be called. It then unmaps all that it has but for the areas that it has readied, moves those into
// place, and sets PR_SET_THP_DISABLE. That is the moment: nothing has looked at its memory yet.
func (s *Stage) Inherit(pid int, memory *Memory, areas []Placement, proceed func() error) error {
	stamp.At("heir caught")
	defer stamp.At("heir has its memory")
	return trace.Intercept(pid, func(c *trace.Caller) error {
		defer c.ShareProcessor()()
		err := proceed()
		for kept := false; err == nil; err = c.Next() {
			call := c.Pending()
			unmapped := Span{call.Args[0], call.Args[0] + call.Args[1]}
			switch {
			case call.Number == unix.SYS_MUNMAP && unmapped.Meets(Arena):
				kept = true
				if err := errors.Join(
					c.Insert(unix.SYS_MUNMAP, unmapped.Start, Arena.Start-unmapped.Start), c.Change(Arena.End, unmapped.End-Arena.End),
				); err != nil {
					return err
				}
			case kept && call.Number == unix.SYS_PRCTL && call.Args[0] == unix.PR_SET_THP_DISABLE:
				return s.place(c, pid, memory, areas)
			case call.Number == unix.SYS_PRCTL && call.Args[0] == unix.PR_SET_MM:
				return errors.New("this CRIU restores memory in an unknown order")
			}
		}
		return err
	})
}

// callRoom is the part of the arena that is kept free for the code and the list of the calls that empty it.
const callRoom = 1 << 30

func (s *Stage) place(c *trace.Caller, pid int, memory *Memory, areas []Placement) error {
	moves, settings, unused := callsFor(areas)
	if unused.Start+callRoom > unused.End {
		return errors.New("the arena has no room for the calls that empty it")
	}
	if memory.pooled() {
		// The pending call gives the process its own setting back.
		moves = append(moves, trace.NewCall(unix.SYS_PRCTL, unix.PR_SET_THP_DISABLE, 1))
		for _, span := range memory.Foreign {
			moves = append(moves, trace.NewCall(unix.SYS_MADVISE, span.Start, span.Size(), unix.MADV_DONTNEED))
		}
		if err := c.InsertAll(unused.Start, moves); err != nil {
			return err
		}
		if err := s.applyOverlay(pid, memory); err != nil {
			return err
		}
		moves = nil
	}
	if err := c.InsertAll(unused.Start, append(moves, settings...)); err != nil {
		return err
	}
	return c.Insert(unix.SYS_MUNMAP, Arena.Start, Arena.Size())
}

// applyOverlay gives a process its own versions of pages, while its areas can still be written.
func (s *Stage) applyOverlay(pid int, memory *Memory) error {
	if s.annex == nil { // so every page that the processes have is shared
		return nil
	}
	return s.copyFromAnnex(pid, memory.overlay())
}

// callsFor returns the calls that move areas out of the arena, those that then give them their settings, and a part of
// the arena that none of them touches.
func callsFor(areas []Placement) (moves, settings []trace.Call, unused Span) {
	unused = Arena // private areas fill it from below, and objects from above
	moves = []trace.Call{trace.NewCall(unix.SYS_MADVISE, Arena.Start, Arena.Size(), unix.MADV_DOFORK)}
	for _, a := range joined(areas) {
		moved := a.Size()
		if a.Object != 0 { // which another area may show too, so it is mapped again
			moved, unused.End = 0, min(unused.End, a.At)
		} else {
			unused.Start = max(unused.Start, a.At+a.Size())
		}
		moves = append(moves, trace.NewCall(unix.SYS_MREMAP, a.At, moved, a.Size(), unix.MREMAP_MAYMOVE|unix.MREMAP_FIXED, a.Start))
		if a.Protection != unix.PROT_READ|unix.PROT_WRITE {
			settings = append(settings, trace.NewCall(unix.SYS_MPROTECT, a.Start, a.Size(), uint64(a.Protection)))
		}
		for rest := a.Advice; rest != 0; rest &= rest - 1 {
			settings = append(settings, trace.NewCall(unix.SYS_MADVISE, a.Start, a.Size(), uint64(bits.TrailingZeros64(rest))))
		}
		if a.Locked {
			const onFault = 1 // or it would copy each page that CRIU still has too
			settings = append(settings, trace.NewCall(unix.SYS_MLOCK2, a.Start, a.Size(), onFault))
		}
	}
	return moves, settings, unused
}

func (a Placement) continues(b Placement) bool {
	return a.Start == b.End && a.At == b.At+b.Size() && a.Object == b.Object && a.Protection == b.Protection && a.Locked == b.Locked && a.Advice == b.Advice
}

// joined makes one of neighbours that are alike.
func joined(areas []Placement) (all []Placement) {
	for _, a := range areas {
		if n := len(all) - 1; n >= 0 && a.continues(all[n]) {
			all[n].End = a.End
		} else {
			all = append(all, a)
		}
	}
	return all
}
