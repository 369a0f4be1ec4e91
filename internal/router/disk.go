package router

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"perch.example/perch/internal/base/vfs"
	"perch.example/perch/internal/mapping/feed"
)

// The file is the cluster's ID and then a feed snapshot, which has its own format version and checksum.
// Without the ID, another cluster's table would pass for one that is ahead, and never be replaced.
const (
	tableFile   = "table"
	partialFile = "table.new"
)

func loadTable(dir vfs.FS, clusterID string) (*feed.State, error) {
	data, err := vfs.ReadFile(dir, tableFile)
	if err != nil {
		return nil, err
	}
	snapshot, ours := bytes.CutPrefix(data, []byte(clusterID))
	if !ours {
		return nil, errors.New("the saved table is damaged, or from another cluster")
	}
	return feed.DecodeSnapshot(snapshot)
}

// saveTable replaces the saved table, or leaves the last one as it was.
func saveTable(dir vfs.FS, clusterID string, state *feed.State) error {
	f, err := dir.Create(partialFile)
	if err == nil {
		w := io.NewOffsetWriter(f, 0)
		_, err = io.WriteString(w, clusterID)
		err = errors.Join(err, state.WriteSnapshot(w), f.Sync(), f.Close())
	}
	if err == nil {
		err = dir.Rename(partialFile, tableFile)
	}
	if err != nil {
		_ = dir.Remove(partialFile) // on a full disk, give the space back
		return fmt.Errorf("save the table: %w", err)
	}
	return dir.Sync()
}
