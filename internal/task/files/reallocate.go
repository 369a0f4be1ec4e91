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
			err = at.at(e.rel, func(s spot) error { return reallocate(s, e.attrs, buf) })
		}
	}
	return err
}

func reallocate(s spot, a attrs, buf []byte) error {
	f, err := s.open(unix.O_RDWR)
	if err != nil {
		return err
	}
	defer func() { _ = f.Close() }()
	file := pinOf(int(f.Fd()), s.path)
	if a.xattrs, err = file.xattrs(); err != nil {
		return err
	}
	return errors.Join(extentsOf(f, a.size, nil, func(extents []extent) error {
		start, data, err := readBlock(f, extents, buf)
		for _, e := range extents {
			wholePages := (e.end - e.start + pageSize - 1) / pageSize * pageSize
			unpunched := unix.Fallocate(file.dir, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, e.start, wholePages)
			_, unwritten := f.WriteAt(data[e.start-start:e.end-start], e.start)
			err = errors.Join(err, s.failed("free", unpunched), unwritten)
		}
		return err
	}), file.set(a))
}
