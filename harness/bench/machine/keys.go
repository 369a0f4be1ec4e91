package machine

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"perch.example/perch/cluster"
)

// ClusterFiles returns the files of a cluster's directory, by name.
func ClusterFiles(keys *cluster.Cluster) (_ map[string][]byte, err error) {
	dir, err := os.MkdirTemp("", "perch-bench-keys-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	if err := keys.Write(dir); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	files := map[string][]byte{}
	for _, e := range entries {
		if files[e.Name()], err = os.ReadFile(filepath.Join(dir, e.Name())); err != nil {
			return nil, err
		}
	}
	return files, nil
}

// WriteCluster puts the result of ClusterFiles in a directory, and nothing outside it.
func WriteCluster(dir string, files map[string][]byte) error {
	for name, text := range files {
		if name != filepath.Base(name) || !filepath.IsLocal(name) {
			return fmt.Errorf("%q is not a file of a cluster directory", name)
		}
		if err := os.WriteFile(filepath.Join(dir, name), text, 0o600); err != nil {
			return err
		}
	}
	return nil
}
