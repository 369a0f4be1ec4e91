package cluster

import (
	"io"
	"os"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
)

// Each agent locks the byte of its cluster directory that its locator numbers. That needs no right to write, and ends
// with the process. So a change-over can tell the store just which hosts it changes.

// Use marks the directory as that of the agent at a locator, until the result is closed.
func (c *Cluster) Use(agent addr.Locator) (io.Closer, error) {
	dir, err := os.Open(c.Dir())
	if err != nil {
		return nil, err
	}
	if err := unix.FcntlFlock(dir.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: int64(agent), Len: 1}); err != nil {
		_ = dir.Close() // it was only read
		return nil, err
	}
	return dir, nil
}

// usersOf returns the agents that have marked a directory.
func usersOf(path string) (agents []addr.Locator, err error) {
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = dir.Close() }()
	type span struct{ from, to int64 }
	for left := []span{{0, 1 << 48}}; len(left) > 0; left = left[1:] {
		s := left[0]
		if s.from >= s.to {
			continue
		}
		lock := unix.Flock_t{Type: unix.F_WRLCK, Start: s.from, Len: s.to - s.from}
		if err := unix.FcntlFlock(dir.Fd(), unix.F_OFD_GETLK, &lock); err != nil {
			return nil, err
		}
		if lock.Type != unix.F_UNLCK && lock.Len == 1 {
			agents, left = append(agents, addr.Locator(lock.Start)), append(left, span{s.from, lock.Start}, span{lock.Start + 1, s.to})
		}
	}
	return agents, nil
}
