package trace

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
)

// All in this file is for a process that job control has stopped. Linux stops its threads again if their tracer dies.

// eachStopped runs f for each of some stopped threads, and leaves them on their way back to that stop.
func eachStopped(tids []int, f func(*detour) error) error {
	return spare.Thread(func() error {
		for _, tid := range tids {
			t, err := Seize(tid)
			if err != nil {
				return err
			}
			d := &detour{Caller: Caller{thread: t}}
			if d.stop, err = t.Wait(); err != nil {
				return err
			} else if d.stop == requestedStop {
				return errors.Join(ErrContinued, t.Detach(d.stop))
			}
			err = errors.Join(t.registers(unix.PTRACE_GETREGS, &d.regs), ptraceWith(t, unix.PTRACE_GETSIGMASK, &d.mask))
			if err == nil {
				err = f(d)
			}
			if err := errors.Join(err, t.Detach(d.stop)); err != nil {
				return err
			}
		}
		return nil
	})
}

// registers has the same layout for a 32-bit thread, unlike the library's calls.
func (t Thread) registers(request uintptr, regs *unix.PtraceRegs) error {
	return ptraceWith(t, request, regs)
}

const largestVectors = 64 << 10

func (t Thread) vectors(request uintptr, b []byte) (int, error) {
	set := uintptr(unix.NT_X86_XSTATE)
	if !cpu.X86.HasOSXSAVE {
		set = unix.NT_PRFPREG
	}
	v := unix.Iovec{Base: &b[0], Len: uint64(len(b))}
	if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, request, uintptr(t), set, uintptr(unsafe.Pointer(&v)), 0, 0); errno != 0 {
		return 0, os.NewSyscallError("ptrace", errno)
	}
	return int(v.Len), nil
}

// SaveThreads returns the contexts of some stopped threads of one process.
func SaveThreads(tids []int) (all []Context, err error) {
	buffer := make([]byte, largestVectors)
	err = eachStopped(tids, func(d *detour) error {
		took, err := d.thread.takeFault(time.Now().Add(stopPatience), &d.regs)
		if took && err == nil { // Its handler blocks more.
			err = ptraceWith(d.thread, unix.PTRACE_GETSIGMASK, &d.mask)
		}
		if err != nil {
			return err
		}
		size, err := d.thread.vectors(unix.PTRACE_GETREGSET, buffer)
		err = errors.Join(err, d.leaveCriticalSection(), d.returnToWait())
		all = append(all, Context{int(d.thread), d.regs, d.mask, bytes.Clone(bytes.TrimRight(buffer[:size], "\x00")), size})
		return err
	})
	return all, err
}

// returnToWait is for a thread that was stopped again just as it went on from a stop in a timed wait. It is about to call
// restart_syscall, which would fail after a dump, and nothing shows that it waits. So it is put back into that call.
func (d *detour) returnToWait() error {
	var next [CallSize]byte
	if d.regs.Rax != unix.SYS_RESTART_SYSCALL || access(unix.PtracePeekData, int(d.thread), uintptr(d.regs.Rip), next[:]) != nil || next != callCode {
		return nil
	}
	d.regs.Orig_rax, d.regs.Rax, d.regs.Rip = unix.SYS_RESTART_SYSCALL, ^uint64(restartBlock-1), d.regs.Rip+CallSize
	return d.thread.registers(unix.PTRACE_SETREGS, &d.regs)
}

// criusCallSize is more than CRIU writes over to make a call.
const criusCallSize = 16

func areasOf(pid int) ([]*procfs.ProcMap, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return nil, err
	}
	return process.ProcMaps()
}

// SaveAreas fills in the code and the protections.
func (s *Saved) SaveAreas() error {
	areas, err := areasOf(s.PID)
	if err != nil {
		return err
	}
	for _, a := range areas {
		var protection uint64
		if a.Perms.Write {
			protection = unix.PROT_WRITE
		}
		if a.Perms.Execute {
			if protection |= unix.PROT_EXEC; s.CodeAt == 0 && a.Perms.Private {
				s.CodeAt = uint64(a.StartAddr)
			}
		}
		if a.Pathname == "[vdso]" {
			s.SpinAt, s.Spun = uint64(a.EndAddr)-LongestDetour-uint64(len(spinCode)), make([]byte, len(spinCode))
		}
		if !a.Perms.Read && a.Pathname != "[vsyscall]" && a.Pathname != "[uprobes]" {
			s.Protections = append(s.Protections, NewCall(unix.SYS_MPROTECT, uint64(a.StartAddr), uint64(a.EndAddr-a.StartAddr), protection))
		}
	}
	mem, err := os.Open(procPath(s.PID, "mem"))
	if err != nil {
		return err
	}
	s.Code = make([]byte, criusCallSize)
	_, err = mem.ReadAt(s.Code, int64(s.CodeAt))
	_, unread := mem.ReadAt(s.Spun, int64(s.SpinAt))
	return errors.Join(err, unread, mem.Close())
}

