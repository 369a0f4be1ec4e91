package sandbox

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"perch.example/perch/internal/linux/cgroup"
)

// Under version 2 alone, a cgroup may either have processes or give controllers to its children. Containers need
// controllers, so this process and each machine's own processes step aside into leaves, as they would under systemd.

// systemLeaf has a machine's own processes.
const systemLeaf = "system"

// controllers are those that containers and their measurement use.
var controllers = []string{"cpu", "cpuset", "memory", "pids"}

// Delegate lets the machines that New has made have controllers, and returns how to undo that once they are off. Under
// version 1 they have them anyway. No other process may be in this one's cgroup, unless that is the root.
func Delegate() (undo func() error, err error) {
	undo = func() error { return nil }
	own, err := cgroup.Of(os.Getpid())
	if own = own.Mounted(); err != nil || len(own) != 1 {
		return undo, err
	}
	home, leaf := own[0].Dir(), own.At(filepath.Join(own[0].Path, fmt.Sprint("perch-bench-", os.Getpid())))
	if _, err := os.Stat(filepath.Join(home, "cgroup.type")); errors.Is(err, os.ErrNotExist) { // Only the root has none.
		return undo, shareControllers(home, "+")
	}
	if err := os.Mkdir(leaf[0].Dir(), 0o755); err != nil {
		return undo, err
	}
	undo = func() error {
		defer leaf.Remove()
		if err := shareControllers(home, "-"); err != nil {
			return err
		}
		return own.Join(os.Getpid())
	}
	if err := leaf.Join(os.Getpid()); err != nil {
		return undo, err
	}
	if err := shareControllers(home, "+"); err != nil {
		return undo, fmt.Errorf("%w; containers need a cgroup to themselves, so run this under systemd-run --scope -p Delegate=yes", err)
	}
	return undo, nil
}

// offered returns those of the controllers that a cgroup of version 2 has.
func offered(dir string) ([]string, error) {
	text, err := os.ReadFile(filepath.Join(dir, "cgroup.controllers"))
	return slices.DeleteFunc(strings.Fields(string(text)), func(name string) bool { return !slices.Contains(controllers, name) }), err
}

// shareControllers gives a cgroup's to its children with the sign "+", and takes them back with "-".
func shareControllers(dir, sign string) error {
	names, err := offered(dir)
	if err != nil || len(names) == 0 {
		return err
	}
	return os.WriteFile(filepath.Join(dir, "cgroup.subtree_control"), []byte(sign+strings.Join(names, " "+sign)), 0)
}

// stepAside moves a new machine's processes to its leaf, if it has controllers of version 2 to give to containers.
func (m *Machine) stepAside() error {
	if len(m.Cgroups) != 1 {
		return nil
	}
	root := m.Cgroups[0]
	if names, err := offered(root.Dir()); err != nil || len(names) == 0 {
		return err
	}
	leaf := m.Cgroups.At(filepath.Join(root.Path, systemLeaf))
	if err := os.Mkdir(leaf[0].Dir(), 0o755); err != nil {
		return err
	}
	// The first process may start its child meanwhile.
	for {
		pids, err := m.Cgroups.Processes()
		if err != nil {
			return err
		}
		if len(pids) == 0 {
			m.leaf = systemLeaf
			return shareControllers(root.Dir(), "+")
		}
		for _, pid := range pids {
			if err := leaf.Join(pid); err != nil {
				return err
			}
		}
	}
}
