package criu

import (
	"errors"
	"fmt"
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
	// Ended is the id that it had there, if it has.
	Ended int `json:",omitempty"`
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
// After a failure it puts nothing back, since the copy is then discarded.
func (b bearer) as(g trace.Copy, i identity, f func() error) error {
	if i.isUserOf(b.now) {
		return f()
	}
	const keep, setsAt = math.MaxUint32, 8
	var orphanSignal int32
	capabilities := struct {
		Header unix.CapUserHeader
		Sets   [2]unix.CapUserData
	}{Header: unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}}
	_, noCapabilities := g.CallWith(&capabilities, unix.SYS_CAPGET, trace.Data, trace.Data+setsAt)
	_, noSignal := g.CallWith(&orphanSignal, unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, trace.Data)
	dumpable, noDumpable := g.Call(unix.SYS_PRCTL, unix.PR_GET_DUMPABLE)
	filesUser, noUser := g.Call(unix.SYS_SETFSUID, keep)
	filesGroup, noGroup := g.Call(unix.SYS_SETFSGID, keep)
	if err := errors.Join(noCapabilities, noSignal, noDumpable, noUser, noGroup); err != nil {
		return err
	}
	err := g.CallAll(nil, []trace.Call{
		trace.NewCall(unix.SYS_SETRESGID, keep, uint64(i.Group), keep),
		trace.NewCall(unix.SYS_SETRESUID, keep, uint64(i.User), keep),
	})
	if err != nil {
		return err
	}
	if err := f(); err != nil {
		return err
	}
	back := []trace.Call{
		trace.NewCall(unix.SYS_SETRESUID, keep, uint64(b.now.User), keep),
		trace.NewCall(unix.SYS_SETRESGID, keep, uint64(b.now.Group), keep),
		trace.NewCall(unix.SYS_SETFSGID, filesGroup),
		trace.NewCall(unix.SYS_SETFSUID, filesUser),
		trace.NewCall(unix.SYS_CAPSET, trace.Data, trace.Data+setsAt),
		trace.NewCall(unix.SYS_PRCTL, unix.PR_SET_PDEATHSIG, uint64(orphanSignal)),
	}
	if dumpable <= 1 { // Any other is the machine's, which it has again.
		back = append(back, trace.NewCall(unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, dumpable))
	}
	return g.CallAll(&capabilities, back)
}

// A cast finds, once for each identity, the restored process that can bear it.
type cast struct {
	root    int // the tree's first process
	ids     map[int]int
	bearers map[string]*bearer
}

func (i identity) key() string { return fmt.Sprint(i.Process, i.Ended, i.User, i.Group, i.Groups) }

func (c cast) bearer(i identity) (b *bearer, err error) {
	b, known := c.bearers[i.key()]
	if !known {
		if b, err = i.bearer(c.ids); err == nil {
			c.bearers[i.key()] = b
		}
	}
	return b, err
}

// improves reports whether act would come nearer to an identity than another does.
func (c cast) improves(wants, has identity) (bool, error) {
	if !wants.isUserOf(has) || wants.Ended != 0 {
		return true, nil
	}
	if wants.Process == has.Process {
		return false, nil
	}
	b, err := c.bearer(wants)
	return b != nil, err
}

// An actor makes the calls that note an identity. Its descriptors are the caller's.
type actor interface {
	// pairs returns connected sockets, two by two. After an error it returns those that it has made.
	pairs(kind, count int) ([]int, error)
	listen(fds []int, backlog int) error
	// connect connects some sockets, in order.
	connect(fds []int, to unixTarget) error
}

// impersonate lends f a process with the id and the credentials of one that has ended. Linux keeps that id for SO_PEERCRED.
func (c cast) impersonate(i identity, socket int, f func(actor) error) error {
	namespace, err := os.Open(procPath(c.root, "ns/pid"))
	if err != nil {
		return err
	}
	defer func() { _ = namespace.Close() }()
	return trace.Impersonate(namespace, i.Ended, func(g trace.Copy, pid int) error {
		if len(i.Groups) > trace.DataSize/4 {
			return fmt.Errorf("the process that made a connection had %d groups, which is too many", len(i.Groups))
		}
		if _, err := g.CallWith(i.Groups, unix.SYS_SETGROUPS, uint64(len(i.Groups)), trace.Data); err != nil {
			return err
		}
		if err := joinNetworkOf(g, socket); err != nil {
			return err
		}
		own := bearer{pid, identity{User: uint32(os.Geteuid()), Group: uint32(os.Getegid())}}
		return own.as(g, i, func() error { return f(guestActor{g, pid}) })
	})
}

// joinNetworkOf takes a process into the network namespace of one of the caller's sockets.
func joinNetworkOf(g trace.Guest, socket int) error {
	network, err := unix.IoctlRetInt(socket, unix.SIOCGSKNS)
	if err != nil {
		return os.NewSyscallError("ioctl", err)
	}
	defer func() { _ = unix.Close(network) }()
	return lend(g, network, func(theirs uint64) error {
		_, err := g.Call(unix.SYS_SETNS, theirs, unix.CLONE_NEWNET)
		return err
	})
}

