package wal

import (
	"errors"
	"fmt"
	"io/fs"

	pb "go.etcd.io/raft/v3/raftpb"

	"perch.example/perch/internal/base/packed"
	"perch.example/perch/internal/base/vfs"
)

const (
	logFile    = "log"
	newLogFile = "log.new"
	logMagic   = "perch log"
)

// State is what a replica must remember besides its entries.
type State struct {
	// Cluster is "" in a log of version 1. Only a Rewrite saves it.
	Cluster string

	ID                 uint64 // the member id that this log belongs to
	Term, Vote, Commit uint64
	Promise            uint64 // the highest era that the replica has agreed to
	// Suspect says that the disk is known to have lost something, and that the
	// replica has not caught up since.
	Suspect bool
	// Reserved says that ID was offered for an era that has not arrived yet.
	Reserved bool
}

// Log is the contents of a log file.
type Log struct {
	Snapshot SnapshotID // what the entries follow, or 0 if the replica has nothing
	After    uint64     // that snapshot's index
	State    State
	Entries  []*pb.Entry
	// Serial numbers the last whole write. It only ever rises.
	Serial uint64
	// Damage says why synced writes are missing; the rest is what came before them.
	Damage error
}

// A batch is one frame of the log. Its entries replace any at or after their index.
type batch struct {
	serial  uint64 // 0 in all but the last frame of a rewrite
	state   State
	entries []*pb.Entry
}

func (w batch) append(b []byte) []byte {
	return appendFrame(b, func(b []byte) []byte {
		s := w.state
		b = packed.AppendUints(b, w.serial, s.ID, s.Term, s.Vote, s.Commit, s.Promise)
		return appendEntries(packed.AppendBools(b, s.Suspect, s.Reserved), w.entries)
	})
}

func parseBatch(payload []byte) (batch, error) {
	in := packed.NewReader(payload)
	w := batch{
		serial: in.Uint(),
		state: State{ID: in.Uint(), Term: in.Uint(), Vote: in.Uint(), Commit: in.Uint(), Promise: in.Uint(),
			Suspect: in.Bool(), Reserved: in.Bool()},
		entries: readEntries(in),
	}
	return w, in.Finish()
}

func appendEntries(b []byte, entries []*pb.Entry) []byte {
	b = packed.AppendUints(b, uint64(len(entries)))
	for _, e := range entries {
		b = packed.AppendUints(b, e.GetIndex(), e.GetTerm(), uint64(e.GetType()))
		b = packed.AppendBlob(b, e.GetData())
	}
	return b
}

func readEntries(in *packed.Reader) []*pb.Entry {
	entries := make([]*pb.Entry, in.Count(4))
	for i := range entries {
		entries[i] = &pb.Entry{Index: new(in.Uint()), Term: new(in.Uint()),
			Type: pb.EntryType(in.UpTo(uint64(pb.EntryConfChangeV2))).Enum(), Data: in.Blob()}
	}
	return entries
}

// ReadLog reads the log of a data directory, and changes nothing. A directory
// without one gives the zero Log.
func ReadLog(dir vfs.FS) (Log, error) {
	data, err := vfs.ReadFile(dir, logFile)
	if errors.Is(err, fs.ErrNotExist) {
		return Log{}, nil
	}
	if err != nil {
		return Log{}, err
	}
	return parseLog(data)
}

func parseLog(data []byte) (Log, error) {
	head, rest, err := cutHead(data, logMagic)
	if errors.Is(err, ErrDamaged) {
		return Log{Damage: err}, nil
	}
	if err != nil {
		return Log{}, err
	}
	in := packed.NewReader(head)
	log := Log{Snapshot: SnapshotID(in.Uint()), After: in.UpTo(1 << 62)}
	if in.Len() > 0 {
		log.State.Cluster = string(in.Blob())
	}
	if err := in.Finish(); err != nil {
		return Log{Damage: fmt.Errorf("%w: log header: %w", ErrDamaged, err)}, nil
	}
	for len(rest) > 0 && err == nil {
		payload, after, ok := cutFrame(rest)
		if !ok {
			if !torn(rest) {
				err = errors.New("bad checksum")
			}
			break
		}
		if err = log.replay(payload); err == nil {
			rest = after
		}
	}
	if err == nil && log.Serial == 0 {
		err = errors.New("cut short")
	}
	if err != nil {
		log.Damage = fmt.Errorf("%w: log at byte %d: %w", ErrDamaged, len(data)-len(rest), err)
	}
	log.State.Commit = min(max(log.State.Commit, log.After), log.After+uint64(len(log.Entries)))
	return log, nil
}

// torn reports whether a bad frame may be a write that was never synced. A write
// starts only when the last is synced, so that is so only if no frame follows it.
func torn(b []byte) bool {
	skip := int64(1)
	if size, ok := frameSize(b); ok {
		skip = size
	}
	for i := skip; i < int64(len(b)); i++ {
		if _, _, ok := cutFrame(b[i:]); ok {
			return false
		}
	}
	return true
}

func (log *Log) replay(payload []byte) error {
	w, err := parseBatch(payload)
	if err != nil {
		return err
	}
	last := log.After + uint64(len(log.Entries))
	for _, e := range w.entries {
		if e.GetIndex() <= log.After || e.GetIndex() > last+1 {
			return fmt.Errorf("entry %d cannot follow entry %d", e.GetIndex(), last)
		}
		last = e.GetIndex()
	}
	for _, e := range w.entries {
		log.Entries = append(log.Entries[:e.GetIndex()-log.After-1], e)
	}
	w.state.Cluster = log.State.Cluster
	log.State, log.Serial = w.state, w.serial
	return nil
}
