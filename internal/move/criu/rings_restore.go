package criu

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/internal/move/part/precopy"
)

// These are IORING_SETUP_NO_SQARRAY, IORING_OFF_SQES and the size of a struct io_uring_sqe.
const noRequestArray, requestsAt, requestSize = 1 << 16, 0x10000000, 64

// A ringSetup is a struct io_uring_params.
type ringSetup struct {
	Entries, CompletionEntries, Flags uint32
	_                                 [7]uint32
	// These have the places of each queue's parts in the ring's memory. Its head and its tail come first.
	Submissions, Completions [10]uint32
}

// complete fills in what this kernel chooses for some entries and flags.
func (s *ringSetup) complete() error {
	return spare.Thread(func() error { // since a ring's end interrupts each thread that has used it
		fd, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, uintptr(s.Entries), uintptr(unsafe.Pointer(s)), 0)
		if errno != 0 {
			return os.NewSyscallError("io_uring_setup", errno)
		}
		return unix.Close(int(fd))
	})
}

func withRingMemory(fd int, offset, size uint64, f func([]byte) error) error {
	memory, err := unix.Mmap(fd, int64(offset), int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return os.NewSyscallError("mmap", err)
	}
	return errors.Join(f(memory), unix.Munmap(memory))
}

// remakeRings gives restored processes those that they lack.
func remakeRings(ids map[int]int, all []ring) error {
	byProcess := map[int][]ring{}
	for _, r := range all {
		pid := ids[r.Process]
		if err := trace.Visit(pid, r.open); err != nil {
			return err
		} else if err := spare.Thread(func() error { return borrow(pid, r.FD, r.fill) }); err != nil {
			return err
		}
		byProcess[pid] = append(byProcess[pid], r)
	}
	for pid, rings := range byProcess {
		if err := trace.Visit(pid, func(g trace.Guest) error { return mapRings(g, pid, rings) }); err != nil {
			return err
		}
	}
	return nil
}

func (r ring) open(g trace.Guest) error {
	setup, fd := ringSetup{Flags: r.Setup.Flags}, uint64(r.FD)
	made, err := g.CallWith(&setup, unix.SYS_IO_URING_SETUP, uint64(r.Setup.Entries), trace.Data)
	if err == nil && setup != r.Setup {
		return errors.New("this kernel lays it out in another way")
	}
	call := func(number uint64, args ...uint64) {
		if err == nil {
			_, err = g.Call(number, args...)
		}
	}
	if made != fd {
		call(unix.SYS_DUP3, made, fd, unix.O_CLOEXEC)
		call(unix.SYS_CLOSE, made)
	}
	if r.Flags&unix.O_CLOEXEC == 0 {
		call(unix.SYS_FCNTL, fd, unix.F_SETFD, 0)
	}
	call(unix.SYS_FCNTL, fd, unix.F_SETFL, r.Flags)
	return err
}

// mapRings puts their areas where they were. Linux chooses a ring's address itself, so all other room is reserved meanwhile.
func mapRings(g trace.Guest, pid int, all []ring) error {
	for _, r := range all {
		for _, a := range r.Areas {
			if err := reserve(g, a.Span); err != nil {
				return err
			}
		}
	}
	gaps, err := freeRoom(pid)
	if err != nil {
		return err
	}
	for _, gap := range gaps {
		if err := reserve(g, gap); err != nil {
			return err
		}
	}
	for _, r := range all {
		for _, a := range r.Areas {
			if err := unmap(g, a.Span); err != nil {
				return err
			}
			at, err := g.Call(unix.SYS_MMAP, 0, a.Size(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED, uint64(r.FD), a.Offset)
			if err != nil {
				return err
			}
			if at != a.Start {
				return errors.New("its memory would have another address")
			}
		}
	}
	for _, gap := range gaps {
		if err := unmap(g, gap); err != nil {
			return err
		}
	}
	return nil
}

// freeRoom returns all in which Linux might place a process's next mapping.
func freeRoom(pid int) (gaps []precopy.Span, _ error) {
	const page = 4 << 10
	lowest, unread := readNumber("/proc/sys/vm/mmap_min_addr")
	maps, err := readProc(procPath(pid, "maps"))
	end := max(page, (uint64(lowest)+page-1)/page*page)
	upTo := func(start uint64) {
		if start = min(start, mapWindow); start > end {
			gaps = append(gaps, precopy.Span{Start: end, End: start})
		}
	}
	for line := range bytes.Lines(maps) {
		at, _ := areaIn(line)
		upTo(at.Start)
		end = max(end, at.End)
	}
	upTo(mapWindow)
	return gaps, cmp.Or(unread, err)
}

func reserve(g trace.Guest, at precopy.Span) error {
	_, err := g.Call(unix.SYS_MMAP, at.Start, at.Size(), unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_FIXED_NOREPLACE)
	return err
}

func unmap(g trace.Guest, at precopy.Span) error {
	_, err := g.Call(unix.SYS_MUNMAP, at.Start, at.Size())
	return err
}

func (r ring) fill(fd int) error {
	if err := withRingMemory(fd, 0, uint64(os.Getpagesize()), func(header []byte) error { return r.count(fd, header) }); err != nil {
		return err
	}
	for _, a := range r.Areas {
		if err := withRingMemory(fd, a.Offset, a.Size(), func(memory []byte) error {
			copy(memory, a.Data)
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// count brings a new ring's counters to the old one's, which a thread may have in a register. Only requests move them, and
// one that is all zeros does nothing.
func (r ring) count(fd int, header []byte) error {
	const head, tail = 0, 1
	for done := uint32(0); done < r.Requests; {
		batch := min(r.Requests-done, r.Setup.Entries)
		binary.NativeEndian.PutUint32(header[r.Setup.Submissions[tail]:], done+batch)
		taken, _, errno := unix.Syscall6(unix.SYS_IO_URING_ENTER, uintptr(fd), uintptr(batch), 0, 0, 0, 0)
		if errno != 0 || taken == 0 {
			return os.NewSyscallError("io_uring_enter", cmp.Or(errno, unix.EAGAIN))
		}
		done += uint32(taken)
		binary.NativeEndian.PutUint32(header[r.Setup.Completions[head]:], done)
	}
	if binary.NativeEndian.Uint32(header[r.Setup.Completions[tail]:]) != r.Requests {
		return errors.New("its requests have not all ended")
	}
	return nil
}
