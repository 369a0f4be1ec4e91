package precopy

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/internal/move/priority"
)

// A userfault is a userfaultfd whose protection the kernel lifts by itself, at a page's first write.
//
// It hears of each mremap, which waits for that. Otherwise the kernel would unregister the area, and perhaps a neighbour,
// and leave their pages marked as protected and yet writable.
type userfault struct {
	*os.File

	mu    sync.Mutex // held from the reading of an event until it is noted
	moved []Span
}

const userfaultFlags = unix.O_CLOEXEC | 1 // UFFD_USER_MODE_ONLY, which needs no privilege and still shows the kernel's writes

// openUserfault returns one for a process, which only that can open.
func openUserfault(pid int) (*userfault, error) {
	lower := priority.RaiseIfLate(pid)
	file, err := trace.OpenIn(pid, unix.SYS_USERFAULTFD, userfaultFlags)
	lower()
	u := &userfault{File: file}
	if err == nil {
		err = u.begin()
	}
	if err == nil {
		err = u.listen()
	}
	return u, err
}

// openOwnUserfault returns one for trials on the caller's own memory.
func openOwnUserfault() (*userfault, error) {
	fd, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, userfaultFlags, 0, 0)
	if errno != 0 {
		return nil, errno
	}
	u := &userfault{File: os.NewFile(fd, "userfaultfd")}
	if err := u.begin(); err != nil {
		return nil, errors.Join(err, u.Close())
	}
	return u, nil
}

var checkTracking = sync.OnceValue(func() error {
	u, err := openOwnUserfault()
	if err == nil {
		err = u.Close()
	}
	if err != nil {
		return fmt.Errorf("copying ahead needs Linux 6.7, with userfaultfd: %w", err)
	}
	return nil
})

func (u *userfault) call(request uintptr, words ...uint64) error {
	_, err := ioctl(u.File, request, &words[0])
	return err
}

func (u *userfault) begin() error {
	const api, version, remaps, unpopulated, asynchronous = 0xc018aa3f, 0xaa, 1 << 2, 1 << 13, 1 << 15
	return u.call(api, version, remaps|unpopulated|asynchronous, 0)
}

// listen reads events until Close. The descriptor cannot be polled before begin.
func (u *userfault) listen() error {
	fd, err := unix.FcntlInt(u.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("fcntl", err)
	}
	err = errors.Join(u.Close(), unix.SetNonblock(fd, true))
	u.File = os.NewFile(uintptr(fd), "userfaultfd")
	raw, rawErr := u.SyscallConn()
	if err := errors.Join(err, rawErr, u.SetDeadline(time.Time{})); err != nil { // which fails unless the runtime polls it
		return err
	}
	go func() { _ = raw.Read(u.hear) }()
	return nil
}

// hear notes the events that wait.
func (u *userfault) hear(fd uintptr) (done bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for {
		var event [1]struct{ _, _, to, size uint64 }
		if _, err := unix.Read(int(fd), bytesOf(event[:])); err != nil {
			return false
		}
		if u.moved = append(u.moved, Span{event[0].to, event[0].to + event[0].size}); len(u.moved)%4096 == 0 {
			u.moved = setOf(u.moved...)
		}
	}
}

// takeMoved returns where pages have arrived since the last call, with marks that were made elsewhere.
func (u *userfault) takeMoved() set {
	u.mu.Lock()
	defer u.mu.Unlock()
	moved := setOf(u.moved...)
	u.moved = nil
	return moved
}

// A Listed is an area as it was a moment ago. Flags are the kernel's, and IsKernels is true of the vDSO and its like.
type Listed struct {
	Span
	Flags     uint64
	IsKernels bool
}

// registerNew follows the areas that are not yet. Any may have grown since it was listed, and one that is registered in
// part is cut in two, which fails its mremap. So each call covers all that lies between two areas that cannot be registered,
// even shared ones, whose writes are of no interest. If one of those two has grown, the call fails before it cuts anything.
func (u *userfault) registerNew(areas []Listed) {
	const lowest, highest = 64 << 10, 1<<47 - page
	start, due := uint64(lowest), false
	for _, a := range append(slices.Clip(areas), Listed{Span: Span{highest, highest}, IsKernels: true}) {
		if flags := areaFlags(a.Flags); flags&mayBeWritten != 0 && flags&unregistrable == 0 && !a.IsKernels {
			due = due || flags&registered == 0
			continue
		}
		if due {
			_ = u.register(Span{start, a.Start}) // or such an area has come since, and the next round goes round it
		}
		start, due = a.End, false
	}
}

func (u *userfault) register(s Span) error {
	const register, forWrites = 0xc020aa00, 2
	return u.call(register, s.Start, s.Size(), forWrites, 0)
}

func (u *userfault) unprotect(s Span) error {
	const writeProtect = 0xc018aa06
	return u.call(writeProtect, s.Start, s.Size(), 0)
}
