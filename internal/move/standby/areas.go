//go:build amd64

package standby

import (
	"errors"
	"io/fs"
	"math"
	"slices"
	"sort"
	"unsafe"

	"golang.org/x/sys/unix"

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
	File       fileID
	Version    fileVersion
	// Inode is the kernel's address of its file's.
	Inode uint64 `kernel:"vm_file.f_inode"`
	// System is the magic number of its file's file system.
	System uint64 `kernel:"vm_file.f_inode.i_sb.s_magic"`
	// Locks is zero unless the file has ever been locked.
	Locks uint64 `kernel:"vm_file.f_inode.i_flctx"`
}

// isKernels reports whether the kernel has made the area, as it does the vDSO's.
func (r *areaRecord) isKernels() bool { return r.File.Open == 0 && r.Operations != 0 }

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
	vmKeyShift, vmKey            = 32, 15 << 32
	// vmDroppable is for pages that the kernel may drop at any time. glibc keeps its state for getrandom in such.
	vmDroppable = 1 << 40

	// vmPassing note how the area is tracked, and how it was once charged.
	vmPassing = vmTracked | vmSoftDirty | vmAccounted
	vmAdvice  = vmSequential | vmRandom | vmDontFork | vmWipeOnFork | vmDontDump | vmHuge | vmNoHuge
	// vmChangeable can change without the loss of pages.
	vmChangeable = vmAccess | vmKey | vmAdvice | vmLocks
	vmCarried    = vmChangeable | vmSharedWrites | vmMayAccess | vmShared | vmGrowsDown | vmNoReserve | vmDroppable
)

// advices has the values of madvise that set and clear each flag. Only the opposite advice clears one about huge pages.
var advices = []struct{ flag, set, clear uint64 }{
	{vmSequential, unix.MADV_SEQUENTIAL, unix.MADV_NORMAL},
	{vmRandom, unix.MADV_RANDOM, unix.MADV_NORMAL},
	{vmDontFork, unix.MADV_DONTFORK, unix.MADV_DOFORK},
	{vmWipeOnFork, unix.MADV_WIPEONFORK, unix.MADV_KEEPONFORK},
	{vmDontDump, unix.MADV_DONTDUMP, unix.MADV_DODUMP},
	{vmHuge, unix.MADV_HUGEPAGE, unix.MADV_NOHUGEPAGE},
	{vmNoHuge, unix.MADV_NOHUGEPAGE, unix.MADV_HUGEPAGE},
}

// An area is a record as another host understands it.
type area struct {
	precopy.Span
	Flags uint64
	// File is zero if the memory is anonymous.
	File fileID
	// Base is the offset that address zero would show, which is the same for every part of a mapping. Anonymous memory has
	// one too, which is zero unless mremap has moved it.
	Base uint64
	// AnonVMA identifies the source kernel's record of an anonymous area's pages, and is zero until its first write.
	AnonVMA uint64
}

func (r *areaRecord) area() area {
	a := area{Span: precopy.Span{Start: r.Start, End: r.End}, Flags: r.Flags &^ vmPassing, File: r.File, Base: r.Page*pageSize - r.Start}
	if !a.hasFile() {
		a.AnonVMA = r.OwnPages
	}
	return a
}

func (a *area) hasFile() bool  { return a.File.Open != 0 }
func (a *area) isShared() bool { return a.Flags&vmShared != 0 }

func (a *area) isWritable() bool { return a.Flags&unix.PROT_WRITE != 0 }
func (a *area) wasWritten() bool { return a.AnonVMA != 0 }

// canBecome reports whether mprotect and madvise can make an area like another.
func (a *area) canBecome(b *area) bool {
	losesAdviceOnHugePages := a.Flags&(vmHuge|vmNoHuge) != 0 && b.Flags&(vmHuge|vmNoHuge) == 0
	return a.File == b.File && a.Base == b.Base && a.wasWritten() == b.wasWritten() && !losesAdviceOnHugePages &&
		(a.Flags^b.Flags)&^a.changeable() == 0
}

// changeable leaves out the advice and locks of a file's area, whose place anonymous memory may be holding.
func (a *area) changeable() uint64 {
	if a.hasFile() {
		return vmChangeable &^ (vmAdvice | vmLocks)
	}
	return vmChangeable
}

