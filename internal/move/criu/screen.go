package criu

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A screen shows a dump other files in the place of some of /proc. CRIU shares this process's mounts. So does a program,
// and coveredPath must match every cover, for the next mover to remove.
type screen struct {
	mu     sync.Mutex
	covers []string
	halts  map[int]*halt // by process
}

// A halt stops CRIU as it opens a process's timers, which is after it has listed its areas and descriptors, and before it
// has touched it. It is a lease on a copy. That ends with the mover, where a gate would leave CRIU holding the task for ever.
type halt struct {
	lease   *os.File
	actions []func() error
}

func (s *screen) cover(pid int, name, with string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.coverLocked(pid, name, with)
}

func (s *screen) coverLocked(pid int, name, with string) error {
	path := procPath(pid, name)
	if err := unix.Mount(with, path, "", unix.MS_BIND, ""); err != nil {
		return fmt.Errorf("cover %s: %w", path, err)
	}
	s.covers = append(s.covers, path)
	return nil
}

// atHalt has an action run there. It fails with errUnusual on a machine that grants no leases.
func (s *screen) atHalt(pid int, images Images, action func() error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if h := s.halts[pid]; h != nil {
		h.actions = append(h.actions, action)
		return nil
	}
	timers, err := os.ReadFile(procPath(pid, "timers"))
	if err != nil {
		return err
	}
	lease, err := os.Create(images.dir.path(fmt.Sprint("timers-", pid)))
	if err != nil {
		return err
	}
	if _, err := unix.FcntlInt(lease.Fd(), unix.F_SETLEASE, unix.F_WRLCK); err != nil {
		return errors.Join(errUnusual, lease.Close())
	} else if s.halts == nil {
		s.halts = map[int]*halt{}
	}
	s.halts[pid] = &halt{lease, []func() error{action}}
	if _, err := unix.FcntlInt(lease.Fd(), unix.F_SETOWN, 0); err != nil {
		return os.NewSyscallError("fcntl", err)
	}
	if _, err := lease.Write(timers); err != nil {
		return err
	}
	return s.coverLocked(pid, "timers", lease.Name())
}

// attend follows every atHalt. It lets CRIU past each as it gets there, until the dump has ended.
func (s *screen) attend(dumped <-chan struct{}) (err error) {
	for len(s.halts) > 0 {
		doze(50 * time.Microsecond)
		for pid, h := range s.halts {
			select {
			case <-dumped:
				err = errUnknownOrder
			default:
				if lease, _ := unix.FcntlInt(h.lease.Fd(), unix.F_GETLEASE, 0); lease == unix.F_WRLCK {
					continue
				}
				for _, action := range h.actions {
					err = errors.Join(err, action()) // each undoes or covers something of its own
				}
			}
			_ = h.lease.Close()
			delete(s.halts, pid)
		}
	}
	return err
}

// reveal removes the covers, before a program can look.
func (s *screen) reveal() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, path := range s.covers {
		_ = unix.Unmount(path, unix.MNT_DETACH) // a cover ends with its process
	}
	s.covers = nil
}
