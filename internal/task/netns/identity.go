package netns

import (
	"errors"
	"io/fs"
	"os"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// An Identity names a device and its namespace by numbers that the task cannot change and the kernel does not reuse.
// It is zero in the third release's records, and before Linux 5.14. The device's alias then stands in.
type Identity struct {
	Cookie uint64 `json:"cookie"` // the namespace's
	Index  int    `json:"index"`
}

// cookie returns that of the calling thread's namespace, or zero if the kernel has none.
func cookie() (uint64, error) {
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, os.NewSyscallError("socket", err)
	}
	defer func() { _ = unix.Close(fd) }()
	n, err := unix.GetsockoptUint64(fd, unix.SOL_SOCKET, unix.SO_NETNS_COOKIE)
	if errors.Is(err, unix.ENOPROTOOPT) {
		return 0, nil
	}
	return n, os.NewSyscallError("getsockopt", err)
}

// identify runs in the link's namespace.
func (a *Attachment) identify(link netlink.Link) error {
	n, err := cookie()
	if n != 0 {
		a.Identity = Identity{n, link.Attrs().Index}
	}
	return err
}

// link returns the attachment's device if it is in the calling thread's namespace, and otherwise fs.ErrNotExist.
func (a Attachment) link() (link netlink.Link, err error) {
	var ours bool
	if a.Identity == (Identity{}) {
		var links []netlink.Link // LinkByAlias is not safe for concurrent use
		links, err = netlink.LinkList()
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

// PathReused reports whether another namespace now has the attachment's path.
func (a Attachment) PathReused() (reused bool, err error) {
	if a.Identity == (Identity{}) {
		return false, nil
	}
	err = InsidePath(a.Namespace, func() error {
		n, err := cookie()
		reused = err == nil && n != a.Identity.Cookie
		return err
	})
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH) {
		return false, nil
	}
	return reused, err
}
