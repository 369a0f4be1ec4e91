//go:build amd64

package standby

import (
	"cmp"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/kernelstate"
	"perch.example/perch/internal/move/part/precopy"
	"perch.example/perch/internal/move/part/rings"
)

// A ringFile is an io_uring like libuv's. Its counters can only be raised, by some eight million a second, so it is made early,
// and ringKind keeps it counting.
type ringFile struct{ Setup rings.Setup }

const (
	// mostRingRequests take half a minute to count, and mostLateRequests a few milliseconds.
	mostRingRequests, mostLateRequests = 1 << 28, 1 << 15
	// vmMixed is VM_MIXEDMAP, which a ring's areas have. The witness refuses any other such area.
	vmMixed = 1 << 28
)

func claimsRing(r *fileRecord) bool {
	return r.isAnonymous("[io_uring]")
}

func (r *areaRecord) isRings() bool { return r.Flags&vmMixed != 0 && r.Flags&vmShared != 0 }

func (*ringFile) canBeEarly(*fileRecord) bool { return true }

func (f *ringFile) read(s *Source, r *fileRecord) error {
	ring, err := s.fileAt(r).Ring()
	if err != nil {
		return err
	}
	if !rings.IsPlain(ring) {
		return refuse("descriptor %d is an io_uring that is unlike libuv's", r.FD)
	}
	f.Setup = rings.Setup{Entries: ring.Entries, Flags: ring.Flags}
	if err := f.Setup.Complete(); err != nil {
		return refuse("descriptor %d is an io_uring: %v", r.FD, err)
	}
	s.rings = append(slices.DeleteFunc(s.rings, func(old sourceRing) bool { return old.fd == r.fd() }), sourceRing{r.fd(), r.Address})
	return nil
}

func (f *ringFile) open(table *descriptorTable, _ *descriptor) int {
	return table.create(unix.SYS_IO_URING_SETUP, uint64(f.Setup.Entries), table.stub.place(bytesOf(&rings.Setup{Flags: f.Setup.Flags})))
}

func (f *ringFile) fill(t *Standby, d *descriptor) error {
	own := rings.Setup{Entries: f.Setup.Entries, Flags: f.Setup.Flags}
	if err := own.Complete(); err != nil || own != f.Setup {
		return refuse("this kernel lays an io_uring out in another way")
	}
	if t.rings == nil {
		t.rings = map[int]*ringCopy{}
	}
	t.rings[d.FD] = &ringCopy{setup: own}
	return nil
}

type (
	// A sourceRing is one that has been sent, with the address of its file.
	sourceRing struct {
		fd      int
		address uint64
	}
	ringCopy struct {
		setup    rings.Setup
		requests uint32
	}
	// A ringState has areas only in the freeze.
	ringState struct {
		FD       int
		Requests uint32
		Areas    []rings.Area
	}
)

// ringKind raises the copies' counters in every round. In the freeze it gives them their memory, and maps that.
type ringKind struct{}

func (ringKind) send(s *Source) error {
	var all []ringState
	if s.observation != nil {
		s.rings = slices.DeleteFunc(s.rings, func(r sourceRing) bool {
			return !slices.ContainsFunc(s.observation.snapshot.Files(), func(f kernelstate.File) bool { return f.FD == r.fd && f.Address == r.address })
		})
	}
	for _, r := range s.rings {
		ring, err := s.engine.probe.ThreadAt(0).FileAt(r.address).Ring()
		if name, _ := os.Readlink(procPath(s.pid, "fd/%d", r.fd)); name != "anon_inode:[io_uring]" {
			continue // A running source has closed it, so what was read may be rubbish.
		}
		if err != nil {
			return err
		}
		if ring.Submitted > mostRingRequests {
			return refuse("descriptor %d has served over %d requests", r.fd, mostRingRequests)
		}
		state := ringState{FD: r.fd, Requests: ring.Submitted}
		if s.frozen {
			if state.Areas, err = r.readAreas(s); err != nil {
				return err
			}
		}
		all = append(all, state)
	}
	return s.put(all)
}

func (r sourceRing) readAreas(s *Source) (all []rings.Area, _ error) {
	for i := range s.areas {
		mapped := &s.areas[i]
		if mapped.File.Open != r.address {
			continue
		}
		a := rings.Area{Span: mapped.area().Span, Offset: mapped.Page * pageSize}
		if err := borrow(s.pidfd, r.fd, a.Read); err != nil {
			return nil, err
		}
		if a.HasOtherRequests() {
			return nil, refuse("descriptor %d does more than change epoll sets", r.fd)
		}
		all = append(all, a)
	}
	return all, nil
}

func (ringKind) receive(t *Standby) error {
	var all []ringState
	if err := t.get(&all); err != nil {
		return err
	}
	for _, state := range all {
		if err := borrow(t.pidfd, state.FD, func(own int) error { return t.rings[state.FD].become(t, own, state) }); err != nil {
			return err
		}
	}
	if !t.frozen || all == nil {
		return nil
	}
	return mapRings(t, all)
}

func (c *ringCopy) become(t *Standby, own int, state ringState) error {
	if c == nil || state.Requests < c.requests || t.frozen && state.Requests-c.requests > mostLateRequests {
		return refuse("descriptor %d has been replaced, or has served too many requests since the last round", state.FD)
	}
	if err := c.setup.Count(own, c.requests, state.Requests); err != nil {
		return refuse("descriptor %d cannot be made to count: %v", state.FD, err)
	}
	c.requests = state.Requests
	return rings.Fill(own, state.Areas)
}

// mapRings reserves all of the standby's free room meanwhile, and frees just each area's before it maps that.
func mapRings(t *Standby, all []ringState) error {
	s := t.stub
	gaps, err := rings.FreeRoom(t.pid)
	if err != nil {
		return err
	}
	for _, gap := range gaps {
		s.add(unix.SYS_MMAP, gap.Start, gap.Size(), unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_FIXED_NOREPLACE)
	}
	unmap := func(start, end uint64) {
		if start < end {
			s.add(unix.SYS_MUNMAP, start, end-start)
		}
	}
	var taken []precopy.Span
	for _, state := range all {
		for _, a := range state.Areas {
			unmap(a.Start, a.End)
			s.expect(int(a.Start), unix.SYS_MMAP, 0, a.Size(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED, uint64(state.FD), a.Offset)
			taken = append(taken, a.Span)
		}
	}
	slices.SortFunc(taken, func(a, b precopy.Span) int { return cmp.Compare(a.Start, b.Start) })
	for _, gap := range gaps {
		for ; len(taken) > 0 && taken[0].Start < gap.End; taken = taken[1:] {
			unmap(gap.Start, taken[0].Start)
			gap.Start = taken[0].End
		}
		unmap(gap.Start, gap.End)
	}
	return s.run(t.pid)
}
