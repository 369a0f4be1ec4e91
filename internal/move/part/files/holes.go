package files

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A holeGuard makes a touch of a hole in a tmpfs raise SIGBUS. It would otherwise give the file a page there.
type holeGuard struct{ userfault *os.File }

// cover takes a private mapping, since the kernel wants a shared one to be writable.
func (g *holeGuard) cover(mapping []byte) error {
	const userModeOnly, api, version, sigbus, register, missing = 1, 0xc018aa3f, 0xaa, 1 << 7, 0xc020aa00, 1
	if g.userfault == nil {
		fd, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, unix.O_CLOEXEC|userModeOnly, 0, 0)
		if errno != 0 {
			return errno
		}
		g.userfault = os.NewFile(fd, "userfaultfd")
		if err := g.call(api, version, sigbus, 0); err != nil {
			return err
		}
	}
	return g.call(register, uint64(uintptr(unsafe.Pointer(&mapping[0]))), uint64(wholePages(int64(len(mapping)))), missing, 0)
}

func (g *holeGuard) call(request uintptr, words ...uint64) error {
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, g.userfault.Fd(), request, uintptr(unsafe.Pointer(&words[0]))); errno != 0 {
		return errno
	}
	return nil
}

func (g *holeGuard) close() {
	_ = g.userfault.Close() // which may be nil
	g.userfault = nil
}
