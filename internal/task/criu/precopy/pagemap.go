package precopy

import (
	"errors"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/task/criu/trace"
)

func ioctl[T any](f *os.File, request uintptr, arg *T) (int, error) {
	n, _, errno := unix.Syscall(unix.SYS_IOCTL, f.Fd(), request, uintptr(unsafe.Pointer(arg)))
	if errno != 0 {
		return 0, &os.PathError{Op: "ioctl", Path: f.Name(), Err: errno}
	}
	return int(n), nil
}

// A userfault is a userfaultfd whose protection the kernel lifts by itself, at a page's first write.
type userfault struct{ *os.File }

const userfaultFlags = unix.O_CLOEXEC | 1 // UFFD_USER_MODE_ONLY, which needs no privilege and still shows the kernel's writes

// openUserfault returns one for a process, which only that can open.
func openUserfault(pid int) (userfault, error) {
	file, err := trace.OpenIn(pid, unix.SYS_USERFAULTFD, userfaultFlags)
	if err != nil {
		return userfault{}, err
	}
	return userfault{file}, userfault{file}.begin()
}

func checkTracking() error {
	fd, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, userfaultFlags, 0, 0)
	if errno != 0 {
		return errno
	}
	u := userfault{os.NewFile(fd, "userfaultfd")}
	return errors.Join(u.begin(), u.Close())
}

func (u userfault) call(request uintptr, words ...uint64) error {
	_, err := ioctl(u.File, request, &words[0])
	return err
}

func (u userfault) begin() error {
	const api, version, asynchronous, unpopulated = 0xc018aa3f, 0xaa, 1 << 15, 1 << 13
	return u.call(api, version, asynchronous|unpopulated, 0)
}

func (u userfault) register(s Span) error {
	const register, forWrites = 0xc020aa00, 2
	return u.call(register, s.Start, s.Size(), forWrites, 0)
}

func (u userfault) unprotect(s Span) error {
	const writeProtect = 0xc018aa06
	return u.call(writeProtect, s.Start, s.Size(), 0)
}

// A pagemap is a process's file of that name.
type pagemap struct{ *os.File }

// These are PAGEMAP_SCAN's flags.
const protect, onlyRegistered = 1, 2

// These are its categories of pages.
const (
	isRegistered = 1 << 0
	isWritten    = 1 << 1
	isFile       = 1 << 2
	isPresent    = 1 << 3
	isSwapped    = 1 << 4
	isZero       = 1 << 5
	isHuge       = 1 << 6
	isGuard      = 1 << 8
)

type region struct {
	Span
	categories uint64
}

type scanRequest struct {
	size, flags uint64
	Span
	reached                          uint64
	regions                          *region
	room, _                          uint64
	inverted, required, any, reports uint64
}

// guards is isGuard if the kernel knows that category. Guard pages otherwise pass for swapped ones.
var guards = sync.OnceValue(func() uint64 {
	own, err := os.Open("/proc/self/pagemap")
	if err != nil {
		return 0
	}
	defer func() { _ = own.Close() }()
	if _, err := (pagemap{own}).ask(&scanRequest{reports: isGuard}); err != nil {
		return 0
	}
	return isGuard
})

func (m pagemap) ask(r *scanRequest) (int, error) {
	const pagemapScan = 0xc0606610
	r.size = uint64(unsafe.Sizeof(*r))
	return ioctl(m.File, pagemapScan, r)
}

var regionBuffers = sync.Pool{New: func() any { return new([4096]region) }}

// scan visits the pages of a span that hold data. Unless it protects them, it visits guard pages too.
func (m pagemap) scan(s Span, flags uint64, visit func(region)) error {
	empty := uint64(isZero)
	if flags&protect != 0 {
		empty |= guards()
	}
	return m.scanWithout(empty, s, flags, visit)
}

// copied lists the pages of a file's private area that are no longer the file's.
func (m pagemap) copied(s Span) (pages set, err error) {
	err = m.scanWithout(isZero|isFile|guards(), s, 0, func(r region) { pages.add(r.Span) })
	return pages, err
}

func (m pagemap) scanWithout(empty uint64, s Span, flags uint64, visit func(region)) error {
	found := regionBuffers.Get().(*[4096]region)
	defer regionBuffers.Put(found)
	for s.Start < s.End {
		r := scanRequest{
			flags: flags, Span: s, regions: &found[0], room: uint64(len(found)),
			inverted: empty, required: empty, any: isPresent | isSwapped, reports: isRegistered | isWritten | isHuge | guards(),
		}
		n, err := m.ask(&r)
		if err != nil {
			return err
		}
		s.Start = r.reached
		for _, region := range found[:n] {
			visit(region)
			s.Start = max(s.Start, region.End) // some kernels say that they stopped earlier than they did
		}
	}
	return nil
}
