package trace

import (
	"bytes"
	"os"
	"os/exec"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func stoppedSleeper(t testing.TB) (pid int) {
	if os.Geteuid() != 0 {
		t.Skip("tracing needs root")
	}
	cmd := exec.Command("sh", "-c", "kill -STOP $$")
	must(0, cmd.Start())
	t.Cleanup(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	})
	must(0, unix.Waitid(unix.P_PID, cmd.Process.Pid, new(unix.Siginfo), unix.WSTOPPED, nil))
	return cmd.Process.Pid
}

// AMX's instructions are swapped for others of their lengths, so this runs on every processor. The first loads what
// ldtilecfg would.
func TestTheCodeThatTouchesTilesFindsItsShapeAndLeadsBack(t *testing.T) {
	pid, c := stoppedSleeper(t), code(TileCode())
	before := must(SaveThreads([]int{pid}))[0]
	copy(c, []byte{0xf3, 0x44, 0x0f, 0x6f, 0x3d}) // movdqu xmm15, [rip+...]
	for i := 9; i < 19; i++ {
		c[i] = 0x90 // nop
	}
	if size := len(new(detour).wayBack(append(c, callCode[:]...))); size > LongestDetour {
		t.Fatalf("the code has %d bytes", size)
	}
	must(0, run(pid, c))
	after := must(SaveThreads([]int{pid}))[0]
	const xmm15 = 160 + 15*16
	if got := append(after.Vectors, make([]byte, 512)...)[xmm15:][:16]; !bytes.Equal(got, append([]byte{1}, make([]byte, 15)...)) {
		t.Errorf("the shape begins with %x", got)
	}
	if after.Regs != before.Regs || after.Mask != before.Mask {
		t.Errorf("the thread had %+v, and has %+v", before.Regs, after.Regs)
	}
	if sum := must(VectorSums([]int{pid}))[0]; sum != after.VectorSum() || !sum.Contradicts(before.VectorSum()) {
		t.Errorf("the sum is %x, and was %x before a register changed", sum, before.VectorSum())
	}
}

func TestTheCodeThatTouchesTilesIsWhatAnAssemblerMakes(t *testing.T) {
	as, object := exec.Command("as", "-o", t.TempDir()+"/code.o"), new(bytes.Buffer)
	as.Stdin = bytes.NewBufferString("ldtilecfg 1f(%rip); tilezero %tmm0; tilerelease; jmp 2f\n" +
		"1: .byte 1; .zero 15; .word 4; .zero 30; .byte 1; .zero 15\n2:\n")
	if as.Stderr = object; as.Run() != nil {
		t.Skip("that needs an assembler that knows AMX: ", object)
	}
	if !bytes.Contains(must(os.ReadFile(as.Args[2])), code(TileCode())) {
		t.Errorf("the assembler made other code than %x", code(TileCode()))
	}
}

// A restored thread may not have come to its stop yet, and may take a waiting signal on its way there.
func TestVectorsAreReadOfAThreadThatHasYetToStop(t *testing.T) {
	must(VectorSums([]int{startRepeater(t).pid}))
	if (VectorSum{Sum: 1, Stack: 8192}).Contradicts(VectorSum{Sum: 2, Stack: 4096}) {
		t.Error("a handler's registers are taken for the thread's own")
	}
}

func BenchmarkVectorSums(b *testing.B) {
	pid := stoppedSleeper(b)
	for b.Loop() {
		must(VectorSums(slices.Repeat([]int{pid}, 100)))
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(100*b.N), "µs/thread")
}

func TestAThreadThatHasYetToRunAfterAnExecContradictsNoCopy(t *testing.T) {
	source := Context{Regs: unix.PtraceRegs{Cs: longMode, Rsp: 1 << 20, Orig_rax: unix.SYS_EXECVE}}
	copied := Context{Regs: unix.PtraceRegs{Cs: longMode, Rsp: 1 << 20}, Vectors: append(make([]byte, 2688), 0x54, 0x55, 0x55, 0x55)}
	if copied.VectorSum().Contradicts(source.VectorSum()) {
		t.Error("the default rights to protection keys count as a change")
	}
	source.Regs.Rax = ^uint64(unix.ENOENT - 1)
	if !copied.VectorSum().Contradicts(source.VectorSum()) {
		t.Error("a thread whose exec has failed is not compared")
	}
}
