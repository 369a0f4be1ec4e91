package transit

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// A Registry is a directory with a link to that of each cluster's agents, since perch-runc knows none of their settings.
type Registry string

// Agents is the machine's.
const Agents Registry = "/run/perch-agents"

// Add also forgets the directories that have gone.
func (r Registry) Add(dir string) error {
	dir, err := filepath.Abs(dir)
	if err := errors.Join(err, os.MkdirAll(string(r), 0o700)); err != nil {
		return err
	}
	for _, link := range r.All() {
		if _, missing := os.Stat(link); errors.Is(missing, fs.ErrNotExist) {
			err = errors.Join(err, os.RemoveAll(link))
		}
	}
	if unlinked := os.Symlink(dir, fmt.Sprintf("%s/%.8x", r, sha256.Sum256([]byte(dir)))); !errors.Is(unlinked, fs.ErrExist) {
		err = errors.Join(err, unlinked)
	}
	return err
}

// All returns the links.
func (r Registry) All() []string {
	links, _ := filepath.Glob(string(r) + "/*") // the pattern is well formed
	return links
}
