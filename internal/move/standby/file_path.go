//go:build amd64

package standby

import (
	"math"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/move/part/lines"
)

// A pathFile is a regular file, a directory or a device like /dev/null, which is opened again by its name. Its contents
// are not the engine's to carry.
type pathFile struct {
	Path   string
	Offset uint64
	// Size is a regular file's, which shows whether the target's has arrived.
	Size    int64
	Regular bool
	Locks   []fileLock
	// Advice is what posix_fadvise has left.
	Advice []int
	// IsBarred says that its mode keeps even its owner from opening it so, as with a file that was created without those rights.
	IsBarred bool
	// Line is for a file of /proc. Release 0.7 leaves it out, and ignores it.
	Line lines.Place
}

// A fileLock is of a class that /proc names. It has no length if it reaches the file's end.
type fileLock struct {
	Class         string
	Write         bool
	Start, Length int64
}

func claimsPath(r *fileRecord) bool {
	const memoryDevices, minorBits = 1, 20
	const null, zero, full, random, urandom = 3, 5, 7, 8, 9
	switch r.Mode & unix.S_IFMT {
	case unix.S_IFCHR:
		minor := r.Device - memoryDevices<<minorBits
		return minor == null || minor == zero || minor == full || minor == random || minor == urandom
	case unix.S_IFDIR: // An offset in a directory means nothing on another disk.
		return r.Offset == 0 && storesFiles(r.Magic)
	case unix.S_IFREG:
		return storesFiles(r.Magic) || showsKernel(r.Magic) && r.Flags&unix.O_ACCMODE == unix.O_RDONLY
	}
	return false
}

// showsKernel is for files that the target's kernel fills in by itself, as Go keeps that of its cgroup's quota open.
func showsKernel(magic uint64) bool {
	return magic == unix.PROC_SUPER_MAGIC || magic == unix.CGROUP_SUPER_MAGIC || magic == unix.CGROUP2_SUPER_MAGIC || magic == unix.SYSFS_MAGIC
}

func storesFiles(magic uint64) bool {
	switch magic {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.TMPFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC,
		unix.SQUASHFS_MAGIC, unix.EROFS_SUPER_MAGIC_V1:
		return true
	}
	return false
}

func (f *pathFile) read(s *Source, r *fileRecord) (err error) {
	if f.Path, err = resolve(s.pid, procPath(s.pid, "fd/%d", r.FD)); err != nil {
		return err
	}
	if f.Line, err = lines.Find(f.Path, s.fileAt(r)); err != nil {
		return err
	}
	f.IsBarred = r.isBarred()
	return f.readState(s, r)
}

func (r *fileRecord) isBarred() bool {
	needed := map[uint64]uint64{unix.O_RDONLY: unix.S_IRUSR, unix.O_WRONLY: unix.S_IWUSR, unix.O_RDWR: unix.S_IRUSR | unix.S_IWUSR}[r.Flags&unix.O_ACCMODE]
	return r.Mode&unix.S_IFMT == unix.S_IFREG && storesFiles(r.Magic) && r.Flags&unix.O_PATH == 0 && r.Mode&needed != needed
}

// readState reads all but the path.
func (f *pathFile) readState(s *Source, r *fileRecord) error {
	info, err := os.Stat(procPath(s.pid, "fd/%d", r.FD))
	if err != nil {
		return err
	}
	f.Offset, f.Size, f.Regular = r.Offset, info.Size(), info.Mode().IsRegular()
	const advised = 1<<12 | 1<<23 // These are FMODE_RANDOM and FMODE_NOREUSE.
	if r.Use&advised != 0 {
		if f.Advice, err = s.fileAt(r).Advice(); err != nil {
			return err
		}
	}
	if r.Locks == 0 {
		return nil
	}
	held, err := s.infoLines(r.fd(), "lock:")
	if err != nil {
		return err
	}
	for _, line := range held {
		lock, ok := parseLock(line)
		if !ok {
			return refuse("%s has the lock or lease %q", f.Path, line)
		}
		f.Locks = append(f.Locks, lock)
	}
	return nil
}

