package trace

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/peek"
)

// The end of a timed wait is in a timer on its thread's kernel stack, and is gone by the time that the thread has stopped. But the
// thread cancels that timer as the stop wakes it. So this file has a BPF program at that tracepoint, which notes the end.

// A wakeup is that note. Both times are by the machine's CLOCK_MONOTONIC.
type wakeup struct{ at, deadline time.Duration }

// mostWakeups is how many notes are kept. Each is read within its own stop, and newer ones displace it.
const mostWakeups = 16 << 10

// wakeups is shared by all of a process's moves, since the program runs for every timer that the machine cancels.
var wakeups struct {
	sync.Mutex
	// notes are by thread.
	notes   *ebpf.Map
	program *ebpf.Program
	link    link.Link

	watchers int
	lastEnd  time.Time
}

// watchedNotes is nil unless there are watchers. It spares a stop the lock, which is held while the program is attached.
var watchedNotes atomic.Pointer[ebpf.Map]

// WatchWaits lets the stops that this process makes find the deadlines of timed waits, until end is called.
func WatchWaits() (end func(), _ error) {
	wakeups.Lock()
	defer wakeups.Unlock()
	if err := attachWakeups(); err != nil {
		return nil, fmt.Errorf("watch the ends of timed waits: %w", err)
	}
	wakeups.watchers++
	watchedNotes.Store(wakeups.notes)
	return sync.OnceFunc(func() {
		wakeups.Lock()
		defer wakeups.Unlock()
		wakeups.watchers--
		if wakeups.watchers == 0 {
			watchedNotes.Store(nil)
		}
		wakeups.lastEnd = time.Now()
		time.AfterFunc(lingering, detachIfIdle)
	}), nil
}

// lingering is how long the program stays for a drain's next move. To attach it soon after it has gone waits for a grace
// period of RCU, which is over 100 ms on a busy host.
const lingering = 2 * time.Second

func detachIfIdle() {
	wakeups.Lock()
	defer wakeups.Unlock()
	if wakeups.link != nil && wakeups.watchers == 0 && time.Since(wakeups.lastEnd) >= lingering {
		_ = wakeups.link.Close() // It fails only if it is closed.
		wakeups.link = nil
	}
}

func attachWakeups() (err error) {
	if wakeups.link != nil {
		return nil
	}
	if wakeups.program == nil {
		if err := loadWakeups(); err != nil {
			return err
		}
	}
	attached, err := link.AttachTracing(link.TracingOptions{Program: wakeups.program})
	if err == nil {
		wakeups.link = attached
	}
	return err
}

// wakeupOf returns the latest note of a thread, which may be that of an earlier stop. It finds none unless waits are being watched.
func wakeupOf(t Thread) (found wakeup, isFound bool) {
	notes := watchedNotes.Load()
	isFound = notes != nil && notes.Lookup(unsafe.Pointer(new(uint32(t))), unsafe.Pointer(&found)) == nil
	return found, isFound
}

func loadWakeups() error {
	var namespace unix.Stat_t
	if err := unix.Stat("/proc/self/ns/pid", &namespace); err != nil {
		return err
	}
	notes, err := ebpf.NewMap(&ebpf.MapSpec{Name: "perch_wakeups", Type: ebpf.LRUHash, KeySize: 4, ValueSize: uint32(wakeupSize), MaxEntries: mostWakeups})
	if err != nil {
		return err
	}
	b := wakeupBuilder{Builder: peek.NewBuilder(), notes: notes, namespace: uint32(namespace.Ino)}
	b.noteWakeup()
	program, err := b.Load("perch_wakeup", ebpf.AttachTraceRawTp, "hrtimer_cancel")
	if err != nil {
		return errors.Join(err, notes.Close())
	}
	wakeups.notes, wakeups.program = notes, program
	return nil
}

type wakeupBuilder struct {
	*peek.Builder
	notes *ebpf.Map
	// namespace is the inode of the caller's PID namespace.
	namespace uint32
}

