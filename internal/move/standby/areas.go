//go:build amd64

package standby

import (
	"errors"
	"io/fs"
	"math"
	"os"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/peek"
	"perch.example/perch/internal/move/part/precopy"
)

type areaRecord struct {
	Start      uint64 `kernel:"vm_start"`
	End        uint64 `kernel:"vm_end"`
	Flags      uint64 `kernel:"vm_flags"`
	Page       uint64 `kernel:"vm_pgoff"`
	OwnPages   uint64 `kernel:"anon_vma"`
	Operations uint64 `kernel:"vm_ops"`
	Policy     uint64 `kernel:"vm_policy|"`
	Name       uint64 `kernel:"anon_name|"`
	File       uint64 `kernel:"vm_file"`
	Inode      uint64 `kernel:"vm_file.f_inode"`
	Number     uint64 `kernel:"vm_file.f_inode.i_ino"`
}

// isKernels reports whether the kernel has made the area, as it does the vDSO's.
func (r *areaRecord) isKernels() bool { return r.File == 0 && r.Operations != 0 }

// These are the kernel's VM_ flags.
const (
	vmAccess                     = unix.PROT_READ | unix.PROT_WRITE | unix.PROT_EXEC
	vmSharedWrites, vmMayAccess  = 1 << 3, 7 << 4
	vmShared, vmGrowsDown        = 1 << 7, 1 << 8
	vmTracked, vmAccounted       = 1 << 12, 1 << 20
	vmNoReserve, vmSoftDirty     = 1 << 21, 1 << 27
	vmSequential, vmRandom       = 1 << 15, 1 << 16
	vmDontFork, vmWipeOnFork     = 1 << 17, 1 << 25
	vmDontDump, vmHuge, vmNoHuge = 1 << 26, 1 << 29, 1 << 30

	// vmPassing note how the area is tracked, and how it was once charged.
	vmPassing = vmTracked | vmSoftDirty | vmAccounted
	vmCarried = vmAccess | vmSharedWrites | vmMayAccess | vmShared | vmGrowsDown | vmNoReserve |
		vmSequential | vmRandom | vmDontFork | vmWipeOnFork | vmDontDump | vmHuge | vmNoHuge
)

var adviceByFlag = map[uint64]uint64{
	vmSequential: unix.MADV_SEQUENTIAL, vmRandom: unix.MADV_RANDOM, vmDontFork: unix.MADV_DONTFORK, vmWipeOnFork: unix.MADV_WIPEONFORK,
	vmDontDump: unix.MADV_DONTDUMP, vmHuge: unix.MADV_HUGEPAGE, vmNoHuge: unix.MADV_NOHUGEPAGE,
}

// An area is a record as another host understands it.
type area struct {
	precopy.Span
	Flags uint64
	File  mappedFile
	// Base is the offset in the file that address zero would show, which is the same for every part of a mapping.
	Base uint64
}

// A mappedFile has no path if the memory is anonymous.
type mappedFile struct {
	Path string
	// Number is its inode's on the source, and tells a file from one that has replaced it.
	Number uint64
}

func (r *areaRecord) area() area {
	a := area{Span: precopy.Span{Start: r.Start, End: r.End}, Flags: r.Flags &^ vmPassing}
	if r.File != 0 {
		a.Base = r.Page*pageSize - r.Start
	}
	return a
}

// areaKind carries the mappings of memory. Both ends work out the same changes from the same two lists.
type areaKind struct{ previous []area }

func (k *areaKind) send(s *Source) error {
	records, err := peek.OfProcess[areaRecord](s.engine.areas, s.pid)
	if err != nil {
		return err
	}
	if !s.frozen && s.writes != nil {
		register(s.writes, records)
	}
	var areas []area
	paths := map[uint64]string{}
	s.private, s.emptied = s.private[:0], s.emptied[:0]
	for i := range records {
		r := &records[i]
		if r.isKernels() || len(areas) > 0 && r.Start < areas[len(areas)-1].End { // A running process may change them during the walk.
			continue
		}
		a, err := describeArea(s.pid, r, paths)
		if errors.Is(err, fs.ErrNotExist) && !s.frozen {
			continue
		}
		if err != nil {
			return err
		}
		areas = append(areas, a)
		if r.OwnPages != 0 && r.Flags&vmShared == 0 {
			s.private = append(s.private, precopy.Private{Span: a.Span, OfFile: r.File != 0})
		}
	}
	for _, c := range compareAreas(k.previous, areas) {
		if c.verb != reprotect {
			s.emptied = append(s.emptied, c.Span)
		}
	}
	k.previous = areas
	return s.putNow(areas)
}

// describeArea keeps the paths that it has found in this round, by their inodes.
func describeArea(pid int, r *areaRecord, paths map[uint64]string) (area, error) {
	a := r.area()
	switch {
	case a.Flags&^vmCarried != 0:
		return a, refuse("the area at %#x has the flags %#x", a.Start, a.Flags&^vmCarried)
	case r.Policy != 0 || r.Name != 0:
		return a, refuse("the area at %#x has a name or a NUMA policy", a.Start)
	case a.Meets(reserved):
		return a, refuse("the area at %#x lies where the stub does", a.Start)
	case r.File == 0:
		return a, nil
	}
	if paths[r.Inode] == "" {
		path, err := resolve(pid, procPath(pid, "map_files/%x-%x", a.Start, a.End))
		if err != nil {
			return a, err
		}
		paths[r.Inode] = path
	}
	a.File = mappedFile{paths[r.Inode], r.Number}
	return a, nil
}

