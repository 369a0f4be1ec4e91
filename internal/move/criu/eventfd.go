package criu

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// CRIU makes every eventfd a plain one, with 32 bits of its count.

const eventfdName = "anon_inode:[eventfd]"

// A counter is an eventfd that is not like that.
type counter struct {
	Count     uint64
	Semaphore bool
}

func readCounter(s subject) (c counter, err error) {
	if s.name != eventfdName {
		return c, nil
	}
	info, err := s.info()
	_, text, _ := bytes.Cut(info, []byte("eventfd-count:"))
	if _, unread := fmt.Sscanf(string(text), "%x", &c.Count); err != nil || unread != nil {
		return c, cmp.Or(err, unread)
	} else if c.Semaphore, err = s.file().IsSemaphore(); !c.Semaphore && c.Count>>32 == 0 {
		return counter{}, err
	}
	return c, err
}

func setCounter(s subject, c counter) error {
	return s.borrow(func(fd int) error {
		events, err := poll(fd, unix.POLLIN)
		if events != 0 {
			_, err = unix.Read(fd, make([]byte, 8))
		}
		if err == nil {
			_, err = unix.Write(fd, binary.NativeEndian.AppendUint64(nil, c.Count))
		}
		return err
	})
}

// readSemaphores returns the descriptors of each eventfd with EFD_SEMAPHORE.
func readSemaphores(tree Tree, view *hiddenView) ([]holders, error) {
	var found openings
	err := eachDescriptor(tree, func(d descriptor) error {
		if d.name != eventfdName {
			return nil
		} else if is, err := view.of(d.pid).File(d.number).IsSemaphore(); !is {
			return err
		}
		return found.add(d)
	})
	return found.all, cmp.Or(err, view.err)
}

// remakeSemaphores has a restored tree put new ones in the place of what CRIU has made. The inventory has their counts.
func remakeSemaphores(tree Tree, ids map[int]int, all []holders) error {
	return slices.Concat(all...).keepWatched(tree, ids, func() error {
		for _, h := range all {
			made, err := unix.Eventfd(0, unix.EFD_SEMAPHORE|unix.EFD_CLOEXEC)
			if err != nil {
				return os.NewSyscallError("eventfd", err)
			} else if err := errors.Join(h.give(ids, made), unix.Close(made)); err != nil {
				return err
			}
		}
		return nil
	})
}
