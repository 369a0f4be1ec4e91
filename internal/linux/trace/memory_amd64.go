package trace

import (
	"os"
	"unsafe"
)

// A memory is that of a thread's process. It is opened at its first use, since most stops need none.
type memory struct {
	tid  int
	file *os.File
}

func (m *memory) open() (err error) {
	if m.file == nil {
		m.file, err = os.OpenFile(procPath(m.tid, "mem"), os.O_RDWR, 0)
	}
	return err
}

func (m *memory) read(at uint64, into []byte) error {
	if err := m.open(); err != nil {
		return err
	}
	_, err := m.file.ReadAt(into, int64(at))
	return err
}

func (m *memory) write(at uint64, b []byte) error {
	if err := m.open(); err != nil {
		return err
	}
	_, err := m.file.WriteAt(b, int64(at))
	return err
}

func (m *memory) close() { _ = m.file.Close() } // It may never have been opened.

// bytesOf shows a value that has no pointers.
func bytesOf[T any](value *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}
