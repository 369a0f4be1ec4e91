package vfs

import "bytes"

// Volatile wraps dir so that writes stay in this process's memory until they are
// synced. Killing the process then does to the files what a power cut would.
func Volatile(dir FS) FS { return volatileFS{dir} }

type volatileFS struct{ FS }

func (v volatileFS) Create(name string) (File, error) {
	f, err := v.FS.Create(name)
	if err != nil {
		return nil, err
	}
	return &volatileFile{File: f}, nil
}

type write struct {
	offset int64
	data   []byte
}

type volatileFile struct {
	File
	unsynced []write
}

func (f *volatileFile) WriteAt(p []byte, offset int64) (int, error) {
	f.unsynced = append(f.unsynced, write{offset, bytes.Clone(p)})
	return len(p), nil
}

func (f *volatileFile) Sync() error {
	writes := f.unsynced
	f.unsynced = nil
	for _, w := range writes {
		if _, err := f.File.WriteAt(w.data, w.offset); err != nil {
			return err
		}
	}
	return f.File.Sync()
}
