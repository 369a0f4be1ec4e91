package procmaps

import (
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An Area is one mapping of a process.
type Area struct {
	Start, End uint64
	// Name is as in the list, but that no character is escaped.
	Name string
}

// A query is the kernel's struct procmap_query.
type query struct {
	size, _, address uint64
	start, end       uint64
	_                [4]uint64
	_                [2]uint32
	nameSize, _      uint32
	name             *[unix.PathMax]byte
	_                uint64
}

// procmapQuery is the request PROCMAP_QUERY.
const procmapQuery = 0xc0686611

// At returns the area at an address, or the zero value if there is none. list is the file at [Path]. It fails before Linux 6.11,
// and for a name that is longer than a path may be.
func At(list *os.File, address uint64) (Area, error) {
	q := query{size: uint64(unsafe.Sizeof(query{})), address: address, nameSize: unix.PathMax, name: new([unix.PathMax]byte)}
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, list.Fd(), procmapQuery, uintptr(unsafe.Pointer(&q)))
	if errors.Is(errno, unix.ENOENT) {
		return Area{}, nil
	}
	if errno != 0 {
		return Area{}, os.NewSyscallError("ioctl", errno)
	}
	return Area{q.start, q.end, unix.ByteSliceToString(q.name[:q.nameSize])}, nil
}
