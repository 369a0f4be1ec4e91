package store

import (
	"fmt"
	"slices"
	"time"

	"perch.example/perch/internal/base/vfs"
	"perch.example/perch/internal/store/backup"
	"perch.example/perch/internal/store/replica"
	"perch.example/perch/internal/store/replica/wal"
)

// Restore is Init for a cluster that carries on from a backup, and takes the backup over. The store that
// starts from it asks the hosts and routers what has happened since, before it takes any request.
func Restore(cfg Config, b *backup.Backup) error {
	if cfg.Cluster != nil && !slices.Contains(cfg.Cluster.Replicas, cfg.Listen) {
		return fmt.Errorf("store: %v is not among %v, which would be the restored store's replicas; give each replica the same cluster.yaml, which lists just those that you restore",
			cfg.Listen, cfg.Cluster.Replicas)
	}
	if err := cfg.Check(); err != nil {
		return err
	}
	if b.Cluster != cfg.Cluster.ID() {
		return fmt.Errorf("store: the backup is of cluster %q, and these are the keys of %q", b.Cluster, cfg.Cluster.ID())
	}
	b.Machine.Rewind()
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
