package criu

import (
	"bytes"
	"errors"
	"os"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/packed"
)

const epollName = "anon_inode:[eventpoll]"

// What kcmp can compare.
const compareFiles, compareMemory, compareWatched = 0, 1, 7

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

// hasTwin reports whether another descriptor may have the same open file.
func hasTwin(tree Tree, d descriptor) bool {
	for _, p := range tree.still {
		for _, other := range p.descriptors {
			if other.name != d.name || other == d {
				continue
			}
			if order, _, failure := unix.Syscall6(unix.SYS_KCMP, uintptr(d.pid), uintptr(other.pid), compareFiles, uintptr(d.number), uintptr(other.number), 0); order == 0 || failure != 0 {
				return true
			}
		}
	}
	return false
}

func readSet(p process, set descriptor) (epollSet, error) {
	info, err := os.ReadFile(procPath(p.pid, "fdinfo/"+strconv.Itoa(set.number)))
	if err != nil {
		return nil, err
	}
	record, err := set.appendHead(nil, setKind, info)
	if err != nil {
		return nil, errUnusual
	}
	count := bytes.Count(info, []byte("\ntfd:"))
	record, seen := packed.AppendUints(record, uint64(count)), make(map[uint64]bool, count)
	for line := range strings.Lines(string(info)) {
		if !strings.HasPrefix(line, "tfd:") {
			continue
		}
		field := func(name string, base int) uint64 {
			_, text, _ := strings.Cut(line, name)
			text, _, _ = strings.Cut(strings.TrimLeft(text, " "), " ")
			value, failure := strconv.ParseUint(text, base, 64)
			err = errors.Join(err, failure)
			return value
		}
		number := field("tfd:", 10)
		member, open := findDescriptor(p.descriptors, int(number))
		if !open || seen[number] || member.name == epollName || !set.watches(member, field(" ino:", 16)) {
			return nil, errUnusual
		}
		record, seen[number] = packed.AppendUints(record, number, field("events:", 16), field("data:", 16)), true
	}
	return record, err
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
