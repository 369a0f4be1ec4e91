package criu

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/linux/cgroup"
	"perch.example/perch/internal/linux/headroom"
	"perch.example/perch/internal/move/part/files"
	"perch.example/perch/internal/runtime/runc"
	"perch.example/perch/mover"
)

// A page of a tmpfs counts against the cgroup of the process that allocates it. So a helper in an arriving container's
// allocates them all. Each request has a descriptor, a start and a length, which is zero for a whole tmpfs. Each answer
// is a line, which is empty unless that failed.

// RechargeCommand is how this program is made to call [Recharge].
var RechargeCommand = []string{"supervise", "recharge"}

// Recharge is the helper. It makes little garbage, since that would count against the container too.
func Recharge() error {
	request, control := make([]byte, 16), make([]byte, unix.CmsgSpace(4))
	for failure := ""; ; {
		if _, err := fmt.Fprintln(os.Stdin, failure); err != nil {
			return err
		}
		n, controlLen, _, _, err := unix.Recvmsg(unix.Stdin, request, control, 0)
		if err != nil || n == 0 {
			return os.NewSyscallError("recvmsg", err)
		} else if n != len(request) || controlLen != len(control) {
			return errors.New("the supervisor's request is malformed")
		}
		f := os.NewFile(uintptr(binary.NativeEndian.Uint32(control[unix.CmsgLen(0):])), "tmpfs")
		if start, length := binary.NativeEndian.Uint64(request), binary.NativeEndian.Uint64(request[8:]); length == 0 {
			err = files.Reallocate(f)
		} else {
			err = files.Allocate(f, int64(start), int64(length))
		}
		if failure, err = "", errors.Join(err, f.Close()); err != nil {
			failure = err.Error()
		}
	}
}

// A charger is the supervisor's side of a helper, which it starts when there is need.
type charger struct {
	beside int // a process in the container's cgroups, or zero before it has any
	// apart names a cgroup of the helper's own, beside the container's. It is for pages that several containers share. Nothing
	// says which of them was charged, and another might have no room, so they count only against the pod's limit.
	apart  string
	made   cgroup.Set // for apart
	spared int64
	helper *exec.Cmd
	line   *os.File
	room   *headroom.Gauge // of the container
	// owed says that pages were left to the supervisor, so all must be charged again before the restore.
	owed bool
}

// allocateOrOwe is allocate while the container has room. A round reads each file at another time, so its copy may have
// more than the container ever had.
func (c *charger) allocateOrOwe(f *os.File, start, length int64) error {
	if c.beside == 0 {
		return nil
	} else if err := c.take(uint64(length)); err != nil || c.owed {
		return err
	}
	return c.allocate(f, start, length)
}

func (c *charger) take(bytes uint64) error {
	if c.owed {
		return nil
	}
	err := c.room.Take(bytes)
	if c.owed = errors.Is(err, headroom.ErrFull); c.owed {
		return nil
	}
	return err
}

// allocate implements files.Tree.Allocate.
func (c *charger) allocate(f *os.File, start, length int64) error {
	if c.beside == 0 {
		return nil
	} else if c.spared += length; c.helper == nil && c.spared < smallTmpfs/2 { // which is not worth a process in the freeze
		return nil
	}
	return c.ask(context.Background(), f, start, length)
}

func (c *charger) ask(ctx context.Context, f *os.File, start, length int64) (err error) {
	if c.helper == nil {
		err = c.start()
	}
	if err == nil {
		helper := c.helper.Process
		defer context.AfterFunc(ctx, func() { _ = helper.Kill() })()
		request := binary.NativeEndian.AppendUint64(binary.NativeEndian.AppendUint64(nil, uint64(start)), uint64(length))
		if err = unix.Sendmsg(int(c.line.Fd()), request, unix.UnixRights(int(f.Fd())), nil, unix.MSG_NOSIGNAL); err == nil {
			err = c.answer()
		}
	}
	if err != nil {
		return fmt.Errorf("fit a tmpfs into the container's memory: %w", err)
	}
	return nil
}

