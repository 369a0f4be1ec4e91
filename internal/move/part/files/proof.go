package files

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
)

// A proof lets a target tell whether its path leads to the very file that the source's does. Equal names, sizes or
// contents show nothing: a copy has them too. Which part counts depends on each side's storage:
//
//	source  target  the same if                             otherwise
//	local   local   one kernel gives both one inode         different, unless they overlap or the kernel is in doubt
//	remote  any     the target sees the source's Probe      refused by the source
//	local   remote  the source sees the target's Question   unproved, so the target only compares
//
// Release 0.6 sends and reads only the fields up to Handle.
type proof struct {
	Boot string `json:"boot"`
	Dev  uint64 `json:"dev"`
	Ino  uint64 `json:"ino"`
	// Bell is a byte of the directory that a target under the same kernel locks, so that the source stops sending what it would ignore.
	Bell int64 `json:"bell,omitempty"`
	// Probe is a file with a random name, which the source has just made in a directory on remote storage.
	Probe string `json:"probe,omitempty"`
	// Handle is the server's address and its name for the file, where no probe can be made.
	Handle string `json:"handle,omitempty"`

	// Kernel is the byte of the source's [kernelMark].
	Kernel int64 `json:"kernel,omitempty"`
	// Born is the file's time of birth, in nanoseconds.
	Born int64 `json:"born,omitempty"`
	// Major, Minor and Inner are the file's [location].
	Major int    `json:"major,omitempty"`
	Minor int    `json:"minor,omitempty"`
	Inner string `json:"inner,omitempty"`
	// Question is a name that the source watches for in its local directory. If a target makes a directory of that name,
	// the source answers with one of the same name inside. So only a target on remote storage disturbs the task's files.
	Question string `json:"question,omitempty"`
	// Writable says that the source's mount takes writes.
	Writable bool `json:"writable,omitempty"`
}

// bootID is a variable so that tests can have several kernels.
var bootID = sync.OnceValues(func() (string, error) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id), err
})

// A kernelMark tells a source's kernel from a clone, which was started from the same memory snapshot and so has its boot id
// and its inodes. It is a lock on a random byte of an eventfd. All of a kernel's eventfds have one inode, so any process
// sees the lock, whatever its namespaces, and no task can notice it.
type kernelMark struct {
	file *os.File
	byte int64
}

func newEventfd() (*os.File, error) {
	fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	return os.NewFile(uintptr(fd), "eventfd"), nil
}

// set does nothing if the mark is set already.
func (k *kernelMark) set() error {
	if k.file != nil {
		return nil
	}
	f, err := newEventfd()
	if err != nil {
		return err
	}
	k.file, k.byte = f, randomByte()
	return lockByte(f, k.byte)
}

func (k *kernelMark) close() error {
	f := k.file
	k.file = nil
	if f == nil {
		return nil
	}
	return f.Close()
}

// hasKernelMark reports whether a source under this kernel holds a mark.
func hasKernelMark(at int64) (bool, error) {
	f, err := newEventfd()
	if err != nil {
		return false, err
	}
	locked, err := isByteLocked(f, at)
	return locked, errors.Join(err, f.Close())
}

// randomByte returns a positive offset. It asks the kernel, which reseeds a clone, unlike a generator in this process.
func randomByte() int64 {
	var b [8]byte
	_, _ = rand.Read(b[:]) // which never fails
	return 1 + int64(binary.LittleEndian.Uint64(b[:])>>2)
}

func lockByte(f *os.File, at int64) error {
	return os.NewSyscallError("fcntl", unix.FcntlFlock(f.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: at, Len: 1}))
}

func isByteLocked(f *os.File, at int64) (bool, error) {
	lock := unix.Flock_t{Type: unix.F_WRLCK, Start: at, Len: 1}
	err := unix.FcntlFlock(f.Fd(), unix.F_OFD_GETLK, &lock)
	return err == nil && lock.Type != unix.F_UNLCK && lock.Start == at, os.NewSyscallError("fcntl", err)
}

// dirOf returns the directory in which a file's probe or question is made, with its status. It returns "" for a file that
// is mounted by itself, since its directory proves nothing of it.
func dirOf(path string, s status) (string, status, error) {
	if s.isDir() {
		return path, s, nil
	}
	dir, err := stat(filepath.Dir(path))
	if err != nil || dir.mount != s.mount {
		return "", dir, err
	}
	return filepath.Dir(path), dir, nil
}

// withRights tries again as a directory's owner, since servers seldom trust root.
func withRights(dir status, f func() error) error {
	if err := f(); !errors.Is(err, os.ErrPermission) {
		return err
	}
	return spare.Thread(func() error {
		if err := errors.Join(unix.Setfsgid(int(dir.gid)), unix.Setfsuid(int(dir.uid))); err != nil {
			return err
		}
		return f()
	})
}

// serversHandle returns nothing unless the file system's handles come from its server.
func serversHandle(path string, m *mountinfo.Info) string {
	handle, _, err := unix.NameToHandleAt(atCwd, path, 0)
	if err != nil || !strings.HasPrefix(m.FSType, "nfs") && m.FSType != "ceph" {
		return ""
	}
	server := m.Source
	for option := range strings.SplitSeq(m.VFSOptions, ",") {
		if strings.HasPrefix(option, "addr=") {
			server += "," + option
		}
	}
	return fmt.Sprintf("%s %x", server, handle.Bytes())
}
