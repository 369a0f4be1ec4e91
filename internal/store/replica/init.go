package replica

import (
	"errors"
	"io"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/vfs"
	"perch.example/perch/internal/store/replica/roster"
	"perch.example/perch/internal/store/replica/wal"
)

// firstIndex is the index of the snapshot that Init writes. No entry ever follows
// it: its member ids belong to nobody, so the replicas begin by founding an era.
const firstIndex = 1

// ErrExists means that Init was given a directory that holds a replica's data.
var ErrExists = wal.ErrExists

// InitConfig configures Init.
type InitConfig struct {
	ClusterID string
	Members   []addr.Locator
	Data      vfs.FS
	// Snapshot writes the state to begin with, as StateMachine.Snapshot would. Nil
	// means a state machine that has applied nothing.
	Snapshot func(io.Writer) error
	// Restored is the present time, if this replaces a cluster that had the same
	// keys. It takes a majority of such disks, and old ones that turn up are not heeded.
	Restored time.Time
	// Term, if set, is below every term of the new cluster.
	Term uint64
}

// Init prepares one replica's data directory for a new cluster. It must be run for
// a majority of the members, and the cluster starts once all of them are running.
// Running it again for a replica that was wiped does no harm.
func Init(cfg InitConfig) error {
	members := slices.Compact(slices.Sorted(slices.Values(cfg.Members)))
	if len(members) == 0 || members[0] == 0 || len(members) != len(cfg.Members) {
		return errors.New("a cluster needs at least one member, each with an address of its own")
	}
	base := wal.Snapshot{ID: 1, Index: firstIndex, Term: max(cfg.Term, 1)}
	if !cfg.Restored.IsZero() {
		base.Era = eraAt(cfg.Restored, 0, 0)
		base.ID = wal.SnapshotID(base.Era) // or it could take the name of one that was set aside
	}
	for i, address := range members {
		base.Roster = append(base.Roster, roster.Member{ID: uint64(i + 1), Address: address, Voter: true})
	}
	return wal.Create(cfg.Data, cfg.ClusterID, base, cfg.Snapshot)
}
