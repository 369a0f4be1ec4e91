package netns

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	proc "github.com/prometheus/procfs"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/sockets"
)

// An Identity names a device and its namespace by numbers that the task cannot change and the kernel does not reuse.
// It is zero in the records of release 0.3, and before Linux 5.14. The device's alias then stands in.
type Identity struct {
	Cookie uint64 `json:"cookie"` // the namespace's
	Index  int    `json:"index"`
}

// cookie returns that of the calling thread's namespace, or zero if the kernel has none.
func cookie() (uint64, error) {
	n, err := sockets.NamespaceCookie()
	if errors.Is(err, unix.ENOPROTOOPT) {
		return 0, nil
	}
	return n, err
}

// identify runs in the link's namespace.
func (a *Attachment) identify(link netlink.Link) error {
	n, err := cookie()
	if n != 0 {
		a.Identity = Identity{n, link.Attrs().Index}
	}
	a.Inode = inodeAt(threadNamespace)
	return err
}

// link returns the attachment's device if it is in the calling thread's namespace, and otherwise fs.ErrNotExist.
func (a Attachment) link() (link netlink.Link, err error) {
	var ours bool
	if a.Identity == (Identity{}) {
		var links []netlink.Link // LinkByAlias is not safe for concurrent use
		links, err = listLinks()
		if at := slices.IndexFunc(links, func(l netlink.Link) bool { return l.Attrs().Alias == a.Token && l.Type() == "tuntap" }); at >= 0 {
			link, ours, err = links[at], true, nil
		}
	} else if n, failed := cookie(); failed != nil {
		return nil, failed
	} else if n == a.Identity.Cookie {
		link, err = netlink.LinkByIndex(a.Identity.Index)
		ours = err == nil && link.Type() == "tuntap"
	}
	if err == nil && !ours || errors.As(err, new(netlink.LinkNotFoundError)) {
		return nil, fs.ErrNotExist
	}
	return link, err
}

// inodeAt returns zero if the path leads nowhere.
func inodeAt(path string) uint64 {
	var stat unix.Stat_t
	_ = unix.Stat(path, &stat)
	return stat.Ino
}

// OpenNamespace returns the attachment's own namespace, even if its device has gone or another has taken its path. It
// returns nil if neither that path nor a process still keeps it.
func (a Attachment) OpenNamespace() (*os.File, error) {
	namespace, err := a.OpenAt(a.Namespace)
	if namespace != nil || err != nil {
		return namespace, err
	}
	all, err := proc.AllProcs()
	tried := map[uint64]bool{0: true}
	for _, p := range all {
		path := fmt.Sprintf("/proc/%d/ns/net", p.PID)
		inode := inodeAt(path)
		if tried[inode] || cmp.Or(a.Inode, inode) != inode {
			continue
		}
		if namespace, err := a.OpenAt(path); namespace != nil || err != nil {
			return namespace, err
		}
		tried[inode] = inodeAt(path) == inode // or the process has just ended, and another may be there
	}
	return nil, err
}

// OpenAt returns nil if a path does not lead to the attachment's namespace.
func (a Attachment) OpenAt(path string) (*os.File, error) {
	namespace, err := openNamespace(path)
	if err == nil {
		if err = Inside(namespace, a.checkInside); err == nil {
			return namespace, nil
		}
		_ = namespace.Close()
	}
	if processGone(err) || errors.Is(err, fs.ErrPermission) { // /proc says either of a process that is ending
		return nil, nil
	}
	return nil, err
}

// checkInside returns fs.ErrNotExist unless the calling thread is in the attachment's namespace.
func (a Attachment) checkInside() error {
	if a.Identity.Cookie == 0 && a.Inode == 0 {
		_, err := a.link()
		return err
	}
	n, err := cookie()
	if err != nil {
		return err
	}
	if n != a.Identity.Cookie || (n == 0 && inodeAt(threadNamespace) != a.Inode) {
		return fs.ErrNotExist
	}
	return nil
}

// listLinks lists those of the calling thread's namespace. The kernel flags a list during which one came or went,
// since that may lack others.
func listLinks() (links []netlink.Link, err error) {
	for range 100 {
		if links, err = netlink.LinkList(); !errors.Is(err, netlink.ErrDumpInterrupted) {
			break
		}
	}
	return links, err
}

// DeviceIndex runs in the namespace.
func (a Attachment) DeviceIndex() (int, error) {
	if a.Identity.Index != 0 {
		return a.Identity.Index, nil
	}
	link, err := a.link()
	if err != nil {
		return 0, err
	}
	return link.Attrs().Index, nil
}