// register has new areas tracked. An area that is registered in part is cut in two, which fails its mremap. So each call
// covers all that lies between two areas that cannot be registered.
func register(writes *precopy.Writes, records []areaRecord) {
	const lowestAddress = 64 << 10
	start, due := uint64(lowestAddress), false
	for _, r := range append(records, areaRecord{Start: highestAddress, Flags: vmShared}) {
		if r.Flags&vmShared == 0 && !r.isKernels() {
			due = due || r.Flags&vmTracked == 0
			continue
		}
		if due {
			writes.Register(precopy.Span{Start: start, End: r.Start})
		}
		start, due = r.End, false
	}
}

func (k *areaKind) receive(t *Standby) error {
	var areas []area
	if err := t.get(&areas); err != nil {
		return err
	}
	changes := compareAreas(k.previous, areas)
	k.previous, t.areas = areas, areas
	if len(changes) == 0 {
		return nil
	}
	for _, c := range changes {
		switch c.verb {
		case unmap:
			t.stub.add(unix.SYS_MUNMAP, c.Start, c.Size())
		case reprotect:
			t.stub.add(unix.SYS_MPROTECT, c.Start, c.Size(), c.Flags&vmAccess)
		case remap:
			mapArea(t.stub, c.area)
		}
	}
	if err := t.stub.run(t.founder); err != nil {
		return err
	}
	return joinAreas(t)
}

// mapArea relies on the standby having only its standard streams. It gets the rest after the last round's areas.
func mapArea(s *stub, a area) {
	flags := uint64(unix.MAP_FIXED | unix.MAP_PRIVATE)
	if a.Flags&vmShared != 0 {
		flags = unix.MAP_FIXED | unix.MAP_SHARED
	}
	if a.Flags&vmGrowsDown != 0 {
		flags |= unix.MAP_GROWSDOWN
	}
	if a.Flags&vmNoReserve != 0 {
		flags |= unix.MAP_NORESERVE
	}
	if a.File.Path == "" {
		s.add(unix.SYS_MMAP, a.Start, a.Size(), a.Flags&vmAccess, flags|unix.MAP_ANONYMOUS, math.MaxUint64)
	} else {
		s.expect(streamCount, unix.SYS_OPEN, s.place([]byte(a.File.Path)), number(a.Flags&vmSharedWrites != 0)*unix.O_RDWR)
		s.add(unix.SYS_MMAP, a.Start, a.Size(), a.Flags&vmAccess, flags, streamCount, a.Base+a.Start)
		s.add(unix.SYS_CLOSE, streamCount)
	}
	for flag, advice := range adviceByFlag {
		if a.Flags&flag != 0 {
			s.add(unix.SYS_MADVISE, a.Start, a.Size(), advice)
		}
	}
}

// joinAreas maps an anonymous area again if the pieces that it was built from have not merged, since mremap would fail
// across them for good.
func joinAreas(t *Standby) error {
	records, err := peek.OfProcess[areaRecord](t.engine.areas, t.pid)
	if err != nil {
		return err
	}
	for _, a := range t.areas {
		for len(records) > 0 && records[0].End <= a.Start {
			records = records[1:]
		}
		if a.File.Path == "" && len(records) > 0 && records[0].End < a.End {
			if err := mapAgain(t, a); err != nil {
				return err
			}
		}
	}
	return nil
}

func mapAgain(t *Standby, a area) error {
	pagemap, err := os.Open(procPath(t.pid, "pagemap"))
	if err != nil {
		return err
	}
	defer func() { _ = pagemap.Close() }()
	spans, err := precopy.Filled(pagemap, a.Span)
	if err != nil {
		return err
	}
	contents := make([][]byte, len(spans))
	for i, s := range spans {
		contents[i] = make([]byte, s.Size())
		if _, err := t.memory.ReadAt(contents[i], int64(s.Start)); err != nil {
			return err
		}
	}
	mapArea(t.stub, a)
	if err := t.stub.run(t.pid); err != nil {
		return err
	}
	for i, s := range spans {
		if _, err := t.memory.WriteAt(contents[i], int64(s.Start)); err != nil {
			return err
		}
	}
	return nil
}

type areaVerb int

const (
	unmap areaVerb = iota
	remap
	reprotect
)

// An areaChange is a call for a part of an area. Only reprotect keeps that part's pages.
type areaChange struct {
	area
	verb areaVerb
}

// compareAreas returns the changes that turn one list into another. Both are in order.
func compareAreas(old, next []area) (changes []areaChange) {
	for at := uint64(0); len(old)+len(next) > 0; {
		was, oldEnd := areaAt(old, at)
		is, nextEnd := areaAt(next, at)
		piece := area{}
		if is != nil {
			piece = *is
		}
		piece.Span = precopy.Span{Start: at, End: min(oldEnd, nextEnd)}
		switch {
		case is == nil && was == nil:
		case is == nil:
			changes = append(changes, areaChange{piece, unmap})
		case was == nil || was.File != is.File || was.Base != is.Base || (was.Flags^is.Flags)&^vmAccess != 0:
			changes = append(changes, areaChange{piece, remap})
		case was.Flags != is.Flags:
			changes = append(changes, areaChange{piece, reprotect})
		}
		at = piece.End
		if was != nil && was.End == at {
			old = old[1:]
		}
		if is != nil && is.End == at {
			next = next[1:]
		}
	}
	return changes
}

// areaAt returns the first of a list if an address is in it, and the address at which that answer changes.
func areaAt(list []area, address uint64) (*area, uint64) {
	switch {
	case len(list) == 0:
		return nil, math.MaxUint64
	case address < list[0].Start:
		return nil, list[0].Start
	}
	return &list[0], list[0].End
}