// CRIU blocks a thread's signals before it changes anything else, and unblocks them last. So do we. No program has
// CRIU's mask, which therefore marks a thread that is in its code.
const (
	allSignals = math.MaxUint64 &^ uint64(1<<(unix.SIGKILL-1)|1<<(unix.SIGSTOP-1))
	criusMask  = allSignals &^ (1 << (unix.SIGTRAP - 1))
)

// isDiverted reports whether a thread has been sent into foreign code since its context was saved. A program may block
// all signals as we do, but its thread is then where it was, or about to repeat its call.
func (d *detour) isDiverted(c Context) bool {
	return d.mask == criusMask || d.mask == allSignals && (c.Mask != allSignals || c.Regs.Rip-d.regs.Rip > CallSize)
}

// calling lets f make calls in the first thread, unless that can make none.
func (s *Saved) calling(f func(*guest) error) error {
	if err := visit(s.PID, f); !errors.Is(err, ErrUnfit) {
		return err
	}
	return nil
}

func (g *guest) trap() (a Action, err error) {
	_, err = g.CallWith(&a, unix.SYS_RT_SIGACTION, uint64(unix.SIGTRAP), 0, Data, 8)
	return a, err
}

// SetTrap gives a process an action for SIGTRAP.
func SetTrap(g Guest, a Action) error {
	_, err := g.CallWith(&a, unix.SYS_RT_SIGACTION, uint64(unix.SIGTRAP), Data, 0, 8)
	return err
}

var spinCode = [2]byte{0xeb, 0xfe} // jmp to itself

// nowhere is an address that no program maps. As a restorer, it marks our actions.
const nowhere = 0xca7

// ourAction has the flags SA_NODEFER, SA_ONSTACK and SA_RESTORER.
func ourAction(handler uint64) Action {
	return Action{Handler: handler, Flags: 0x4c000000, Restorer: nowhere}
}

// Arm unblocks the tripwire, and gives the process a handler for SIGTRAP, with which CRIU's code ends. One that CRIU had not
// collected at its death would otherwise kill the process. Its thread stops first, unless somebody has sent SIGCONT. The handler
// then spins until the thread is restored. note is given the old action beforehand.
func (s *Saved) Arm(note func(Action) error) error {
	return s.calling(func(g *guest) error {
		old, err := g.trap()
		if err != nil {
			return err
		} else if err := note(old); err != nil {
			return err
		}
		s.MayUseTiles = MayUseTiles(g)
		g.mask &^= s.Unblocked
		if err := access(unix.PtracePokeData, s.PID, uintptr(s.SpinAt), spinCode[:]); err != nil {
			return err
		}
		return SetTrap(g, ourAction(s.SpinAt))
	})
}

// IsArmed reports whether the process still has Arm's handler, and so runs the same program.
func (s *Saved) IsArmed() (is bool, err error) {
	err = s.calling(func(g *guest) error {
		now, err := g.trap()
		is = now.Restorer == nowhere
		return err
	})
	return is, err
}

// Disarm undoes Arm. It leaves an action that the process has set since.
func (s *Saved) Disarm(old Action) error {
	return s.calling(func(g *guest) error {
		g.mask |= s.Unblocked
		if now, err := g.trap(); err != nil || now.Restorer != nowhere {
			return err
		}
		return errors.Join(SetTrap(g, old), access(unix.PtracePokeData, s.PID, uintptr(s.SpinAt), s.Spun))
	})
}

// RestoreThreads gives their contexts back to the threads that a dump has changed. It returns those that were in foreign code.
func RestoreThreads(all []Context) (diverted []int, err error) {
	var tids []int
	for _, c := range all {
		tids = append(tids, c.Thread)
	}
	// A rewound call that gets its result back is ended by any handler, also that of the SIGCONT with which the process is continued.
	staysRewound := sync.OnceValue(func() bool { return mayCatch(tids[0], unix.SIGCONT) })
	err = eachStopped(tids, func(d *detour) error {
		c, t := all[0], d.thread
		all = all[1:]
		if d.isDiverted(c) {
			diverted = append(diverted, c.Thread)
		} else if !cutShort(d.regs, c.Regs) && (!isRewound(d.regs, c.Regs) || staysRewound()) {
			return nil
		}
		_, err := t.vectors(unix.PTRACE_SETREGSET, append(slices.Clip(c.Vectors), make([]byte, c.VectorsSize-len(c.Vectors))...))
		return errors.Join(err, t.registers(unix.PTRACE_SETREGS, &c.Regs), ptraceWith(t, unix.PTRACE_SETSIGMASK, &c.Mask))
	})
	return diverted, err
}

