package router

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"

	"perch.example/perch/cluster"
	"perch.example/perch/internal/feed"
	"perch.example/perch/internal/replica/vfs"
)

// The file is a clusterTag and then a feed snapshot, which has its own format version and checksum.
const (
	tableFile   = "table"
	partialFile = "table.new"
)

// A clusterTag ties a saved table to the cluster that it came from. Revisions from another would look
// like this one's, and a table that is ahead is never replaced.
type clusterTag [16]byte

func tagOf(c *cluster.Cluster) (clusterTag, error) {
	config, err := c.ServerTLS(cluster.Router)
	if err != nil {
		return clusterTag{}, err
	}
	sum := sha256.Sum256(config.Certificates[0].Leaf.RawIssuer) // each authority has a random name
	return clusterTag(sum[:]), nil
}

func loadTable(dir vfs.FS, tag clusterTag) (*feed.State, error) {
	data, err := vfs.ReadFile(dir, tableFile)
	if err != nil {
		return nil, err
	}
	snapshot, ours := bytes.CutPrefix(data, tag[:])
	if !ours {
		return nil, errors.New("the saved table is damaged, or from another cluster")
	}
	return feed.DecodeSnapshot(snapshot)
}

// saveTable replaces the saved table, or leaves the last one as it was.
func saveTable(dir vfs.FS, tag clusterTag, state *feed.State) error {
	f, err := dir.Create(partialFile)
	if err == nil {
		_, err = f.WriteAt(state.AppendSnapshot(tag[:]), 0)
		err = errors.Join(err, f.Sync(), f.Close())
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
