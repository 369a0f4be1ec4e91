package wal

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	pb "go.etcd.io/raft/v3/raftpb"

	"perch.example/perch/internal/base/packed"
	"perch.example/perch/internal/base/vfs"
	"perch.example/perch/internal/store/replica/roster"
)

const (
	snapshotPrefix = "snapshot-"
	snapshotMagic  = "perch snapshot"
	trailerSize    = 4
	bufferSize     = 64 << 10
	// A large file is synced as it grows, or one long flush would hold up the log's.
	syncEvery = 4 << 20
)

// SnapshotID names a snapshot's file within one directory. It is never 0.
type SnapshotID uint64

func (id SnapshotID) String() string { return fmt.Sprintf("%s%016x", snapshotPrefix, uint64(id)) }

// Snapshot describes a snapshot file: a header frame, the state machine's bytes,
// and a checksum of both.
type Snapshot struct {
	Era, Index, Term uint64
	Digest           uint64
	Roster           roster.Roster
	Changes          roster.Changes
	// SeatedAt is the index of the entry that last changed the voters' addresses, or 0 if that is not known.
	SeatedAt uint64
	Pin      roster.Pin
	// Adopted holds, in the first snapshot of an era, the entries that it includes
	// though they were not known to be committed. They are a record, and never applied.
	Adopted []*pb.Entry

	// These are not in the header.
	ID    SnapshotID
	Size  int64
	start int64 // of the state machine's bytes
}

func (s Snapshot) header() []byte {
	return appendHead(nil, snapshotMagic, func(b []byte) []byte {
		b = appendEntries(s.Roster.Append(packed.AppendUints(b, s.Era, s.Index, s.Term, s.Digest)), s.Adopted)
		return s.Pin.Append(packed.AppendUints(s.Changes.Append(b), s.SeatedAt))
	})
}

func parseSnapshotHeader(data []byte) (Snapshot, error) {
	payload, rest, err := cutHead(data, snapshotMagic)
	if err != nil {
		return Snapshot{}, err
	}
	in := packed.NewReader(payload)
	s := Snapshot{Era: in.Uint(), Index: in.Uint(), Term: in.Uint(), Digest: in.Uint(),
		Roster: roster.Read(in), Adopted: readEntries(in), start: int64(len(data) - len(rest))}
	if in.Len() > 0 {
		s.Changes, s.SeatedAt, s.Pin = roster.ReadChanges(in), in.Uint(), roster.ReadPin(in)
	}
	if err := in.Finish(); err != nil {
		return Snapshot{}, fmt.Errorf("%w: snapshot header: %w", ErrDamaged, err)
	}
	return s, nil
}

// A SnapshotFile is a snapshot being written, from its first byte to its last.
type SnapshotFile struct {
	dir          vfs.FS
	id           SnapshotID
	file         vfs.File
	size, synced int64
}

// NewSnapshotFile returns a file that is created by the first Write.
func NewSnapshotFile(dir vfs.FS, id SnapshotID) *SnapshotFile {
	return &SnapshotFile{dir: dir, id: id}
}

func (f *SnapshotFile) Write(p []byte) (n int, err error) {
	if f.file == nil {
		if f.file, err = f.dir.Create(f.id.String()); err != nil {
			return 0, err
		}
	}
	n, err = f.file.WriteAt(p, f.size)
	if f.size += int64(n); err == nil && f.size-f.synced >= syncEvery {
		f.synced, err = f.size, f.file.Sync()
	}
	return n, err
}

// Finish makes the file and its name durable. It must follow a Write.
func (f *SnapshotFile) Finish() error {
	err := errors.Join(f.file.Sync(), f.file.Close(), f.dir.Sync())
	f.file = nil
	return err
}

// Discard removes the file, finished or not. If that fails, the next Open does it.
func (f *SnapshotFile) Discard() {
	if f.file != nil {
		_ = f.file.Close()
	}
	_ = f.dir.Remove(f.id.String())
}

// WriteSnapshot writes and syncs the file s.ID, and returns s with its size.
// A nil machine stands for one that has applied nothing.
func WriteSnapshot(dir vfs.FS, s Snapshot, machine func(io.Writer) error) (Snapshot, error) {
	f, sum, header := NewSnapshotFile(dir, s.ID), crc32.New(packed.Castagnoli), s.header()
	out := bufio.NewWriterSize(io.MultiWriter(f, sum), bufferSize)
	_, err := out.Write(header)
	if err == nil && machine != nil {
		err = machine(out)
	}
	if err == nil {
		err = out.Flush()
	}
	if err == nil {
		_, err = f.Write(binary.LittleEndian.AppendUint32(nil, sum.Sum32()))
	}
	if err == nil {
		err = f.Finish()
	}
	if err != nil {
		f.Discard()
		return Snapshot{}, fmt.Errorf("write %v: %w", s.ID, err)
	}
	s.Size, s.start = f.size, int64(len(header))
	return s, nil
}

// CheckSnapshot reads a whole snapshot file to check it, and returns its header.
func CheckSnapshot(dir vfs.FS, id SnapshotID) (Snapshot, error) {
	f, err := dir.Open(id.String())
	if errors.Is(err, fs.ErrNotExist) {
		return Snapshot{}, fmt.Errorf("%w: %v is missing", ErrDamaged, id)
	}
	if err != nil {
		return Snapshot{}, err
	}
	defer func() { _ = f.Close() }()
	size, err := f.Size()
	if err != nil {
		return Snapshot{}, err
	}
	s, err := checkSnapshot(f, size)
	if err != nil {
		return Snapshot{}, fmt.Errorf("%v: %w", id, err)
	}
	s.ID, s.Size = id, size
	return s, nil
}

func checkSnapshot(f io.ReaderAt, size int64) (Snapshot, error) {
	end := size - trailerSize
	if end < frameHeader {
		return Snapshot{}, fmt.Errorf("%w: cut short", ErrDamaged)
	}
	header, err := readAt(f, 0, frameHeader)
	if n, ok := frameSize(header); ok && n <= end {
		header, err = readAt(f, 0, n)
	}
	if err != nil {
		return Snapshot{}, err
	}
	s, err := parseSnapshotHeader(header)
	if err != nil {
		return Snapshot{}, err
	}
	sum := crc32.New(packed.Castagnoli)
	if _, err := io.Copy(sum, io.NewSectionReader(f, 0, end)); err != nil {
		return Snapshot{}, err
	}
	trailer, err := readAt(f, end, trailerSize)
	if err == nil && binary.LittleEndian.Uint32(trailer) != sum.Sum32() {
		err = fmt.Errorf("%w: bad checksum", ErrDamaged)
	}
	return s, err
}

func readAt(f io.ReaderAt, offset, n int64) ([]byte, error) {
	b := make([]byte, n)
	_, err := io.ReadFull(io.NewSectionReader(f, offset, n), b)
	return b, err
}

// Load passes the state machine's bytes to read, unless there are none.
func (s Snapshot) Load(dir vfs.FS, read func(io.Reader) error) error {
	n := s.Size - trailerSize - s.start
	if n <= 0 {
		return nil
	}
	f, err := dir.Open(s.ID.String())
	if err != nil {
		return err
	}
	defer func() { _ = f.Close() }()
	return read(bufio.NewReaderSize(io.NewSectionReader(f, s.start, n), bufferSize))
}

// Chunk returns up to limit bytes of the file, from an offset within it.
func (s Snapshot) Chunk(dir vfs.FS, offset, limit int64) ([]byte, error) {
	f, err := dir.Open(s.ID.String())
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }()
	return readAt(f, offset, min(limit, s.Size-offset))
}
