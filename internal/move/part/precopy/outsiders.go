package precopy

import (
	"errors"
	"os"
	"sync"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/peek"
)

// Another process's write is marked like any, when the kernel takes hold of the page. It is missed only if that comes before
// a scan, and its data after the sending. So checkNoOutsider runs between those two.

// checkNoOutsider waits for the writes through ptrace or /proc that are under way, and fails if any other may be.
func (k *kernel) checkNoOutsider(t *tracker) error {
	// Those hold the lock on the list of areas, for which this waits before it fails.
	_ = t.faults.register(Span{annex.End, annex.End + page})
	const hasPinned = 1 << 27 // MMF_HAS_PINNED, which process_vm_writev sets for good
	threads, err := k.threads.of(t.PID)
	if err != nil || len(threads) == 0 || threads[0].memoryFlags&hasPinned == 0 {
		return err
	}
	search, err := loadWriters()
	if err != nil {
		return err
	}
	writers, err := search.ofThread(os.Getpid())
	if len(writers) > 0 {
		return errors.New("another process may be writing to its memory")
	}
	return err
}

// loadWriters returns an iterator that gives a word for each thread whose latest call is process_vm_writev. It walks the
// machine's threads by itself, since the kernel would show it only those of the caller's PID namespace.
var loadWriters = sync.OnceValues(func() (iterator[uint64], error) {
	const word, walk, allThreads = -8, -32, 1
	b := peek.NewBuilder()
	step := func(function string) {
		b.Add(asm.Mov.Reg(asm.R1, asm.RFP).WithSymbol(function), asm.Add.Imm(asm.R1, walk))
		b.Call("bpf_iter_task_" + function)
	}
	b.Add(
		asm.LoadMem(output, asm.R1, 0, asm.DWord), asm.LoadMem(output, output, 0, asm.DWord), // ctx->meta->seq
		asm.Mov.Imm(asm.R2, 0), asm.Mov.Imm(asm.R3, allThreads),
	)
	step("new")
	step("next")
	b.Add(asm.JEq.Imm(asm.R0, 0, "destroy"), asm.Mov.Reg(asm.R1, asm.R0), asm.FnTaskPtRegs.Call())
	b.Read(word, asm.R0, "pt_regs", "orig_ax")
	b.Add(
		asm.JNE.Imm(asm.R3, unix.SYS_PROCESS_VM_WRITEV, "next"),
		asm.Mov.Reg(asm.R1, output), asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, word), asm.Mov.Imm(asm.R3, 8),
		asm.FnSeqWrite.Call(), asm.Ja.Label("next"),
	)
	step("destroy")
	b.Add(asm.Mov.Imm(asm.R0, 0), asm.Return())
	program, err := b.Load("perch_writers", ebpf.AttachTraceIter, "task")
	return iterator[uint64]{program}, err
})
