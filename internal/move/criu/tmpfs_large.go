package criu

import (
	"cmp"
	"fmt"
	"os"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// A largeTmpfs is copied ahead, with the container's other files. CRIU takes it for the machine's.
type largeTmpfs struct {
	Device  uint64 `json:"device"`
	Source  string `json:"source"`
	Options string `json:"options"`
	// Point is where the container has it.
	Point string `json:"point,omitempty"`
	// top is a mount of it that is in no namespace.
	top *os.File
}

func (t largeTmpfs) key() string { return fmt.Sprint("perch-large-tmpfs-", t.Device) }

func (t largeTmpfs) is(m *mountinfo.Info) bool {
	return t.Device == deviceOf(m) && t.Options == m.VFSOptions
}

func deviceOf(m *mountinfo.Info) uint64 { return unix.Mkdev(uint32(m.Major), uint32(m.Minor)) }

// isLargeTmpfs reports whether a directory is in one that has half of what the freeze could carry.
func isLargeTmpfs(dir int) bool {
	var s unix.Statfs_t
	if unix.Fstatfs(dir, &s) != nil || s.Type != unix.TMPFS_MAGIC {
		return false
	}
	uncounted := s.Blocks == 0
	return uncounted || (s.Blocks-s.Bfree)*uint64(s.Bsize)+(s.Files-s.Ffree)*nodeSize >= smallTmpfs/2
}

// findLargeTmpfs opens a running container's, and any small one that the freeze might leave to CRIU's tar, which loses things.
func findLargeTmpfs(tree Tree, external []string) (all []largeTmpfs, err error) {
	err = eachTmpfs(tree, external, func(m *mountinfo.Info) {
		place, err := openMount(m)
		if err != nil {
			return
		}
		defer func() { _ = unix.Close(place) }()
		if fitsFreeze(m, place) {
			return
		}
		if top, err := uncover(place); err == nil {
			all = append(all, newLargeTmpfs(m, top))
		}
	})
	return all, err
}

// fitsFreeze reports whether a tmpfs of the calling thread's, which is open at place, need not be copied ahead.
func fitsFreeze(m *mountinfo.Info, place int) bool {
	if isLargeTmpfs(place) {
		return false
	}
	root, err := readTmpfs(m)
	return err == nil && !root.hasSocket()
}

func newLargeTmpfs(m *mountinfo.Info, top int) largeTmpfs {
	return largeTmpfs{deviceOf(m), m.Source, m.VFSOptions, m.Mountpoint, os.NewFile(uintptr(top), m.Mountpoint)}
}

// create makes the target's. It gets its limits later, since a round may add to it before it takes away.
func (t *largeTmpfs) create() error {
	system, err := unix.Fsopen("tmpfs", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("fsopen", err)
	}
	defer func() { _ = unix.Close(system) }()
	for _, option := range append(strings.Split(t.Options, ","), "source="+cmp.Or(t.Source, "none"), "size=100%", "rw") {
		if name, value, valued := strings.Cut(option, "="); !valued {
			err = unix.FsconfigSetFlag(system, name)
		} else if name != "nr_inodes" {
			err = unix.FsconfigSetString(system, name, value)
		}
		if err != nil {
			return os.NewSyscallError("fsconfig", err)
		}
	}
	if err := unix.FsconfigCreate(system); err != nil {
		return os.NewSyscallError("fsconfig", err)
	}
	top, err := unix.Fsmount(system, unix.FSMOUNT_CLOEXEC, 0)
	if err == nil {
		t.top = os.NewFile(uintptr(top), t.key())
	}
	return os.NewSyscallError("fsmount", err)
}

// mount puts the target's among the calling thread's mounts.
func (t largeTmpfs) mount(path string) error {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	} else if err := unix.MoveMount(int(t.top.Fd()), "", unix.AT_FDCWD, path, unix.MOVE_MOUNT_F_EMPTY_PATH); err != nil {
		return os.NewSyscallError("move_mount", err)
	}
	return os.NewSyscallError("mount", unix.Mount("", path, "", unix.MS_REMOUNT, defaultTmpfsSize+t.Options))
}

// defaultTmpfsSize comes before a source's options, which leave it out.
const defaultTmpfsSize = "size=50%,"
