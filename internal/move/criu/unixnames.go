package criu

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
	"perch.example/perch/internal/linux/fsmount"
)

// A rawName is a Unix socket's, byte for byte. An abstract one begins with a zero and may have more, at which package unix would cut it.
type rawName []byte

type unixAddress struct {
	Family uint16
	Name   [108]byte
}

const nameOffset = 2 // in a unixAddress

// readName makes the call getsockname or getpeername. It returns nil if there is no name, or no peer.
func readName(call uintptr, fd int) (rawName, error) {
	var address unixAddress
	size := uint32(unsafe.Sizeof(address))
	_, _, errno := unix.RawSyscall(call, uintptr(fd), uintptr(unsafe.Pointer(&address)), uintptr(unsafe.Pointer(&size)))
	if errno == unix.ENOTCONN || errno == 0 && size <= nameOffset {
		return nil, nil
	}
	if errno != 0 {
		return nil, fmt.Errorf("read a Unix socket's name: %w", errno)
	}
	name := rawName(address.Name[:min(int(size-nameOffset), len(address.Name))])
	if name.isAbstract() {
		return name, nil
	}
	return rawName(unix.ByteSliceToString(name)), nil
}

func (n rawName) isAbstract() bool { return len(n) > 0 && n[0] == 0 }

func (n rawName) isPath() bool { return len(n) > 0 && n[0] != 0 }

// below returns a relative path as a process reaches it that has a descriptor of its directory.
func (n rawName) below(directory uint64) rawName {
	return fmt.Appendf(nil, "/proc/self/fd/%d/%s", directory, n)
}

func (n rawName) address() (address unixAddress, size uint64) {
	address.Family = unix.AF_UNIX
	return address, uint64(nameOffset + copy(address.Name[:], n))
}

// call makes the call bind or connect. To bind an empty name has the kernel choose an abstract one.
func (n rawName) call(call uintptr, fd int) error {
	address, size := n.address()
	if _, _, errno := unix.Syscall(call, uintptr(fd), uintptr(unsafe.Pointer(&address)), uintptr(size)); errno != 0 {
		return errno
	}
	return nil
}

// A unixTarget is where a listener can be reached: by an abstract name, or by one in a directory of the caller's.
type unixTarget struct {
	name      rawName
	directory int
}

// privatePaths give sockets names that are paths, in a file system that is mounted nowhere. The true path may have a
// listener, or another file, or no directory any more, and the task's files must not change. A socket keeps only the text.
type privatePaths struct {
	root *os.File
	// count is that of the aliases in the root, by which the sockets can be reached until close.
	count int
}

func (p *privatePaths) open() error {
	root, err := fsmount.Detached("tmpfs", 0)
	if err != nil {
		return err
	}
	p.root = os.NewFile(uintptr(root), "private paths")
	return nil
}

func alias(number int) string { return ".perch-alias-" + strconv.Itoa(number) }

// bind gives a socket any name. For an empty one the kernel chooses.
func (p *privatePaths) bind(fd int, name rawName) (unixTarget, error) {
	if !name.isPath() {
		if err := name.call(unix.SYS_BIND, fd); err != nil {
			return unixTarget{}, fmt.Errorf("bind the name %q: %w", name, err)
		}
		given, err := readName(unix.SYS_GETSOCKNAME, fd)
		return unixTarget{name: given}, err
	}
	if p.root == nil {
		if err := p.open(); err != nil {
			return unixTarget{}, err
		}
	}
	target := unixTarget{rawName(alias(p.count)), int(p.root.Fd())}
	p.count++
	return target, spare.Thread(func() error {
		directory, _ := filepath.Split(string(name))
		const anyone = 0o777
		for _, step := range []func() error{
			func() error { return unix.Unshare(unix.CLONE_FS) },
			func() error { return unix.Fchdir(target.directory) },
			func() error { return unix.Chroot(".") },
			func() error { return os.MkdirAll("/"+directory, anyone) },
			func() error { return name.call(unix.SYS_BIND, fd) },
			func() error { return os.Chmod(string(name), anyone) },
			func() error { return os.Link(string(name), string(target.name)) },
			func() error { return os.Remove(string(name)) },
		} {
			if err := step(); err != nil {
				return fmt.Errorf("bind the name %q: %w", name, err)
			}
		}
		return nil
	})
}

// close leaves each socket as if its file had been deleted, which is what the next move must find.
func (p *privatePaths) close() {
	for i := range p.count {
		_ = unix.Unlinkat(int(p.root.Fd()), alias(i), 0) // It is missing only if its bind has failed.
	}
	_ = p.root.Close()
}
