package inodes

import (
	"errors"
	"slices"
	"sync"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/peek"
)

var loadSieve = sync.OnceValues(func() (*ebpf.Program, error) {
	const output, number = asm.R6, asm.R7 // calls leave these registers alone
	const word = -8
	b := peek.NewBuilder()
	if !b.Has("bpf_iter_seq_task_common", "pid") {
		return nil, errNoIterator
	}
	b.Add(
		asm.LoadMem(output, asm.R1, 0, asm.DWord), asm.LoadMem(output, output, 0, asm.DWord), // ctx->meta->seq
		asm.LoadMem(number, asm.R1, 16, asm.Word),
		asm.LoadMem(asm.R3, asm.R1, 24, asm.DWord), asm.JEq.Imm(asm.R3, 0, "end"),
	)
	b.Read(word, asm.R3, "file", "f_inode.i_sb.s_magic")
	b.Add(
		asm.JEq.Imm(asm.R3, unix.SOCKFS_MAGIC, "end"),
		asm.StoreMem(asm.RFP, word, number, asm.DWord),
		asm.Mov.Reg(asm.R1, output), asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, word), asm.Mov.Imm(asm.R3, -word),
		asm.FnSeqWrite.Call(),
		asm.Mov.Imm(asm.R0, 0).WithSymbol("end"), asm.Return(),
	)
	return b.Load("perch_no_socket", ebpf.AttachTraceIter, "task_file")
})

var errNoIterator = errors.New("listing one process's files needs Linux 6.1, with BTF")

// AllButSockets returns the numbers of a process's other descriptors, in order. A server may have very many sockets, and
// each costs a twentieth of what it would in /proc. A process that has ended has none.
func AllButSockets(pid int) ([]int, error) {
	sieve, err := loadSieve()
	if err != nil {
		return nil, err
	}
	numbers, err := peek.OfProcess[int](sieve, pid)
	slices.Sort(numbers)
	return slices.Compact(numbers), err // Threads may have tables of their own.
}
