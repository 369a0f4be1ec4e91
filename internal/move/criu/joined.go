package criu

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/internal/move/part/precopy"
)

// A mapping shares the open file of the descriptor that it was made from. So an flock or an OFD lock that is taken through
// that descriptor, at any time, lasts for as long as the mapping does. CRIU opens each mapping's file anew, and this file
// joins the two again.

// A joinedMapping is a run of addresses that map the open file of a descriptor.
type joinedMapping struct {
	precopy.Span
	To fileHolder
}

// A fileHolder is a descriptor of the process that has an id in the tree's own PID namespace.
type fileHolder struct{ Process, FD int }

// holders returns the least of the tree's descriptors for each open file with a path, so that both copies name the same.
// The key is the kernel's address of the file.
func (v *hiddenView) holders() (map[uint64]fileHolder, error) {
	v.holdersOnce.Do(func() {
		v.holderOf = map[uint64]fileHolder{}
		v.holdersErr = eachDescriptor(v.tree, func(d descriptor) error {
			if !strings.HasPrefix(d.name, "/") || d.name == "/dev/zero" { // A mapping of that is anonymous memory.
				return nil
			}
			address, holder := v.of(d.pid).File(d.number).Address(), fileHolder{d.process.ownID, d.number}
			had, isKnown := v.holderOf[address]
			if address != 0 && (!isKnown || holder.Process < had.Process || holder.Process == had.Process && holder.FD < had.FD) {
				v.holderOf[address] = holder
			}
			return nil
		})
	})
	return v.holderOf, v.holdersErr
}

// readJoinedMappings merges neighbours, since the copy's areas need not end where the source's do.
func readJoinedMappings(s subject) (all []joinedMapping, _ error) {
	mappings, err := s.mappings()
	if err != nil {
		return nil, err
	}
	holders, err := s.view.holders()
	if err != nil {
		return nil, err
	}
	childrenOfRoot := sync.OnceValues(func() ([]int, error) { return childrenOf(s.view.tree.Root) })
	room := uint64(mostUnshared)
	for _, m := range mappings {
		holder, isJoined := holders[m.File]
		if !isJoined {
			continue
		}
		children, err := childrenOfRoot()
		if err != nil {
			return nil, err
		}
		if len(children) > 0 && !m.Shared && m.HasOwnPages {
			isWorth, err := s.isWorthJoining(m, &room)
			if err != nil {
				return nil, err
			}
			if !isWorth {
				continue
			}
		}
		if last := len(all) - 1; last >= 0 && all[last].To == holder && all[last].End == m.Start {
			all[last].End = m.End
			continue
		}
		all = append(all, joinedMapping{m.Span, holder})
	}
	return all, nil
}

// mostUnshared is the bytes by which a family may grow, so that its mappings keep locks that have yet to be taken.
const mostUnshared = 1 << 20

// isWorthJoining is for a family's private mapping that has been written. Each process would get its own copy of the written pages
// that they share, so those must be few, unless a lock is held. It takes them from room.
// A copy that has been joined shares none, and so gives the same answer.
func (s subject) isWorthJoining(m precopy.Mapping, room *uint64) (bool, error) {
	locks, err := s.hidden().FileAt(m.File).Locks()
	if err != nil || locks != nil || s.view.tree.targetOf07 {
		return locks != nil, err
	}
	shared, err := countShared(s.pid, m.Span)
	growth := shared * uint64(len(s.view.tree.still))
	if err != nil || growth > *room {
		return false, err
	}
	*room -= growth
	return true, nil
}

// countShared returns the bytes of a private mapping's written pages that another process has too.
func countShared(pid int, span precopy.Span) (shared uint64, _ error) {
	const entrySize, present, exclusive = 8, 1 << 63, 1 << 56
	pageSize := uint64(os.Getpagesize())
	pagemap, err := os.Open(procPath(pid, fmt.Sprintf("task/%d/pagemap", pid))) // The dump may have covered the process's own.
	if err != nil {
		return 0, err
	}
	defer func() { _ = pagemap.Close() }()
	written, err := precopy.Filled(pagemap, span)
	for _, run := range written {
		entries := make([]byte, run.Size()/pageSize*entrySize)
		if _, err := pagemap.ReadAt(entries, int64(run.Start/pageSize*entrySize)); err != nil {
			return 0, err
		}
		for entry := range slices.Chunk(entries, entrySize) {
			if binary.NativeEndian.Uint64(entry)&(present|exclusive) == present {
				shared += pageSize
			}
		}
	}
	return shared, err
}

// joinMappings keeps the settings and the contents of the mappings that CRIU has made.
func joinMappings(s subject, all []joinedMapping) error {
	mappings, err := s.mappings()
	if err != nil {
		return err
	}
	ids, err := s.view.tree.ids(false)
	if err != nil {
		return err
	}
	return trace.Visit(s.pid, func(g trace.Guest) error {
		for _, j := range all {
			join := func(fd uint64) error { return j.mapThrough(g, s.pid, mappings, fd) }
			if ids[j.To.Process] == s.pid {
				err = join(uint64(j.To.FD))
			} else {
				err = borrow(ids[j.To.Process], j.To.FD, func(ours int) error { return lend(g, ours, join) })
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func (j joinedMapping) mapThrough(g trace.Guest, pid int, mappings []precopy.Mapping, fd uint64) error {
	for _, m := range mappings {
		if !m.Meets(j.Span) {
			continue
		}
		start := max(m.Start, j.Start)
		m.Offset += start - m.Start
		m.Span = precopy.Span{Start: start, End: min(m.End, j.End)}
		if err := mapOverKeepingPages(g, pid, m, fd); err != nil {
			return err
		}
	}
	return nil
}

// mapOverKeepingPages is mapOver for a mapping that may be private, and have pages that are no longer its file's.
func mapOverKeepingPages(g trace.Guest, pid int, m precopy.Mapping, fd uint64) (err error) {
	if m.Shared || !m.HasOwnPages {
		return mapOver(g, m, fd)
	}
	pagemap, err := os.Open(procPath(pid, "pagemap"))
	if err != nil {
		return err
	}
	written, err := precopy.Filled(pagemap, m.Span)
	if err := errors.Join(err, pagemap.Close()); err != nil {
		return err
	}
	memory, err := os.OpenFile(procPath(pid, "mem"), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, memory.Close()) }()
	contents := make([][]byte, len(written))
	for i, span := range written {
		contents[i] = make([]byte, span.Size())
		if _, err := memory.ReadAt(contents[i], int64(span.Start)); err != nil {
			return err
		}
	}
	writable := m // The source's has been writable too, and the kernel remembers that.
	writable.Protection = unix.PROT_READ | unix.PROT_WRITE
	if err := mapOver(g, writable, fd); err != nil {
		return err
	}
	for i, span := range written {
		if _, err := memory.WriteAt(contents[i], int64(span.Start)); err != nil {
			return err
		}
	}
	_, err = g.Call(unix.SYS_MPROTECT, m.Start, m.Size(), m.Protection)
	return err
}