// act lends f an identity's stopped process, or one with its id, or else a thread with its credentials in a socket's namespace.
func (c cast) act(i identity, socket int, f func(actor) error) error {
	b, err := c.bearer(i)
	if err != nil {
		return err
	}
	if b != nil {
		return trace.VisitCopy(b.pid, func(g trace.Copy) error {
			return b.as(g, i, func() error { return f(guestActor{g, b.pid}) })
		})
	}
	if i.Ended != 0 && trace.Supported {
		// The id is taken if a thread has been given it since.
		if err := c.impersonate(i, socket, f); !errors.Is(err, unix.EEXIST) {
			return err
		}
	}
	namespace, err := unix.IoctlRetInt(socket, unix.SIOCGSKNS)
	if err != nil {
		return os.NewSyscallError("ioctl", err)
	}
	defer func() { _, _ = unix.Close(namespace), unix.Prctl(unix.PR_SET_DUMPABLE, 1, 0, 0, 0) }() // which any thread's change of user clears
	return spare.Thread(func() error {
		if err := unix.Setns(namespace, unix.CLONE_NEWNET); err != nil {
			return os.NewSyscallError("setns", err)
		}
		if err := i.assume(); err != nil {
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

func (ownActor) pairs(kind, count int) (made []int, _ error) {
	for range count {
		pair, err := unix.Socketpair(unix.AF_UNIX, kind, 0)
		if err != nil {
			return made, os.NewSyscallError("socketpair", err)
		}
		made = append(made, pair[:]...)
	}
	return made, nil
}

func (ownActor) listen(fds []int, backlog int) error {
	for _, fd := range fds {
		if err := unix.Listen(fd, backlog); err != nil {
			return os.NewSyscallError("listen", err)
		}
	}
	return nil
}

func (ownActor) connect(fds []int, to unixTarget) error {
	name := to.name
	if !name.isAbstract() {
		name = name.below(uint64(to.directory))
	}
	for _, fd := range fds {
		if err := name.call(unix.SYS_CONNECT, fd); err != nil {
			return os.NewSyscallError("connect", err)
		}
	}
	return nil
}

type guestActor struct {
	trace.Copy
	pid int
}

func (g guestActor) pairs(kind, count int) (made []int, _ error) {
	process, err := openPidfd(g.pid)
	if err != nil {
		return nil, err
	}
	defer process.close()
	room, err := countFreeDescriptors(g.pid)
	if err != nil {
		return nil, err
	}
	for len(made) < 2*count {
		theirs := make([]int32, 2*min(count-len(made)/2, max(room/2, 1)))
		var opening, closing []trace.Call
		for i := uint64(0); i < uint64(len(theirs)); i += 2 {
			opening = append(opening, trace.NewCall(unix.SYS_SOCKETPAIR, unix.AF_UNIX, uint64(kind), 0, trace.Data+4*i))
		}
		if err := g.CallAll(theirs, opening); err != nil {
			return made, err
		}
		for _, number := range theirs {
			fd, err := process.take(int(number))
			if err != nil {
				return made, err
			}
			made = append(made, fd)
			closing = append(closing, trace.NewCall(unix.SYS_CLOSE, uint64(number)))
		}
		if err := g.CallAll(nil, closing); err != nil {
			return made, err
		}
	}
	return made, nil
}

func (g guestActor) listen(fds []int, backlog int) error {
	return lendAll(g, fds, nil, func(_ int, theirs uint64) trace.Call { return trace.NewCall(unix.SYS_LISTEN, theirs, uint64(backlog)) })
}

func (g guestActor) connect(fds []int, to unixTarget) error {
	connect := func(name rawName) error {
		address, size := name.address()
		return lendAll(g, fds, &address, func(_ int, theirs uint64) trace.Call {
			return trace.NewCall(unix.SYS_CONNECT, theirs, trace.Data, size)
		})
	}
	if to.name.isAbstract() {
		return connect(to.name)
	}
	return lend(g, to.directory, func(directory uint64) error {
		// A process may have no /proc, as in a chroot, or may not be allowed back into its working directory.
		if _, err := os.Lstat(procPath(g.pid, "root/proc/self")); err == nil {
			return connect(to.name.below(directory))
		}
		return g.within(directory, func() error { return connect(to.name) })
	})
}

// within runs f while the process works in a directory of which it has a descriptor.
func (g guestActor) within(directory uint64, f func() error) error {
	own, err := os.OpenFile(procPath(g.pid, "cwd"), unix.O_PATH, 0)
	if err != nil {
		return err
	}
	defer func() { _ = own.Close() }()
	if _, err := g.Call(unix.SYS_FCHDIR, directory); err != nil {
		return err
	}
	if err := f(); err != nil {
		return err
	}
	return lend(g, int(own.Fd()), func(theirs uint64) error {
		_, err := g.Call(unix.SYS_FCHDIR, theirs)
		return err
	})
}
