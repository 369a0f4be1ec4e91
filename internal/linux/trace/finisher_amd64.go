package trace

import (
	"errors"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The finisher is code with which a thread finishes a transfer that a stop has cut short, and returns the whole count to its
// program. It needs no tracer, since the transfer may wait for ever. The code lies near the end of the vDSO, and stays there. All
// that it needs is in a frame on the thread's stack, so any number of threads can run it, and it moves with their memory.
//
// It waits in ppoll before most calls. A signal's handler always ends that, as it would have ended the transfer, whereas
// SA_RESTART would repeat a call that had yet to move a byte. See journal/bugs/stop-cuts-a-transfer-short.md.
//
// Threads are in this code when they move between releases, so neither it, its place nor its frame may ever change.

// A finisherFrame lies below the red zone. A goroutine has only 552 bytes for both, and they take 480.
type finisherFrame struct {
	// These are the registers with which the thread returns. total is the result.
	flags, next, rdi, rsi, rdx, r10, r8, r9, total uint64

	number    uint64
	poll      unix.PollFd
	fatal     uint64
	timeoutAt uint64
	// gate is the address of gateCode, and back is where that leads.
	gate, back uint64
	// pieces are the calls to make, up to one without a size. The word after them is always zero.
	pieces [2]piece
	_      uint64

	// The calls' arguments point to these.
	timeout  unix.Timespec
	buffer   buffer
	messages [2]message
}

// A piece is a call, and its result if it is whole. Its fifth argument is zero, so that the sixth counts for nothing.
type piece struct {
	size uint64
	args [4]uint64
}

// finisherDepth is how far the frame lies below the program's stack pointer.
const finisherDepth = RedZone + uint64(unsafe.Sizeof(finisherFrame{}))

// finisherCode has the frame in rsp, and the next piece in r9.
var finisherCode = [...]byte{
	0x66, 0x83, 0x7c, 0x24, 0x54, 0, // top: cmp poll.Events, 0
	0x74, 0x30, // je transfer
	0x48, 0x8d, 0x7c, 0x24, 0x50, // lea rdi, poll
	0xbe, 1, 0, 0, 0, // mov esi, 1
	0x48, 0x8b, 0x54, 0x24, 0x60, // mov rdx, timeoutAt
	0x45, 0x31, 0xd2, // xor r10d, r10d
	0xb8, 0x0f, 1, 0, 0, // mov eax, SYS_ppoll
	0x48, 0x8d, 0x0d, 2, 0, 0, 0, 0xeb, 0x2c, // lea rcx, afterWait; jmp call
	0x48, 0x85, 0xc0, 0x7e, 0x49, // afterWait: test rax, rax; jle end
	0x0f, 0xb7, 0x44, 0x24, 0x56, // movzx eax, poll.Revents
	0x85, 0x44, 0x24, 0x58, 0x75, 0x3e, // test fatal, eax; jnz end
	0x49, 0x8b, 0x79, 0x08, 0x49, 0x8b, 0x71, 0x10, // transfer: mov rdi, args[0]; mov rsi, args[1]
	0x49, 0x8b, 0x51, 0x18, 0x4d, 0x8b, 0x51, 0x20, // mov rdx, args[2]; mov r10, args[3]
	0x48, 0x8b, 0x44, 0x24, 0x48, // mov rax, number
	0x48, 0x8d, 0x0d, 9, 0, 0, 0, // lea rcx, afterTransfer
	0x48, 0x89, 0x4c, 0x24, 0x70, 0xff, 0x64, 0x24, 0x68, // call: mov back, rcx; jmp gate
	0x48, 0x85, 0xc0, 0x7e, 0x14, // afterTransfer: test rax, rax; jle end
	0x48, 0x01, 0x44, 0x24, 0x40, // add total, rax
	0x49, 0x3b, 0x01, 0x75, 0x0a, // cmp rax, size; jne end
	0x49, 0x83, 0xc1, 0x28, // add r9, the size of a piece
	0x49, 0x83, 0x39, 0, 0x75, 0x8a, // cmp size, 0; jne top
	0x4c, 0x8b, 0x1c, 0x24, 0x48, 0x8b, 0x4c, 0x24, 0x08, // end: mov r11, flags; mov rcx, next
	0x48, 0x8b, 0x7c, 0x24, 0x10, 0x48, 0x8b, 0x74, 0x24, 0x18, // and so rdi and rsi,
	0x48, 0x8b, 0x54, 0x24, 0x20, 0x4c, 0x8b, 0x54, 0x24, 0x28, // rdx and r10,
	0x4c, 0x8b, 0x44, 0x24, 0x30, 0x4c, 0x8b, 0x4c, 0x24, 0x38, // r8 and r9
	0x48, 0x8b, 0x44, 0x24, 0x40, 0x9d, // mov rax, total; popf
	0x48, 0x8d, 0xa4, 0x24, byte((finisherDepth - 8) & 0xff), byte((finisherDepth - 8) >> 8), 0, 0, // lea rsp, the program's
	0xff, 0xe1, // jmp rcx
}

// These are labels in that code.
const afterWait, afterTransfer = 0x28, 0x5d

// gateCode makes all of the finisher's calls. It lies apart, since there is no more room where unwinders look.
var gateCode = [...]byte{0x0f, 0x05, 0xff, 0x64, 0x24, 0x70} // syscall; jmp back

// FinishTransfers has some threads that job control has stopped finish the transfers that the stop has cut short, once they are
// continued. It reports whether any is in the finisher, and leaves them on their way back to that stop.
func FinishTransfers(tids []int) (isNeeded bool, _ error) {
	var next []uint64
	err := eachStopped(tids, func(d *detour) error {
		err := d.thread.finishTransfer(&d.regs)
		next = append(next, d.regs.Rip)
		return err
	})
	if err != nil || len(tids) == 0 {
		return false, err
	}
	return NeedsFinisher(tids[0], next)
}

// finishTransfer has a stopped thread finish its transfer, if the stop has cut one short. It updates regs.
func (t Thread) finishTransfer(regs *unix.PtraceRegs) error {
	m := memory{tid: int(t)}
	defer m.close()
	if regs.Cs != longMode || int64(regs.Orig_rax) < 0 {
		return nil
	}
	if err := t.leaveFinisher(regs, &m); err != nil || int64(regs.Rax) <= 0 {
		return err
	}
	cut, err := transferIn(callIn(regs), &m)
	if err != nil || !cut.isShort(regs.Rax) {
		return err
	}
	ready, isWhole := cut.blocking(int(t))
	if !isWhole || t.trapsCalls() {
		return nil
	}
	var instruction [CallSize]byte // Calls by int 0x80 have other numbers.
	if err := m.read(regs.Rip-CallSize, instruction[:]); err != nil || instruction != callCode {
		return err
	}
	if cut.isRepeatable {
		*regs = rewound(*regs)
		regs.Orig_rax = ^uint64(0) // It is in no call now, so the next stop takes Rax for no count.
		return t.SetRegisters(regs)
	}
	if cut.Number != regs.Orig_rax && !t.mayCall(cut.Call, regs.Rip) { // Its filters have allowed only the program's own form.
		return nil
	}
	vdso, err := m.addFinisher()
	if errors.Is(err, errNoRoom) { // To abort the move would not undo the stop.
		return nil
	}
	if err != nil {
		return err
	}
	frame, inside := t.enterFinisher(regs, &cut, ready, vdso)
	if err := m.write(inside.Rsp, bytesOf(&frame)); err != nil {
		return err
	}
	*regs = inside
	return t.SetRegisters(regs)
}

// enterFinisher returns a frame, and registers which show the finisher's first call as interrupted. The kernel then makes that
// call, unless a signal waits for a handler.
func (t Thread) enterFinisher(regs *unix.PtraceRegs, cut *transfer, ready readiness, vdso vdsoLayout) (finisherFrame, unix.PtraceRegs) {
	at := regs.Rsp - finisherDepth
	f := finisherFrame{
		flags: regs.Eflags, next: regs.Rip, rdi: regs.Rdi, rsi: regs.Rsi, rdx: regs.Rdx, r10: regs.R10, r8: regs.R8, r9: regs.R9, total: regs.Rax,
		fatal: uint64(ready.fatal), timeout: ready.timeout, gate: vdso.start + gateAt, back: vdso.start + vdso.finisher + afterWait,
	}
	cut.putRest(regs.Rax, &f, at)
	if ready.timeout != (unix.Timespec{}) {
		f.timeoutAt = at + uint64(unsafe.Offsetof(f.timeout))
	}
	first := NewCall(unix.SYS_PPOLL, at+uint64(unsafe.Offsetof(f.poll)), 1, f.timeoutAt, 0, 0, at+uint64(unsafe.Offsetof(f.pieces)))
	next := f.gate + CallSize
	if ready.events != 0 && t.mayCall(first, next) {
		f.poll = unix.PollFd{Fd: int32(cut.Args[0]), Events: int16(ready.events)}
	} else {
		first.Number, f.back = f.number, vdso.start+vdso.finisher+afterTransfer
		copy(first.Args[:], f.pieces[0].args[:])
	}
	inside := withCall(*regs, first)
	inside.Rsp, inside.Rip, inside.Rax = at, next, ^uint64(restartUnlessHandled-1)
	return f, inside
}

// leaveFinisher is for a stop that has cut the finisher's own transfer short. It gives the thread the registers that it would
// have if only this stop had cut the program's call short.
func (t Thread) leaveFinisher(regs *unix.PtraceRegs, m *memory) error {
	isCut := int64(regs.Rax) > 0 || -regs.Rax == uint64(unix.EINTR) // That is a stop's result if the socket has a timeout.
	if !isCut || regs.Rip%pageSize != gateAt+CallSize || regs.Orig_rax == unix.SYS_PPOLL {
		return nil
	}
	v, err := m.findLayout()
	if errors.Is(err, errNoRoom) {
		return nil
	}
	if err != nil || regs.Rip != v.start+gateAt+CallSize {
		return err
	}
	var f finisherFrame
	if err := m.read(regs.Rsp, bytesOf(&f)); err != nil {
		return err
	}
	total := f.total + uint64(max(int64(regs.Rax), 0))
	*regs = withCall(*regs, NewCall(f.number, f.rdi, f.rsi, f.rdx, f.r10, f.r8, f.r9))
	regs.Rax, regs.Rsp = total, regs.Rsp+finisherDepth
	regs.Rip, regs.Rcx, regs.Eflags, regs.R11 = f.next, f.next, f.flags, f.flags
	return t.SetRegisters(regs) // This comes before the frame is written anew, in case the caller is killed.
}
