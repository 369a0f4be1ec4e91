package wal

import (
	"errors"
	"io"
	"io/fs"
	"strconv"
	"strings"

	"perch.example/perch/internal/base/vfs"
)

const (
	// What was damaged is set aside under this prefix, in case no replica has better.
	damagedPrefix = "damaged."
	// A log that another history has replaced is kept under this prefix, with its snapshot.
	supersededPrefix = "superseded."
)

// tidy removes the snapshots that the log does not follow, or sets them aside if
// it is not clear what the log follows.
func tidy(dir vfs.FS, found *Found) error {
	// The last process may have died between renaming the log and syncing that. The old log's snapshot
	// must not be removed until the old log cannot come back.
	if err := dir.Sync(); err != nil {
		return err
	}
	names, err := ownFiles(dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		switch {
		case name == logFile && found.Damage != nil:
			err = copyFile(dir, name, damagedPrefix+name)
		case name == logFile || name == found.Snapshot.String():
		case found.Snapshot == 0 && (found.Damage != nil || found.Serial == 0):
			err = dir.Rename(name, damagedPrefix+name)
		case beganAsSnapshot(dir, name):
			err = dropSnapshot(dir, name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ownFiles lists the log, and then the files that are named exactly as snapshots are.
func ownFiles(dir vfs.FS) (own []string, err error) {
	names, err := dir.List()
	for _, name := range names {
		id, _ := strconv.ParseUint(strings.TrimPrefix(name, snapshotPrefix), 16, 64)
		if name == logFile || name == SnapshotID(id).String() {
			own = append(own, name)
		}
	}
	return own, err
}

// beganAsSnapshot reports whether a file is known to be a snapshot, or as much of one as a power cut has left.
func beganAsSnapshot(dir vfs.FS, name string) bool {
	f, err := dir.Open(name)
	if err != nil {
		return false
	}
	defer func() { _ = f.Close() }()
	magic := make([]byte, len(snapshotMagic))
	if _, err := f.ReadAt(magic, frameHeader); err != nil && !errors.Is(err, io.EOF) {
		return false
	}
	return strings.HasPrefix(snapshotMagic, strings.TrimRight(string(magic), "\x00"))
}

// shelve sets the log aside without reading it, along with the snapshot that it follows. If that is not known, all
// are kept but the next.
func shelve(dir vfs.FS, follows, next SnapshotID) error {
	names, err := ownFiles(dir)
	for _, name := range names {
		switch {
		case err != nil || name == next.String():
		case name == logFile:
			err = dir.Rename(name, supersededLog(follows.String()))
		case follows == 0 || name == follows.String():
			err = dir.Rename(name, supersededPrefix+name)
		}
	}
	return err
}

// SetAside keeps a copy of the log, which follows a snapshot. That is then kept too.
func SetAside(dir vfs.FS, follows SnapshotID) error {
	if err := copyFile(dir, logFile, supersededLog(follows.String())); err != nil {
		return err
	}
	return dir.Sync()
}

func supersededLog(snapshot string) string { return supersededPrefix + snapshot + "." + logFile }

// DropSnapshot removes a snapshot that the log no longer follows, unless one that was set aside does.
func DropSnapshot(dir vfs.FS, id SnapshotID) error { return dropSnapshot(dir, id.String()) }

func dropSnapshot(dir vfs.FS, name string) error {
	_, err := dir.Identify(supersededLog(name))
	if errors.Is(err, fs.ErrNotExist) {
		return dir.Remove(name)
	}
	if err != nil {
		return err
	}
	return dir.Rename(name, supersededPrefix+name)
}
