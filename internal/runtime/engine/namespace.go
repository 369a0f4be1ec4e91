package engine

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/mover"
)

// containerd leaves networks to its client, which stays behind. So this file takes that client's part.

// namespacesDir is where `ip netns` looks.
const namespacesDir = "/run/netns"

// attachment returns that of a note's copy, or netns.ErrNotAttached.
func (m *Mover) attachment(n *transit.Note) (netns.Attachment, error) {
	a, err := m.Machine.Find(n.Task)
	ours := n.Namespace != "" && a.Namespace == n.Namespace // even once an early abort has unbound it
	if err == nil && a.CopyToken() != n.Token && !ours {
		err = netns.ErrNotAttached
	}
	return a, err
}

// allocate says whether the task ends with its attachment, if it has one.
func (m *Mover) allocate(n *transit.Note, allocated bool) error {
	a, err := m.attachment(n)
	if err == nil && a.Allocated != allocated {
		err = m.Machine.Update(a, func(a *netns.Attachment) { a.Allocated = allocated })
	}
	if errors.Is(err, netns.ErrNotAttached) {
		return nil
	}
	return err
}

// saveWithNamespace saves a note, and gives containerd's containers a namespace if they have none.
func (m *Mover) saveWithNamespace(n *transit.Note) error {
	if n.Engine() != transit.Containerd {
		return m.notes.Save(n)
	}
	if a, err := m.attachment(n); err == nil && a.Check() == nil {
		return m.notes.Save(n)
	} else if err == nil { // its path was a process's
		if err := m.Machine.Remove(a); err != nil {
			return err
		}
	}
	n.Namespace = filepath.Join(namespacesDir, n.Token)
	if err := m.notes.Save(n); err != nil {
		return err
	} else if err := pin(n.Namespace); err != nil {
		return err
	}
	_, err := m.Machine.Attach(netns.Attachment{
		ID: n.Task, Copy: n.Token, LeastEpoch: n.Epoch, Namespace: n.Namespace, Device: n.Device, Network: n.Network, Container: n.Attached,
	})
	return err
}

// removeNamespace removes one that is ours.
func (m *Mover) removeNamespace(ctx context.Context, n *transit.Note) error {
	if n.Namespace == "" {
		return nil
	}
	a, err := m.Machine.Find(n.Task)
	if err == nil && a.Namespace == n.Namespace { // after an early abort, it no longer has the copy's token
		err = m.Store.Detach(ctx, a)
	}
	if err != nil && !errors.Is(err, netns.ErrNotAttached) {
		return err
	}
	return unpin(n.Namespace)
}

// pin puts a new namespace at a path.
func pin(path string) error {
	if err := errors.Join(unpin(path), os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, nil, 0)); err != nil {
		return err
	}
	namespace, err := netns.Create()
	if err != nil {
		return err
	}
	return errors.Join(unix.Mount(netns.PathOf(namespace), path, "", unix.MS_BIND, ""), namespace.Close())
}

// repin replaces a namespace that a reboot has taken, with its task. The containers' records still name it.
func repin(n *transit.Note) error {
	var mounted unix.Statfs_t
	if n.Current || unix.Statfs(n.Namespace, &mounted) == nil && mounted.Type == unix.NSFS_MAGIC {
		return nil
	} else if err := pin(n.Namespace); err != nil {
		return err
	}
	return mover.Enter(n.Namespace, func() error { // as runc does in one that it makes
		return netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}})
	})
}

func unpin(path string) error {
	_ = unix.Unmount(path, unix.MNT_DETACH) // if it is still mounted, the removal fails
	if err := os.RemoveAll(path); !errors.Is(err, unix.EBUSY) {
		return err
	}
	// `ip netns add` binds the directory on itself, which hides a second mount where no path leads. In a copy of the mounts
	// that one can be uncovered, and removing its file there detaches it everywhere.
	if err := spare.Thread(func() error {
		if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
			return os.NewSyscallError("unshare", err)
		} else if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
			return os.NewSyscallError("mount", err)
		}
		for unix.Unmount(filepath.Dir(path), unix.MNT_DETACH) == nil {
			_ = unix.Unmount(path, unix.MNT_DETACH) // as above
		}
		return os.RemoveAll(path)
	}); err != nil {
		return err
	}
	return os.RemoveAll(path)
}
