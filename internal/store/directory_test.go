package store_test

import (
	"os"
	"path/filepath"
	"testing"

	"perch.example/perch/cluster"
	"perch.example/perch/internal/base/vfs"
	"perch.example/perch/internal/store"
	"perch.example/perch/internal/testkit/testnet"
)

// Only vfs.Dir syncs a new directory into its parent, so nothing may make it earlier.
func TestTheDataDirectoryIsLeftForTheLogToMake(t *testing.T) {
	c := must(cluster.Generate(testnet.Locators(1)))
	dir := filepath.Join(t.TempDir(), "new", "data")
	s := must(store.Start(t.Context(), store.Config{Cluster: c, Listen: c.Replicas[0], DataDir: dir, RuntimeDir: t.TempDir(), WrapFS: func(fs vfs.FS) vfs.FS {
		if _, err := os.Stat(filepath.Dir(dir)); err == nil {
			t.Error("the directory was made without a sync")
		}
		return fs
	}}))
	check(t, s.Close())
}
