//go:build amd64

package standby

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// A memfd that some process of the tree has mapped is a [sharedObject], so its pages are copied in the rounds. The heap of a JVM
// with ZGC is one, as is the code that .NET compiles. Its descriptors are then opened from the object's copy. A deleted file in a tmpfs is
// carried in the same way, as every semaphore of Python's is.

// A memfdOrigin is zero for other objects.
type memfdOrigin struct {
	Exists bool
	// Name is the path that it had, if it is a deleted file.
	Name      string
	IsDeleted bool
	Device    uint64
	// Owner has a deleted file's mode, user and group.
	Owner [3]uint32
}

// identifyDeleted is identifyMemfd for a file of any other file system.
func identifyDeleted(link, name string, file *unix.Stat_t) (o memfdOrigin, _ error) {
	var system unix.Statfs_t
	if err := unix.Statfs(link, &system); err != nil {
		return o, &fs.PathError{Op: "statfs", Path: link, Err: err}
	}
	if system.Type != unix.TMPFS_MAGIC || file.Mode&unix.S_IFMT != unix.S_IFREG || strings.HasPrefix(filepath.Base(name), "#") { // That may yet be linked.
		return o, nil
	}
	return memfdOrigin{true, strings.TrimSuffix(name, deletedMark), true, file.Dev, [...]uint32{file.Mode &^ unix.S_IFMT, file.Uid, file.Gid}}, nil
}

// identifyMemfd takes a link in /proc that leads to a file of the kernel's own tmpfs, and that link's text.
func identifyMemfd(link, name string, status *unix.Stat_t) (o memfdOrigin, _ error) {
	o.Device = status.Dev
	o.Name, o.Exists = strings.CutPrefix(strings.TrimSuffix(name, deletedMark), memfdPrefix)
	if !o.Exists {
		return memfdOrigin{}, nil
	}
	file, err := os.OpenFile(link, os.O_RDONLY|unix.O_NOATIME|unix.O_NONBLOCK, 0)
	if err != nil {
		return o, err
	}
	defer func() { _ = file.Close() }()
	seals, err := unix.FcntlInt(file.Fd(), unix.F_GET_SEALS, 0)
	if err != nil {
		return o, os.NewSyscallError("fcntl", err)
	}
	return o, checkNoWriteSeal(name, seals)
}

// checkNoWriteSeal fails for a mapped memfd whose copy could not take that seal while the mover still writes to it.
func checkNoWriteSeal(name string, seals int) error {
	if seals&(unix.F_SEAL_WRITE|unix.F_SEAL_FUTURE_WRITE) != 0 {
		return refuse("%s is mapped, and sealed against writes", name)
	}
	return nil
}

// mappedMemfd returns the object that a file is, or the zero value. It follows this round's areas of all the processes.
func (tree *SourceTree) mappedMemfd(file *unix.Stat_t) sharedObject {
	for _, s := range tree.all {
		for _, v := range s.views {
			if v.object.Memfd.Exists && v.object.Memfd.Device == file.Dev && v.object.Number == file.Ino {
				return v.object
			}
		}
	}
	return sharedObject{}
}

// makeMemfd has a standby make the copy, so that it is the task's, and returns the mover's descriptor of that.
func makeMemfd(t *Standby, o sharedObject) (int, error) {
	theirs, err := o.Memfd.create(t)
	if err != nil {
		return noFile, err
	}
	own, err := unix.PidfdGetfd(t.pidfd, int(theirs), 0)
	if err != nil {
		return noFile, os.NewSyscallError("pidfd_getfd", err)
	}
	t.stub.add(unix.SYS_CLOSE, theirs)
	if err := errors.Join(t.stub.run(t.founder), os.NewSyscallError("ftruncate", unix.Ftruncate(own, int64(o.Size)))); err != nil {
		closeDescriptor(own)
		return noFile, err
	}
	return own, nil
}

// create returns the standby's descriptor.
func (o memfdOrigin) create(t *Standby) (fd uint64, _ error) {
	if !o.IsDeleted {
		return t.stub.call(t.founder, unix.SYS_MEMFD_CREATE, t.stub.place([]byte(o.Name)), unix.MFD_ALLOW_SEALING)
	}
	err := t.changeDirectoryOf(o.Name, func(dir string) (err error) {
		if fd, err = t.stub.call(t.founder, unix.SYS_OPEN, t.stub.place([]byte(o.Name)), unix.O_RDWR|unix.O_CREAT|unix.O_EXCL, 0); err != nil {
			return err
		}
		return os.Remove(dir + "/" + filepath.Base(o.Name))
	})
	if err != nil {
		return 0, err
	}
	link := procPath(t.pid, "fd/%d", fd)
	return fd, errors.Join(os.Chown(link, int(o.Owner[1]), int(o.Owner[2])), os.NewSyscallError("chmod", unix.Chmod(link, o.Owner[0])))
}

// openObject gives a standby the first descriptor of a mapped memfd, under any free number.
func openObject(t *Standby, o sharedObject, d *descriptor) (int, error) {
	made, err := t.tree.objectFor(t, o)
	if err != nil {
		return noFile, err
	}
	if d.Flags&unix.O_NOFOLLOW != 0 {
		return giveByHandle(t, made.fd, d.Flags)
	}
	fd, err := made.give(t)
	if err != nil || d.Flags&unix.O_ACCMODE == unix.O_RDWR {
		return fd, err
	}
	again, err := t.stub.call(t.openerOf(d), unix.SYS_OPEN, t.stub.place(fmt.Appendf(nil, "/proc/self/fd/%d", fd)), d.Flags&^unix.O_NOFOLLOW)
	t.stub.add(unix.SYS_CLOSE, uint64(fd))
	return int(again), err
}

// giveByHandle opens a deleted file again. A link in /proc cannot do that with O_NOFOLLOW, which shm_open and Python's mkstemp set.
func giveByHandle(t *Standby, file int, flags uint64) (int, error) {
	handle, _, err := unix.NameToHandleAt(file, "", unix.AT_EMPTY_PATH)
	if err != nil {
		return noFile, refuse("a deleted file has no handle: %v", err)
	}
	own, err := unix.OpenByHandleAt(file, handle, int(flags)|unix.O_CLOEXEC)
	if err != nil {
		return noFile, refuse("a deleted file cannot be opened by its handle: %v", err)
	}
	defer closeDescriptor(own)
	return t.give(own)
}
