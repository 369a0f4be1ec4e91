package trace

import (
	"encoding/binary"
	"errors"
	"os"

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

const scratchSize = DataSize

func visit(tid int, f func(*guest) error) error { return visitWith(tid, nil, f) }

// visitWith runs some instructions before each call.
func visitWith(tid int, before code, f func(*guest) error) error {
	return enter(tid, 0, func(g *guest) code { return g.wayBack(append(before, callCode[:]...)) }, f)
}

// enter takes more options of ptrace, and what makes the thread's code. That must lead to a call.
func enter(tid int, options uintptr, write func(*guest) code, f func(*guest) error) error {
	return spare.Thread(func() (err error) {
		g := new(guest)
		if g.thread, err = seize(tid, unix.PTRACE_O_SUSPEND_SECCOMP|options); err != nil {
			return err
		} else if g.stop, err = g.thread.Wait(); err != nil {
			return err
		} else if err := g.divert(func() []byte { return write(g) }); err != nil {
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
	err = g.with(data, func() (err error) {
		call := g.placeData(NewCall(number, args...))
		result, err = g.Call(number, call.Args[:]...)
		return err
	})
	return result, err
}

// with runs f while the scratch page has a copy of what data points to, and then reads that back.
func (g *guest) with(data any, f func() error) (err error) {
	if g.scratch == 0 {
		if g.scratch, err = g.Call(unix.SYS_MMAP, 0, scratchSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS); err != nil {
			return err
		}
	}
	encoded, err := binary.Append(nil, binary.NativeEndian, data)
	if err != nil {
		return err
	}
	if err := access(unix.PtracePokeData, int(g.thread), uintptr(g.scratch), encoded); err != nil {
		return err
	}
	if err := f(); err != nil {
		return err
	}
	if err := access(unix.PtracePeekData, int(g.thread), uintptr(g.scratch), encoded); err != nil {
		return err
	}
	_, err = binary.Decode(encoded, binary.NativeEndian, data)
	return err
}

// placeData gives a call the scratch page's address for Data.
func (g *guest) placeData(c Call) Call {
	for i, arg := range c.Args {
		if arg-Data < scratchSize {
			c.Args[i] += g.scratch - Data
		}
	}
	return c
}

func (g *guest) Receive(ours int) (uint64, error) {
	theirs, err := g.ReceiveAll([]int{ours})
	if err != nil {
		return 0, err
	}
	return theirs[0], nil
}

func (g *guest) ReceiveAll(ours []int) (theirs []uint64, err error) {
	const most = 128 // of the 253 that one message may have
	ours = ours[:min(len(ours), most)]
	var pair [2]int32
	if _, err := g.CallWith(&pair, unix.SYS_SOCKETPAIR, unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK, 0, Data); err != nil {
		return nil, err
	}
	defer func() {
		for _, fd := range pair {
			_, failure := g.Call(unix.SYS_CLOSE, uint64(fd))
			err = errors.Join(err, failure)
		}
	}()
	if err := g.sendFrom(int(pair[0]), ours); err != nil {
		return nil, err
	}
	message := struct {
		_                           [4]uint64 // a msghdr's name and data
		Control, ControlSize, Flags uint64
		Header                      unix.Cmsghdr
		FDs                         [most]uint32
	}{Control: g.scratch + unix.SizeofMsghdr, ControlSize: uint64(unix.CmsgSpace(4 * len(ours)))}
	if _, err := g.CallWith(&message, unix.SYS_RECVMSG, uint64(pair[1]), Data); err != nil {
		return nil, err
	}
	if message.Header.Len <= unix.SizeofCmsghdr {
		return nil, errors.New("the process may not take another descriptor")
	}
	for _, fd := range message.FDs[:(message.Header.Len-unix.SizeofCmsghdr)/4] {
		theirs = append(theirs, uint64(fd))
	}
	return theirs, nil
}

// sendFrom sends some of the visitor's descriptors through one of the process's sockets.
func (g *guest) sendFrom(socket int, ours []int) error {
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
	return os.NewSyscallError("sendmsg", unix.Sendmsg(end, nil, unix.UnixRights(ours...), nil, 0))
}
