package records

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// sharedWords is memory that is a file, so saving a word costs no system call. The zero value is not open.
type sharedWords struct {
	at   unsafe.Pointer
	size int // in bytes
}

// open starts with zeros where the file has nothing.
func (w *sharedWords) open(path string, n int) ([]uint64, error) {
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	w.size = 8 * n
	if err := w.attach(path, append(content, make([]byte, w.size)...)[:w.size], 0); err != nil {
		return nil, err
	}
	return unsafe.Slice((*uint64)(w.at), n), nil
}

// moveTo keeps the words and their address, and makes them another file.
func (w *sharedWords) moveTo(path string) error {
	if w.at == nil {
		return nil
	}
	return w.attach(path, unsafe.Slice((*byte)(w.at), w.size), unix.MAP_FIXED)
}

// attach writes the whole file first. A store to a hole in a full directory would kill the process.
func (w *sharedWords) attach(path string, content []byte, flags int) error {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = f.Close() }() // the mapping does not need it
	if _, err := f.WriteAt(content, 0); err != nil {
		return err
	}
	at, err := unix.MmapPtr(int(f.Fd()), 0, w.at, uintptr(w.size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|flags)
	if err != nil {
		return fmt.Errorf("map %s: %w", path, err)
	}
	w.at = at
	return nil
}

func (w *sharedWords) close() error {
	at := w.at
	if at == nil {
		return nil
	}
	w.at = nil
	return unix.MunmapPtr(at, uintptr(w.size))
}