// parseLock takes a line such as "1: POSIX ADVISORY WRITE 7 08:01:42 0 EOF".
func parseLock(line string) (lock fileLock, ok bool) {
	fields := strings.Fields(line)
	if len(fields) != 8 || fields[1] != "FLOCK" && fields[1] != "POSIX" && fields[1] != "OFDLCK" {
		return lock, false
	}
	start, err := strconv.ParseInt(fields[6], 10, 64)
	if err != nil {
		return lock, false
	}
	lock = fileLock{Class: fields[1], Write: fields[3] == "WRITE", Start: start}
	if fields[7] == "EOF" {
		return lock, true
	}
	last, err := strconv.ParseInt(fields[7], 10, 64)
	lock.Length = last - start + 1
	return lock, err == nil && last < math.MaxInt64
}

// reopeningFlags has O_NONBLOCK, which keeps the call from waiting if the path leads to something else here. The flags are set afterwards.
func (d *descriptor) reopeningFlags() uint64 {
	return d.Flags&^(unix.O_CREAT|unix.O_TRUNC|unix.O_EXCL) | unix.O_NONBLOCK
}

func (f *pathFile) open(table *descriptorTable, d *descriptor) int {
	return table.create(unix.SYS_OPEN, table.stub.place([]byte(f.Path)), d.reopeningFlags())
}

// prepare has the mover open a barred file, through the standby's own mounts.
func (f *pathFile) prepare(t *Standby, d *descriptor) error {
	if !f.IsBarred {
		return nil
	}
	root, err := unix.Open(procPath(t.pid, "root"), unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("open", err)
	}
	defer closeDescriptor(root)
	// A device there could act on being opened, so the path is first only looked at.
	open := func(flags uint64) (int, error) {
		return unix.Openat2(root, f.Path, &unix.OpenHow{Flags: flags | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT | unix.RESOLVE_NO_SYMLINKS})
	}
	found, err := open(unix.O_PATH)
	if err != nil {
		return refuse("%s cannot be found here: %v", f.Path, err)
	}
	defer closeDescriptor(found)
	var file unix.Stat_t
	if err := unix.Fstat(found, &file); err != nil || file.Mode&unix.S_IFMT != unix.S_IFREG {
		return refuse("%s is no regular file here", f.Path)
	}
	own, err := open(d.reopeningFlags())
	if err != nil {
		return refuse("%s cannot be opened here: %v", f.Path, err)
	}
	defer closeDescriptor(own)
	return t.giveNow(d, own)
}

func (f *pathFile) fill(t *Standby, d *descriptor) error {
	if f.Regular {
		info, err := os.Stat(procPath(t.pid, "fd/%d", d.FD))
		if err != nil {
			return err
		}
		if !info.Mode().IsRegular() || info.Size() != f.Size {
			return refuse("%s has %d bytes here, and not %d", f.Path, info.Size(), f.Size)
		}
	}
	f.giveState(t.stub, uint64(d.FD))
	return nil
}

// giveState takes the locks, which must follow every close, since to close any descriptor of a file drops its POSIX locks.
func (f *pathFile) giveState(s *stub, fd uint64) {
	if f.Regular && f.Offset != 0 {
		s.expect(int(f.Offset), unix.SYS_LSEEK, fd, f.Offset, unix.SEEK_SET)
	}
	for _, advice := range f.Advice {
		s.add(unix.SYS_FADVISE64, fd, 0, 0, uint64(advice))
	}
	for _, lock := range f.Locks {
		whole, part := uint64(unix.LOCK_SH), unix.Flock_t{Type: unix.F_RDLCK, Start: lock.Start, Len: lock.Length}
		if lock.Write {
			whole, part.Type = unix.LOCK_EX, unix.F_WRLCK
		}
		switch lock.Class {
		case "FLOCK":
			s.add(unix.SYS_FLOCK, fd, whole|unix.LOCK_NB)
		case "POSIX":
			s.add(unix.SYS_FCNTL, fd, unix.F_SETLK, s.place(bytesOf(&part)))
		default:
			s.add(unix.SYS_FCNTL, fd, unix.F_OFD_SETLK, s.place(bytesOf(&part)))
		}
	}
}

// resumeLines follows the comparison, which another offset would spoil.
func (t *Standby) resumeLines() error {
	for _, d := range t.descriptors.message.Descriptors {
		if f, isPath := d.File.(*pathFile); isPath && f.Line.IsKnown {
			if err := borrow(t.pidfd, d.FD, f.Line.Resume); err != nil {
				return err
			}
		}
	}
	return nil
}