// areaKind carries the mappings of memory. Both ends work out the same changes from the same two lists.
type areaKind struct {
	previous []area
	// files is used at the source.
	files sourceFiles
}

// An areaMessage has only what has changed.
type areaMessage struct {
	Changed bool
	// Areas has the bytes of the whole list.
	Areas []byte
	Files map[fileID]mappedFile
}

func (k *areaKind) send(s *Source) (err error) {
	if s.areas, err = s.listAreas(); err != nil {
		return err
	}
	if !s.frozen && s.writes != nil {
		register(s.writes, s.areas)
	}
	k.files.beginRound()
	areas := make([]area, 0, len(s.areas))
	s.private, s.emptied = s.private[:0], s.emptied[:0]
	var end uint64
	for i := range s.areas {
		r := &s.areas[i]
		if r.isKernels() || r.isRings() || r.isAIO() || r.End <= end {
			continue
		}
		a := r.area()
		a.Start = max(a.Start, end) // A running process may merge areas during the walk.
		err := checkArea(&a, r)
		if err == nil && a.hasFile() {
			err = k.files.describeLasting(s, r)
		}
		if errors.Is(err, fs.ErrNotExist) && !s.frozen {
			continue
		}
		if err != nil {
			return err
		}
		areas, end = appendJoined(areas, a), a.End
		if r.OwnPages != 0 && !a.isShared() {
			s.private = append(s.private, precopy.Private{
				Span: a.Span, Tracked: r.Flags&vmTracked != 0, OfFile: a.hasFile(), Base: a.Base, FileChanged: k.files.changed[a.File],
			})
		}
	}
	m := areaMessage{Changed: !slices.Equal(k.previous, areas), Files: k.files.news}
	if m.Changed {
		m.Areas = bytesOfAll(areas)
	}
	for _, c := range compareAreas(k.previous, areas) {
		if c.verb != reprotect {
			s.emptied = append(s.emptied, c.Span)
		}
	}
	k.previous, s.views = areas, k.files.views
	return s.putNow(m)
}

// appendJoined makes one area of a file's that could merge. An overlay file system leaves those apart as it maps them,
// and the source's then merge when they are registered.
func appendJoined(areas []area, a area) []area {
	if len(areas) > 0 && a.hasFile() {
		last := &areas[len(areas)-1]
		if last.End == a.Start && last.File == a.File && last.Base == a.Base && last.Flags == a.Flags {
			last.End = a.End
			return areas
		}
	}
	return append(areas, a)
}

func checkArea(a *area, r *areaRecord) error {
	switch {
	case a.Flags&^vmCarried != 0:
		return refuse("the area at %#x has the flags %#x", a.Start, a.Flags&^vmCarried)
	case r.Policy != 0 || r.Name != 0:
		return refuse("the area at %#x has a name or a NUMA policy", a.Start)
	case a.Meets(reserved):
		return refuse("the area at %#x lies where the stub does", a.Start)
	}
	return nil
}

// bytesOfAll shows values that have no pointers, which gob would send a field at a time.
func bytesOfAll[T any](all []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(all))), uintptr(len(all))*unsafe.Sizeof(*new(T)))
}

// fromBytes undoes bytesOfAll.
func fromBytes[T any](b []byte) []T {
	all := make([]T, uintptr(len(b))/unsafe.Sizeof(*new(T)))
	copy(bytesOfAll(all), b)
	return all
}

// register has new areas tracked.
func register(writes *precopy.Writes, records []areaRecord) {
	listed := make([]precopy.Listed, len(records))
	for i := range records {
		r := &records[i]
		listed[i] = precopy.Listed{Span: precopy.Span{Start: r.Start, End: r.End}, Flags: r.Flags, IsKernels: r.isKernels()}
	}
	writes.Register(listed)
}

func (k *areaKind) receive(t *Standby) error {
	var m areaMessage
	if err := t.get(&m); err != nil {
		return err
	}
	t.mapped.learn(m.Files)
	if !m.Changed {
		return nil
	}
	t.areas = fromBytes[area](m.Areas)
	changes := compareAreas(k.previous, t.areas)
	k.previous = t.areas
	return changeAreas(t, changes)
}

