package files

import (
	"errors"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// Reallocate writes every file of a tmpfs afresh, so that its pages are charged to this process's cgroup. Nothing else may
// use it meanwhile, and a failure may leave a file damaged.
func Reallocate(top *os.File) error {
	defer runtime.KeepAlive(top)
	at, _ := Tree{Top: top}.root()
	entries, err := (&region{root: at}).scan()
	buf := make([]byte, blockSize)
	for _, e := range entries {
		if err == nil && e.isRegular() && e.stored > 0 {
			err = at.at(e.rel, func(s spot) error { return reallocate(s, e.status, buf) })
		}
	}
	return err
}

func reallocate(s spot, a status, buf []byte) error {
	f, err := s.open(unix.O_RDWR)
	if err != nil {
		return err
	}
	defer func() { _ = f.Close() }()
	file := pinOf(int(f.Fd()), s.path)
	if a.xattrs, err = file.xattrs(); err != nil {
		return err
	}
	free := func(e extent) error {
		return s.failed("free", unix.Fallocate(file.dir, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, e.start, wholePages(e.end-e.start)))
	}
	var written extents
	if err := extentsOf(f, a.size, nil, func(extents []extent) error {
		written = written.withPages(extents)
		start, data, err := readBlock(f, extents, buf)
		for _, e := range extents {
			unfreed := free(e)
			_, unwritten := f.WriteAt(data[e.start-start:e.end-start], e.start)
			err = errors.Join(err, unfreed, unwritten)
		}
		return err
	}); err != nil {
		return err
	}
	reserved, err := reservedIn(f, a, written, true)
	for _, e := range reserved {
		err = errors.Join(err, free(e), reserve(f, extents{e}))
	}
	return errors.Join(err, file.set(a.attrs))
}

// Allocate gives a part of a file room, and keeps its size.
func Allocate(f *os.File, start, length int64) error {
	return reserve(f, extents{{start, start + length}})
}
