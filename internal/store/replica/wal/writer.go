package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	pb "go.etcd.io/raft/v3/raftpb"

	"perch.example/perch/internal/base/packed"
	"perch.example/perch/internal/base/vfs"
)

const (
	// What was damaged is set aside under this prefix, in case no replica has better.
	damagedPrefix = "damaged."
	// A log that another history has replaced is kept under this prefix, with its snapshot.
	supersededPrefix = "superseded."
	probeFile        = "probe"
	rewriteFrame     = 1 << 20
	// A log of padFrom bytes or more grows by an eighth at a time, up to maxPad, and is padded with zeros.
	// A sync that leaves the file's size alone does without the file system's journal, and takes half as long.
	padFrom = 16 << 10
	maxPad  = 256 << 10
)

// Found is what Open found.
type Found struct {
	Log
	Base Snapshot // checked against its checksum; zero if Log.Snapshot is
	// Proven: the mark shows that the log holds all that State.ID ever wrote.
	Proven bool
	// Behind: the mark shows that it does not.
	Behind bool
}

// A Writer writes the log. When a call returns nil, its write is synced and the
// mark is up to date. After an error only Close may be called. Calls must not overlap.
type Writer struct {
	data     vfs.FS
	file     vfs.File
	size     int64 // of the frames
	padded   int64 // of the file, as last padded
	mark     mark
	markFile vfs.File // nil for Create
	locks    []io.Closer
	buffer   []byte
}

// Open locks and reads both directories. The first write must be a Rewrite: what
// was read may have been in the page cache only, or end in a torn write.
func Open(data, runtime vfs.FS, boot string) (*Writer, Found, error) {
	w := &Writer{data: data}
	found, err := w.open(runtime, boot)
	if err != nil {
		return nil, Found{}, errors.Join(err, w.Close())
	}
	return w, found, nil
}

func (w *Writer) open(runtime vfs.FS, boot string) (found Found, err error) {
	for _, dir := range []vfs.FS{w.data, runtime} {
		lock, err := dir.Lock()
		if err != nil {
			return found, err
		}
		w.locks = append(w.locks, lock)
	}
	if found.Log, err = ReadLog(w.data); err != nil {
		return found, err
	}
	if found.Snapshot != 0 {
		found.Base, err = CheckSnapshot(w.data, found.Snapshot)
		if err == nil && found.Base.Index != found.After {
			err = fmt.Errorf("%w: %v is not the snapshot that the log follows", ErrDamaged, found.Snapshot)
		}
		if errors.Is(err, ErrDamaged) {
			found.State.Commit = 0
			found = Found{Log: Log{State: found.State, Serial: found.Serial, Damage: err}}
		} else if err != nil {
			return found, err
		}
	}
	// The last process may have died between renaming the log and syncing that. The old log's snapshot
	// must not be removed until the old log cannot come back.
	if err := w.data.Sync(); err != nil {
		return found, err
	}
	if err := w.tidy(&found); err != nil {
		return found, err
	}
	if w.mark, err = readMark(runtime, boot); err != nil {
		return found, err
	}
	found.Behind = found.Serial < w.mark.need
	found.Proven = w.mark.id != 0 && w.mark.id == found.State.ID && !found.Behind && found.Damage == nil
	w.mark.issued = max(w.mark.issued, found.Serial) + 2
	w.markFile, err = createMark(runtime, w.mark)
	return found, err
}

// tidy removes the snapshots that the log does not follow, or sets them aside if
// it is not clear what the log follows.
func (w *Writer) tidy(found *Found) error {
	names, err := w.data.List()
	if err != nil {
		return err
	}
	for _, name := range names {
		switch {
		case name == logFile && found.Damage != nil:
			err = copyFile(w.data, name, damagedPrefix+name)
		case !strings.HasPrefix(name, snapshotPrefix) || name == found.Snapshot.String():
		case found.Snapshot == 0 && (found.Damage != nil || found.Serial == 0):
			err = w.data.Rename(name, damagedPrefix+name)
		default:
			err = dropSnapshot(w.data, name)
		}
		if err != nil {
			return err
		}
	}
	return nil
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
	log, err := dir.Open(supersededLog(name))
	if errors.Is(err, fs.ErrNotExist) {
		return dir.Remove(name)
	}
	if err != nil {
		return err
	}
	return errors.Join(log.Close(), dir.Rename(name, supersededPrefix+name))
}

