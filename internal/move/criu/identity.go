package criu

import (
	"cmp"
	"math"
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
	"perch.example/perch/internal/linux/trace"
)

// An identity is what Linux notes of whoever connects a Unix socket, or listens on one.
type identity struct {
	// Process is an id in the tree's own PID namespace, or zero if that has ended.
	Process     int
	User, Group uint32
	Groups      []uint32 `json:",omitempty"`
}

func (i identity) isUserOf(other identity) bool {
	return i.User == other.User && i.Group == other.Group
}

// A bearer is a process that has an identity's user and group, or may take them for a while.
type bearer struct {
	pid int
	now identity
}

// bearer returns nil if its process has ended, or is none.
func (i identity) bearer(ids map[int]int) (*bearer, error) {
	if ids[i.Process] == 0 {
		return nil, nil
	}
	process, err := procfs.NewProc(ids[i.Process])
	if err != nil {
		return nil, err
	}
	const actual, effective, saved, setsIDs = 0, 1, 2, 1<<unix.CAP_SETUID | 1<<unix.CAP_SETGID
	s, err := process.NewStatus()
	reaches := func(has [4]uint64, id uint32) bool {
		keeps := func(id uint64) bool { return has[actual] == id || has[saved] == id }
		return has[effective] == uint64(id) || keeps(has[effective]) && (keeps(uint64(id)) || s.CapEff&setsIDs == setsIDs)
	}
	if err != nil || !reaches(s.UIDs, i.User) || !reaches(s.GIDs, i.Group) {
		return nil, err
	}
	return &bearer{process.PID, identity{User: uint32(s.UIDs[effective]), Group: uint32(s.GIDs[effective])}}, nil
}

// as runs f while its first thread has another user and group, and puts back all that Linux resets with those.
func (b bearer) as(g trace.Guest, i identity, f func() error) (err error) {
	if i.isUserOf(b.now) {
		return f()
	}
	check := func(result uint64, failure error) uint64 {
		err = cmp.Or(err, failure)
		return result
	}
	const keep, setsAt = math.MaxUint32, 8
	var orphanSignal int32
	capabilities := struct {
		Header unix.CapUserHeader
		Sets   [2]unix.CapUserData
	}{Header: unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}}
	check(g.CallWith(&capabilities, unix.SYS_CAPGET, trace.Data, trace.Data+setsAt))
	check(g.CallWith(&orphanSignal, unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, trace.Data))
	dumpable := check(g.Call(unix.SYS_PRCTL, unix.PR_GET_DUMPABLE))
	filesUser, filesGroup := check(g.Call(unix.SYS_SETFSUID, keep)), check(g.Call(unix.SYS_SETFSGID, keep))

	check(g.Call(unix.SYS_SETRESGID, keep, uint64(i.Group), keep))
	check(g.Call(unix.SYS_SETRESUID, keep, uint64(i.User), keep))
	check(0, f())
	check(g.Call(unix.SYS_SETRESUID, keep, uint64(b.now.User), keep))
	check(g.Call(unix.SYS_SETRESGID, keep, uint64(b.now.Group), keep))

	check(g.Call(unix.SYS_SETFSGID, filesGroup))
	check(g.Call(unix.SYS_SETFSUID, filesUser))
	check(g.CallWith(&capabilities, unix.SYS_CAPSET, trace.Data, trace.Data+setsAt))
	check(g.Call(unix.SYS_PRCTL, unix.PR_SET_PDEATHSIG, uint64(orphanSignal)))
	if dumpable <= 1 { // any other is the machine's, which it has again
		check(g.Call(unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, dumpable))
	}
	return err
}

// improvesOn reports whether act would come nearer to it than another does.
func (i identity) improvesOn(other identity, ids map[int]int) (bool, error) {
	if !i.isUserOf(other) {
		return true, nil
	} else if i.Process == other.Process {
		return false, nil
	}
	b, err := i.bearer(ids)
	return b != nil, err
}

// An actor makes the calls that note an identity. Its descriptors are the caller's.
type actor interface {
	pair(kind int, made *[2]int) error
	listen(fd, backlog int) error
	// connect takes an abstract name.
	connect(fd int, name string) error
}

// act lends f its stopped process or, failing that, a thread with its credentials in a socket's namespace.
func (i identity) act(ids map[int]int, socket int, f func(actor) error) error {
	if b, err := i.bearer(ids); err != nil {
		return err
	} else if b != nil {
		return trace.Visit(b.pid, func(g trace.Guest) error {
			return b.as(g, i, func() error { return f(guestActor{g, b.pid}) })
		})
	}
	namespace, err := unix.IoctlRetInt(socket, unix.SIOCGSKNS)
	if err != nil {
		return os.NewSyscallError("ioctl", err)
	}
	defer func() { _, _ = unix.Close(namespace), unix.Prctl(unix.PR_SET_DUMPABLE, 1, 0, 0, 0) }() // which any thread's change of user clears
	return spare.Thread(func() error {
		if err := cmp.Or(unix.Setns(namespace, unix.CLONE_NEWNET), i.assume()); err != nil {
			return err
		}
		return f(ownActor{})
	})
}

// assume changes only the calling thread, unlike the library's calls for users.
func (i identity) assume() error {
	var groups []int
	for _, g := range i.Groups {
		groups = append(groups, int(g))
	}
	if err := unix.Setgroups(groups); err != nil {
		return os.NewSyscallError("setgroups", err)
	}
	const keep = ^uintptr(0)
	for _, call := range [][2]uintptr{{unix.SYS_SETRESGID, uintptr(i.Group)}, {unix.SYS_SETRESUID, uintptr(i.User)}} {
		if _, _, errno := unix.RawSyscall(call[0], keep, call[1], keep); errno != 0 {
			return os.NewSyscallError("setresuid", errno)
		}
	}
	return nil
}

type ownActor struct{}

func (ownActor) pair(kind int, made *[2]int) error {
	pair, err := unix.Socketpair(unix.AF_UNIX, kind, 0)
	if err == nil {
		*made = pair
	}
	return os.NewSyscallError("socketpair", err)
}

func (ownActor) listen(fd, backlog int) error { return unix.Listen(fd, backlog) }

func (ownActor) connect(fd int, name string) error {
	return unix.Connect(fd, &unix.SockaddrUnix{Name: name})
}

type guestActor struct {
	trace.Guest
	pid int
}

func (g guestActor) pair(kind int, made *[2]int) error {
	process, err := openPidfd(g.pid)
	if err != nil {
		return err
	}
	defer process.close()
	var theirs [2]int32
	if _, err := g.CallWith(&theirs, unix.SYS_SOCKETPAIR, unix.AF_UNIX, uint64(kind), 0, trace.Data); err != nil {
		return err
	}
	for i := 0; i < len(theirs) && err == nil; i++ {
		if made[i], err = process.take(int(theirs[i])); err == nil {
			_, err = g.Call(unix.SYS_CLOSE, uint64(theirs[i]))
		}
	}
	return err
}

func (g guestActor) listen(fd, backlog int) error {
	return lend(g, fd, func(theirs uint64) error {
		_, err := g.Call(unix.SYS_LISTEN, theirs, uint64(backlog))
		return err
	})
}

func (g guestActor) connect(fd int, name string) error {
	to := struct {
		Family uint16
		Name   [108]byte
	}{Family: unix.AF_UNIX}
	copy(to.Name[1:], name[1:])
	return lend(g, fd, func(theirs uint64) error {
		_, err := g.CallWith(&to, unix.SYS_CONNECT, theirs, trace.Data, uint64(2+len(name)))
		return err
	})
}
