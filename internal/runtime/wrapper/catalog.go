package wrapper

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"perch.example/perch/internal/runtime/transit"
)

// A catalog finds records, whose directories are not named by their refs. An agent looks up every container that has arrived
// at each sweep, so reading all records for each would cost the square of their number.
type catalog struct {
	dir string

	mu sync.Mutex
	// places has the directory of each record, as of the last listing. It is only a hint, since other processes change them.
	places map[transit.Ref]string
}

var machineCatalog = &catalog{dir: recordsDir}

// Records returns the machine's. Their containers may have ended.
func Records() ([]*Record, error) { return machineCatalog.list() }

// Find returns the record of an engine's container, or fs.ErrNotExist.
func Find(ref transit.Ref) (*Record, error) { return machineCatalog.find(ref) }

func (c *catalog) list() (all []*Record, err error) {
	entries, err := os.ReadDir(c.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	places := make(map[transit.Ref]string, len(entries))
	for _, e := range entries {
		dir := filepath.Join(c.dir, e.Name())
		r, err := load(dir)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil {
			return nil, err
		}
		all = append(all, r)
		if _, taken := places[r.Ref]; !taken {
			places[r.Ref] = dir
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.places = places
	return all, err
}

func (c *catalog) find(ref transit.Ref) (*Record, error) {
	c.mu.Lock()
	dir, hinted := c.places[ref]
	c.mu.Unlock()
	if hinted {
		if r, err := load(dir); err == nil && r.Ref == ref {
			return r, nil
		}
	}
	all, err := c.list()
	if err != nil {
		return nil, err
	}
	for _, r := range all {
		if r.Ref == ref {
			return r, nil
		}
	}
	return nil, fmt.Errorf("%s has no record of container %s: %w", Name, ref.ID, fs.ErrNotExist)
}
