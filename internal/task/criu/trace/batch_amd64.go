package trace

import (
	"errors"
	"math"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
)

// batchCode makes one call with the registers that it is given. It then makes those at rbx until one fails, and stops itself.
var batchCode = []byte{
	0x0f, 0x05, // syscall
	0x8b, 0x03, 0x8b, 0x7b, 4, 0x8b, 0x73, 8, 0x8b, 0x53, 12, // next: mov eax, edi, esi and edx from [rbx]
	0x4c, 0x8d, 0x53, 16, // lea r10, [rbx+16]
	0x48, 0x83, 0xc3, 32, // add rbx, 32
	0x0f, 0x05, // syscall
	0x48, 0x85, 0xc0, 0x79, 0xe6, // test rax, rax; jns next
	0x49, 0x89, 0xc4, // mov r12, rax
	0xb8, unix.SYS_GETTID, 0, 0, 0, 0x0f, 0x05, // gettid
	0x89, 0xc7, 0xbe, byte(unix.SIGSTOP), 0, 0, 0, 0xb8, unix.SYS_TKILL, 0, 0, 0, 0x0f, 0x05, // tkill
}

// Batch has a stopped process make many calls, without the two stops that each would cost under a tracer. The process stays
// stopped. It is killed if anything fails, so this is not for a task's only copy.
func Batch(pid int, calls []Small) error {
	calls = append(slices.Clip(calls), Small{Number: unix.SYS_CLOSE, Args: [3]uint32{math.MaxUint32}}) // which fails
	list := unsafe.Slice((*byte)(unsafe.Pointer(&calls[0])), len(calls)*int(unsafe.Sizeof(calls[0])))
	return spare.Thread(func() error {
		t, err := seize(pid, unix.PTRACE_O_SUSPEND_SECCOMP|unix.PTRACE_O_EXITKILL)
		if err != nil {
			return err
		}
		d, size := &detour{Caller: Caller{thread: t}}, uint64(len(list))
		if d.stop, err = t.Wait(); err != nil {
			return err
		} else if err := d.divert(func() []byte { return batchCode }); err != nil {
			return err
		}
		at, err := d.call(unix.SYS_MMAP, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
		if err != nil {
			return err
		}
		if _, err := unix.ProcessVMWritev(pid, []unix.Iovec{{Base: &list[0], Len: size}}, []unix.RemoteIovec{{Base: uintptr(at), Len: len(list)}}, 0); err != nil {
			return os.NewSyscallError("process_vm_writev", err)
		}
		regs, err := d.runBatch(at)
		if err != nil {
			return err
		} else if regs.Rbx != at+size {
			_, err := newCall(uint64(calls[(regs.Rbx-at-1)/uint64(unsafe.Sizeof(calls[0]))].Number)).result(regs.R12)
			return err
		} else if _, err := d.call(unix.SYS_MUNMAP, at, size); err != nil {
			return err
		}
		return d.end()
	})
}

// call makes one at the start of batchCode.
func (d *detour) call(number uint64, args ...uint64) (uint64, error) {
	call, tid := newCall(number, args...), int(d.thread)
	regs := withCall(d.regs, call)
	regs.Rip, regs.Rax, regs.Orig_rax = uint64(d.at), number, math.MaxUint64
	if err := inOrder(func() error { return unix.PtraceSetRegs(tid, &regs) }, d.step, d.step, func() error { return unix.PtraceGetRegs(tid, &regs) }); err != nil {
		return 0, err
	}
	return call.result(regs.Rax)
}

// runBatch follows a call, and returns the registers at the end of batchCode. Its signal passes with the next step.
func (d *detour) runBatch(list uint64) (regs unix.PtraceRegs, err error) {
	tid := int(d.thread)
	err = unix.PtraceGetRegs(tid, &regs)
	regs.Rbx = list
	err = errors.Join(err, unix.PtraceSetRegs(tid, &regs))
	for err == nil && regs.Rip != uint64(d.at)+uint64(len(batchCode)) {
		if err = d.thread.ptrace(unix.PTRACE_CONT, uintptr(d.stop.Signal())); err == nil {
			d.stop, err = d.thread.Wait()
		}
		err = errors.Join(err, unix.PtraceGetRegs(tid, &regs))
	}
	return regs, err
}
