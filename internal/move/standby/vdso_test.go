//go:build amd64

package standby

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/trace"
)

// pretendAnotherKernel has the task's source describe a vDSO that differs from the target's in a byte of padding.
func (k *task) pretendAnotherKernel() {
	other := *k.engine
	other.vdsoImage = bytes.Clone(other.vdsoImage)
	const identityPadding = 15
	other.vdsoImage[identityPadding]++
	k.engine = &other
}

func (k *task) vdso() *vdso {
	found, _, err := readVDSO(k.pid)
	check(err)
	return &found
}

func TestATaskGoesFromKernelToKernel(t *testing.T) {
	k, c := startContainer(t, 0, compile(t, "contained"), "vdso-functions")
	k.expectKept()
	usual := k.engine
	for _, changesKernel := range []bool{true, false, true, true} {
		k.engine = usual
		if changesKernel {
			k.pretendAnotherKernel()
		}
		before := k.vdso().Start
		k.moveContainer(c)
		k.expectKept()
		if after := k.vdso().Start; after != before != changesKernel {
			t.Fatalf("its vDSO was at %#x, and is at %#x", before, after)
		}
	}
}

func TestATaskThatTakesThePlaceOfTheNewVDSOIsRefused(t *testing.T) {
	k, _ := startContainer(t, 0, compile(t, "contained"), "takes-vdso-place")
	k.expectKept()
	k.pretendAnotherKernel()
	k.beforeFreeze = k.expectKept
	k.mustRefuse("it was meant for a vDSO")
	k.beforeFreeze = func() {}
	k.mustMove()
}

func TestAFunctionThatTheTargetLacksIsRefused(t *testing.T) {
	own, _, err := readVDSO(os.Getpid())
	check(err)
	source := sourceVDSO{Tasks: own, Original: bytes.ReplaceAll(own.Image, []byte("getcpu\x00"), []byte("getgpu\x00"))}
	if _, err := source.former(&own); err == nil || !strings.Contains(err.Error(), "lacks __vdso_getgpu") {
		t.Errorf("it gave %v", err)
	}
}

func TestOnlyAThreadThatReadsAClockGoesOnInAFormerVDSO(t *testing.T) {
	own, _, err := readVDSO(os.Getpid())
	check(err)
	const noCall = ^uint64(0)
	for _, row := range []struct {
		regs      unix.PtraceRegs
		isRefused bool
	}{
		{unix.PtraceRegs{Rip: own.code().Start, Orig_rax: unix.SYS_CLOCK_GETTIME}, false},
		{unix.PtraceRegs{Rip: own.code().Start, Orig_rax: noCall, Rax: unix.SYS_CLOCK_GETTIME}, false},
		{unix.PtraceRegs{Rip: own.code().Start, Orig_rax: unix.SYS_GETRANDOM}, true},
		{unix.PtraceRegs{Rip: own.code().Start, Orig_rax: noCall, Rax: unix.SYS_GETRANDOM}, true},
		{unix.PtraceRegs{Rip: own.code().End, Orig_rax: unix.SYS_GETRANDOM}, false},
	} {
		standby := &Standby{
			frozen: true, vdso: &vdsoChange{source: &sourceVDSO{Tasks: own}},
			threads: map[int]*standbyThread{1: {general: &generalState{Registers: row.regs}}},
		}
		if err := (formerVDSOKind{}).receive(standby); err != nil != row.isRefused {
			t.Errorf("%+v gave %v", row.regs, err)
		}
	}
}

func TestTheCodeThatAKilledMoverHasLeftIsCarried(t *testing.T) {
	k := start(t, compile(t, "kinds"), "plain")
	k.ask()
	const left = "a detour"
	at := int64(k.vdso().code().End) - trace.LongestDetour
	memory := must(os.OpenFile(procPath(k.pid, "mem"), os.O_WRONLY, 0))
	defer memory.Close()
	must(memory.WriteAt([]byte(left), at))
	for _, prepare := range []func(){func() {}, k.pretendAnotherKernel} {
		prepare()
		k.mustMove()
		moved := must(os.Open(procPath(k.pid, "mem")))
		defer moved.Close()
		found := make([]byte, len(left))
		must(moved.ReadAt(found, at))
		if string(found) != left {
			t.Error("the standby lacks it")
		}
	}
}