func (c *charger) answer() error {
	var text [512]byte
	n, err := c.line.Read(text[:])
	if err != nil {
		return fmt.Errorf("its helper was killed: %w", err)
	} else if n > 1 {
		return errors.New(string(text[:n-1]))
	}
	return nil
}

func (c *charger) start() error {
	cgroups, err := cgroup.Of(c.beside)
	if err != nil {
		return err
	}
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("socketpair", err)
	}
	ours, theirs := os.NewFile(uintptr(pair[0]), "helper"), os.NewFile(uintptr(pair[1]), "helper")
	cmd := exec.Command("/proc/self/exe", RechargeCommand...)
	cmd.Stdin, cmd.Env = theirs, []string{"GOMAXPROCS=1"}
	err = cmd.Start()
	if _ = theirs.Close(); err != nil {
		return errors.Join(err, ours.Close())
	}
	c.helper, c.line = cmd, ours
	if err := c.answer(); err != nil { // by which it has its own memory
		return err
	}
	others := func(c cgroup.Cgroup) bool { return len(c.Controllers) > 0 && !slices.Contains(c.Controllers, "memory") }
	cgroups = slices.DeleteFunc(cgroups.Mounted(), others)
	for i := 0; i < len(cgroups) && c.apart != ""; i++ {
		cgroups[i].Path = filepath.Join(filepath.Dir(cgroups[i].Path), c.apart)
		if err := os.Mkdir(cgroups[i].Dir(), 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		c.made = append(c.made, cgroups[i])
	}
	return cgroups.Join(cmd.Process.Pid)
}

// end waits until the helper has left the container's cgroups.
func (c *charger) end() {
	if c.helper != nil {
		_, _, _ = c.helper.Process.Kill(), c.helper.Wait(), c.line.Close() // it holds nothing
	}
	c.made.Remove() // The pages stay charged to its parent.
	*c = charger{}
}

// charge makes an arriving container's files in memory count against its limit. Their first copy came before it had cgroups.
// beside is a process in those. settling says that the last round is over, and a pod's other members may be restoring.
func (c *Container) charge(ctx context.Context, m *member, beside int, settling bool) error {
	m.charger.beside, m.charger.room = beside, headroom.MemoryGaugeOf(beside)
	m.podCharger.beside, m.podCharger.apart = beside, "perch-shm-"+m.ID
	var tops, common []*os.File
	for _, t := range m.Tmpfs {
		tops = append(tops, t.top)
	}
	if users := c.usersOfSharedMemory(m); len(users) == 1 || len(users) > 1 && users[0] == m && !settling {
		top, err := os.OpenFile(m.boundSharedMemory(), unix.O_DIRECTORY, 0)
		if err != nil {
			return err
		}
		defer func() { _ = top.Close() }()
		switch {
		case !isLargeTmpfs(int(top.Fd())):
		case len(users) == 1:
			tops = append(tops, top)
		default:
			common = append(common, top)
		}
	}
	if !settling && len(tops) > 0 {
		if err := m.charger.take(storedIn(tops)); err != nil {
			return err
		}
		if m.charger.owed {
			tops = nil
		}
	}
	running, ended := context.WithCancel(ctx)
	defer ended()
	go func() {
		for wait.For(running, time.Second) { // the helper waits for nothing but memory
			mover.Progress(ctx)
		}
	}()
	for _, top := range common {
		if err := m.podCharger.ask(ctx, top, 0, 0); err != nil {
			return err
		}
	}
	for _, top := range tops {
		if err := m.charger.ask(ctx, top, 0, 0); err != nil {
			return err
		}
	}
	return nil
}

func storedIn(tops []*os.File) (bytes uint64) {
	for _, top := range tops {
		var s unix.Statfs_t
		_ = unix.Fstatfs(int(top.Fd()), &s) // which a tmpfs never fails
		bytes += (s.Blocks - s.Bfree) * uint64(s.Bsize)
	}
	return bytes
}

// usersOfSharedMemory returns the members that have the /dev/shm which the runtime has made for one. It is among them.
func (c *Container) usersOfSharedMemory(m *member) []*member {
	path := m.boundSharedMemory()
	return slices.DeleteFunc(slices.Clone(c.members), func(other *member) bool { return path == "" || other.boundSharedMemory() != path })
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
