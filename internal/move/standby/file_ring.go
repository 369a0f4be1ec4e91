//go:build amd64

package standby

import (
	"cmp"
	"io/fs"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/kernelstate"
	"perch.example/perch/internal/move/part/precopy"
	"perch.example/perch/internal/move/part/rings"
)

// A ringFile is an io_uring like libuv's or MariaDB's. Its counters can only be raised, by some eight million a second, so it is
// made early, and ringKind keeps it counting.
type ringFile struct{ Setup rings.Setup }

const (
	// mostRingRequests take half a minute to count, and mostLateRequests a few milliseconds.
	mostRingRequests, mostLateRequests = 1 << 28, 1 << 15
	// vmMixed is VM_MIXEDMAP, which a ring's areas have. The witness refuses any other such area.
	vmMixed = 1 << 28
	// A ring must be seen without a request within idleTimeout, and in one of ringStops stops.
	idleTimeout, ringStops = time.Second, 200
)

func claimsRing(r *fileRecord) bool {
	return r.isAnonymous("[io_uring]")
}

func (r *areaRecord) isRings() bool { return r.Flags&vmMixed != 0 && r.Flags&vmShared != 0 }

func (*ringFile) canBeEarly(*fileRecord) bool { return true }

func (f *ringFile) read(s *Source, r *fileRecord) error {
	own := sourceRing{r.fd(), r.Address}
	ring, err := s.fileAt(r).Ring()
	if !own.isOpen(s) {
		return fs.ErrNotExist
	}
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
	s.rings = append(slices.DeleteFunc(s.rings, func(old sourceRing) bool { return old.fd == own.fd }), own)
	for began := time.Now(); !s.frozen && own.isBusy(s); time.Sleep(100 * time.Microsecond) {
		if time.Since(began) > idleTimeout {
			return refuse("descriptor %d is an io_uring that is never without a request", r.FD)
		}
	}
	return nil
}

// isBusy reports whether a request has yet to give its result. Whatever reads the ring next meets any failure again.
func (r sourceRing) isBusy(s *Source) bool {
	ring, err := s.engine.probe.ThreadAt(0).FileAt(r.address).Ring()
	return err == nil && ring.Submitted != ring.Completed && r.isOpen(s)
}

// isOpen must be asked after a read of the ring, which may be rubbish if the source has closed it.
func (r sourceRing) isOpen(s *Source) bool {
	name, _ := os.Readlink(procPath(s.pid, "fd/%d", r.fd)) // It has none if it is closed.
	return name == "anon_inode:[io_uring]"
}

func (s *Source) hasBusyRing() bool {
	return s.failure == nil && slices.ContainsFunc(s.rings, func(r sourceRing) bool { return r.isBusy(s) })
}

// stopBetweenRequests lets the task run on whenever it is caught with a ring's request, since only its own threads can end one.
func (tree *SourceTree) stopBetweenRequests() (err error) {
	for stops := 1; ; stops++ {
		if tree.stopped, err = tree.lineage.stop(); err != nil {
			return err
		}
		if stops == ringStops || !slices.ContainsFunc(tree.all, (*Source).hasBusyRing) {
			return nil
		}
		tree.Thaw()
		for began := time.Now(); time.Since(began) < 5*time.Millisecond && slices.ContainsFunc(tree.all, (*Source).hasBusyRing); {
			_ = unix.Nanosleep(&unix.Timespec{Nsec: 1000}, nil) // It lasts as long as the timer's slack.
		}
	}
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
		Areas    []ringArea
	}
	ringArea struct {
		rings.Area
		Advice uint64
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
		if !r.isOpen(s) {
			continue
		}
		if err != nil {
			return err
		}
		if ring.Submitted > mostRingRequests {
			return refuse("descriptor %d has served over %d requests", r.fd, mostRingRequests)
		}
		if s.frozen && ring.Submitted != ring.Completed {
			return refuse("descriptor %d has a request under way", r.fd)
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

func (r sourceRing) readAreas(s *Source) (all []ringArea, _ error) {
	for i := range s.areas {
		mapped := &s.areas[i]
		if mapped.File.Open != r.address {
			continue
		}
		a := rings.Area{Span: mapped.area().Span, Offset: mapped.Page * pageSize}
		if err := borrow(s.pidfd, r.fd, a.Read); err != nil {
			return nil, err
		}
		if a.HasOtherRequests(rings.FileRequests) {
			return nil, refuse("descriptor %d does more than read, write and sync files, and change epoll sets", r.fd)
		}
		all = append(all, ringArea{a, mapped.Flags & vmAdvice})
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
	for _, a := range state.Areas {
		if err := rings.Fill(own, []rings.Area{a.Area}); err != nil {
			return err
		}
	}
	return nil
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
			for _, advice := range advices {
				if a.Advice&advice.flag != 0 {
					s.add(unix.SYS_MADVISE, a.Start, a.Size(), advice.set)
				}
			}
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
