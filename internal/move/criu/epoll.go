package criu

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/packed"
	"perch.example/perch/internal/linux/trace"
)

const epollName = "anon_inode:[eventpoll]"

// What kcmp can compare.
const compareFiles, compareWatched = 0, 7

// An epollSet is the record of one among the connections' image.
type epollSet []byte

// readSets returns a process's. It fails with errUnusual unless each has one descriptor, and watches only what the process
// still has under the same numbers, and no other set.
func readSets(tree Tree, p process) (all []epollSet, err error) {
	for _, d := range p.descriptors {
		if d.name != epollName {
			continue
		} else if hasTwin(tree, d) {
			return nil, errUnusual
		}
		set, err := readSet(p, d)
		if err != nil {
			return nil, err
		}
		all = append(all, set)
	}
	return all, nil
}

func hasTwin(tree Tree, d descriptor) bool {
	return slices.ContainsFunc(tree.still, func(p process) bool { return slices.ContainsFunc(p.descriptors, d.isTwin) })
}

// isTwin reports whether another descriptor has the same open file.
func (d descriptor) isTwin(other descriptor) bool {
	return other.name == d.name && other != d && d.compare(other) == 0
}

// compare orders open files. One that has been closed is equal to none. CRIU needs kcmp too.
func (d descriptor) compare(other descriptor) int {
	order, _, _ := unix.Syscall6(unix.SYS_KCMP, uintptr(d.pid), uintptr(other.pid), compareFiles, uintptr(d.number), uintptr(other.number), 0)
	if order == 1 {
		return -1
	}
	return int(min(order, 1))
}

// A watch is a member of a set.
type watch struct{ number, events, data, inode uint64 }

// call packs a struct epoll_event in its 12 bytes.
func (w watch) call(set, operation uint64) trace.Call {
	return trace.NewCall(unix.SYS_EPOLL_CTL, set, operation, w.number, trace.LastTwo, w.events|w.data<<32, w.data>>32)
}

// readWatches returns a set's fdinfo too.
func (d descriptor) readWatches() (info []byte, all []watch, err error) {
	info, err = d.info()
	for line := range strings.Lines(string(info)) {
		field := func(name string, base int) uint64 {
			_, text, _ := strings.Cut(line, name)
			text, _, _ = strings.Cut(strings.TrimLeft(text, " "), " ")
			value, failure := strconv.ParseUint(text, base, 64)
			err = errors.Join(err, failure)
			return value
		}
		if strings.HasPrefix(line, "tfd:") {
			all = append(all, watch{field("tfd:", 10), field("events:", 16), field("data:", 16), field(" ino:", 16)})
		}
	}
	return info, all, err
}

func readSet(p process, set descriptor) (epollSet, error) {
	info, watches, err := set.readWatches()
	if err != nil {
		return nil, err
	}
	record, err := set.appendHead(nil, setKind, info)
	if err != nil {
		return nil, errUnusual
	}
	record, seen := packed.AppendUints(record, uint64(len(watches))), make(map[uint64]bool, len(watches))
	for _, w := range watches {
		member, open := findDescriptor(p.descriptors, int(w.number))
		if !open || seen[w.number] || member.name == epollName || !set.watches(member, w.inode) {
			return nil, errUnusual
		}
		record, seen[w.number] = packed.AppendUints(record, w.number, w.events, w.data), true
	}
	return record, nil
}

// watches reports whether the file that a set has under a descriptor's number is that descriptor's. A socket's inode tells,
// where the kernel would search the whole set.
func (d descriptor) watches(member descriptor, inode uint64) bool {
	if member.isSocket() {
		return member.name == "socket:["+strconv.FormatUint(inode, 10)+"]"
	}
	slot := [3]uint32{uint32(d.number), uint32(member.number)}
	order, _, failure := unix.Syscall6(unix.SYS_KCMP, uintptr(d.pid), uintptr(d.pid), compareWatched, uintptr(member.number), uintptr(unsafe.Pointer(&slot)), 0)
	return order == 0 && failure == 0
}
