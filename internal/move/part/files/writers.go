package files

import (
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// hasWriter reports whether the kernel tells that a regular file is open or mapped for writing. It does so by refusing a
// lease, which takes microseconds, but names nobody.
func hasWriter(path string) bool {
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_CLOEXEC|unix.O_NONBLOCK|unix.O_NOCTTY, 0)
	if err != nil {
		return errors.Is(err, unix.EWOULDBLOCK)
	}
	defer func() { _ = unix.Close(fd) }()
	_, _ = unix.FcntlInt(uintptr(fd), unix.F_SETSIG, int(unix.SIGURG)) // which Go ignores
	if _, err = unix.FcntlInt(uintptr(fd), unix.F_SETLEASE, unix.F_RDLCK); err == nil {
		_, _ = unix.FcntlInt(uintptr(fd), unix.F_SETLEASE, unix.F_UNLCK) // a child that has yet to exec would keep it
	}
	return errors.Is(err, unix.EAGAIN)
}

// probeTime is an estimate of what hasWriter takes.
const probeTime = 10 * time.Microsecond

// lateWriter returns who has one of some regular files open for writing, however lately it came. The task must have none
// of them open so. It reads every process's descriptors only to name a writer, or if that is quicker than to ask for one.
func (u *users) lateWriter(pids []int, paths ...string) (who, path string, err error) {
	if u.expires.IsZero() { // it was told to look at none
		return "", "", nil
	}
	if time.Duration(len(paths))*probeTime < u.took {
		paths = slices.DeleteFunc(paths, func(path string) bool { return !hasWriter(path) })
	}
	if len(paths) == 0 {
		return "", "", nil
	}
	now := &users{task: u.task, later: true} // apart, since in a freeze the move's own helpers have the task's mounts
	if err := now.lookAtAll(pids); err != nil {
		return "", "", err
	}
	for _, path := range paths {
		if s, err := lstat(path); err == nil && now.writers[s.id()] != "" {
			return now.writers[s.id()], path, nil
		}
	}
	return "", "", nil
}

func (r *Receiver) checkUnwritten(paths ...string) error {
	if len(paths) == 0 {
		return nil
	}
	u, err := r.users()
	if err != nil {
		return err
	}
	who, path, err := u.lateWriter(nil, paths...)
	if who != "" {
		return taken(who, path)
	}
	return err
}

func (p *pass) checkUnwritten(names []*name) error {
	var paths []string
	for _, n := range names {
		if p.final && n.mine && n.isRegular() && !p.writable[n.inode] {
			paths = append(paths, n.path)
		}
	}
	who, path, err := p.users.lateWriter(p.pids, paths...)
	if who != "" {
		return obstacle(remedyShare, "%s also uses %s", who, path)
	}
	return err
}
