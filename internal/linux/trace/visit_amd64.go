package trace

import (
	"encoding/binary"
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
)

// Visit lets f make calls in a thread that job control has stopped, and leaves it on its way back to that stop. If the caller
// is killed meanwhile, the thread finds its own way back once it is continued.
func Visit(tid int, f func(Guest) error) error {
	return visit(tid, func(g *guest) error { return f(g) })
}

type guest struct {
	detour
	scratch uint64 // a page of its process, or zero
}

const scratchSize = 4 << 10

func visit(tid int, f func(*guest) error) error { return visitWith(tid, nil, f) }

// visitWith runs some instructions before each call.
func visitWith(tid int, before code, f func(*guest) error) error {
	return spare.Thread(func() (err error) {
		g := new(guest)
		if g.thread, err = seize(tid, unix.PTRACE_O_SUSPEND_SECCOMP); err != nil {
			return err
		} else if g.stop, err = g.thread.Wait(); err != nil {
			return err
		} else if err := g.divert(func() []byte { return g.wayBack(append(before, callCode[:]...)) }); err != nil {
			return errors.Join(err, g.thread.Detach(g.stop))
		}
		if err = f(g); g.scratch != 0 {
			_, failure := g.Call(unix.SYS_MUNMAP, g.scratch, scratchSize)
			err = errors.Join(err, failure)
		}
		return errors.Join(err, g.end())
	})
}

func (g *guest) CallWith(data any, number uint64, args ...uint64) (result uint64, err error) {
	if g.scratch == 0 {
		if g.scratch, err = g.Call(unix.SYS_MMAP, 0, scratchSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS); err != nil {
			return 0, err
		}
	}
	args = slices.Clone(args)
	for i, arg := range args {
		if arg-Data < scratchSize {
			args[i] += g.scratch - Data
		}
	}
	encoded, err := binary.Append(nil, binary.NativeEndian, data)
	if err != nil {
		return 0, err
	} else if err := access(unix.PtracePokeData, int(g.thread), uintptr(g.scratch), encoded); err != nil {
		return 0, err
	} else if result, err = g.Call(number, args...); err != nil {
		return 0, err
	} else if err := access(unix.PtracePeekData, int(g.thread), uintptr(g.scratch), encoded); err != nil {
		return 0, err
	}
	_, err = binary.Decode(encoded, binary.NativeEndian, data)
	return result, err
}

func (g *guest) Receive(ours int) (theirs uint64, err error) {
	var pair [2]int32
	if _, err := g.CallWith(&pair, unix.SYS_SOCKETPAIR, unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK, 0, Data); err != nil {
		return 0, err
	}
	defer func() {
		for _, fd := range pair {
			_, failure := g.Call(unix.SYS_CLOSE, uint64(fd))
			err = errors.Join(err, failure)
		}
	}()
	if err := g.sendFrom(int(pair[0]), ours); err != nil {
		return 0, err
	}
	message := struct {
		_                           [4]uint64 // a msghdr's name and data
		Control, ControlSize, Flags uint64
		_                           unix.Cmsghdr
		FD                          uint32
	}{Control: g.scratch + unix.SizeofMsghdr, ControlSize: uint64(unix.CmsgSpace(4))}
	if _, err = g.CallWith(&message, unix.SYS_RECVMSG, uint64(pair[1]), Data); err == nil && message.Flags&unix.MSG_CTRUNC != 0 {
		return 0, errors.New("the process may not take another descriptor")
	}
	return uint64(message.FD), err
}

// sendFrom sends one of the visitor's descriptors through one of the process's sockets.
func (g *guest) sendFrom(socket, ours int) error {
	process, err := unix.PidfdOpen(int(g.thread), 0)
	if err != nil {
		return os.NewSyscallError("pidfd_open", err)
	}
	defer func() { _ = unix.Close(process) }()
	end, err := unix.PidfdGetfd(process, socket, 0)
	if err != nil {
		return os.NewSyscallError("pidfd_getfd", err)
	}
	defer func() { _ = unix.Close(end) }()
	return os.NewSyscallError("sendmsg", unix.Sendmsg(end, nil, unix.UnixRights(ours), nil, 0))
}
