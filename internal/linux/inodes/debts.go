package inodes

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/peek"
)

// Debts are what the kernel has yet to tell an open file's holder. No call shows a failed write without paying that debt, so
// they are read from the kernel's structures.
type Debts struct {
	FD int
	// FailedWrite is the error that the next fsync would give, or zero.
	FailedWrite unix.Errno
	// IsWatched says that the file is a directory with an owner, which only F_NOTIFY has a use for.
	IsWatched bool
}

// A debtRecord is what the programs write. The callable one is given FD.
type debtRecord struct {
	FD, Mode, Owner uint64
	// Latest is the file's errseq_t, and Heard the value that this open file has last reported.
	Latest, Heard uint64
}

func (r debtRecord) debts() Debts {
	const errnoBits = 1<<12 - 1
	d := Debts{FD: int(r.FD), IsWatched: r.Mode&unix.S_IFMT == unix.S_IFDIR && r.Owner != 0}
	if r.Mode&unix.S_IFMT == unix.S_IFREG && r.Latest != r.Heard {
		d.FailedWrite = unix.Errno(r.Latest & errnoBits)
	}
	return d
}

const debtRecordSize = int16(unsafe.Sizeof(debtRecord{}))

// inDebtRecord returns the place of a member on a program's stack.
func inDebtRecord(offset uintptr) int16 { return int16(offset) - debtRecordSize }

// readDebts fills the stack's record, but for its FD. file is a register that calls leave alone.
func readDebts(b *peek.Builder, file asm.Register) {
	var r debtRecord
	latest, heard := inDebtRecord(unsafe.Offsetof(r.Latest)), inDebtRecord(unsafe.Offsetof(r.Heard))
	const spare = -debtRecordSize - 8
	b.Read(inDebtRecord(unsafe.Offsetof(r.Mode)), file, "file", "f_inode.i_mode")
	b.Read(inDebtRecord(unsafe.Offsetof(r.Owner)), file, "file", "f_owner.pid")
	b.Read(latest, file, "file", "f_mapping.wb_err")
	b.Read(heard, file, "file", "f_wb_err")

	// An overlay passes fsync on to an open file of its upper directory. Since Linux 6.13 it keeps that in an ovl_file.
	within := b.FindInModule("overlay", "ovl_inode", "vfs_inode")
	upper := b.FindInModule("overlay", "ovl_inode", "__upperdentry.d_inode.i_mapping.wb_err")
	if within == nil || upper == nil {
		return
	}
	b.Read(spare, file, "file", "f_inode.i_sb.s_magic")
	b.Add(asm.JNE.Imm(asm.R3, unix.OVERLAYFS_SUPER_MAGIC, "read"))
	b.Read(spare, file, "file", "f_inode")
	b.Add(asm.Sub.Imm(asm.R3, within[0].Offset))
	for _, step := range upper {
		b.Copy(latest, step)
	}
	b.Read(spare, file, "file", "private_data")
	for _, step := range b.FindInModule("overlay", "ovl_file", "realfile") {
		b.Copy(spare, step)
	}
	b.Read(heard, asm.R3, "file", "f_wb_err")
	b.Add(asm.Mov.Imm(asm.R0, 0).WithSymbol("read"))
}

var loadDebtReader = sync.OnceValues(func() (*ebpf.Program, error) {
	const context, file = asm.R6, asm.R7 // calls leave these registers alone
	const word = -8
	b := peek.NewBuilder()
	b.Add(asm.Mov.Reg(context, asm.R1), asm.FnGetCurrentTask.Call())
	b.Read(word, asm.R0, "task_struct", "files.fdt.fd")
	b.Add(asm.LoadMem(asm.R1, context, 0, asm.DWord), asm.Mul.Imm(asm.R1, 8), asm.Add.Reg(asm.R3, asm.R1))
	b.Copy(word, peek.Field{Size: 8})
	b.Add(asm.Mov.Reg(file, asm.R3))
	readDebts(b, file)
	for at := int16(8); at < debtRecordSize; at += 8 {
		b.Add(asm.LoadMem(asm.R1, asm.RFP, at-debtRecordSize, asm.DWord), asm.StoreMem(context, at, asm.R1, asm.DWord))
	}
	b.Add(asm.Mov.Imm(asm.R0, 0), asm.Return())
	return b.LoadCallable("perch_debts")
})

var loadDebtLister = sync.OnceValues(func() (*ebpf.Program, error) {
	const output, file = asm.R6, asm.R7 // calls leave these registers alone
	var r debtRecord
	b := peek.NewBuilder()
	if !b.Has("bpf_iter_seq_task_common", "pid") {
		return nil, errNoIterator
	}
	b.Add(
		asm.LoadMem(output, asm.R1, 0, asm.DWord), asm.LoadMem(output, output, 0, asm.DWord), // ctx->meta->seq
		asm.LoadMem(asm.R2, asm.R1, 16, asm.Word), asm.StoreMem(asm.RFP, inDebtRecord(unsafe.Offsetof(r.FD)), asm.R2, asm.DWord),
		asm.LoadMem(file, asm.R1, 24, asm.DWord), asm.JEq.Imm(file, 0, "end"),
	)
	b.Read(inDebtRecord(unsafe.Offsetof(r.Mode)), file, "file", "f_inode.i_sb.s_magic") // whose word the mode then takes
	b.Add(asm.JEq.Imm(asm.R3, unix.SOCKFS_MAGIC, "end"))
	readDebts(b, file)
	b.Add(
		asm.Mov.Reg(asm.R1, output), asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, -int32(debtRecordSize)),
		asm.Mov.Imm(asm.R3, int32(debtRecordSize)), asm.FnSeqWrite.Call(),
		asm.Mov.Imm(asm.R0, 0).WithSymbol("end"), asm.Return(),
	)
	return b.Load("perch_all_debts", ebpf.AttachTraceIter, "task_file")
})

// DebtsOf takes a descriptor of the caller's. A file that has just been opened is owed any failed write that nobody has heard of.
func DebtsOf(fd int) (Debts, error) {
	program, err := loadDebtReader()
	if err != nil {
		return Debts{}, fmt.Errorf("load the program that reads open files: %w", err)
	}
	r := debtRecord{FD: uint64(fd)}
	err = peek.Call(program, &r)
	return r.debts(), err
}

// DebtsIn returns the descriptors of a process that are owed something. The error is [errors.ErrUnsupported] before Linux 6.1.
func DebtsIn(pid int) ([]Debts, error) {
	iterator, err := loadDebtLister()
	if errors.Is(err, errNoIterator) {
		return nil, errors.ErrUnsupported
	}
	if err != nil {
		return nil, fmt.Errorf("load the program that lists open files: %w", err)
	}
	records, err := peek.OfProcess[debtRecord](iterator, pid)
	var all []Debts
	for _, r := range records {
		all = append(all, r.debts())
	}
	return slices.DeleteFunc(all, func(d Debts) bool { return d == Debts{FD: d.FD} }), err
}
