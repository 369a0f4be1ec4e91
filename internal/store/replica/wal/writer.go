package wal

import (
	"errors"
	"fmt"
	"io"
	"syscall"

	pb "go.etcd.io/raft/v3/raftpb"

	"perch.example/perch/internal/base/packed"
	"perch.example/perch/internal/base/vfs"
)

const (
	probeFile    = "probe"
	rewriteFrame = 1 << 20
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
	// Unusable says why the files cannot be used: they are another cluster's, or the disk cannot read them. All
	// else is then zero, and they stay as they are until the first Rewrite sets them aside.
	Unusable error
}

// A Writer writes the log. When a call returns nil, its write is synced and the
// mark is up to date. After an error only Close may be called. Calls must not overlap.
type Writer struct {
	data     vfs.FS
	file     vfs.File
	fileID   vfs.FileID
	follows  SnapshotID
	unusable bool  // the first Rewrite sets the log aside
	size     int64 // of the frames
	padded   int64 // of the file, as last padded
	mark     mark
	markFile vfs.File // nil for Create
	locks    []io.Closer
	buffer   []byte
}

// Open locks and reads both directories. The first write must be a Rewrite: what
// was read may have been in the page cache only, or end in a torn write.
func Open(data, runtime vfs.FS, boot, cluster string) (*Writer, Found, error) {
	w := &Writer{data: data}
	found, err := w.open(runtime, boot, cluster)
	if err != nil {
		return nil, Found{}, errors.Join(err, w.Close())
	}
	return w, found, nil
}

func (w *Writer) open(runtime vfs.FS, boot, cluster string) (found Found, err error) {
	for _, dir := range []vfs.FS{w.data, runtime} {
		lock, err := dir.Lock()
		if err != nil {
			return found, err
		}
		w.locks = append(w.locks, lock)
	}
	switch found, err = read(w.data, cluster); {
	case errors.Is(err, errOtherCluster), errors.Is(err, syscall.EIO):
		w.unusable, w.follows = true, found.Snapshot
		found, err = Found{Unusable: err}, nil
	case err == nil:
		err = tidy(w.data, &found)
	}
	if err != nil {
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

var errOtherCluster = errors.New("the data directory is another cluster's")

func read(data vfs.FS, cluster string) (found Found, err error) {
	if found.Log, err = ReadLog(data); err != nil || found.Snapshot == 0 {
		return found, err
	}
	if owner := found.State.Cluster; owner != "" && owner != cluster {
		return found, fmt.Errorf("%w: it belongs to %s, and these are the keys of %s", errOtherCluster, owner, cluster)
	}
	found.Base, err = CheckSnapshot(data, found.Snapshot)
	if err == nil && found.Base.Index != found.After {
		err = fmt.Errorf("%w: %v is not the snapshot that the log follows", ErrDamaged, found.Snapshot)
	}
	if errors.Is(err, ErrDamaged) {
		found.State.Commit = 0
		return Found{Log: Log{State: found.State, Serial: found.Serial, Damage: err}}, nil
	}
	return found, err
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

// Missing reports whether the log, or a snapshot, cannot be found. It may overlap a Writer's calls.
func Missing(dir vfs.FS, id SnapshotID) bool {
	_, noLog := dir.Identify(logFile)
	_, noSnapshot := dir.Identify(id.String())
	return noLog != nil || noSnapshot != nil
}

// ErrExists means that Create was given a directory that holds a replica's data.
var ErrExists = errors.New("the data directory already holds a store")

// Create gives a directory without data a snapshot and an empty log. It leaves no
// mark, so that a replica which was wiped and created anew cannot pass for proven.
func Create(data vfs.FS, cluster string, base Snapshot, machine func(io.Writer) error) (err error) {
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
	return w.Rewrite(base, State{Cluster: cluster, Term: base.Term, Commit: base.Index}, nil)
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
	return w.confirm(state)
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
	b := appendHead(w.buffer, logMagic, func(b []byte) []byte {
		return packed.AppendBlob(packed.AppendUints(b, uint64(base.ID), base.Index), []byte(state.Cluster))
	})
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
	if w.unusable {
		if err := shelve(w.data, w.follows, base.ID); err != nil {
			return err
		}
	}
	w.unusable, w.follows = false, base.ID
	if w.fileID, err = w.data.Identify(newLogFile); err != nil {
		return err
	}
	if err := w.data.Rename(newLogFile, logFile); err != nil {
		return err
	}
	if err := w.data.Sync(); err != nil {
		return err
	}
	return w.confirm(state)
}

func (w *Writer) write(b []byte) error {
	_, err := w.file.WriteAt(b, w.size)
	w.size += int64(len(b))
	if cap(b) <= 4*rewriteFrame {
		w.buffer = b[:0]
	}
	return err
}

// check returns an error if a start would not find what has been written. A write to a file that has been removed,
// replaced or emptied succeeds all the same.
func (w *Writer) check() error {
	id, err := w.data.Identify(logFile)
	if err != nil {
		return err
	}
	head, err := readAt(w.file, 0, frameHeader)
	if _, whole := frameSize(head); !whole || id != w.fileID {
		return errors.Join(errors.New("something else has replaced or emptied the log"), err)
	}
	if w.follows != 0 {
		_, err = w.data.Identify(w.follows.String())
	}
	return err
}

// confirm ends a write that has been synced.
func (w *Writer) confirm(state State) error {
	if err := w.check(); err != nil || w.markFile == nil {
		return err
	}
	w.mark.id, w.mark.need = state.ID, w.mark.issued
	_, err := w.markFile.WriteAt(w.mark.encode(), 0)
	return err
}

// Disown makes the log unproven at the next start. It may follow a Rewrite that found no room.
func (w *Writer) Disown() error {
	w.mark.id = 0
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
