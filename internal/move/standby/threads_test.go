//go:build amd64

package standby

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/peek"
	"perch.example/perch/internal/linux/trace"
)

// eachContext visits the threads of a process that is stopped.
func (k *task) eachContext(pid int, visit func(th *threadRecord, r *contextRecord)) {
	for _, th := range must(k.engine.listThreads(pid)) {
		visit(&th, &must(peek.OfThread[contextRecord](k.engine.contexts, th.idAt(k.engine.level)))[0])
	}
}

// deadlines returns those of a stopped process's threads, by their own ids.
func (k *task) deadlines(pid int) map[int]time.Duration {
	all := map[int]time.Duration{}
	k.eachContext(pid, func(th *threadRecord, r *contextRecord) {
		regs := r.general().Registers
		if d := must(k.engine.describeWait(&regs, &r.Restart, func() (Clocks, error) { return clockOffsets(pid) })); d.End != 0 {
			all[th.ownID()] = d.End
		}
	})
	return all
}

func TestATimedWaitKeepsItsDeadline(t *testing.T) {
	k, c := startContainer(t, 0, compile(t, "contained"), "timed-waits")
	k.expectKept()
	eventually(t, "its threads wait", func() bool {
		waiting := 0
		k.eachContext(k.pid, func(_ *threadRecord, r *contextRecord) {
			switch r.general().Registers.Orig_rax {
			case unix.SYS_NANOSLEEP, unix.SYS_CLOCK_NANOSLEEP, unix.SYS_POLL:
				waiting++
			case unix.SYS_FUTEX:
				waiting += int(number(r.general().Registers.R10 != 0))
			}
		})
		return waiting == 4
	})
	var stoppedAt time.Time
	k.whileStopped = func() { stoppedAt = time.Now() }
	k.beforeRelease = func(standby int) {
		// A wait that began again would be late by all the time before the stop.
		mayBeLate := time.Since(stoppedAt) + time.Millisecond
		source, made := k.deadlines(k.pid), k.deadlines(standby)
		if len(source) != 4 || !maps.EqualFunc(source, made, func(a, b time.Duration) bool { return b >= a && b <= a+mayBeLate }) {
			t.Errorf("the deadlines %v have become %v", source, made)
		}
	}
	for range 2 {
		k.mustMove()
		k.source.Streams = c.streams
		k.expectKept()
	}
}

func TestABlockedTransferStaysWhole(t *testing.T) {
	k, c := startContainer(t, 0, compile(t, "contained"), "blocked-transfers")
	k.expectKept()
	usual := k.engine
	for _, prepare := range []func(){
		func() {},
		func() { k.beforeFreeze = k.expectKept }, // Only the freeze meets these transfers.
		func() {
			k.abort = true
			k.mustMove()
			k.abort = false
		},
		k.pretendAnotherKernel,
		func() {}, // The finisher is now in a former vDSO.
	} {
		k.engine, k.beforeFreeze = usual, nil
		prepare()
		k.moveContainer(c)
		k.expectKept()
	}
}

func TestNoThreadIsStoppedInTheVDSO(t *testing.T) {
	k, _ := startContainer(t, 0, compile(t, "contained"), "clock-reader")
	k.expectKept()
	source := must(k.engine.NewSource(k.pid, new(bytes.Buffer), k.source))
	defer source.Close()
	for range 20 {
		check(source.Stop())
		k.eachContext(k.pid, func(_ *threadRecord, r *contextRecord) {
			if at := r.general().Registers.Rip; at >= source.lineage.clockCode.Start && at < source.lineage.clockCode.End {
				t.Fatalf("a thread has stopped at %#x", at-source.lineage.clockCode.Start)
			}
		})
		source.Thaw()
		k.expectKept()
	}
}

