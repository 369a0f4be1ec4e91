package netns

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"runtime"
	"sync"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	threadNamespace = "/proc/thread-self/ns/net"
	synBacklogName  = "ipv4/tcp_max_syn_backlog"
	// timeWaits is Linux's limit on a large machine. It would otherwise be half the table's size.
	timeWaits = "262144"
	// tableEntries is the size of a namespace's own table of TCP sockets. A move lists the sockets, and a walk
	// through the table that the whole machine shares takes milliseconds.
	tableEntries = "4096"
)

// onThread runs f on a thread of its own, which f may take to another network namespace.
func onThread(f func() error) error {
	result := make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		home, err := homeNamespace()
		if err != nil {
			runtime.UnlockOSThread()
			result <- err
			return
		}
		err = f()
		// A thread that cannot return stays locked, and so ends with this goroutine.
		if enter(home) == nil {
			runtime.UnlockOSThread()
		}
		result <- err
	}()
	return <-result
}

// A lasting file is opened at its first use, and again only if that failed.
type lasting struct {
	mu   sync.Mutex
	file *os.File
}

func (l *lasting) get(open func() (*os.File, error)) (_ *os.File, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.file == nil {
		l.file, err = open()
	}
	return l.file, err
}

var home, nursery, procfs lasting

// synBacklog is the machine's default, which would otherwise shrink with the table. It is set as the nursery is made.
var synBacklog []byte

// OpenHome opens this process's own namespace for good, which the first visit to another otherwise does.
func OpenHome() error {
	_, err := homeNamespace()
	return err
}

func homeNamespace() (*os.File, error) { return home.get(openOwn) }

func openOwn() (*os.File, error) { return openNamespace(threadNamespace) }

func openNamespace(path string) (*os.File, error) {
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_NOCTTY|unix.O_CLOEXEC, 0)
	if err != nil {
		// A path under /proc/PID/fd may have passed to a socket, or to something else that cannot be opened.
		var holder unix.Statfs_t
		if errors.Is(err, unix.ENOTDIR) || unix.Statfs(path, &holder) == nil && holder.Type != unix.NSFS_MAGIC {
			return nil, notNamespace(path)
		}
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(fd), path), nil
}

func notNamespace(path string) error {
	return fmt.Errorf("%s is not a network namespace: %w", path, fs.ErrNotExist)
}

func enter(namespace *os.File) error {
	raw, err := namespace.SyscallConn()
	if err != nil {
		return err
	}
	var failed error
	err = raw.Control(func(fd uintptr) { failed = unix.Setns(int(fd), unix.CLONE_NEWNET) })
	if errors.Is(failed, unix.EINVAL) {
		return notNamespace(namespace.Name())
	}
	return errors.Join(err, failed)
}

// Inside runs f on a thread that is in a namespace.
func Inside(namespace *os.File, f func() error) error {
	return onThread(func() error {
		if err := enter(namespace); err != nil {
			return err
		}
		return f()
	})
}

// InsidePath is Inside for a namespace's path.
func InsidePath(path string, f func() error) error {
	namespace, err := openNamespace(path)
	if err != nil {
		return err
	}
	defer func() { _ = namespace.Close() }()
	return Inside(namespace, f)
}

// Create makes a namespace with only its loopback device. It lasts as long as the file, or anything made in it.
func Create() (namespace *os.File, err error) {
	err = onThread(func() error {
		if err := unshare(); err != nil {
			return err
		}
		namespace, err = openOwn()
		return err
	})
	return namespace, err
}

// PathOf names a namespace to other processes, while its file is open.
func PathOf(namespace *os.File) string {
	return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), namespace.Fd())
}

// unshare takes the calling thread to a new namespace. It changes no setting but in namespaces that it made, and
// works without them where it may not mount or the kernel is old.
func unshare() error {
	// A namespace gets a table of its own if the one that it is made from says so.
	parent, err := nursery.get(func() (*os.File, error) {
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return nil, err
		}
		_ = setSysctl("ipv4/tcp_child_ehash_entries", tableEntries)
		synBacklog, _ = os.ReadFile("/proc/sys/net/" + synBacklogName)
		return openOwn()
	})
	if err == nil {
		err = enter(parent)
	}
	if err == nil {
		if err = unix.Unshare(unix.CLONE_NEWNET); err == nil {
			_ = setSysctl("ipv4/tcp_max_tw_buckets", timeWaits)
			_ = setSysctl(synBacklogName, string(synBacklog))
			// Go's listeners ask for Multipath TCP, whose sockets can neither be moved nor be seen to have data left.
			_ = setSysctl("mptcp/enabled", "0")
			repeatSYNs()
			err = netlink.LinkSetUp(loopback())
		}
	}
	if err != nil {
		return fmt.Errorf("make a network namespace: %w", err)
	}
	return nil
}

// repeatSYNs has a connect try every second for its first minute, since nobody has a copy of a SYN that was sent while
// the agent was down. It needs Linux 6.5. A lower tcp_rto_max_ms would end live connections; see journal/tcp-timeouts.md.
func repeatSYNs() { _ = setSysctl("ipv4/tcp_syn_linear_timeouts", "60") }

// setSysctl changes a setting of the calling thread's namespace, through a procfs of this process's own. A procfs keeps
// every namespace's "sys/net/ipv4" in one hash chain, and each lookup takes a machine-wide lock for each of them. With
// thousands of namespaces, going through /proc took longer than all the rest of making one.
func setSysctl(name, value string) error {
	fd, err := openSysctl(name)
	if err != nil {
		return err
	}
	_, err = unix.Write(fd, []byte(value))
	return errors.Join(err, unix.Close(fd))
}

func openSysctl(name string) (fd int, err error) {
	root, err := procfs.get(mountProc)
	if err != nil {
		return -1, err
	}
	return unix.Openat(int(root.Fd()), "sys/net/"+name, unix.O_RDWR|unix.O_CLOEXEC, 0)
}

// AnsweringStrays runs f while the TCP sockets of the calling thread's namespace answer every segment that they do not
// accept. As a rule each answers only two a second.
func AnsweringStrays(f func() error) error {
	const name = "ipv4/tcp_invalid_ratelimit"
	fd, err := openSysctl(name)
	if err != nil {
		return fmt.Errorf("open %s: %w", name, err)
	}
	setting := os.NewFile(uintptr(fd), name)
	defer func() { _ = setting.Close() }()
	usual, err := io.ReadAll(setting)
	if err == nil {
		_, err = setting.WriteAt([]byte("0"), 0)
	}
	if err != nil {
		return err
	}
	failed := f()
	_, err = setting.WriteAt(usual, 0)
	return errors.Join(failed, err)
}

// mountProc returns the root of a new procfs, which is in no mount table.
func mountProc() (*os.File, error) {
	context, err := unix.Fsopen("proc", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return nil, err
	}
	defer func() { _ = unix.Close(context) }()
	if err := unix.FsconfigCreate(context); err != nil {
		return nil, err
	}
	root, err := unix.Fsmount(context, unix.FSMOUNT_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(root), "proc"), nil
}
