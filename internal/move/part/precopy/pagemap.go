package precopy

import (
	"cmp"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

func ioctl[T any](f *os.File, request uintptr, arg *T) (n int, err error) {
	raw, err := f.SyscallConn()
	if err != nil {
		return 0, err
	}
	closed := raw.Control(func(fd uintptr) {
		result, _, errno := unix.Syscall(unix.SYS_IOCTL, fd, request, uintptr(unsafe.Pointer(arg)))
		if n = int(result); errno != 0 {
			n, err = 0, &os.PathError{Op: "ioctl", Path: f.Name(), Err: errno}
		}
	})
	return n, cmp.Or(closed, err)
}

// A pagemap is a process's file of that name.
type pagemap struct{ *os.File }

// protect is a flag of PAGEMAP_SCAN, with which it passes over areas that are not registered.
const protect = 1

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
	return m.each(scanRequest{
		flags: flags, Span: s, inverted: empty, required: empty, any: isPresent | isSwapped, reports: isRegistered | isWritten | isSwapped | isHuge | guards(),
	}, visit)
}

// each visits all the regions that a request finds.
func (m pagemap) each(r scanRequest, visit func(region)) error {
	found := regionBuffers.Get().(*[4096]region)
	defer regionBuffers.Put(found)
	// The kernel allocates as much room of its own for each call, up to 12 KiB, and most spans are small.
	r.regions, r.room = &found[0], min(uint64(len(found)), r.Size()/page+1)
	for r.Start < r.End {
		n, err := m.ask(&r)
		if err != nil {
			return err
		}
		r.Start = r.reached
		for _, region := range found[:n] {
			visit(region)
			r.Start = max(r.Start, region.End) // some kernels say that they stopped earlier than they did
		}
	}
	return nil
}
