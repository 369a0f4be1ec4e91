package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// memLog is the log in memory. It runs ahead of the disk by the writes that are
// queued. Slices that it has handed out never change.
type memLog struct {
	prevIndex, prevTerm uint64 // of the entry before the first
	entries             []*pb.Entry
}

// entrySize is roughly what an entry costs in memory.
func entrySize(e *pb.Entry) int64 { return int64(len(e.GetData())) + 128 }

func (l *memLog) last() (index, term uint64) {
	if n := len(l.entries); n > 0 {
		return l.entries[n-1].GetIndex(), l.entries[n-1].GetTerm()
	}
	return l.prevIndex, l.prevTerm
}

// after returns the entries past an index, which must be in the log.
func (l *memLog) after(index uint64) []*pb.Entry {
	return slices.Clip(l.entries[index-l.prevIndex:])
}

func (l *memLog) has(index, term uint64) bool {
	t, err := l.Term(index)
	return err == nil && t == term
}

// shared returns an index up to which the log is the same as another that ends in a given entry, or 0.
func (l *memLog) shared(lastIndex, lastTerm uint64) uint64 {
	for _, e := range slices.Backward(l.entries) {
		if e.GetTerm() == lastTerm { // one leader wrote both
			return min(e.GetIndex(), lastIndex)
		}
	}
	return 0
}

// append replaces whatever is at or after the first entry's index.
func (l *memLog) append(entries []*pb.Entry) {
	if keep := int(entries[0].GetIndex() - l.prevIndex - 1); keep < len(l.entries) {
		l.entries = slices.Clip(l.entries[:keep])
	}
	l.entries = append(l.entries, entries...)
}

// compact forgets the entries up to an index, less the last spare bytes of them,
// which let a follower that is a little behind do without a snapshot.
func (l *memLog) compact(index uint64, spare int64) {
	n := int(index - l.prevIndex)
	for ; n > 0 && entrySize(l.entries[n-1]) <= spare; n-- {
		spare -= entrySize(l.entries[n-1])
	}
	if n > 0 {
		*l = memLog{l.entries[n-1].GetIndex(), l.entries[n-1].GetTerm(), slices.Clone(l.entries[n:])}
	}
}

// Entries implements raft.Storage.
func (l *memLog) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	if lo <= l.prevIndex {
		return nil, raft.ErrCompacted
	}
	entries := l.after(lo - 1)[:hi-lo]
	var size uint64
	for i, e := range entries {
		if size += uint64(len(e.GetData())) + 16; size > maxSize && i > 0 {
			return entries[:i:i], nil
		}
	}
	return slices.Clip(entries), nil
}

// Term implements raft.Storage.
func (l *memLog) Term(index uint64) (uint64, error) {
	switch {
	case index < l.prevIndex:
		return 0, raft.ErrCompacted
	case index == l.prevIndex:
		return l.prevTerm, nil
	case index > l.prevIndex+uint64(len(l.entries)):
		return 0, raft.ErrUnavailable
	}
	return l.entries[index-l.prevIndex-1].GetTerm(), nil
}

// FirstIndex implements raft.Storage.
func (l *memLog) FirstIndex() (uint64, error) { return l.prevIndex + 1, nil }

// LastIndex implements raft.Storage.
func (l *memLog) LastIndex() (uint64, error) { return l.prevIndex + uint64(len(l.entries)), nil }

// storage is a Core as Raft reads it.
type storage struct {
	*memLog
	core *Core
}

func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	saved := s.core.saved
	return &pb.HardState{Term: new(saved.Term), Vote: new(saved.Vote), Commit: new(saved.Commit)}, s.core.roster.ConfState(), nil
}

// Snapshot has no data: a follower that needs the snapshot fetches it.
func (s storage) Snapshot() (*pb.Snapshot, error) {
	base := s.core.base
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: new(base.Index), Term: new(base.Term)}}, nil
}
