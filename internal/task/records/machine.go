// Package records owns a machine's directory: the record of whose each namespace is, and what each agent saves. It is
// shared by the agents, movers, `perch run` and the network plugins, needs root, and never calls the store.
//
// A namespace is attached to the machine, not to an agent. Attaching gives it an address and nothing more:
// its packets go nowhere until an agent that runs the task opens the device.
//
// An agent saves in the machine's directory before it acts: the highest version before it is used, a step of a move
// before the other host or the store is told, and its tasks and last order before the store is told. If the directory is
// removed, the agent writes it again within a second. If it is full, the agent saves to room that it has reserved. If a
// namespace's path leads nowhere, the agent looks for a process in it, and failing that keeps the task and tries again.
package records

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
	"perch.example/perch/internal/net/netns"
)

// A Machine is the directory that one cluster's agents on one machine share:
//
//	attached/ID           an Attachment
//	aliases/ID            the IPv4 addresses that its task has been shown
//	intended/TOKEN        one whose task is being created, or is still to be deleted
//	moved/TOKEN           a mark that an attachment ended because its task moved away
//	dismissed/OWNER       a mark that a container has gone, whose task is still to be looked for
//	heeded/IP/OWNER       a mark that agents at that address need not look
//	lock                  whose byte number ID guards that attachment
//	agents/IP:PORT/       one agent's socket, saved state and notes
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
	m := At(dir)
	return m, m.make()
}

// At returns the machine in a directory, and neither makes nor checks that.
func At(dir string) *Machine { return &Machine{dir} }

// Remake makes the directory again, with an agent's, after it has gone.
func (m *Machine) Remake(agent addr.Locator) error {
	if err := m.make(); err != nil {
		return err
	}
	return os.MkdirAll(m.AgentDir(agent), 0o700)
}

func (m *Machine) make() error {
	dir := m.dir
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	// Whoever can write here can take any of the machine's tasks.
	info, err := os.Stat(dir)
	if err != nil {
		return err
	}
	if info.Mode().Perm()&0o022 != 0 || info.Sys().(*syscall.Stat_t).Uid != 0 {
		return fmt.Errorf("%s must belong to root, and nobody else may write to it", dir)
	}
	return errors.Join(os.MkdirAll(m.path("attached"), 0o700), os.MkdirAll(m.path("intended"), 0o700), os.MkdirAll(m.path("agents"), 0o700))
}

// Dir returns the machine's directory.
func (m *Machine) Dir() string { return m.dir }

func (m *Machine) path(parts ...string) string {
	return filepath.Join(append([]string{m.dir}, parts...)...)
}

func (m *Machine) recordPath(id addr.ID) string {
	return m.path("attached", strconv.FormatUint(uint64(id), 16))
}

// Find returns a task's attachment, or ErrNotAttached.
func (m *Machine) Find(id addr.ID) (a netns.Attachment, err error) {
	body, err := readFile(m.recordPath(id))
	if errors.Is(err, fs.ErrNotExist) {
		return a, netns.ErrNotAttached
	} else if err != nil {
		return a, err
	}
	return a, json.Unmarshal(body, &a)
}

// Attachments returns all that can be read, and an error if any cannot.
func (m *Machine) Attachments() ([]netns.Attachment, error) {
	return m.AttachmentsBut(func(addr.ID) bool { return false })
}

// AttachmentsBut is Attachments without the cost of reading some tasks' records.
func (m *Machine) AttachmentsBut(skip func(addr.ID) bool) ([]netns.Attachment, error) {
	entries, failed := os.ReadDir(m.path("attached"))
	var all []netns.Attachment
	for _, e := range entries {
		id, err := strconv.ParseUint(e.Name(), 16, 64)
		if err != nil || skip(addr.ID(id)) { // one that is being written has another name
			continue
		}
		if a, err := m.Find(addr.ID(id)); err == nil {
			all = append(all, a)
		} else if !errors.Is(err, netns.ErrNotAttached) {
			failed = errors.Join(failed, err)
		}
	}
	return all, failed
}

func (m *Machine) record(a netns.Attachment) error {
	body, err := json.Marshal(a)
	if err != nil {
		return err
	}
	return writeFile(m.recordPath(a.ID), body)
}

// locked runs f while no other process changes a task's record.
func (m *Machine) locked(id addr.ID, f func() error) error {
	unlock, err := m.lock("lock", id, unix.F_OFD_SETLKW)
	if err != nil {
		return err
	}
	defer unlock()
	return f()
}

// lock takes a task's byte of a file, by a command of fcntl.
func (m *Machine) lock(file string, id addr.ID, command int) (unlock func(), err error) {
	lock, err := os.OpenFile(m.path(file), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	place := unix.Flock_t{Type: unix.F_WRLCK, Start: int64(id % (1 << 62)), Len: 1}
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		err = unix.FcntlFlock(lock.Fd(), command, &place)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", lock.Name(), err), lock.Close())
	}
	return func() {
		// A child that is being started shares the descriptor until its exec.
		place.Type = unix.F_UNLCK
		_ = unix.FcntlFlock(lock.Fd(), unix.F_OFD_SETLK, &place)
		_ = lock.Close()
	}, nil
}

