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

	"perch.example/perch/internal/task/criu/trace"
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

// A semaphore is the descriptors of an eventfd with EFD_SEMAPHORE.
type semaphore []semaphoreFD

type semaphoreFD struct {
	Process, FD int
	// Flags has O_NONBLOCK and O_CLOEXEC.
	Flags uint64
}

func readSemaphores(tree Tree, view *hiddenView) (all []semaphore, err error) {
	var firsts []descriptor
	err = eachDescriptor(tree, func(d descriptor) error {
		if d.name != eventfdName {
			return nil
		} else if is, err := view.of(d.pid).File(d.number).IsSemaphore(); !is {
			return err
		}
		info, err := d.info()
		flags, unread := descriptorFlags(info)
		at := slices.IndexFunc(firsts, d.isTwin)
		if at < 0 {
			at, firsts, all = len(all), append(firsts, d), append(all, nil)
		}
		all[at] = append(all[at], semaphoreFD{d.process.ownID, d.number, flags})
		return cmp.Or(err, unread)
	})
	return all, cmp.Or(err, view.err)
}

// remakeSemaphores has a restored tree put new ones in the place of what CRIU has made. The inventory has their counts.
func remakeSemaphores(tree Tree, ids map[int]int, all []semaphore) error {
	if len(all) == 0 {
		return nil
	}
	watches, err := allWatches(tree)
	lacking := 0
	for set, members := range watches {
		lacking += len(members)
		watches[set] = slices.DeleteFunc(members, func(w watch) bool {
			held := func(h semaphoreFD) bool { return ids[h.Process] == set.pid && h.FD == int(w.number) }
			return !slices.ContainsFunc(slices.Concat(all...), held) || !set.watches(descriptor{number: int(w.number)}, 0)
		})
	}
	for i := 0; i < len(all) && err == nil; i++ {
		err = all[i].remake(ids)
	}
	for set, members := range watches {
		for i := 0; i < len(members) && err == nil; i++ {
			if w := members[i]; !set.watches(descriptor{number: int(w.number)}, 0) { // or another descriptor of the set has served
				err = trace.Batch(set.pid, []trace.Call{w.call(uint64(set.number), unix.EPOLL_CTL_ADD)})
			}
		}
	}
	watches, unread := allWatches(tree)
	for _, members := range watches {
		lacking -= len(members)
	}
	if err = cmp.Or(err, unread); err == nil && lacking != 0 {
		return errors.New("an epoll set watches it by a descriptor that has been closed")
	}
	return err
}

func allWatches(tree Tree) (map[descriptor][]watch, error) {
	all := map[descriptor][]watch{}
	return all, eachDescriptor(tree, func(d descriptor) (err error) {
		if d.name == epollName {
			_, all[d], err = d.readWatches()
		}
		return err
	})
}

func (s semaphore) remake(ids map[int]int) error {
	made, err := unix.Eventfd(0, unix.EFD_SEMAPHORE|unix.EFD_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("eventfd", err)
	}
	for _, h := range s {
		err = cmp.Or(err, unix.SetNonblock(made, h.Flags&unix.O_NONBLOCK != 0), trace.Visit(ids[h.Process], func(g trace.Guest) error {
			return lend(g, made, func(theirs uint64) error {
				_, err := g.Call(unix.SYS_DUP3, theirs, uint64(h.FD), h.Flags&unix.O_CLOEXEC)
				return err
			})
		}))
	}
	return errors.Join(err, unix.Close(made))
}
