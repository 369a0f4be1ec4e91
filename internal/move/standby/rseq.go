//go:build amd64

package standby

import (
	"cmp"
	"slices"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/move/part/precopy"
)

// An rseq is a thread's area for restartable sequences.
type rseq struct {
	Address   uint64 `kernel:"rseq.usrptr|rseq"`
	Size      uint64 `kernel:"rseq.len|rseq_len"`
	Signature uint64 `kernel:"rseq.sig|rseq_sig"`
}

// register adds the call by which a thread does so, if it has an area.
func (r rseq) register(s *stub) {
	if r.Address != 0 {
		s.add(unix.SYS_RSEQ, r.Address, r.Size, 0, r.Signature)
	}
}

// isTorn reports whether a running thread was in the midst of registering the area, or has it from one that has ended since it was
// listed. listed has the addresses of the earlier threads' areas.
func (r rseq) isTorn(listed map[uint64]bool) bool {
	return r.Address != 0 && (r.Size == 0 || listed[r.Address])
}

// rseqFields are the start of an area, where the kernel says on which processor the thread is. They are aligned to their size.
type rseqFields [32]byte

// rseqAreas are those that the standby's threads have registered ahead of the freeze, which spares it a run of each thread.
//
// The kernel rewrites an area only when the thread's processor changes, so what it has written must outlast the source's
// pages. And when a thread ends before the freeze, the source's bytes must come back.
type rseqAreas []rseqArea

type rseqArea struct {
	address     uint64
	own, source rseqFields
}

// from returns the index of the first area at or after an address.
func (all rseqAreas) from(address uint64) int {
	i, _ := slices.BinarySearchFunc(all, address, func(a rseqArea, at uint64) int { return cmp.Compare(a.address, at) })
	return i
}

// add notes the areas of some threads, which register runs to register.
func (all *rseqAreas) add(t *Standby, threads []thread, register func() error) error {
	var added rseqAreas
	for _, th := range threads {
		if th.Rseq.Address == 0 {
			continue
		}
		a := rseqArea{address: th.Rseq.Address}
		if err := a.read(t, &a.source); err != nil {
			return err
		}
		added = append(added, a)
	}
	if err := register(); err != nil {
		return err
	}
	for i := range added {
		if err := added[i].read(t, &added[i].own); err != nil {
			return err
		}
	}
	*all = append(*all, added...)
	slices.SortFunc(*all, func(a, b rseqArea) int { return cmp.Compare(a.address, b.address) })
	return nil
}

func (a *rseqArea) read(t *Standby, to *rseqFields) error {
	if _, err := t.memory.ReadAt(to[:], int64(a.address)); err != nil {
		return refuse("a thread's rseq area at %#x cannot be read: %v", a.address, err)
	}
	return nil
}

// remove is for the area of a thread that has ended.
func (all *rseqAreas) remove(t *Standby, r rseq) error {
	if r.Address == 0 {
		return nil
	}
	i := all.from(r.Address)
	source := (*all)[i].source
	*all = slices.Delete(*all, i, i+1)
	return writePages(t, source[:], r.Address)
}

// mend is for spans that have just been given the source's contents.
func (all rseqAreas) mend(t *Standby, spans []precopy.Span) error {
	for _, s := range spans {
		for i := all.from(s.Start); i < len(all) && all[i].address < s.End; i++ {
			a := &all[i]
			if err := a.read(t, &a.source); err != nil {
				return err
			}
			if err := writePages(t, a.own[:], a.address); err != nil {
				return err
			}
		}
	}
	return nil
}

// noteRun is for a thread that has made calls, and may have done so on another processor. The first has no area until the freeze.
func (all rseqAreas) noteRun(t *Standby, r rseq) error {
	if i := all.from(r.Address); i < len(all) && all[i].address == r.Address {
		return all[i].read(t, &all[i].own)
	}
	return nil
}
