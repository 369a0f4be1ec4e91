package netns

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/base/wait"
)

// ErrUnseen says that a task's namespace may be there, though this process cannot see it.
var ErrUnseen = errors.New("the task's namespace is out of this process's sight")

// Occupied returns the paths of the namespaces in which a process lives and a device has a task's address. It asks
// the kernel, and depends on no directory or mount.
func Occupied() (map[addr.ID][]string, error) {
	entries, err := os.ReadDir("/proc")
	if err != nil {
		return nil, err
	}
	found, seen := map[addr.ID][]string{}, map[string]bool{}
	for _, e := range entries {
		if _, err := strconv.Atoi(e.Name()); err != nil {
			continue
		}
		path := "/proc/" + e.Name() + "/ns/net"
		name, _ := os.Readlink(path) // which only root may read, and which only saves time
		if seen[name] {
			continue
		}
		table, err := os.ReadFile("/proc/" + e.Name() + "/net/if_inet6")
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH) || errors.Is(err, unix.EINVAL) || errors.Is(err, fs.ErrPermission) {
			continue // it has ended, or /proc hides it
		} else if err != nil {
			return nil, err
		}
		seen[name] = name != ""
		for line := range strings.Lines(string(table)) {
			raw, _ := hex.DecodeString(line[:min(len(line), 32)])
			ip, _ := netip.AddrFromSlice(raw)
			if id, ok := addr.IDFrom(ip); ok {
				found[id] = append(found[id], path)
			}
		}
	}
	return found, nil
}

// sight names the processes that this one can see.
func sight() string {
	name, _ := os.Readlink("/proc/self/ns/pid") // without /proc nothing else works either
	return name
}

// OpenDevice returns a descriptor of an attachment's device, which it marks as a cluster's, or ErrBusy. If the namespace's path leads nowhere, it
// looks for a process in the namespace, and changes the path in a. It returns ErrNotAttached only if it can tell that
// no process has the device, and otherwise ErrUnseen.
func (m *Machine) OpenDevice(a *Attachment, cluster string, offer Offer) (fd int, err error) {
	if offer.Token != a.Token {
		offer = Offer{}
	}
	if fd, err = a.openDevice(groupOf(cluster), offer.Device); !errors.Is(err, ErrNotAttached) {
		return fd, err
	}
	occupied, err := Occupied()
	if err != nil {
		return -1, err
	}
	for _, path := range occupied[a.ID] {
		other := *a
		other.Namespace = path
		if fd, err := other.openDevice(groupOf(cluster), offer.Device); !errors.Is(err, ErrNotAttached) {
			*a = other
			return fd, err
		}
	}
	if a.Sight != "" && a.Sight != sight() {
		return -1, fmt.Errorf("%w: %s", ErrUnseen, a.Namespace)
	}
	return -1, ErrNotAttached
}

// A Newcomer is a host that is about to register afresh.
type Newcomer struct {
	Cluster, Name string
	At            addr.Locator
	Machine       *Machine // nil if it takes no namespaces
	CallStore     func(func(*client.Client) error) error
	// Failed is told why each attempt at the store has failed.
	Failed func(error)
}

// CheckNoneLive fails if registering would lose a task whose processes live on this machine. That happens when an
// agent is started without the name, address or directory that it had. It tries the store until ctx ends.
func (n Newcomer) CheckNoneLive(ctx context.Context) error {
	occupied, err := Occupied()
	for id, paths := range occupied {
		if !slices.ContainsFunc(paths, func(path string) bool {
			used, failed := n.hasUsed(id, path)
			err = cmp.Or(err, failed)
			return used
		}) {
			delete(occupied, id)
		}
	}
	if err != nil {
		return fmt.Errorf("look for live tasks: %w", err)
	}
	return n.CallStore(func(store *client.Client) error {
		for id, paths := range occupied {
			task, err := store.GetTask(ctx, id)
			for err != nil && client.ReasonOf(err) != client.NotFound {
				if n.Failed(err); !wait.For(ctx, 100*time.Millisecond) {
					return err
				}
				task, err = store.GetTask(ctx, id)
			}
			if task.Kind == Kind && (task.Host == n.Name || task.Locator == n.At || task.Move != nil && task.Move.To == n.Name) {
				return fmt.Errorf("task %v still has processes here, in %s, and starting afresh would lose it: start with --namespaces, "+
					"the name %q, the address %v, the rack and the directory as before, or give the host's tasks up with `perch host off`",
					id, strings.Join(paths, " or "), task.Host, task.Locator)
			}
		}
		return nil
	})
}

// hasUsed reports whether one of the cluster's agents has opened a device in a namespace. None has if a container was
// started since the boot, and waits for its task to be restarted.
func (n Newcomer) hasUsed(id addr.ID, namespace string) (used bool, err error) {
	var recorded Attachment
	if n.Machine != nil {
		recorded, _ = n.Machine.Find(id) // it only adds the devices that an earlier release left unmarked
	}
	err = InsidePath(namespace, func() error {
		links, err := netlink.LinkList()
		used = slices.ContainsFunc(links, func(link netlink.Link) bool {
			return link.Attrs().Group == groupOf(n.Cluster) || recorded.Epoch != 0 && link.Attrs().Alias == recorded.Token
		})
		return err
	})
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH) || errors.Is(err, fs.ErrPermission) {
		return false, nil // its process has ended, or it belongs to another sandbox
	}
	return used, err
}
