package inodes

import (
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/fsmount"
)

// IsLinkable reports whether a link in /proc leads to a file that was made without a name, and can yet be given its first.
func IsLinkable(link string) (bool, error) {
	fd, err := unix.Open(link, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return false, fmt.Errorf("open %s: %w", link, err)
	}
	defer func() { _ = unix.Close(fd) }()
	linkable, err := linkableState()
	if err != nil {
		return false, fmt.Errorf("learn how the kernel marks a file from O_TMPFILE: %w", err)
	}
	state, err := stateOf(fd)
	return state&linkable != 0, err
}

func stateOf(fd int) (uint64, error) {
	c, err := loadCounter()
	if err != nil {
		return 0, err
	}
	a, err := c.ask(fd)
	return a.State, err
}

// linkableState finds I_LINKABLE, whose value has changed, by making a file with it and one without.
var linkableState = sync.OnceValues(func() (uint64, error) {
	dir, err := fsmount.Detached("tmpfs", 0) // The machine's /dev/shm may be missing or full.
	if err != nil {
		return 0, err
	}
	defer func() { go func() { _ = unix.Close(dir) }() }() // which waits for RCU
	var differing uint64
	for _, how := range []int{0, unix.O_EXCL} {
		fd, err := unix.Openat(dir, ".", unix.O_TMPFILE|unix.O_WRONLY|unix.O_CLOEXEC|how, 0o600)
		if err != nil {
			return 0, err
		}
		state, err := stateOf(fd)
		if err := errors.Join(err, unix.Close(fd)); err != nil {
			return 0, err
		}
		differing ^= state
	}
	if differing == 0 {
		return 0, errors.New("O_EXCL makes no difference to an inode's state")
	}
	return differing, nil
})
