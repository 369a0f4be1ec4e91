package vfs

import (
	"bytes"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
)

// Mem is a directory in memory that can lose power. The zero value is empty.
type Mem struct {
	mu            sync.Mutex
	names, synced map[string]*memFile
	fault         error
	faultIn       int
}

type memFile struct {
	dir      *Mem
	data     []byte
	durable  []byte
	unsynced []write
}

// Fail lets the next n changes succeed, and makes all later ones return err.
// A nil err repairs the disk.
func (m *Mem) Fail(n int, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.fault, m.faultIn = err, n
}

// change runs one mutation under the lock, unless the disk has failed.
func (m *Mem) change(do func() error) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.faultIn--; m.fault != nil && m.faultIn < 0 {
		return m.fault
	}
	if m.names == nil {
		m.names = map[string]*memFile{}
	}
	return do()
}

// Clone returns a copy of the directory as a reader sees it now, all synced.
func (m *Mem) Clone() *Mem {
	m.mu.Lock()
	defer m.mu.Unlock()
	return copyFiles(m.names, func(f *memFile) []byte { return bytes.Clone(f.data) })
}

// PowerLoss returns the directory as it would be after a power cut now: all that
// was synced, and a random part of the rest.
func (m *Mem) PowerLoss(rng *rand.Rand) *Mem {
	m.mu.Lock()
	defer m.mu.Unlock()
	names := m.synced
	if rng.IntN(2) == 0 {
		names = m.names
	}
	return copyFiles(names, func(f *memFile) []byte {
		data := bytes.Clone(f.durable)
		for _, w := range f.unsynced {
			if rng.IntN(2) == 0 {
				data = write{w.offset, w.data[:rng.IntN(len(w.data)+1)]}.onto(data)
			}
		}
		return data
	})
}

func copyFiles(names map[string]*memFile, contents func(*memFile) []byte) *Mem {
	c := &Mem{names: map[string]*memFile{}}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		data := contents(names[name])
		c.names[name] = &memFile{dir: c, data: data, durable: bytes.Clone(data)}
	}
	c.synced = maps.Clone(c.names)
	return c
}

func (w write) onto(data []byte) []byte {
	if grow := int(w.offset) + len(w.data) - len(data); grow > 0 {
		data = append(data, make([]byte, grow)...)
	}
	copy(data[w.offset:], w.data)
	return data
}

// Create implements FS.
func (m *Mem) Create(name string) (File, error) {
	f := &memFile{dir: m}
	if err := m.change(func() error { m.names[name] = f; return nil }); err != nil {
		return nil, err
	}
	return f, nil
}

// Open implements FS.
func (m *Mem) Open(name string) (File, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	f, ok := m.names[name]
	if !ok {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	return f, nil
}

// Identify implements FS.
func (m *Mem) Identify(name string) (FileID, error) { return m.Open(name) }

// Rename implements FS.
func (m *Mem) Rename(from, to string) error {
	return m.change(func() error {
		f, ok := m.names[from]
		if !ok {
			return &fs.PathError{Op: "rename", Path: from, Err: fs.ErrNotExist}
		}
		delete(m.names, from)
		m.names[to] = f
		return nil
	})
}

// Remove implements FS.
func (m *Mem) Remove(name string) error {
	return m.change(func() error { delete(m.names, name); return nil })
}

// List implements FS.
func (m *Mem) List() ([]string, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Sorted(maps.Keys(m.names)), nil
}

// Sync implements FS.
func (m *Mem) Sync() error {
	return m.change(func() error { m.synced = maps.Clone(m.names); return nil })
}

// Lock implements FS. No other process can see a Mem.
func (m *Mem) Lock() (io.Closer, error) { return io.NopCloser(nil), nil }

func (f *memFile) ReadAt(p []byte, offset int64) (int, error) {
	f.dir.mu.Lock()
	defer f.dir.mu.Unlock()
	return bytes.NewReader(f.data).ReadAt(p, offset)
}

func (f *memFile) WriteAt(p []byte, offset int64) (int, error) {
	err := f.dir.change(func() error {
		w := write{offset, bytes.Clone(p)}
		f.data = w.onto(f.data)
		// A file that is overwritten for ever and never synced must stay small.
		if n := len(f.unsynced); n > 0 && f.unsynced[n-1].offset == offset && len(f.unsynced[n-1].data) == len(p) {
			f.unsynced = f.unsynced[:n-1]
		}
		f.unsynced = append(f.unsynced, w)
		return nil
	})
	if err != nil {
		return 0, err
	}
	return len(p), nil
}

func (f *memFile) Sync() error {
	return f.dir.change(func() error {
		for _, w := range f.unsynced {
			f.durable = w.onto(f.durable)
		}
		f.unsynced = nil
		return nil
	})
}

func (f *memFile) Size() (int64, error) {
	f.dir.mu.Lock()
	defer f.dir.mu.Unlock()
	return int64(len(f.data)), nil
}

func (f *memFile) Close() error { return nil }
