package router

import (
	"context"
	"path/filepath"

	"perch.example/perch/client"
	"perch.example/perch/internal/node/archive"
)

// BackupDir is where, under its data directory, a router keeps a continuous backup of the store.
const BackupDir = "backup"

// keepBackup goes on without one if the directory is unusable, since forwarding matters more.
func (r *Router) keepBackup(ctx context.Context) {
	r.backups = archive.New(filepath.Join(r.cfg.DataDir, BackupDir), r.logger)
	r.running.Go(func() {
		select {
		case <-r.ready:
		case <-ctx.Done():
			return
		}
		if err := r.backups.Follow(ctx, r.followBackup); err != nil {
			r.logger.Error("this router keeps no backup of the store", "error", err)
		}
	})
}

// followBackup takes the replicas afresh, since the store may have been restored elsewhere.
func (r *Router) followBackup(ctx context.Context, from client.BackupPosition, take func(client.BackupPart) error) error {
	store, err := r.storeClient()
	if err != nil {
		return err
	}
	defer store.Close()
	return store.FollowBackup(ctx, from, take)
}