func copyFile(dir vfs.FS, from, to string) error {
	data, err := vfs.ReadFile(dir, from)
	if err != nil {
		return err
	}
	return writeFile(dir, to, data)
}

func writeFile(dir vfs.FS, name string, data []byte) error {
	f, err := dir.Create(name)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(data, 0)
	return errors.Join(err, f.Sync(), f.Close())
}

// Probe syncs one byte to a file of its own. It may overlap a Writer's calls.
func Probe(dir vfs.FS) error { return writeFile(dir, probeFile, []byte{0}) }

// ErrExists means that Create was given a directory that holds a replica's data.
var ErrExists = errors.New("the data directory already holds a store")

// Create gives a directory without data a snapshot and an empty log. It leaves no
// mark, so that a replica which was wiped and created anew cannot pass for proven.
func Create(data vfs.FS, base Snapshot, machine func(io.Writer) error) (err error) {
	lock, err := data.Lock()
	if err != nil {
		return err
	}
	w := &Writer{data: data, locks: []io.Closer{lock}}
	defer func() { err = errors.Join(err, w.Close()) }()
	old, err := ReadLog(data)
	if err != nil {
		return err
	}
	if old.Snapshot != 0 || old.Damage != nil {
		return ErrExists
	}
	if base, err = WriteSnapshot(data, base, machine); err != nil {
		return err
	}
	w.mark.issued = old.Serial
	return w.Rewrite(base, State{Term: base.Term, Commit: base.Index}, nil)
}

// Append adds to the log.
func (w *Writer) Append(state State, entries []*pb.Entry) error {
	w.mark.issued++
	frame, pad := batch{w.mark.issued, state, entries}.append(w.buffer), int64(0)
	if end, step := w.size+int64(len(frame)), min(w.size/8, maxPad); end > w.padded && w.size >= padFrom && int64(4*len(frame)) < step {
		pad, w.padded = step, end+step
	}
	if err := w.write(append(frame, make([]byte, pad)...)); err != nil {
		return err
	}
	w.size -= pad
	if err := w.file.Sync(); err != nil {
		return err
	}
	return w.writeMark(state)
}

// Rewrite replaces the log, in one step, with one that follows a synced snapshot.
func (w *Writer) Rewrite(base Snapshot, state State, entries []*pb.Entry) error {
	f, err := w.data.Create(newLogFile)
	if err != nil {
		return err
	}
	if w.file != nil {
		_ = w.file.Close() // all of it is synced
	}
	w.file, w.size, w.padded = f, 0, 0
	w.mark.issued++
	b := appendHead(w.buffer, logMagic, func(b []byte) []byte { return packed.AppendUints(b, uint64(base.ID), base.Index) })
	for last := false; !last; b = w.buffer {
		n := 0
		for size := 0; n < len(entries) && size < rewriteFrame; n++ {
			size += len(entries[n].GetData())
		}
		next := batch{0, state, entries[:n]}
		if entries, last = entries[n:], n == len(entries); last {
			next.serial = w.mark.issued
		}
		if err := w.write(next.append(b)); err != nil {
			return err
		}
	}
	if err := f.Sync(); err != nil {
		return err
	}
	if err := w.data.Rename(newLogFile, logFile); err != nil {
		return err
	}
	if err := w.data.Sync(); err != nil {
		return err
	}
	return w.writeMark(state)
}

func (w *Writer) write(b []byte) error {
	_, err := w.file.WriteAt(b, w.size)
	w.size += int64(len(b))
	if cap(b) <= 4*rewriteFrame {
		w.buffer = b[:0]
	}
	return err
}

func (w *Writer) writeMark(state State) error {
	if w.markFile == nil {
		return nil
	}
	w.mark.id, w.mark.need = state.ID, w.mark.issued
	_, err := w.markFile.WriteAt(w.mark.encode(), 0)
	return err
}

// Close closes the files and unlocks the directories.
func (w *Writer) Close() error {
	var err error
	for _, c := range append([]io.Closer{w.file, w.markFile}, w.locks...) {
		if c != nil {
			err = errors.Join(err, c.Close())
		}
	}
	*w = Writer{}
	return err
}
