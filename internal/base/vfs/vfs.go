// Package vfs owns the flat directory in which a node keeps its files, so that tests can
// replace it with one that loses power, fills up or goes back in time.
package vfs

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// FS is a directory without subdirectories. It is safe for concurrent use.
// A change of names is durable only after Sync.
type FS interface {
	// Create makes a new empty file for writing, or empties the one of that name.
	Create(name string) (File, error)
	// Open opens a file for reading. The error for a missing one is fs.ErrNotExist.
	Open(name string) (File, error)
	// Identify returns what tells the file of a name from any other that exists. It takes no descriptor.
	Identify(name string) (FileID, error)
	Rename(from, to string) error
	Remove(name string) error
	// List returns the names in order.
	List() ([]string, error)
	Sync() error
	// Lock creates the directory if need be, and keeps other processes out of it.
	Lock() (io.Closer, error)
}

// A FileID is comparable, and stays with a file through a rename.
type FileID any

// File is an open file. Writes are durable only after Sync.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Sync() error
}

// ReadFile returns the contents of a file.
func ReadFile(dir FS, name string) ([]byte, error) {
	f, err := dir.Open(name)
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }()
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	_, err = io.ReadFull(io.NewSectionReader(f, 0, size), data)
	return data, err
}

// Dir is the real directory at a path.
type Dir string

func (d Dir) path(name string) string { return filepath.Join(string(d), name) }

func (d Dir) open(name string, flags int) (File, error) {
	f, err := os.OpenFile(d.path(name), flags, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{f}, nil
}

// Create implements FS.
func (d Dir) Create(name string) (File, error) {
	return d.open(name, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
}

// Open implements FS.
func (d Dir) Open(name string) (File, error) { return d.open(name, os.O_RDONLY) }

// Identify implements FS.
func (d Dir) Identify(name string) (FileID, error) {
	var stat unix.Stat_t
	if err := unix.Stat(d.path(name), &stat); err != nil {
		return nil, &os.PathError{Op: "stat", Path: d.path(name), Err: err}
	}
	return [2]uint64{stat.Dev, stat.Ino}, nil
}

// Rename implements FS.
func (d Dir) Rename(from, to string) error { return os.Rename(d.path(from), d.path(to)) }

// Remove implements FS.
func (d Dir) Remove(name string) error { return os.Remove(d.path(name)) }

// List implements FS.
func (d Dir) List() ([]string, error) {
	entries, err := os.ReadDir(string(d))
	var names []string
	for _, e := range entries {
		names = append(names, e.Name())
	}
	return names, err
}

// Sync implements FS.
func (d Dir) Sync() error {
	f, err := os.Open(string(d))
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// SyncFileSystem writes out everything on the directory's file system.
func (d Dir) SyncFileSystem() error {
	f, err := os.Open(string(d))
	if err != nil {
		return err
	}
	return errors.Join(os.NewSyscallError("syncfs", unix.Syncfs(int(f.Fd()))), f.Close())
}

// Lock implements FS.
func (d Dir) Lock() (io.Closer, error) {
	if err := d.make(); err != nil {
		return nil, err
	}
	f, err := os.Open(string(d))
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		_ = f.Close()
		return nil, fmt.Errorf("%s is in use by another process: %w", string(d), err)
	}
	return f, nil
}

// make is os.MkdirAll, but syncs each new name into its parent.
func (d Dir) make() error {
	path := filepath.Clean(string(d))
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	parent := Dir(filepath.Dir(path))
	if err := parent.make(); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	return parent.Sync()
}

type osFile struct{ *os.File }

// Sync leaves out the file's times, which nothing reads. The size is synced.
func (f osFile) Sync() error {
	for {
		if err := unix.Fdatasync(int(f.Fd())); !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError("sync "+f.Name(), err)
		}
	}
}

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