// Plug gives a namespace its device and records it, in the place of an attachment whose device has gone. The caller
// must close the result.
func (m *Machine) Plug(a *netns.Attachment) (device *os.File, err error) {
	err = m.locked(a.ID, func() error {
		if old, err := m.Find(a.ID); err == nil && old.Exists() {
			return fmt.Errorf("%v is already attached to %s on this machine", a.ID, old.Namespace)
		} else if err != nil && !errors.Is(err, netns.ErrNotAttached) {
			return err
		}
		if device, err = a.CreateDevice(); err != nil {
			return fmt.Errorf("create device %s in %s: %w", a.Device, a.Namespace, err)
		}
		if err := m.record(*a); err != nil {
			return errors.Join(err, device.Close(), a.RemoveDevice())
		}
		return nil
	})
	return device, err
}

// Update edits an attachment's record, or returns ErrNotAttached if it has been removed or replaced.
func (m *Machine) Update(a netns.Attachment, edit func(*netns.Attachment)) error {
	return m.locked(a.ID, func() error {
		now, err := m.Find(a.ID)
		if err != nil {
			return err
		} else if now.Token != a.Token {
			return netns.ErrNotAttached
		}
		edit(&now)
		return m.record(now)
	})
}

// Rewrite records an attachment whose device is there, and whose record is missing or corrupt.
func (m *Machine) Rewrite(a netns.Attachment) error {
	return m.locked(a.ID, func() error {
		if _, err := m.Find(a.ID); !errors.Is(err, netns.ErrNotAttached) && !errors.Is(err, ErrCorrupt) {
			return err
		}
		return m.record(a)
	})
}

// Unbind makes an attachment as it was before any copy used it.
func (m *Machine) Unbind(a netns.Attachment) error {
	unnamed := a.DropEpoch()
	if err := m.Update(a, func(a *netns.Attachment) { a.Epoch, a.Agent, a.Copy = 0, 0, "" }); !errors.Is(err, netns.ErrNotAttached) {
		return errors.Join(unnamed, err)
	}
	return unnamed
}

// MarkMoved notes that an attachment is about to be removed because its task has moved, for the `perch run` that made it.
func (m *Machine) MarkMoved(a netns.Attachment) error {
	if a.Network != "" {
		return nil
	}
	if err := os.MkdirAll(m.path("moved"), 0o700); err != nil {
		return err
	}
	return os.WriteFile(m.path("moved", a.Token), nil, 0o600)
}

// ForgetMoved removes the mark of MarkMoved, if it is there.
func (m *Machine) ForgetMoved(a netns.Attachment) error { return removeFile(m.path("moved", a.Token)) }

// A Fate is what has become of an attachment.
type Fate uint8

// The fates.
const (
	Attached Fate = iota + 1
	Moved         // its task has gone on at another machine
	Removed       // for any other reason
)

// Fate is settled before the device is removed and the processes are discarded, and holds until Detach.
func (m *Machine) Fate(a netns.Attachment) (Fate, error) {
	now, err := m.Find(a.ID) // first, since the mark is made before the record goes
	if _, mark := os.Stat(m.path("moved", a.Token)); mark == nil {
		return Moved, nil
	} else if !errors.Is(mark, fs.ErrNotExist) {
		return 0, mark
	}
	switch {
	case err == nil && now.Token == a.Token:
		return Attached, nil
	case err == nil || errors.Is(err, netns.ErrNotAttached):
		return Removed, nil
	}
	return 0, err
}

// Forget removes an attachment's record, if it is still there.
func (m *Machine) Forget(a netns.Attachment) error {
	err := m.locked(a.ID, func() error {
		now, err := m.Find(a.ID)
		if err == nil && now.Token == a.Token || errors.Is(err, ErrCorrupt) && a.Exists() {
			if err := removeFile(string(m.Aliases(a.ID))); err != nil {
				return err
			}
			return os.Remove(m.recordPath(a.ID))
		}
		return err
	})
	if errors.Is(err, netns.ErrNotAttached) || errors.Is(err, fs.ErrNotExist) { // the directory may have gone with its cluster
		return nil
	}
	return err
}

// Unplug removes an attachment's record and device, if they are still there.
func (m *Machine) Unplug(a netns.Attachment) error { return errors.Join(m.Forget(a), a.RemoveDevice()) }

// CheckRoom fails if no namespace could be attached, for want of TUN devices or of room for its record.
func (m *Machine) CheckRoom() error {
	probe := m.intentPath(netns.NewToken(), 0) + unfinished
	if err := errors.Join(os.WriteFile(probe, []byte{0}, 0o600), removeFile(probe)); err != nil {
		return err
	}
	return netns.CheckDriver()
}
