package criu

import (
	"cmp"
	"errors"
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
	flags, unread := descriptorFlags(info)
	*all = append(*all, heldFD{d.process.ownID, d.number, flags})
	return cmp.Or(err, unread)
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
func (all holders) give(ids map[int]int, ours int) (err error) {
	for _, h := range all {
		err = cmp.Or(err, unix.SetNonblock(ours, h.Flags&unix.O_NONBLOCK != 0), trace.Visit(ids[h.Process], func(g trace.Guest) error {
			return lend(g, ours, func(theirs uint64) error {
				_, err := g.Call(unix.SYS_DUP3, theirs, uint64(h.FD), h.Flags&unix.O_CLOEXEC)
				return err
			})
		}))
	}
	return err
}

// keepWatched runs replace, and adds the new files to the epoll sets that had the old ones.
func (all holders) keepWatched(tree Tree, ids map[int]int, replace func() error) error {
	if len(all) == 0 {
		return nil
	}
	watches, err := allWatches(tree)
	lacking := 0
	for set, members := range watches {
		lacking += len(members)
		watches[set] = slices.DeleteFunc(members, func(w watch) bool {
			held := func(h heldFD) bool { return ids[h.Process] == set.pid && h.FD == int(w.number) }
			return !slices.ContainsFunc(all, held) || !set.watches(descriptor{number: int(w.number)}, 0)
		})
	}
	if err == nil {
		err = replace()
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