func changeAreas(t *Standby, changes []areaChange) error {
	if slices.ContainsFunc(changes, func(c areaChange) bool { return c.Flags&vmKey != 0 }) {
		t.keys.takeAll(t.stub)
	}
	var anonymous []area
	for _, c := range changes {
		switch {
		case c.verb == unmap:
			t.stub.add(unix.SYS_MUNMAP, c.Start, c.Size())
		case c.verb == reprotect:
			advise(t, c.area, c.oldFlags)
			protect(t, c.area)
			lockInMemory(t, c.area, c.oldFlags)
		case c.hasFile():
			t.mapped.holdPlace(t, c.area)
		default:
			anonymous = append(anonymous, c.area)
		}
	}
	for _, f := range familiesOf(anonymous) {
		f.mapAfresh(t, (*area).wasWritten)
	}
	return t.stub.run(t.founder)
}

// areaAt returns nil if this round found none at an address.
func (s *Source) areaAt(address uint64) *areaRecord {
	i := sort.Search(len(s.areas), func(i int) bool { return s.areas[i].End > address })
	if i == len(s.areas) || s.areas[i].Start > address {
		return nil
	}
	return &s.areas[i]
}

// areaAt returns nil if the source has none at an address.
func (t *Standby) areaAt(address uint64) *area {
	a, _ := areaAt(t.areas[sort.Search(len(t.areas), func(i int) bool { return t.areas[i].End > address }):], address)
	return a
}

// protect names the area's key only if the standby has keys, since a processor without them lacks that call.
func protect(t *Standby, a area) {
	if t.keys.taken {
		t.stub.add(unix.SYS_PKEY_MPROTECT, a.Start, a.Size(), a.Flags&vmAccess, a.Flags&vmKey>>vmKeyShift)
		return
	}
	t.stub.add(unix.SYS_MPROTECT, a.Start, a.Size(), a.Flags&vmAccess)
}

// advise adds the calls that give an area its advice, where the standby has some other flags.
func advise(t *Standby, a area, oldFlags uint64) {
	for _, advice := range advices {
		if oldFlags&^a.Flags&advice.flag != 0 {
			t.stub.add(unix.SYS_MADVISE, a.Start, a.Size(), advice.clear)
		}
	}
	for _, advice := range advices {
		if a.Flags&^oldFlags&advice.flag != 0 {
			t.stub.add(unix.SYS_MADVISE, a.Start, a.Size(), advice.set)
		}
	}
}

// noFile is the descriptor of anonymous memory.
const noFile = -1

// mapArea adds the calls that map an area afresh, from one of the standby's descriptors.
func mapArea(t *Standby, a area, fd int) {
	flags, offset := uint64(unix.MAP_FIXED|unix.MAP_PRIVATE), a.Base+a.Start
	if a.isShared() {
		flags = unix.MAP_FIXED | unix.MAP_SHARED
	}
	if a.Flags&vmDroppable != 0 {
		flags = unix.MAP_FIXED | unix.MAP_DROPPABLE
	}
	if a.Flags&vmGrowsDown != 0 {
		flags |= unix.MAP_GROWSDOWN
	}
	if a.Flags&vmNoReserve != 0 {
		flags |= unix.MAP_NORESERVE
	}
	if fd == noFile {
		flags, offset = flags|unix.MAP_ANONYMOUS, 0
	}
	t.stub.add(unix.SYS_MMAP, a.Start, a.Size(), a.Flags&vmAccess, flags, uint64(fd), offset)
	advise(t, a, 0)
	if a.Flags&vmKey != 0 {
		protect(t, a)
	}
	lockInMemory(t, a, 0)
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
	// oldFlags is set for reprotect.
	oldFlags uint64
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
			changes = append(changes, areaChange{area: piece, verb: unmap})
		case was == nil || !was.canBecome(is):
			changes = append(changes, areaChange{area: piece, verb: remap})
		case was.Flags != is.Flags:
			changes = append(changes, areaChange{area: piece, verb: reprotect, oldFlags: was.Flags})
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
