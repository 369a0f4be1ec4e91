package criu

import (
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/trace"
)

// holders are the descriptors of an open file that CRIU restores wrongly, and that is therefore replaced.
type holders []heldFD

type heldFD struct {
	Process, FD int
	// Flags has O_NONBLOCK and O_CLOEXEC.
	Flags uint64
}

func (h heldFD) in(ids map[int]int) descriptor { return descriptor{pid: ids[h.Process], number: h.FD} }

func (all *holders) add(d descriptor) error {
	info, err := d.info()
	if err != nil {
		return err
	}
	flags, err := descriptorFlags(info)
	*all = append(*all, heldFD{d.process.ownID, d.number, flags})
	return err
}

// openings sorts descriptors by their open files.
type openings struct {
	firsts []descriptor
	all    []holders
}

func (o *openings) add(d descriptor) error {
	at := slices.IndexFunc(o.firsts, d.isTwin)
	if at < 0 {
		at, o.firsts, o.all = len(o.all), append(o.firsts, d), append(o.all, nil)
	}
	return o.all[at].add(d)
}

// give puts one of the caller's open files in their place.
func (all holders) give(ids map[int]int, ours int) error {
	return giveAll(ids, []replacement{{all, ours}})
}

// A replacement is one of the caller's open files, and the descriptors that are to have it.
type replacement struct {
	holders holders
	ours    int
}

// giveAll visits each process once, since a visit costs as much as some hundred calls.
func giveAll(ids map[int]int, all []replacement) error {
	files, places := map[int][]int{}, map[int]holders{} // by process
	for _, r := range all {
		for _, h := range r.holders {
			if err := unix.SetNonblock(r.ours, h.Flags&unix.O_NONBLOCK != 0); err != nil {
				return os.NewSyscallError("fcntl", err)
			}
			files[h.Process] = append(files[h.Process], r.ours)
			places[h.Process] = append(places[h.Process], h)
		}
	}
	for process, held := range places {
		err := trace.VisitCopy(ids[process], func(c trace.Copy) error {
			return lendAll(c, files[process], nil, func(i int, theirs uint64) trace.Call {
				return trace.NewCall(unix.SYS_DUP3, theirs, uint64(held[i].FD), held[i].Flags&unix.O_CLOEXEC)
			})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// lendAll has a process make one call with a copy of each of some descriptors, in order. data is as for CallAll.
func lendAll(to trace.Copy, ours []int, data any, call func(i int, theirs uint64) trace.Call) error {
	for done := 0; done < len(ours); {
		theirs, err := to.ReceiveAll(ours[done:])
		if err != nil {
			return err
		}
		var calls []trace.Call
		for i, fd := range theirs {
			calls = append(calls, call(done+i, fd), trace.NewCall(unix.SYS_CLOSE, fd))
		}
		if err := to.CallAll(data, calls); err != nil {
			return err
		}
		done += len(theirs)
	}
	return nil
}

// keepWatched runs replace, and adds the new files to the epoll sets that had the old ones.
func (all holders) keepWatched(tree Tree, ids map[int]int, replace func() error) error {
	if len(all) == 0 {
		return nil
	}
	before, err := allWatches(tree)
	if err != nil {
		return err
	}
	held := map[descriptor]bool{}
	for _, h := range all {
		held[h.in(ids)] = true
	}
	lacking := 0
	for set, members := range before {
		lacking += len(members)
		before[set] = slices.DeleteFunc(members, func(w watch) bool {
			return !held[descriptor{pid: set.pid, number: int(w.number)}] || !set.has(w)
		})
	}
	if err := replace(); err != nil {
		return err
	}
	for set, members := range before {
		var calls []trace.Call
		for _, w := range members {
			if !set.has(w) { // Or another descriptor of the set has served.
				calls = append(calls, w.call(uint64(set.number), unix.EPOLL_CTL_ADD))
			}
		}
		if len(calls) == 0 {
			continue
		}
		if err := trace.Batch(set.pid, calls); err != nil {
			return err
		}
	}
	after, err := allWatches(tree)
	if err != nil {
		return err
	}
	for _, members := range after {
		lacking -= len(members)
	}
	if lacking != 0 {
		return errors.New("an epoll set watches it by a descriptor that has been closed")
	}
	return nil
}

// has reports whether an epoll set watches the file that its process now has under a watch's number.
func (d descriptor) has(w watch) bool { return d.watches(descriptor{number: int(w.number)}, 0) }

func allWatches(tree Tree) (map[descriptor][]watch, error) {
	all := map[descriptor][]watch{}
	return all, eachDescriptor(tree, func(d descriptor) (err error) {
		if d.name == epollName {
			_, all[d], err = d.readWatches()
		}
		return err
	})
}
