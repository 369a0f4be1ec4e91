package wal

import (
	"errors"
	"io/fs"

	"perch.example/perch/internal/base/packed"
	"perch.example/perch/internal/base/vfs"
)

const (
	markFile  = "mark"
	markMagic = "perch mark"
)

// A mark says how far the log has been written. It is never synced, because it
// need only outlive the process.
type mark struct {
	boot string
	id   uint64
	need uint64 // the serial of the last write that others may have been told of
	// No log, nor any copy of one, has a serial above issued+1. Starting past that
	// keeps a write that was cut off from passing for a later one.
	issued uint64
}

func (m mark) encode() []byte {
	return appendHead(nil, markMagic, func(b []byte) []byte {
		return packed.AppendUints(packed.AppendBlob(b, []byte(m.boot)), m.id, m.need, m.issued)
	})
}

// readMark returns this boot's mark. One that is missing or unreadable proves
// nothing, and gives the zero mark.
func readMark(dir vfs.FS, boot string) (mark, error) {
	data, err := vfs.ReadFile(dir, markFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return mark{}, err
	}
	if m, ok := parseMark(data); ok && m.boot == boot {
		return m, nil
	}
	return mark{boot: boot}, nil
}

func parseMark(data []byte) (mark, bool) {
	payload, _, err := cutHead(data, markMagic)
	in := packed.NewReader(payload)
	m := mark{boot: string(in.Blob()), id: in.Uint(), need: in.Uint(), issued: in.Uint()}
	return m, err == nil && in.Finish() == nil
}

// createMark replaces the mark in one step, and returns its file for updates.
func createMark(dir vfs.FS, m mark) (vfs.File, error) {
	return replaceUnsynced(dir, markFile, m.encode())
}

func replaceUnsynced(dir vfs.FS, name string, content []byte) (vfs.File, error) {
	next := name + ".new"
	f, err := dir.Create(next)
	if err != nil {
		return nil, err
	}
	if _, err = f.WriteAt(content, 0); err == nil {
		err = dir.Rename(next, name)
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// RemoveMark forgets a log that has been replaced on purpose, so that the new one is
// not taken for an old copy of it.
func RemoveMark(runtime vfs.FS) error {
	if err := runtime.Remove(markFile); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
