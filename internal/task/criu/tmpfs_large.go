package criu

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/task/files"
	"perch.example/perch/internal/task/runc"
	"perch.example/perch/mover"
)

// A largeTmpfs is copied ahead, with the container's other files. CRIU takes it for the machine's.
type largeTmpfs struct {
	Device  uint64 `json:"device"`
	Source  string `json:"source"`
	Options string `json:"options"`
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

// findLargeTmpfs opens a running container's.
func findLargeTmpfs(tree Tree, external []string) (all []largeTmpfs, err error) {
	err = eachTmpfs(tree, external, func(m *mountinfo.Info) {
		place, err := openMount(m)
		if err != nil {
			return
		}
		defer func() { _ = unix.Close(place) }()
		if !isLargeTmpfs(place) {
			return
		}
		if top, err := uncover(place); err == nil {
			all = append(all, largeTmpfs{deviceOf(m), m.Source, m.VFSOptions, os.NewFile(uintptr(top), m.Mountpoint)})
		}
	})
	return all, err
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
			err = cmp.Or(err, unix.FsconfigSetFlag(system, name))
		} else if name != "nr_inodes" {
			err = cmp.Or(err, unix.FsconfigSetString(system, name, value))
		}
	}
	if err := cmp.Or(err, unix.FsconfigCreate(system)); err != nil {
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
	const defaultSize = "size=50%,"
	return os.NewSyscallError("mount", unix.Mount("", path, "", unix.MS_REMOUNT, defaultSize+t.Options))
}

// RechargeCommand is how this program is made to call [Recharge].
var RechargeCommand = []string{"supervise", "recharge"}

// Recharge is the helper that has a tmpfs's pages charged to its cgroup. A byte of input says that it is in that.
func Recharge() error {
	if _, err := io.ReadFull(os.Stdin, make([]byte, 1)); err != nil {
		return err
	}
	return files.Reallocate(os.NewFile(firstInherited, "tmpfs"))
}

// charge makes an arriving container's files in memory count against its limit. Their first copy came before it had cgroups.
func (c *Container) charge(ctx context.Context, m *member) error {
	var tops []*os.File
	for _, t := range m.Tmpfs {
		tops = append(tops, t.top)
	}
	path := m.boundSharedMemory()
	if first := slices.IndexFunc(c.members, func(other *member) bool { return other.boundSharedMemory() == path }); path != "" && c.members[first] == m {
		top, err := os.OpenFile(path, unix.O_DIRECTORY, 0)
		if err != nil {
			return err
		}
		defer func() { _ = top.Close() }()
		if isLargeTmpfs(int(top.Fd())) {
			tops = append(tops, top)
		}
	}
	for _, top := range tops {
		if err := chargeTo(ctx, top, m.criu.pid); err != nil {
			return err
		}
	}
	return nil
}

// boundSharedMemory returns the directory that the runtime has made for the container's /dev/shm, if it has.
func (m *member) boundSharedMemory() string {
	for _, mount := range m.Config.Mounts {
		if mount.Destination == "/dev/shm" && runc.IsBind(mount) && slices.Contains(m.noted.Private, mount.Destination) {
			return mount.Source
		}
	}
	return ""
}

func chargeTo(ctx context.Context, top *os.File, pid int) error {
	cmd, complaint := exec.CommandContext(ctx, "/proc/self/exe", RechargeCommand...), new(strings.Builder)
	cmd.ExtraFiles, cmd.Stderr, cmd.Env = []*os.File{top}, complaint, []string{"GOMAXPROCS=1"}
	cgroups, err := runc.CgroupsOf(pid)
	if err != nil {
		return err
	}
	begin, err := cmd.StdinPipe()
	if err := cmp.Or(err, cmd.Start()); err != nil {
		return err
	}
	forMemory := slices.DeleteFunc(cgroups.Mounted(), func(c runc.Cgroup) bool { return len(c.Controllers) > 0 && !slices.Contains(c.Controllers, "memory") })
	if err = forMemory.Join(cmd.Process.Pid); err == nil {
		_, err = begin.Write([]byte{0})
	}
	_ = begin.Close()
	running, ended := context.WithCancel(ctx)
	defer ended()
	go func() {
		for wait.For(running, time.Second) { // it waits for nothing but memory
			mover.Progress(ctx)
		}
	}()
	if err := cmp.Or(err, cmd.Wait()); err != nil {
		return fmt.Errorf("fit a tmpfs into the container's memory: %w: %s", err, complaint)
	}
	return nil
}