func TestNoThreadIsStoppedInAHandlerThatHasInterruptedTheVDSO(t *testing.T) {
	for _, kind := range []string{"handler-over-vdso", "handler-among-sleepers"} {
		t.Run(kind, func(t *testing.T) {
			k, _ := startContainer(t, 0, compile(t, "contained"), kind)
			k.expectKept()
			source := must(k.engine.NewSource(k.pid, new(bytes.Buffer), k.source))
			defer source.Close()
			if err := source.Stop(); !errors.Is(err, trace.ErrInHandler) {
				t.Fatalf("the stop ended with %v", err)
			}
			k.expectKept()
			check(source.Stop())
		})
	}
}

// The engine reads what ptrace would give by itself, and so must agree with that.
func TestContextsAreThoseThatPtraceGives(t *testing.T) {
	k := start(t, compile(t, "churn"), "1")
	k.ask()
	source := must(k.engine.NewSource(k.pid, new(bytes.Buffer), k.source))
	defer source.Close()
	layout := k.engine.vectors
	compare := func(th *threadRecord, _ *contextRecord) {
		thread := trace.Thread(th.idAt(k.engine.level))
		var regs unix.PtraceRegs
		wanted, got := make([]byte, layout.size), make([]byte, layout.size)
		check(unix.PtraceGetRegs(int(thread), &regs))
		must(thread.Vectors(wanted))
		r := must(readOne[contextRecord](k.engine.contexts, int(thread)))
		check(layout.unpack(got, must(layout.pack(nil, bytesOf(&r.Vectors)[:k.engine.vectorsSize])), uint32(r.KeyRights)))
		for _, all := range [][]byte{wanted, got} {
			clear(all[controlAt+4 : x87At]) // That is the processor's mask for MXCSR.
			clear(all[legacySize:extendedAt])
		}
		if r.general().Registers != regs || !bytes.Equal(got, wanted) {
			t.Errorf("thread %d has\n%x\n%x\nand not\n%x\n%x", thread, r.general().Registers, bytes.TrimRight(got, "\x00"), regs, bytes.TrimRight(wanted, "\x00"))
		}
	}
	for range 10 {
		check(source.Stop())
		check(source.lineage.holds[k.pid].do(func() error {
			k.eachContext(k.pid, compare)
			return nil
		}))
		source.Thaw()
		k.ask()
	}
}

func TestAStandbyWhoseClocksWouldJumpIsRefused(t *testing.T) {
	k := start(t, compile(t, "kinds"), "clock")
	k.ask()
	k.runtime = func(*syscall.ProcAttr) { // It stands for a host whose time of day is ahead.
		check(Identity{Clocks: must(readClocks(k.pid)), ReadAt: time.Now().Add(-2 * time.Second)}.UnshareClocks())
	}
	k.mustRefuse("ahead")
	k.ask()
}

// The kernel would not correct the field for a thread that goes on where it registered.
func TestAStandbysThreadsDoNotGetTheSourcesProcessors(t *testing.T) {
	k, _ := startContainer(t, 0, compile(t, "contained"), "sleeping-threads")
	k.expectKept()
	const processorAt, marker = 4, "7777"
	eachField := func(pid int, visit func(memory *os.File, at int64)) {
		memory := must(os.OpenFile(procPath(pid, "mem"), os.O_RDWR, 0))
		defer memory.Close()
		for _, th := range must(k.engine.listThreads(pid)) {
			if th.Rseq.Address == 0 {
				t.Skip("this C library registers no rseq areas")
			}
			visit(memory, int64(th.Rseq.Address)+processorAt)
		}
	}
	eventually(t, "every thread has registered", func() bool {
		return !slices.ContainsFunc(must(k.engine.listThreads(k.pid))[1:], func(th threadRecord) bool { return th.Settings.RobustList == 0 })
	})
	k.whileStopped = func() {
		eachField(k.pid, func(memory *os.File, at int64) { must(memory.WriteAt([]byte(marker), at)) })
	}
	k.beforeRelease = func(standby int) {
		eachField(standby, func(memory *os.File, at int64) {
			field := make([]byte, len(marker))
			must(memory.ReadAt(field, at))
			if string(field) == marker {
				t.Errorf("the area at %#x has the source's processor", at)
			}
		})
	}
	k.mustMove()
	k.expectKept()
}
