package sqlite

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const word, page = 8, 4 << 10

// memory is another process's. What is not mapped reads as zeros, since most addresses that are tried are no pointers at all.
type memory struct {
	pid   int
	file  *os.File
	areas []*procfs.ProcMap
	// err is the first failure of read.
	err error
}

func areasOf(pid int) ([]*procfs.ProcMap, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return nil, err
	}
	return process.ProcMaps()
}

func openMemory(pid, access int) (_ *memory, err error) {
	m := &memory{pid: pid}
	if m.areas, err = areasOf(pid); err != nil {
		return nil, err
	}
	m.file, err = os.OpenFile(fmt.Sprintf("/proc/%d/mem", pid), access, 0)
	return m, err
}

func (m *memory) close() { _ = m.file.Close() }

func isAddress(at uint64) bool { return at >= page && at < 1<<56 }

func isPointer(at uint64) bool { return at%word == 0 && isAddress(at) }

func (m *memory) isCode(at uint64) bool {
	return slices.ContainsFunc(m.areas, func(a *procfs.ProcMap) bool {
		return a.Perms.Execute && spanOf(a).has(at)
	})
}

// fill is safe for concurrent use.
func (m *memory) fill(b []byte, at uint64) error {
	for len(b) > 0 {
		n, err := m.file.ReadAt(b, int64(at))
		if errors.Is(err, io.EOF) {
			return unix.ESRCH
		} else if !errors.Is(err, unix.EIO) {
			return err
		}
		next := min(len(b), n+int(page-(at+uint64(n))%page))
		clear(b[n:next])
		b, at = b[next:], at+uint64(next)
	}
	return nil
}

func (m *memory) words(at uint64, size int) []uint64 {
	w := make([]uint64, (size+word-1)/word)
	if isAddress(at) {
		m.err = cmp.Or(m.err, m.fill(bytesOf(w), at))
	}
	return w
}

func (m *memory) read(at uint64, size int) []byte { return bytesOf(m.words(at, size))[:size] }

func bytesOf(w []uint64) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(w))), len(w)*word)
}

func load[T any](m *memory, at uint64) (value T) {
	_, _ = binary.Decode(m.read(at, binary.Size(value)), binary.NativeEndian, &value) // whose size is fixed
	return value
}
