package local

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// ErrNotRunning says that no local cluster runs in a home.
var ErrNotRunning = errors.New("no local cluster is running")

// A Home is the directory of one local cluster:
//
//	lock      held by the process that runs the cluster
//	cluster/  the keys
//	nodes/    each node's data and runtime directories
//	logs/     each node's log, kept until the next start
type Home string

// DefaultHome returns the home that commands use when they are given no cluster.
func DefaultHome() (Home, error) {
	dir := os.Getenv("PERCH_HOME")
	if dir == "" {
		state := os.Getenv("XDG_STATE_HOME")
		if state == "" {
			user, err := os.UserHomeDir()
			if err != nil {
				return "", fmt.Errorf("set PERCH_HOME to a directory for the local cluster: %w", err)
			}
			state = filepath.Join(user, ".local", "state")
		}
		dir = filepath.Join(state, "perch")
	}
	dir, err := filepath.Abs(filepath.Join(dir, "local"))
	return Home(dir), err
}

func (h Home) path(parts ...string) string {
	return filepath.Join(append([]string{string(h)}, parts...)...)
}

// ClusterDir returns the directory of the cluster's keys.
func (h Home) ClusterDir() string { return h.path("cluster") }

// NamespaceDir returns the directory that the hosts share for network namespaces.
func (h Home) NamespaceDir() string { return h.path("nodes", "namespaces") }

// LogDir returns the directory of the nodes' logs.
func (h Home) LogDir() string { return h.path("logs") }

// Owner returns the process that runs the cluster, or ErrNotRunning. It asks the
// kernel who holds the lock, so a stale answer is impossible. The owner itself
// must not call it: closing any descriptor of a file drops a POSIX lock.
func (h Home) Owner() (pid int, err error) {
	f, err := os.Open(h.path("lock"))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, ErrNotRunning
	} else if err != nil {
		return 0, err
	}
	defer func() { _ = f.Close() }()
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	if err := unix.FcntlFlock(f.Fd(), unix.F_GETLK, &lock); err != nil {
		return 0, fmt.Errorf("test %s: %w", f.Name(), err)
	}
	if lock.Type == unix.F_UNLCK {
		return 0, ErrNotRunning
	}
	return int(lock.Pid), nil
}

// Stop asks the cluster's owner to stop it, and waits until it has.
func (h Home) Stop(ctx context.Context) error {
	pid, err := h.Owner()
	if err != nil {
		return err
	}
	if pid <= 0 { // which kill would take for a whole group
		return errors.New("the local cluster runs in another PID namespace; stop it there")
	}
	if err := unix.Kill(pid, unix.SIGTERM); err != nil && !errors.Is(err, unix.ESRCH) {
		return fmt.Errorf("stop process %d: %w", pid, err)
	}
	return poll(ctx, func() (bool, error) {
		owner, err := h.Owner()
		if errors.Is(err, ErrNotRunning) {
			return true, nil
		}
		return owner != pid, err
	})
}

// claim locks the home and empties it of what an earlier cluster left.
func (h Home) claim() (*os.File, error) {
	if err := os.MkdirAll(string(h), 0o700); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(string(h))
	if err != nil {
		return nil, err
	}
	if _, err := os.Lstat(h.path("lock")); err != nil && len(entries) > 0 {
		return nil, fmt.Errorf("%s holds files that are not a local cluster's; set PERCH_HOME to another directory", h)
	}
	lock, err := os.OpenFile(h.path("lock"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	switch err = unix.FcntlFlock(lock.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}); {
	case errors.Is(err, unix.EAGAIN), errors.Is(err, unix.EACCES):
		err = errors.New("a local cluster is already running; stop it with `perch down`")
	case err == nil:
		err = errors.Join(h.clear(), os.RemoveAll(h.LogDir()), os.Mkdir(h.LogDir(), 0o700))
	}
	if err != nil {
		_ = lock.Close()
		return nil, err
	}
	return lock, nil
}

func (h Home) clear() error {
	return errors.Join(os.RemoveAll(h.ClusterDir()), os.RemoveAll(h.path("nodes")))
}

// poll calls check until it is done or fails, or ctx ends.
func poll(ctx context.Context, check func() (done bool, err error)) error {
	ticker := time.NewTicker(20 * time.Millisecond)
	defer ticker.Stop()
	for {
		if done, err := check(); done || err != nil {
			return err
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
