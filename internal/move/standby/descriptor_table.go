//go:build amd64

package standby

import (
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

// A descriptorTable foresees the standby's descriptors, so that one list of calls can make them all. The standard streams
// are open until they are replaced.
type descriptorTable struct {
	stub *stub
	// isOpen has a place for each descriptor, and none below firstFree is free.
	isOpen    []bool
	firstFree int
	// coming are the descriptors that are being made, and twins those that have been made with an earlier one.
	coming []descriptor
	twins  map[int]bool
	pipes  pipeIndex
}

func newDescriptorTable(s *stub) *descriptorTable {
	table := &descriptorTable{stub: s, twins: map[int]bool{}}
	for fd := range streamCount {
		table.mark(fd, true)
	}
	return table
}

// expect announces the descriptors that add will be given, in rising order.
func (table *descriptorTable) expect(coming []descriptor) { table.coming, table.pipes = coming, nil }

func (table *descriptorTable) has(fd int) bool { return fd < len(table.isOpen) && table.isOpen[fd] }

func (table *descriptorTable) mark(fd int, isOpen bool) {
	if lacking := fd + 1 - len(table.isOpen); lacking > 0 {
		table.isOpen = append(table.isOpen, make([]bool, lacking)...)
	}
	table.isOpen[fd] = isOpen
	table.firstFree = min(table.firstFree, fd)
	for table.has(table.firstFree) {
		table.firstFree++
	}
}

// lowest returns the descriptor that the nth call from now will give, counting from zero.
func (table *descriptorTable) lowest(n int) int {
	fd := table.firstFree
	for n > 0 {
		fd++
		if !table.has(fd) {
			n--
		}
	}
	return fd
}

// create adds a call that opens one file.
func (table *descriptorTable) create(number uint64, args ...uint64) int {
	table.stub.expect(table.lowest(0), number, args...)
	return table.lowest(0)
}

// reopen adds a call that makes another open file of a descriptor's inode. O_NONBLOCK keeps that from waiting.
func (table *descriptorTable) reopen(fd int, flags uint64) int {
	path := table.stub.place(fmt.Appendf(nil, "/proc/self/fd/%d", fd))
	return table.create(unix.SYS_OPEN, path, flags&^unix.O_NOFOLLOW|unix.O_NONBLOCK)
}

// noTwin is for createPair.
const noTwin = -1

// createPair adds a call that opens two files, and whose last argument is for them. It returns the first or the second.
// The other becomes the descriptor twin, which is still to come and whose open is then not called, or else it is closed.
func (table *descriptorTable) createPair(keep, twin int, number uint64, args ...uint64) int {
	table.stub.add(number, append(slices.Clip(args), table.stub.placeWords(0))...)
	return table.keepPair(table.lowest(keep), table.lowest(1-keep), twin)
}

// keepPair is the rest of createPair, for the two files that the last calls have opened.
func (table *descriptorTable) keepPair(kept, other, twin int) int {
	spare := table.lowest(2)
	if twin == noTwin {
		table.stub.add(unix.SYS_CLOSE, uint64(other))
		return kept
	}
	if kept == twin {
		table.move(kept, spare)
		kept = spare
	}
	table.move(other, twin)
	table.mark(twin, true)
	table.twins[twin] = true
	return kept
}

func (table *descriptorTable) move(from, to int) {
	if from != to {
		table.stub.add(unix.SYS_DUP3, uint64(from), uint64(to), 0)
		table.stub.add(unix.SYS_CLOSE, uint64(from))
	}
}

// add adds the calls that make a descriptor.
func (table *descriptorTable) add(d *descriptor) {
	s, fd := table.stub, uint64(d.FD)
	switch {
	case d.File == nil:
		s.add(unix.SYS_DUP3, uint64(d.Original), fd, 0)
	case !table.twins[d.FD]:
		table.move(d.File.open(table, d), d.FD)
	}
	table.mark(d.FD, true)
	if d.File != nil && d.Flags&unix.O_PATH == 0 {
		s.add(unix.SYS_FCNTL, fd, unix.F_SETFL, d.Flags)
	}
	if d.Owner != [2]uint64{} {
		s.add(unix.SYS_FCHOWN, fd, d.Owner[0], d.Owner[1])
	}
	if d.CloseOnExec {
		s.add(unix.SYS_FCNTL, fd, unix.F_SETFD, unix.FD_CLOEXEC)
	}
}
