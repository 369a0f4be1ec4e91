package criu

import (
	"errors"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/trace"
)

// An EPOLLONESHOT watch that has fired reports nothing more. No call can add one like that, since each adds errors and
// hang-ups. So at the target it is made to fire again.

// A spentSet is an epoll set with such watches, and their descriptors.
type spentSet struct {
	Process, FD int
	Members     []int
}

func (w watch) isSpent() bool { return w.events&unix.EPOLLHUP == 0 }

func (s *descriptors) addSpent(set descriptor) error {
	if slices.ContainsFunc(s.sets, set.isTwin) {
		return nil
	}
	s.sets = append(s.sets, set)
	_, watches, err := set.readWatches()
	spent := spentSet{Process: set.process.ownID, FD: set.number}
	for _, w := range watches {
		if w.isSpent() {
			spent.Members = append(spent.Members, int(w.number))
		}
	}
	if slices.Sort(spent.Members); spent.Members != nil {
		s.Spent = append(s.Spent, spent)
	}
	return err
}

func (s spentSet) has(w watch) bool {
	_, found := slices.BinarySearch(s.Members, int(w.number))
	return found
}

// spend is for a restored process.
func (s spentSet) spend(pid int) error {
	set := descriptor{pid: pid, number: s.FD}
	_, watches, err := set.readWatches()
	if err != nil {
		return err
	}
	var arm, renew []trace.Call
	for _, w := range watches {
		if s.has(w) {
			w.events |= unix.EPOLLIN | unix.EPOLLOUT
			arm = append(arm, w.call(uint64(s.FD), unix.EPOLL_CTL_MOD))
			defer prime(descriptor{pid: pid, number: int(w.number)})()
		} else if w.firesOnce() {
			renew = append(renew, w.renewal(s.FD)...)
		}
	}
	if err := trace.Batch(pid, arm); err != nil {
		return err
	}
	_, unwaited := set.takeEvents(len(watches))
	_, watches, err = set.readWatches()
	if slices.ContainsFunc(watches, func(w watch) bool {
		return s.has(w) && !w.isSpent() && canHangUp(descriptor{pid: pid, number: int(w.number)})
	}) {
		return errors.New("a one-shot watch has fired for a descriptor that can now be neither read nor written, which cannot be carried")
	}
	return errors.Join(unwaited, err, trace.Batch(pid, renew))
}

// prime puts a byte in a descriptor if it is an empty pipe, until the result is called. A failure shows as a watch that has not fired.
func prime(d descriptor) (undo func()) {
	var pipe *os.File
	if info, err := os.Stat(d.link()); err == nil && info.Mode()&os.ModeNamedPipe != 0 {
		pipe, _ = os.OpenFile(d.link(), os.O_RDWR, 0)
	}
	written := 0
	if unread, err := unix.IoctlGetInt(int(pipe.Fd()), unix.TIOCINQ); err == nil && unread == 0 {
		written, _ = pipe.Write([]byte{0})
	}
	return func() {
		_, _ = pipe.Read(make([]byte, written))
		_ = pipe.Close()
	}
}

// canHangUp is false for listeners, timers and the like.
func canHangUp(d descriptor) bool {
	listens := 0
	_ = d.borrow(func(fd int) (err error) { // which fails if it is no socket
		listens, err = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ACCEPTCONN)
		return err
	})
	name, _ := nameOf(d.link())
	return listens != 1 && (!strings.HasPrefix(name, "anon_inode:") || name == "anon_inode:[pidfd]")
}
