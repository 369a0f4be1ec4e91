package trace

import (
	"errors"
	"fmt"
	"sync"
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

// A wakeup is that note.
type wakeup struct {
	// deadline is by the machine's CLOCK_MONOTONIC, and offset is how far the thread's own is ahead of that.
	deadline time.Duration
	offset   unix.Timespec
	// mode is the thread's SECCOMP_MODE_, and filter is the kernel's address of its newest filter.
	mode, filter uint64
}

// end returns the deadline by the thread's clock.
func (w *wakeup) end() time.Duration {
	const forever = 1 << 62 // The kernel clamps deadlines to a time that cannot be added to.
	return min(w.deadline, forever) + time.Duration(w.offset.Nano())
}

// mostWakeups is how many notes are kept, which take 1.8 MiB. Each is read within its own stop, and newer ones displace it.
const mostWakeups = 16 << 10

// wakeups is shared by all of a process's moves, since each program runs for every timer that the machine cancels.
var wakeups struct {
	sync.Mutex
	// notes are by thread.
	notes    *ebpf.Map
	programs []*ebpf.Program

	watchers int
	lastEnd  time.Time
	links    []link.Link
	// verdicts spares each freeze the seccomp filters that an earlier stop has run.
	verdicts map[filteredCall]bool
}

type filteredCall struct{ filter, number, next uint64 }

// WatchWaits lets the stops that this process makes carry timed waits on, until end is called. Threads are then left in code that
// a host before 0.8 would not give their copies.
func WatchWaits() (end func(), _ error) {
	wakeups.Lock()
	defer wakeups.Unlock()
	if wakeups.links == nil {
		if err := attachWakeups(); err != nil {
			detachWakeups()
			return nil, fmt.Errorf("watch the ends of timed waits: %w", err)
		}
	}
	wakeups.watchers++
	return sync.OnceFunc(func() {
		wakeups.Lock()
		defer wakeups.Unlock()
		wakeups.watchers--
		wakeups.lastEnd = time.Now()
		time.AfterFunc(lingering, detachIfIdle)
	}), nil
}

// lingering is how long the programs stay for a drain's next move. To attach one soon after another has gone waits for a grace
// period of RCU, which is over 100 ms on a busy host.
const lingering = 2 * time.Second

func detachIfIdle() {
	wakeups.Lock()
	defer wakeups.Unlock()
	if wakeups.watchers == 0 && time.Since(wakeups.lastEnd) >= lingering {
		detachWakeups()
	}
}

func attachWakeups() error {
	if wakeups.programs == nil {
		if err := loadWakeups(); err != nil {
			return err
		}
	}
	for _, program := range wakeups.programs {
		attached, err := link.AttachTracing(link.TracingOptions{Program: program})
		if err != nil {
			return err
		}
		wakeups.links = append(wakeups.links, attached)
	}
	wakeups.verdicts = map[filteredCall]bool{}
	return nil
}

func detachWakeups() {
	for _, attached := range wakeups.links {
		_ = attached.Close() // It fails only if it is closed.
	}
	wakeups.links, wakeups.verdicts = nil, nil
}

// watchedNotes returns nil unless waits are being watched.
func watchedNotes() *ebpf.Map {
	wakeups.Lock()
	defer wakeups.Unlock()
	if wakeups.watchers == 0 {
		return nil
	}
	return wakeups.notes
}

// ForgetWakeups must come before some threads are stopped, so that the note of an earlier stop is not taken for this one's.
func ForgetWakeups(tids []int) {
	notes := watchedNotes()
	if notes == nil {
		return
	}
	for _, tid := range tids {
		request := struct {
			notes uint64
			key   *uint32
		}{uint64(notes.FD()), new(uint32(tid))}
		// Most threads have none, and the library's error for that costs more than the call.
		_, _, _ = unix.RawSyscall(unix.SYS_BPF, unix.BPF_MAP_DELETE_ELEM, uintptr(unsafe.Pointer(&request)), unsafe.Sizeof(request))
	}
}

// wakeupOf returns nil unless the stop has woken a thread from a timed wait.
func wakeupOf(t Thread) *wakeup {
	notes, found := watchedNotes(), new(wakeup)
	if notes == nil || notes.Lookup(unsafe.Pointer(new(uint32(t))), unsafe.Pointer(found)) != nil {
		return nil
	}
	return found
}

// allows returns ask's verdict on a call that returns to the address next, unless the thread's filters have had one already.
// w may be nil.
func (w *wakeup) allows(number, next uint64, ask func() bool) bool {
	if w == nil {
		return ask()
	}
	if w.mode != unix.SECCOMP_MODE_FILTER {
		return w.mode == unix.SECCOMP_MODE_DISABLED
	}
	call := filteredCall{w.filter, number, next}
	wakeups.Lock()
	verdict, isKnown := wakeups.verdicts[call]
	wakeups.Unlock()
	if isKnown {
		return verdict
	}
	verdict = ask()
	wakeups.Lock()
	defer wakeups.Unlock()
	if wakeups.verdicts != nil {
		wakeups.verdicts[call] = verdict
	}
	return verdict
}

// A timerKind is one of the kernel's two. A thread that sleeps on either has its own address just after the timer.
type timerKind struct{ tracepoint, structure, end string }

var (
	exactTimers = timerKind{"hrtimer_cancel", "hrtimer", "_softexpires"}
	// tickTimers count jiffies, and are what sockets wait on.
	tickTimers = timerKind{"timer_cancel", "timer_list", "expires"}
)

func loadWakeups() (err error) {
	var namespace unix.Stat_t
	var tick unix.Timespec
	if err := errors.Join(unix.Stat("/proc/self/ns/pid", &namespace), unix.ClockGetres(unix.CLOCK_MONOTONIC_COARSE, &tick)); err != nil {
		return err
	}
	b := wakeupBuilder{Builder: peek.NewBuilder(), namespace: uint32(namespace.Ino), tick: int32(tick.Nano())}
	var programs []*ebpf.Program
	defer func() {
		if err != nil {
			err = errors.Join(err, b.notes.Close())
			for _, program := range programs {
				err = errors.Join(err, program.Close())
			}
		}
	}()
	b.notes, err = ebpf.NewMap(&ebpf.MapSpec{Name: "perch_wakeups", Type: ebpf.LRUHash, KeySize: 4, ValueSize: uint32(wakeupSize), MaxEntries: mostWakeups})
	if err != nil {
		return err
	}
	for _, kind := range []timerKind{exactTimers, tickTimers} {
		b.noteWakeup(kind)
		program, err := b.Load("perch_wakeup", ebpf.AttachTraceRawTp, kind.tracepoint)
		if err != nil {
			return err
		}
		programs = append(programs, program)
	}
	wakeups.notes, wakeups.programs = b.notes, programs
	return nil
}

type wakeupBuilder struct {
	*peek.Builder
	notes *ebpf.Map
	// namespace is the inode of the caller's PID namespace, and tick is a jiffy in nanoseconds.
	namespace uint32
	tick      int32
}

// The program's stack has a note, and then a word to spare.
const (
	wakeupSize = int16(unsafe.Sizeof(wakeup{}))
	spareWord  = int16(-8)
	wakeupAt   = spareWord - wakeupSize
)

// Calls leave these registers alone.
const timerRegister, taskRegister, keptRegister, pidRegister = asm.R6, asm.R7, asm.R8, asm.R9

func (b wakeupBuilder) noteWakeup(kind timerKind) {
	const timer, task, kept = timerRegister, taskRegister, keptRegister
	at := func(offset uintptr) int16 { return wakeupAt + int16(offset) }
	var note wakeup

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

	b.Add(asm.Mov.Reg(asm.R3, timer).WithSymbol("stopping"))
	b.Copy(spareWord, peek.Field{Offset: int32(b.Size(kind.structure)), Size: 8})
	b.Add(asm.JNE.Reg(asm.R3, task, "end"))

	b.Add(asm.Mov.Imm(asm.R1, 0))
	for word := wakeupAt; word < spareWord; word += 8 {
		b.Add(asm.StoreMem(asm.RFP, word, asm.R1, asm.DWord))
	}
	b.Read(at(unsafe.Offsetof(note.deadline)), timer, kind.structure, kind.end)
	if kind == tickTimers { // The present jiffy may have only just begun, so the wait never ends early.
		b.Add(asm.Mov.Reg(kept, asm.R3), asm.FnJiffies64.Call(), asm.Sub.Reg(kept, asm.R0), asm.Mul.Imm(kept, b.tick))
		b.Add(asm.FnKtimeGetNs.Call(), asm.Add.Reg(kept, asm.R0), asm.StoreMem(asm.RFP, at(unsafe.Offsetof(note.deadline)), kept, asm.DWord))
	}
	for name, to := range map[string]uintptr{
		"nsproxy.time_ns.offsets.monotonic.tv_sec":  unsafe.Offsetof(note.offset),
		"nsproxy.time_ns.offsets.monotonic.tv_nsec": unsafe.Offsetof(note.offset) + 8,
		"seccomp.mode":   unsafe.Offsetof(note.mode),
		"seccomp.filter": unsafe.Offsetof(note.filter),
	} {
		if b.Has("task_struct", name) { // A kernel may lack either feature.
			b.Read(at(to), task, "task_struct", name)
		}
	}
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
