// Package netns owns what one machine knows about its tasks' network namespaces: the TUN device in each,
// the record that says whose it is, and the sockets by which the machine's agents are reached. It is
// shared by the agents, `perch run` and the CNI plugin, and all of it needs root.
//
// A namespace is attached to the machine, not to an agent. Attaching gives it an address and nothing more:
// its packets go nowhere until an agent that runs the task opens the device.
package netns

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
)

// Kind is the kind of task that is a network namespace.
const Kind = "netns"

// ErrNotAttached says that a task has no namespace on this machine.
var ErrNotAttached = errors.New("the task has no namespace on this machine")

// A Machine is the directory that one cluster's agents on one machine share:
//
//	attached/ID           an Attachment
//	agents/IP:PORT/       one agent's socket and saved state
//
// It should outlive processes but not the boot, as namespaces do.
type Machine struct{ dir string }

// DefaultDir returns the usual directory for a cluster.
func DefaultDir(clusterID string) string { return filepath.Join("/run/perch", clusterID) }

// Open returns the machine in dir, which it creates if need be.
func Open(dir string) (*Machine, error) {
	if os.Geteuid() != 0 {
		return nil, errors.New("tasks in network namespaces need root")
	}
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	m := &Machine{dir}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	// Whoever can write here can take any of the machine's tasks.
	info, err := os.Stat(dir)
	if err != nil {
		return nil, err
	}
	if info.Mode().Perm()&0o022 != 0 || info.Sys().(*syscall.Stat_t).Uid != 0 {
		return nil, fmt.Errorf("%s must belong to root, and nobody else may write to it", dir)
	}
	return m, errors.Join(os.MkdirAll(m.path("attached"), 0o700), os.MkdirAll(m.path("agents"), 0o700))
}

// Dir returns the machine's directory.
func (m *Machine) Dir() string { return m.dir }

func (m *Machine) path(parts ...string) string {
	return filepath.Join(append([]string{m.dir}, parts...)...)
}

// An Attachment joins a task to a namespace.
type Attachment struct {
	ID addr.ID `json:"address"`
	// Epoch is that of the copy which has used the namespace, or zero if none has yet.
	Epoch uint32 `json:"epoch"`
	// Agent is the one that last ran the task in it, or restored it there.
	Agent     addr.Locator `json:"agent,omitzero"`
	Namespace string       `json:"namespace"` // a path
	Device    string       `json:"device"`
	// Token is unique to this attachment, and is also the device's alias. A late teardown of an earlier
	// attachment therefore cannot touch this one.
	Token string `json:"token"`
	// Network and Container are a container runtime's names for it.
	Network   string `json:"network,omitempty"`
	Container string `json:"container,omitempty"`
	// Allocated says that the task was created for this attachment, and is deleted with it.
	Allocated bool `json:"allocated,omitempty"`
}

func (m *Machine) recordPath(id addr.ID) string {
	return m.path("attached", strconv.FormatUint(uint64(id), 16))
}

// Find returns a task's attachment, or ErrNotAttached.
func (m *Machine) Find(id addr.ID) (a Attachment, err error) {
	body, err := readFile(m.recordPath(id))
	if errors.Is(err, fs.ErrNotExist) {
		return a, ErrNotAttached
	} else if err != nil {
		return a, err
	}
	return a, json.Unmarshal(body, &a)
}

// Attachments returns all that can be read.
func (m *Machine) Attachments() ([]Attachment, error) {
	entries, err := os.ReadDir(m.path("attached"))
	var all []Attachment
	for _, e := range entries {
		if id, err := strconv.ParseUint(e.Name(), 16, 64); err == nil {
			if a, err := m.Find(addr.ID(id)); err == nil {
				all = append(all, a)
			}
		}
	}
	return all, err
}

func (m *Machine) record(a Attachment) error {
	body, err := json.Marshal(a)
	if err != nil {
		return err
	}
	return writeFile(m.recordPath(a.ID), body)
}

// locked runs f while no other process changes the records.
func (m *Machine) locked(f func() error) error {
	dir, err := os.Open(m.path("attached"))
	if err != nil {
		return err
	}
	defer func() { _ = dir.Close() }()
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		err = unix.Flock(int(dir.Fd()), unix.LOCK_EX)
	}
	if err != nil {
		return fmt.Errorf("lock %s: %w", dir.Name(), err)
	}
	return f()
}

// plug gives a namespace its device and records it, in the place of an attachment whose device has gone.
func (m *Machine) plug(a Attachment) error {
	return m.locked(func() error {
		if old, err := m.Find(a.ID); err == nil && old.exists() {
			return fmt.Errorf("%v is already attached to %s on this machine", a.ID, old.Namespace)
		}
		if err := a.createDevice(); err != nil {
			return fmt.Errorf("create device %s in %s: %w", a.Device, a.Namespace, err)
		}
		if err := m.record(a); err != nil {
			return errors.Join(err, a.removeDevice())
		}
		return nil
	})
}

// Bind records an attachment's new Epoch and Agent.
func (m *Machine) Bind(a Attachment) error {
	return m.locked(func() error {
		if now, err := m.Find(a.ID); err != nil || now.Token != a.Token {
			return ErrNotAttached
		}
		return m.record(a)
	})
}

// Unplug removes an attachment's record and device, if they are still there.
func (m *Machine) Unplug(a Attachment) error {
	err := m.locked(func() error {
		if now, err := m.Find(a.ID); err == nil && now.Token == a.Token {
			return os.Remove(m.recordPath(a.ID))
		}
		return nil
	})
	if errors.Is(err, fs.ErrNotExist) { // the directory went with its cluster
		err = nil
	}
	return errors.Join(err, a.removeDevice())
}
