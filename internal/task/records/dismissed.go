package records

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/netns"
)

// Dismissals is a directory with a mark for each container whose DEL could not look for its task, as just after a
// reboot. Each agent looks in its place, once.
type Dismissals string

// AnyCluster has those of a DEL that could not tell its cluster.
const AnyCluster Dismissals = "/run/perch-dismissed"

// Dismissals returns those of the machine's cluster.
func (m *Machine) Dismissals() Dismissals { return Dismissals(m.path("dismissed")) }

// HeededBy returns those that have been dealt with at an agent's IP address.
func (m *Machine) HeededBy(agent addr.Locator) Dismissals {
	return Dismissals(filepath.Join(m.path("heeded"), agent.AddrPort().Addr().String()))
}

func (d Dismissals) path(o netns.Owner) string {
	return filepath.Join(string(d), strconv.FormatUint(uint64(o), 16))
}

// Add marks a container.
func (d Dismissals) Add(o netns.Owner) error {
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return err
	}
	return os.WriteFile(d.path(o), nil, 0o600)
}

// Remove succeeds if there is no mark.
func (d Dismissals) Remove(o netns.Owner) error { return removeFile(d.path(o)) }

// List returns the containers that are marked.
func (d Dismissals) List() (owners []netns.Owner, err error) {
	entries, err := os.ReadDir(string(d))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, e := range entries {
		if o, err := strconv.ParseUint(e.Name(), 16, 64); err == nil {
			owners = append(owners, netns.Owner(o))
		}
	}
	return owners, err
}
