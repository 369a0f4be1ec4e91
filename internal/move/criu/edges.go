package criu

import (
	"cmp"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/trace"
)

// A restore adds every watch to its epoll set anew, so an edge-triggered one reports what the program has already been told.

// A toldSet is an epoll set with such watches.
type toldSet struct {
	Process, FD int
	// Told has the descriptors that are ready, and yet would not be reported, by their events.
	Told map[uint32][]int
}

// readTold passes over timers and signals, which have new edges in the freeze, and sets whose watches cannot be renewed.
func readTold(sets []descriptor, view *hiddenView) (all []toldSet, err error) {
	open := map[int][]descriptor{}
	for _, set := range sets {
		members, err := edgeTriggered(set, open)
		if err != nil {
			return nil, err
		} else if members == nil {
			continue
		}
		polls, err := borrowEach(members, func(d descriptor, fd int, all []unix.PollFd) ([]unix.PollFd, error) {
			events, err := poll(fd, unix.POLLIN|unix.POLLPRI|unix.POLLOUT|unix.POLLRDHUP)
			return append(all, unix.PollFd{Fd: int32(d.number), Revents: events}), err
		})
		ready, unread := view.of(set.pid).File(set.number).Ready() // afterwards, so that it has any edge that the polls have seen
		if err := cmp.Or(err, unread, view.err); err != nil {
			return nil, err
		}
		s := toldSet{set.process.ownID, set.number, map[uint32][]int{}}
		for _, p := range polls {
			if events := uint32(p.Revents); events != 0 && !ready[int(p.Fd)] {
				s.Told[events] = append(s.Told[events], int(p.Fd))
			}
		}
		if len(s.Told) > 0 {
			all = append(all, s)
		}
	}
	return all, nil
}

// edgeTriggered keeps each process's descriptors in open, since a tree's own lists lack the connections that CRIU was not shown.
func edgeTriggered(set descriptor, open map[int][]descriptor) (members []descriptor, err error) {
	_, watches, err := set.readWatches()
	if watches = slices.DeleteFunc(watches, func(w watch) bool { return !w.firesOnce() }); err != nil || len(watches) == 0 || !canReopen(set.pid, 0) {
		return nil, err
	}
	if open[set.pid] == nil {
		open[set.pid], err = listDescriptors(set.pid, *set.process)
	}
	for _, w := range watches {
		member, found := findDescriptor(open[set.pid], int(w.number))
		if !trace.Supported || !found || member.name == epollName || !set.watches(member, w.inode) {
			return nil, err
		} else if w.events&unix.EPOLLONESHOT == 0 && (member.isSocket() || member.isPipe() || member.name == eventfdName) {
			members = append(members, member)
		}
	}
	return members, err
}

// collect takes all of a restored set's events, and renews the watches that had any other than those which were told.
func (s toldSet) collect(pid int) error {
	set := descriptor{pid: pid, number: s.FD}
	_, watches, err := set.readWatches()
	if err != nil {
		return err
	}
	events, err := set.takeEvents(len(watches))
	taken, told := map[uint64]uint32{}, map[uint64]uint32{} // by their data, and by their descriptors
	for _, e := range events {
		taken[uint64(uint32(e.Fd))|uint64(e.Pad)<<32] |= e.Events
	}
	for events, members := range s.Told {
		for _, number := range members {
			told[uint64(number)] = events
		}
	}
	var calls []trace.Call
	for _, w := range watches {
		if w.firesOnce() && !w.isSpent() && taken[w.data]&^told[w.number] != 0 {
			calls = append(calls, w.renewal(s.FD)...)
		}
	}
	if err != nil || calls == nil {
		return err
	}
	return trace.Batch(pid, calls)
}

// firesOnce reports whether a wait takes its event away.
func (w watch) firesOnce() bool { return w.events&(unix.EPOLLET|unix.EPOLLONESHOT) != 0 }

// renewal returns the calls that give it that back.
func (w watch) renewal(set int) []trace.Call {
	return []trace.Call{w.call(uint64(set), unix.EPOLL_CTL_DEL), w.call(uint64(set), unix.EPOLL_CTL_ADD)}
}

func (d descriptor) takeEvents(most int) ([]unix.EpollEvent, error) {
	events := make([]unix.EpollEvent, most)
	err := d.borrow(func(fd int) error {
		n, err := unix.EpollWait(fd, events, 0)
		events = events[:max(n, 0)]
		return os.NewSyscallError("epoll_wait", err)
	})
	calls, unread := d.pollSignals()
	if err := cmp.Or(err, unread); err != nil || calls == nil {
		return events, err
	}
	return events, trace.Batch(d.pid, calls)
}

// pollSignals returns the calls with which a process polls a set's signalfds again. One is ready only for the process that
// has the signal, so another's wait takes it off the ready list, in a nested set too.
func (d descriptor) pollSignals() (calls []trace.Call, err error) {
	_, watches, err := d.readWatches()
	for _, w := range watches {
		member := descriptor{pid: d.pid, number: int(w.number)}
		member.name, _ = os.Readlink(member.link()) // a watch can outlast its number
		if member.name != epollName && member.name != "anon_inode:[signalfd]" || w.isSpent() || !d.watches(member, w.inode) {
			continue
		} else if member.name == epollName {
			nested, unread := member.pollSignals()
			calls, err = append(calls, nested...), cmp.Or(err, unread)
		} else {
			calls = append(calls, w.renewal(d.number)...)
		}
	}
	return calls, err
}

// readSignalSets returns each shared epoll set that a process has added a signalfd to, as that process has it. CRIU has any one
// holder add the watches, and a signalfd's then hears only that holder's signals.
func readSignalSets(tree Tree, view *hiddenView) (all []heldFD, err error) {
	for _, p := range tree.still {
		woken, err := view.of(p.pid).SignalSets()
		if err != nil {
			return nil, err
		}
		for _, d := range p.descriptors {
			if d.name == epollName && slices.Contains(woken, view.of(d.pid).File(d.number).Address()) && hasTwin(tree, d) {
				all = append(all, heldFD{Process: d.process.ownID, FD: d.number})
			}
		}
	}
	return all, view.err
}

// renewSignalSets has those processes add the watches again. If several have added to one set, the last hears.
func renewSignalSets(ids map[int]int, all []heldFD) error {
	for _, h := range all {
		set := h.in(ids)
		calls, err := set.pollSignals()
		if err == nil && calls != nil {
			err = trace.Batch(set.pid, calls)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
