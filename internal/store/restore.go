package store

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"perch.example/perch/internal/base/vfs"
	"perch.example/perch/internal/store/backup"
	"perch.example/perch/internal/store/replica"
	"perch.example/perch/internal/store/replica/wal"
	"perch.example/perch/internal/wire"
)

// RestoreOptions are an operator's statements about a backup.
type RestoreOptions struct {
	// Rehearse takes it into another cluster, with none of its hosts and routers.
	Rehearse bool
	// StoreID says which store a backup that names none is of, and Stamped that the operator has said so. Zero is for a store
	// that never had an id.
	StoreID wire.StoreID
	Stamped bool
}

func (o RestoreOptions) check(keys string, b *backup.Backup) error {
	switch lacksID := b.Machine.LacksID(); {
	case o.Rehearse && b.Cluster == keys:
		return errors.New("store: a rehearsal needs keys of its own, so that no node of the fleet can hear it; make them with `perch keygen`")
	case o.Rehearse:
	case b.Cluster != keys:
		return fmt.Errorf("store: the backup is of cluster %q, and these are the keys of %q; if this is a rehearsal, add --rehearse", b.Cluster, keys)
	case lacksID && !o.Stamped:
		return errors.New("store: this backup of release 0.3 does not say which store it is of, and one of another init would stop live tasks; " +
			"state that with --store-id, as `perch backup verify` shows it for a later backup, or with 0 if the store never ran a later release")
	case !lacksID && o.Stamped && o.StoreID != b.Machine.StoreID():
		return fmt.Errorf("store: the backup is of store %d, not %d", b.Machine.StoreID(), o.StoreID)
	}
	return nil
}

// Restore is Init for a cluster that carries on from a backup, and takes the backup over. The store that
// starts from it begins a timeline, which its hosts then rejoin.
func Restore(cfg Config, b *backup.Backup, o RestoreOptions) error {
	if cfg.Cluster != nil && !slices.Contains(cfg.Cluster.Replicas, cfg.Listen) {
		return fmt.Errorf("store: %v is not among %v, which would be the restored store's replicas; give each replica the same cluster.yaml, which lists just those that you restore",
			cfg.Listen, cfg.Cluster.Replicas)
	}
	if err := cfg.Check(); err != nil {
		return err
	}
	if err := o.check(cfg.Cluster.ID(), b); err != nil {
		return err
	}
	if b.Machine.Rewind(); o.Rehearse {
		b.Machine.Rehearse()
	} else if o.Stamped {
		b.Machine.Stamp(o.StoreID)
	}
	now := time.Now()
	// Clients follow the highest term, and no cluster holds an election each second.
	err := replica.Init(replica.InitConfig{
		ClusterID: cfg.Cluster.ID(), Members: cfg.Cluster.Replicas, Data: vfs.Dir(cfg.DataDir),
		Snapshot: b.Machine.Snapshot(), Restored: now, Term: uint64(now.Unix()),
	})
	if err != nil || cfg.RuntimeDir == "" {
		return err
	}
	return wal.RemoveMark(vfs.Dir(cfg.RuntimeDir))
}
