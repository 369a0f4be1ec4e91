// Package rings has what both engines need to carry an io_uring whose requests each give one result. Once all have, a stopped
// process's ring is just two counters and its memory.
package rings

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
	"perch.example/perch/internal/linux/hidden"
	"perch.example/perch/internal/move/part/precopy"
)

const (
	// These are IORING_SETUP_NO_SQARRAY, IORING_OFF_SQES and the size of a struct io_uring_sqe.
	noRequestArray, requestsAt, requestSize = 1 << 16, 0x10000000, 64
	// MapWindow is DEFAULT_MAP_WINDOW, below which Linux chooses addresses.
	MapWindow = 1<<47 - 4<<10
)

// IsPlain reports whether a ring has been set up as libuv's is.
func IsPlain(r hidden.Ring) bool { return r.Flags&^noRequestArray == 0 && !r.Registered }

// A Setup is a struct io_uring_params.
type Setup struct {
	Entries, CompletionEntries, Flags uint32
	_                                 [7]uint32
	// These have the places of each queue's parts in the ring's memory. Its head and its tail come first.
	Submissions, Completions [10]uint32
}

// Complete fills in what this kernel chooses for some entries and flags.
func (s *Setup) Complete() error {
	return spare.Thread(func() error { // since a ring's end interrupts each thread that has used it
		fd, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, uintptr(s.Entries), uintptr(unsafe.Pointer(s)), 0)
		if errno != 0 {
			return os.NewSyscallError("io_uring_setup", errno)
		}
		return unix.Close(int(fd))
	})
}

func withMemory(fd int, offset, size uint64, f func([]byte) error) error {
	memory, err := unix.Mmap(fd, int64(offset), int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return os.NewSyscallError("mmap", err)
	}
	return errors.Join(f(memory), unix.Munmap(memory))
}

// Count brings a new ring's counters from one number to another, since a thread may have the old ring's in a register. Only
// requests move them, and one that is all zeros does nothing. So it must come before Fill.
func (s *Setup) Count(fd int, from, to uint32) error {
	if from == to {
		return nil
	}
	return spare.Thread(func() error {
		return withMemory(fd, 0, uint64(os.Getpagesize()), func(header []byte) error { return s.count(fd, header, from, to) })
	})
}

func (s *Setup) count(fd int, header []byte, done, wanted uint32) error {
	const head, tail = 0, 1
	for done != wanted {
		batch := min(wanted-done, s.Entries)
		binary.NativeEndian.PutUint32(header[s.Submissions[tail]:], done+batch)
		taken, _, errno := unix.Syscall6(unix.SYS_IO_URING_ENTER, uintptr(fd), uintptr(batch), 0, 0, 0, 0)
		if errno != 0 || taken == 0 {
			return os.NewSyscallError("io_uring_enter", cmp.Or(errno, unix.EAGAIN))
		}
		done += uint32(taken)
		binary.NativeEndian.PutUint32(header[s.Completions[head]:], done)
	}
	if binary.NativeEndian.Uint32(header[s.Completions[tail]:]) != wanted {
		return errors.New("its requests have not all ended")
	}
	return nil
}

// An Area is one of a ring's mappings.
type Area struct {
	precopy.Span
	Offset uint64
	Data   []byte // which ends with the ring
}

// Read copies the area as far as it has pages. Linux lets one be longer than its ring, and answers a read of the rest with SIGBUS.
func (a *Area) Read(fd int) error {
	return withMemory(fd, a.Offset, a.Size(), func(memory []byte) error {
		defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
		defer func() { _ = recover() }() // only that fault can panic here
		for page := range slices.Chunk(memory, os.Getpagesize()) {
			a.Data = append(a.Data, bytes.Clone(page)...)
		}
		return nil
	})
}

// These are lists of IORING_OP_ codes, each of which gives one result.
var (
	// BriefRequests end within the call that makes them. They are NOP and EPOLL_CTL.
	BriefRequests = []byte{0, 29}
	// FileRequests add READV, WRITEV, FSYNC, READ and WRITE, for which the kernel may start threads.
	FileRequests = append([]byte{1, 2, 3, 22, 23}, BriefRequests...)
)

// HasOtherRequests reports whether the ring still shows a request that is not in a list.
func (a *Area) HasOtherRequests(known []byte) bool {
	for at := 0; a.Offset == requestsAt && at < len(a.Data); at += requestSize {
		if !slices.Contains(known, a.Data[at]) {
			return true
		}
	}
	return false
}

// Fill gives a new ring the old one's memory.
func Fill(fd int, areas []Area) error {
	for _, a := range areas {
		err := withMemory(fd, a.Offset, a.Size(), func(memory []byte) error {
			copy(memory, a.Data)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// FreeRoom returns all in which Linux might place a process's next mapping. It chooses a ring's address itself, so all other
// room must be reserved while one is mapped.
func FreeRoom(pid int) (gaps []precopy.Span, _ error) {
	const page = 4 << 10
	setting, unread := os.ReadFile("/proc/sys/vm/mmap_min_addr")
	maps, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	if err := cmp.Or(unread, err); err != nil {
		return nil, err
	}
	lowest, err := strconv.ParseUint(string(bytes.TrimSpace(setting)), 10, 64)
	end := max(page, (lowest+page-1)/page*page)
	upTo := func(start uint64) {
		if start = min(start, MapWindow); start > end {
			gaps = append(gaps, precopy.Span{Start: end, End: start})
		}
	}
	for line := range bytes.Lines(maps) {
		first, rest, _ := bytes.Cut(line, []byte("-"))
		last, _, _ := bytes.Cut(rest, []byte(" "))
		start, badStart := strconv.ParseUint(string(first), 16, 64)
		stop, badStop := strconv.ParseUint(string(last), 16, 64)
		err = cmp.Or(err, badStart, badStop)
		upTo(start)
		end = max(end, stop)
	}
	upTo(MapWindow)
	return gaps, err
}
