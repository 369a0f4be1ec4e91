package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"perch.example/perch/internal/base/vfs"
	"perch.example/perch/internal/store/replica/wal"
)

// Entry is a command in a log.
type Entry struct {
	Index, Term uint64
	Command     []byte
}

// Log is what a replica has saved.
type Log struct {
	// SnapshotIndex is the last index that the snapshot includes.
	SnapshotIndex uint64
	// Commit may lag, because it is saved only along with something else.
	Commit uint64
	// Entries holds the commands after the snapshot and, before them, any that the
	// snapshot took over uncommitted when its era was founded.
	Entries []Entry
}

// ReadLog reads a data directory without changing it. If the files are damaged, it
// returns an error along with what is whole.
func ReadLog(dir vfs.FS) (Log, error) {
	saved, err := wal.ReadLog(dir)
	if err != nil {
		return Log{}, err
	}
	var base wal.Snapshot
	if err = saved.Damage; err == nil && saved.Snapshot != 0 {
		base, err = wal.CheckSnapshot(dir, saved.Snapshot)
	}
	return Log{saved.After, saved.State.Commit, commands(append(base.Adopted, saved.Entries...))}, err
}

// Observe wraps a data directory so that synced hears of each command when it has
// become durable, before any other replica does. It is called off the Core's
// thread, and hears of a command again whenever the log is rewritten.
func Observe(dir vfs.FS, synced func([]Entry)) vfs.FS {
	return wal.Observe(dir, func(entries []*pb.Entry) {
		if list := commands(entries); len(list) > 0 {
			synced(list)
		}
	})
}

func commands(entries []*pb.Entry) []Entry {
	var list []Entry
	for _, e := range entries {
		if e.GetType() == pb.EntryNormal && len(e.GetData()) > 0 {
			list = append(list, Entry{e.GetIndex(), e.GetTerm(), e.GetData()})
		}
	}
	return list
}
