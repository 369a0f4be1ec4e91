package files

import (
	"errors"

	"golang.org/x/sys/unix"
)

// hasWriter reports whether the kernel tells that a regular file is open or mapped for writing. It does so by refusing a
// lease, which takes microseconds, but names nobody.
func (s spot) hasWriter() bool {
	fd, err := unix.Openat(s.dir, s.name, unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_CLOEXEC|unix.O_NONBLOCK|unix.O_NOCTTY, 0)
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

// checkUnwritten fails if another has a file open for writing, however lately it came.
func (r *Receiver) checkUnwritten(s spot) error {
	if !s.hasWriter() {
		return nil
	}
	u, err := r.users()
	if err == nil && !r.looked {
		r.looked, err = true, u.lookAtAll(nil)
	}
	now, missing := s.stat()
	if who := u.writers[now.id()]; who != "" {
		return taken(who, s.path)
	}
	return errors.Join(err, missing)
}
