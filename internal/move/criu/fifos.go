package criu

import (
	"errors"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// The reader of a named pipe is told of no hang-up until a writer has come and gone. CRIU is such a writer as it restores the
// pipe, so a daemon that waits for its first command would see the end of its input. Such a reader is opened afresh.

// readWaitingReaders returns the descriptors of each open file that reads a named pipe, and shows no hang-up.
func readWaitingReaders(tree Tree) ([]holders, error) {
	var found openings
	err := eachDescriptor(tree, func(d descriptor) error {
		if !strings.HasPrefix(d.name, namedPipe) {
			return nil
		}
		return d.borrow(func(fd int) error {
			flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0)
			if err != nil || flags&(unix.O_ACCMODE|unix.O_PATH) != unix.O_RDONLY {
				return os.NewSyscallError("fcntl", err)
			}
			if ended, err := hasHungUp(fd); ended || err != nil {
				return err
			}
			return found.add(d)
		})
	})
	return found.all, err
}

func hasHungUp(fd int) (bool, error) {
	events, err := poll(fd, 0)
	return events&unix.POLLHUP != 0, err
}

// reopenWaitingReaders replaces those that show a hang-up in a restored tree.
func reopenWaitingReaders(tree Tree, ids map[int]int, all []holders) error {
	var wrong []holders
	for _, h := range all {
		err := borrow(ids[h[0].Process], h[0].FD, func(fd int) error {
			ended, err := hasHungUp(fd)
			if ended {
				wrong = append(wrong, h)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return slices.Concat(wrong...).keepWatched(tree, ids, func() error {
		for _, h := range wrong {
			if h[0].Flags&unix.O_ASYNC != 0 {
				return errors.New("it asks for signals")
			}
			fresh, err := unix.Open(h[0].in(ids).link(), unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC|int(h[0].Flags&unix.O_NOATIME), 0)
			if err != nil {
				return os.NewSyscallError("open", err)
			}
			if err := errors.Join(h.give(ids, fresh), unix.Close(fresh)); err != nil {
				return err
			}
		}
		return nil
	})
}