// The program's stack has a note, and then a word to spare.
const (
	wakeupSize = int16(unsafe.Sizeof(wakeup{}))
	spareWord  = int16(-8)
	wakeupAt   = spareWord - wakeupSize
)

// Calls leave these registers alone.
const timerRegister, taskRegister, keptRegister, pidRegister = asm.R6, asm.R7, asm.R8, asm.R9

func (b wakeupBuilder) noteWakeup() {
	const timer, task, kept = timerRegister, taskRegister, keptRegister

	// Nearly every run ends here, since its thread is not being stopped.
	const stopPending, trapStop = 1 << 17, 1 << 19 // These are JOBCTL_ flags.
	b.Add(asm.LoadMem(timer, asm.R1, 0, asm.DWord), asm.FnGetCurrentTask.Call(), asm.Mov.Reg(task, asm.R0))
	b.Read(spareWord, task, "task_struct", "signal.shared_pending.signal")
	b.Add(asm.Mov.Reg(kept, asm.R3))
	b.Read(spareWord, task, "task_struct", "jobctl")
	b.Add(asm.JSet.Imm(asm.R3, stopPending|trapStop, "stopping"), asm.And.Imm(kept, 1<<(unix.SIGSTOP-1)), asm.JEq.Imm(kept, 0, "end"))
	// SIGSTOP wakes the first thread, which gives the others those flags. Until then they may end a wait, and begin another.
	b.Read(spareWord, task, "task_struct", "group_leader")
	b.Add(asm.JNE.Reg(asm.R3, task, "end"))

	// A thread that sleeps on a timer has its own address just after that.
	b.Add(asm.Mov.Reg(asm.R3, timer).WithSymbol("stopping"))
	b.Copy(spareWord, peek.Field{Offset: int32(b.Size("hrtimer")), Size: 8})
	b.Add(asm.JNE.Reg(asm.R3, task, "end"))

	b.Add(asm.FnKtimeGetNs.Call(), asm.StoreMem(asm.RFP, wakeupAt+int16(unsafe.Offsetof(wakeup{}.at)), asm.R0, asm.DWord))
	b.Read(wakeupAt+int16(unsafe.Offsetof(wakeup{}.deadline)), timer, "hrtimer", "_softexpires")
	b.readID()
	b.Add(
		asm.LoadMapPtr(asm.R1, b.notes.FD()), asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, int32(spareWord)),
		asm.Mov.Reg(asm.R3, asm.RFP), asm.Add.Imm(asm.R3, int32(wakeupAt)), asm.Mov.Imm(asm.R4, 0), asm.FnMapUpdateElem.Call(),
		asm.Mov.Imm(asm.R0, 0).WithSymbol("end"), asm.Return(),
	)
}

// readID puts the caller's id for the thread in the spare word, or ends the program if the caller cannot see that thread.
func (b wakeupBuilder) readID() {
	const task, levels, id = taskRegister, keptRegister, pidRegister
	const deepest = 32 // MAX_PID_NS_LEVEL
	numbers := b.Find("pid", "numbers")
	if numbers == nil {
		return
	}
	b.Read(spareWord, task, "task_struct", "thread_pid")
	b.Add(asm.Mov.Reg(id, asm.R3))
	b.Read(spareWord, id, "pid", "level")
	b.Add(asm.JGT.Imm(asm.R3, deepest, "end"), asm.Mov.Reg(levels, asm.R3), asm.Add.Imm(id, numbers[0].Offset))
	b.Add(asm.Mov.Reg(asm.R3, id).WithSymbol("level"))
	b.Read(spareWord, asm.R3, "upid", "ns.ns.inum")
	b.Add(
		asm.JEq.Imm32(asm.R3, int32(b.namespace), "found"),
		asm.JEq.Imm(levels, 0, "end"), asm.Sub.Imm(levels, 1), asm.Add.Imm(id, int32(b.Size("upid"))), asm.Ja.Label("level"),
		asm.Mov.Reg(asm.R3, id).WithSymbol("found"),
	)
	b.Read(spareWord, asm.R3, "upid", "nr")
}
