package netns

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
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

// OpenDeviceFor returns a descriptor of an attachment's device, which it marks as that of a cluster's copy with an
// epoch, or ErrBusy. If the namespace's path leads nowhere, it looks for a process in the namespace, and changes the path in a.
// It returns ErrNotAttached only if it can tell that no process has the device, and otherwise ErrUnseen.
// offered is the device as its maker still has it, or nil.
func (a *Attachment) OpenDeviceFor(cluster string, epoch uint32, offered *os.File) (fd int, err error) {
	if fd, err = a.openDevice(groupOf(cluster), epoch, offered); !errors.Is(err, ErrNotAttached) {
		return fd, err
	}
	occupied, err := Occupied()
	if err != nil {
		return -1, err
	}
	for _, path := range occupied[a.ID] {
		other := *a
		other.Namespace = path
		if fd, err := other.openDevice(groupOf(cluster), epoch, offered); !errors.Is(err, ErrNotAttached) {
			*a = other
			return fd, err
		}
	}
	if a.Sight != "" && a.Sight != sight() {
		return -1, fmt.Errorf("%w: %s", ErrUnseen, a.Namespace)
	}
	return -1, ErrNotAttached
}

// A Sighting is a copy of a task, as its namespace shows it.
type Sighting struct {
	Attachment      // its record, or else what its device shows; Epoch is zero if neither says
	Recorded   bool // the record is its own
	Served     bool // an agent has its device open
}

// Inspect looks at one of the paths that Occupied gives for a task, whose record may be zero. It returns nil unless an
// agent of the cluster has opened a device there, and for the machine's own namespace.
func Inspect(path, cluster string, id addr.ID, record Attachment) (seen *Sighting, err error) {
	if inodeAt(path) == inodeAt(threadNamespace) { // whose links may never hold still
		return nil, nil
	}
	err = InsidePath(path, func() error {
		links, err := listLinks()
		if err != nil {
			return err
		}
		at := slices.IndexFunc(links, func(link netlink.Link) bool {
			// An earlier release left its devices unmarked.
			return link.Attrs().Group == groupOf(cluster) || (record.Epoch != 0 && link.Attrs().Alias == record.Token)
		})
		if at < 0 || record.Machine || links[at].Attrs().Name == MachineDevice {
			return nil
		}
		device := links[at].Attrs()
		seen = &Sighting{Attachment: record, Served: device.RawFlags&unix.IFF_LOWER_UP != 0}
		if seen.Recorded = record.Token != "" && device.Alias == record.Token; !seen.Recorded {
			seen.Attachment = Attachment{ID: id, Epoch: epochOf(links[at], id), Device: device.Name, Token: device.Alias}
		}
		return seen.identify(links[at])
	})
	if processGone(err) || errors.Is(err, fs.ErrPermission) { // or it belongs to another sandbox
		return nil, nil
	}
	return seen, err
}
