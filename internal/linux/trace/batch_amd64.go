package trace

import (
	"encoding/binary"
	"errors"
	"math"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// This file has a thread make many calls by itself, since under a tracer each costs two stops.

// batchCode makes one call with the registers that it is given. It then makes those at rbx until one fails, and stops itself.
var batchCode = []byte{
	0x0f, 0x05, // syscall
	0x48, 0x8b, 0x03, 0x48, 0x8b, 0x7b, 8, 0x48, 0x8b, 0x73, 16, 0x48, 0x8b, 0x53, 24, // next: mov rax, rdi, rsi and rdx from [rbx]
	0x4c, 0x8b, 0x53, 32, 0x4c, 0x8b, 0x43, 40, 0x4c, 0x8b, 0x4b, 48, // and r10, r8 and r9
	0x48, 0x83, 0xc3, listedSize, // add rbx, listedSize
	0x0f, 0x05, // syscall
	0x48, 0x85, 0xc0, 0x79, 0xda, // test rax, rax; jns next
	0x49, 0x89, 0xc4, // mov r12, rax
	0xb8, unix.SYS_GETTID, 0, 0, 0, 0x0f, 0x05, // gettid
	0x89, 0xc7, 0xbe, byte(unix.SIGSTOP), 0, 0, 0, 0xb8, unix.SYS_TKILL, 0, 0, 0, 0x0f, 0x05, // tkill
}

// listedSize is that of a Call.
const listedSize = 56

func listSize(calls []Call) uint64 { return uint64(len(calls)+1) * listedSize }

// InsertAll is Insert for many calls. It leaves a mapping at an address, which none of them may touch.
func (c *Caller) InsertAll(at uint64, calls []Call) error {
	const codeRoom, all = 128, unix.PROT_READ | unix.PROT_WRITE | unix.PROT_EXEC
	pending := c.stop
	return inOrder(
		func() error {
			return c.Insert(unix.SYS_MMAP, at, codeRoom+listSize(calls), all, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_FIXED)
		},
		func() error { return c.write(at, batchCode) },
		func() error { return c.runBatch(at, at+codeRoom, calls) },
		func() error { return unix.PtraceSetRegs(int(c.thread), new(rewound(c.regs))) },
		func() error {
			c.stop = pending // which drops the signal
			return c.step()
		},
	)
}

// VisitCopy is Visit for a process that is killed if its visitor is, so this is not for a task's only copy. Its security
// policy may forbid new code, so that goes where OpenIn's does.
func VisitCopy(pid int, f func(Copy) error) error {
	return visitCopy(pid, func(g *guest) error { return f(g) })
}

func visitCopy(pid int, f func(*guest) error) error {
	return enter(pid, unix.PTRACE_O_EXITKILL, func(*guest) code { return batchCode }, f)
}

// Batch has such a process make some calls.
func Batch(pid int, calls []Call) error {
	return VisitCopy(pid, func(c Copy) error { return c.CallAll(nil, calls) })
}

func (g *guest) CallAll(data any, calls []Call) error {
	if data != nil {
		return g.with(data, func() error {
			placed := make([]Call, len(calls))
			for i, c := range calls {
				placed[i] = g.placeData(c)
			}
			return g.CallAll(nil, placed)
		})
	}
	list, err := g.Call(unix.SYS_MMAP, 0, listSize(calls), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return err
	}
	failure := g.runBatch(uint64(g.at), list, calls)
	_, err = g.Call(unix.SYS_MUNMAP, list, listSize(calls)) // The code's signal passes with this.
	return errors.Join(failure, err)
}

// Call makes one at the start of the code.
func (d *detour) Call(number uint64, args ...uint64) (uint64, error) {
	call, tid := NewCall(number, args...), int(d.thread)
	regs := withCall(d.regs, call)
	regs.Rip, regs.Rax, regs.Orig_rax = uint64(d.at), number, math.MaxUint64
	if err := inOrder(func() error { return unix.PtraceSetRegs(tid, &regs) }, d.step, d.step, func() error { return unix.PtraceGetRegs(tid, &regs) }); err != nil {
		return 0, err
	}
	return call.result(regs.Rax)
}

// write does not use process_vm_writev, after which the process would for ever count as one that has had pages pinned.
func (c *Caller) write(at uint64, b []byte) error {
	mem, err := os.OpenFile(procPath(int(c.thread), "mem"), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = mem.WriteAt(b, int64(at))
	return errors.Join(err, mem.Close())
}

// runBatch takes the address of batchCode, and of room for the list. It leaves the thread at the code's signal.
func (c *Caller) runBatch(code, at uint64, calls []Call) error {
	calls = append(slices.Clip(calls), NewCall(unix.SYS_CLOSE, math.MaxUint32)) // which fails
	list := make([]byte, 0, len(calls)*listedSize)
	for i, call := range calls {
		list = binary.NativeEndian.AppendUint64(list, call.Number)
		for _, arg := range call.Args {
			if arg == LastTwo {
				arg = at + uint64(i+1)*listedSize - 16
			}
			list = binary.NativeEndian.AppendUint64(list, arg)
		}
	}
	regs, tid := c.regs, int(c.thread)
	regs.Rip, regs.Rbx, regs.Orig_rax = code+CallSize, at, math.MaxUint64 // which skips a pending call
	err := errors.Join(c.write(at, list), unix.PtraceSetRegs(tid, &regs))
	for err == nil && regs.Rip != code+uint64(len(batchCode)) {
		if err = c.thread.ptrace(unix.PTRACE_CONT, uintptr(c.stop.Signal())); err == nil {
			c.stop, err = c.thread.Wait()
		}
		err = errors.Join(err, unix.PtraceGetRegs(tid, &regs))
	}
	if made := int((regs.Rbx - at) / listedSize); err == nil && made < len(calls) {
		_, err = calls[made-1].result(regs.R12)
	}
	return err
}
