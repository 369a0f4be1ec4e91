package files

import (
	"errors"
	"math"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/packed"
)

// Room that fallocate has reserved reads as a hole, or lies beyond a file's end. A disk's file system lists it. A tmpfs
// only counts its pages, since Linux 6.5.

// extents are in order, and apart.
type extents []extent

// with adds one that starts no earlier than the others.
func (all extents) with(e extent) extents {
	if last := len(all) - 1; last >= 0 && all[last].end >= e.start {
		all[last].end = max(all[last].end, e.end)
		return all
	}
	return append(all, e)
}

// withPages adds the whole pages of some.
func (all extents) withPages(more []extent) extents {
	for _, e := range more {
		all = all.with(extent{e.start - e.start%pageSize, wholePages(e.end)})
	}
	return all
}

func wholePages(size int64) int64 { return (size + pageSize - 1) / pageSize * pageSize }

func (all extents) without(others extents) (rest extents) {
	for _, e := range all {
		for len(others) > 0 && others[0].end <= e.start {
			others = others[1:]
		}
		for i := 0; i < len(others) && others[i].start < e.end; i++ {
			if others[i].start > e.start {
				rest = append(rest, extent{e.start, others[i].start})
			}
			e.start = others[i].end
		}
		if e.start < e.end {
			rest = append(rest, e)
		}
	}
	return rest
}

func (all extents) size() (total uint64) {
	for _, e := range all {
		total += uint64(e.end - e.start)
	}
	return total
}

// pack gives each one's distance from the last, and its length.
func (all extents) pack() (b []byte) {
	var last extent
	for _, e := range all {
		b, last = packed.AppendUints(b, uint64(e.start-last.end), uint64(e.end-e.start)), e
	}
	return b
}

func unpackExtents(b []byte) (all extents, err error) {
	var e extent
	for r := packed.NewReader(b); r.Len() > 0; all = all.with(e) {
		e.start = e.end + int64(r.UpTo(uint64(math.MaxInt64-e.end)))
		if e.end = e.start + int64(r.UpTo(uint64(math.MaxInt64-e.start))); r.Err() != nil || e.end == e.start {
			return nil, packed.ErrCorrupt
		}
	}
	return all, nil
}

// reservedIn returns the room that a file has besides the pages of its data.
func reservedIn(f *os.File, s status, data extents, inMemory bool) (extents, error) {
	if s.stored <= data.size() {
		return nil, nil
	}
	found, err := allocatedIn(f, inMemory)
	whole := extents{{0, wholePages(s.size)}}
	switch {
	case err == nil:
		return found.without(data), nil
	case s.stored >= uint64(s.size): // and its file system tells no more
		return whole.without(data), nil
	}
	return nil, nil
}

// allocatedIn returns extents that have all of a file's reserved room, and no hole.
func allocatedIn(f *os.File, inMemory bool) (extents, error) {
	if inMemory {
		return pagesIn(f, extent{0, 1 << 62}, nil)
	} else if isSpeculative(f) {
		return nil, nil
	}
	return unwrittenIn(f)
}

// pagesIn halves a range until each part has all of its pages, or none.
func pagesIn(f *os.File, e extent, found extents) (extents, error) {
	var count unix.Cachestat_t
	length := uint64(e.end - e.start)
	if err := unix.Cachestat(uint(f.Fd()), &unix.CachestatRange{Off: uint64(e.start), Len: length}, &count, 0); err != nil {
		return nil, err
	}
	if present := (count.Cache + count.Evicted) * uint64(os.Getpagesize()); present == 0 {
		return found, nil
	} else if present >= length {
		return found.with(e), nil
	}
	middle := e.start + int64(length/2)
	found, err := pagesIn(f, extent{e.start, middle}, found)
	if err != nil {
		return nil, err
	}
	return pagesIn(f, extent{middle, e.end}, found)
}

func ioctl[T any](f *os.File, request uintptr, argument *T) error {
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, f.Fd(), request, uintptr(unsafe.Pointer(argument))); errno != 0 {
		return errno
	}
	return nil
}

// isSpeculative reports whether any spare room is only what XFS lends to a file that grows.
func isSpeculative(f *os.File) bool {
	const getAttributes, preallocated = 0x801c581f, 2 // FS_IOC_FSGETXATTR and FS_XFLAG_PREALLOC
	var system unix.Statfs_t
	var attributes [7]uint32
	if unix.Fstatfs(int(f.Fd()), &system) != nil || system.Type != unix.XFS_SUPER_MAGIC {
		return false
	}
	return ioctl(f, getAttributes, &attributes) == nil && attributes[0]&preallocated == 0
}

func unwrittenIn(f *os.File) (found extents, err error) {
	const fiemap, unwritten, batch = 0xc020660b, 0x800, 64 // FS_IOC_FIEMAP and FIEMAP_EXTENT_UNWRITTEN
	var query struct {
		start, length          int64
		_, mapped, capacity, _ uint32
		extents                [batch]struct {
			start, _, length, _, _ int64
			flags, _, _, _         uint32
		}
	}
	for query.capacity, query.mapped = batch, batch; query.mapped == batch; {
		query.length = math.MaxInt64 - query.start
		if err := ioctl(f, fiemap, &query); err != nil {
			return nil, err
		}
		for _, e := range query.extents[:query.mapped] {
			if query.start = e.start + e.length; e.flags&unwritten != 0 {
				found = found.with(extent{e.start, query.start})
			}
		}
	}
	return found, nil
}

// reserve does nothing on a file system that cannot.
func reserve(f *os.File, room extents) error {
	for _, e := range room {
		err := error(unix.EINTR)
		for errors.Is(err, unix.EINTR) {
			err = unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_KEEP_SIZE, e.start, e.end-e.start)
		}
		if err != nil && !errors.Is(err, unix.EOPNOTSUPP) {
			return &os.PathError{Op: "allocate", Path: f.Name(), Err: err}
		}
	}
	return nil
}

// sendReleased frees the room that a file had reserved, where it now has a hole. Opening it frees what is beyond its end.
func (c *copied) sendReleased(released extents, put func(message)) {
	for _, e := range released {
		for start := e.start; start < min(e.end, c.size); start += blockSize {
			put(message{op: opHole, offset: uint64(start), attrs: attrs{size: min(e.end-start, blockSize)}})
		}
	}
}

// ReservedRoom returns that of a file which no Sender takes, for [Reserve]. It moves the file's offset.
func ReservedRoom(f *os.File) ([]byte, error) {
	s, err := fstat(f)
	if err != nil || s.stored == 0 {
		return nil, err
	}
	var data extents
	if err := extentsOf(f, s.size, nil, func(some []extent) error {
		data = data.withPages(some)
		return nil
	}); err != nil {
		return nil, err
	}
	room, err := reservedIn(f, s, data, inMemory(fdPath(int(f.Fd()))))
	return room.pack(), err
}

// Reserve gives a copy the room that [ReservedRoom] has found.
func Reserve(f *os.File, room []byte) error {
	wanted, err := unpackExtents(room)
	if err != nil {
		return err
	}
	return reserve(f, wanted)
}