// mayCatch reports false only if a thread's process is known to have no handler for a signal.
func mayCatch(tid int, signal unix.Signal) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", tid)) // The scan then fails.
	_, rest, _ := strings.Cut(string(status), "\nSigCgt:")
	var caught uint64
	_, err := fmt.Sscanf(rest, "%x", &caught)
	return err != nil || caught&(1<<(signal-1)) != 0
}

// RescueThreads is RestoreThreads for a process that has run since. Only a thread that is still in CRIU's code has not.
// Another may have its mask, and gets only that back.
func (s *Saved) RescueThreads(all []Context) (diverted []int, err error) {
	areas, err := areasOf(s.PID)
	isForeign := func(at uint64) bool {
		return at == s.SpinAt || at-s.CodeAt < criusCallSize || slices.ContainsFunc(areas, func(a *procfs.ProcMap) bool {
			return strings.HasPrefix(a.Pathname, criusCode) && uint64(a.StartAddr) <= at && at < uint64(a.EndAddr)
		})
	}
	for _, c := range all {
		caught := false
		unseen := eachStopped([]int{c.Thread}, func(d *detour) error {
			if caught = d.mask == criusMask && isForeign(d.regs.Rip); caught || d.mask != criusMask {
				return nil
			}
			return ptraceWith(d.thread, unix.PTRACE_SETSIGMASK, &c.Mask)
		})
		if caught {
			_, unseen = RestoreThreads([]Context{c})
			diverted = append(diverted, c.Thread)
		}
		if !isEnding(c.Thread) {
			err = errors.Join(err, unseen)
		}
	}
	return diverted, err
}

// cutShort reports whether CRIU has only made a timed wait fail.
func cutShort(now, before unix.PtraceRegs) bool {
	failed := -now.Rax == uint64(unix.EINTR) && -before.Rax == restartBlock
	now.Rax, now.Orig_rax, now.Eflags = before.Rax, before.Orig_rax, before.Eflags
	return failed && now == before
}

// isRewound reports whether CRIU has only turned a blocked call into a plain repeat, which no waiting signal's handler would end.
func isRewound(now, before unix.PtraceRegs) bool {
	const restartIfHandlerAllows = 512 // ERESTARTSYS
	wasBlocked := int64(before.Orig_rax) >= 0 && (-before.Rax == restartIfHandlerAllows || -before.Rax == restartUnlessHandled)
	before.Rip, before.Rax = before.Rip-CallSize, before.Orig_rax
	now.Orig_rax, now.Eflags = before.Orig_rax, before.Eflags
	return wasBlocked && now == before
}

const criusCode = "/memfd:CRIUMFD"

// Clean follows RestoreThreads, and removes all else that CRIU may have left. Its descriptors have numbers among free.
// serving says that any such, and any area that has become readable, is CRIU's doing. diverted says that a thread was in its code.
func (s *Saved) Clean(free []int, serving, diverted bool) error {
	areas, err := areasOf(s.PID)
	if err != nil {
		return err
	}
	var calls []Call
	for _, a := range areas {
		start, end := uint64(a.StartAddr), uint64(a.EndAddr)
		if strings.HasPrefix(a.Pathname, criusCode) {
			calls = append(calls, NewCall(unix.SYS_MUNMAP, start, end-start))
		}
		for _, c := range s.Protections {
			if serving && a.Perms.Read && start <= c.Args[0] && c.Args[0] < end {
				calls = append(calls, c)
			}
		}
	}
	for _, fd := range free {
		if name, err := os.Readlink(procPath(s.PID, "fd/", fd)); err == nil && (serving || strings.HasPrefix(name, criusCode)) {
			calls = append(calls, NewCall(unix.SYS_CLOSE, uint64(fd)))
		}
	}
	if err := eachStopped([]int{s.PID}, func(*detour) error { return access(unix.PtracePokeData, s.PID, uintptr(s.CodeAt), s.Code) }); err != nil {
		return err
	}
	return s.calling(func(g *guest) error {
		const breakpoints = 904                                         // u_debugreg[7] in struct user
		_, _ = unix.PtracePokeUser(s.PID, breakpoints, make([]byte, 8)) // or CRIU could set none
		for _, c := range calls {
			if _, err := g.Call(c.Number, c.Args[:]...); err != nil {
				return err
			}
		}
		if diverted {
			return SetTrap(g, ourAction(Ignore)) // which drops any that waits
		}
		return nil
	})
}
