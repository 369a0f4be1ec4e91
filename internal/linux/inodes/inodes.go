// Package inodes asks the kernel what can write to a file. The kernel counts that in the inode, so one call gives an
// exact answer. A search of /proc costs time for every process of the machine, and misses a mapping that moves meanwhile.
//
// [Of] gives the counts of one file. [HeldBy] gives some processes' part in them, and so tells whether another has any.
// [DebtsOf] and [DebtsIn] give what the kernel still owes an open file, and [CachedNames] what it remembers of a directory.
// All need CAP_BPF, CAP_PERFMON and a kernel with BTF.
package inodes

import (
	"errors"
	"fmt"
	"sync"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/peek"
)

// Writers counts what can write to a regular file, on the whole machine.
type Writers struct {
	// Opens counts the times that it was opened for writing, and is still open. Descriptors that dup or fork made count as one.
	Opens int
	// Mappings counts the shared mappings that may write, or that mprotect could let write.
	Mappings int
	// InMemory says that its data is in a file system without a disk, where a write through a mapping may set no time.
	InMemory bool

	// These are the kernel's addresses. They differ in an overlay, whose mappings are of the upper directory's file.
	inode, dataInode uint64
}

// Any reports whether anything can write to the file.
func (w Writers) Any() bool { return w.Opens > 0 || w.Mappings > 0 }

// An answer is the context of the counting program. The caller fills in FD, and the program the rest.
type answer struct {
	FD, File           uint64
	Inode, DataInode   uint64
	System, DataSystem uint64
	Opens, Mappings    uint64
	State              uint64
}

type counter struct {
	program *ebpf.Program
	// knowsOverlays is false if the kernel has no types for that module, or had not loaded it.
	knowsOverlays bool
}

var loadCounter = sync.OnceValues(func() (counter, error) {
	const word = -8
	const context, inode = asm.R6, asm.R7 // calls leave these registers alone
	b := peek.NewBuilder()
	// The helper writes only to the stack, so each member is stored in the context from there.
	tell := func(offset uintptr, member string) {
		b.Read(word, inode, "inode", member)
		b.Add(asm.StoreMem(context, int16(offset), asm.R3, asm.DWord))
	}
	var a answer
	b.Add(asm.Mov.Reg(context, asm.R1), asm.FnGetCurrentTask.Call())
	b.Read(word, asm.R0, "task_struct", "files.fdt.fd")
	b.Add(asm.LoadMem(asm.R1, context, int16(unsafe.Offsetof(a.FD)), asm.DWord), asm.Mul.Imm(asm.R1, 8), asm.Add.Reg(asm.R3, asm.R1))
	b.Copy(word, peek.Field{Size: 8})
	b.Add(asm.StoreMem(context, int16(unsafe.Offsetof(a.File)), asm.R3, asm.DWord))
	b.Read(word, asm.R3, "file", "f_inode")
	b.Add(asm.Mov.Reg(inode, asm.R3), asm.StoreMem(context, int16(unsafe.Offsetof(a.Inode)), inode, asm.DWord))
	tell(unsafe.Offsetof(a.Opens), "i_writecount")
	tell(unsafe.Offsetof(a.State), "i_state")
	tell(unsafe.Offsetof(a.System), "i_sb.s_magic")

	// An overlay's inode lies within a larger structure, which leads to the upper directory's file if there is one.
	within := b.FindInModule("overlay", "ovl_inode", "vfs_inode")
	upper := b.FindInModule("overlay", "ovl_inode", "__upperdentry.d_inode")
	knowsOverlays := within != nil && upper != nil
	if knowsOverlays {
		b.Add(asm.JNE.Imm(asm.R3, unix.OVERLAYFS_SUPER_MAGIC, "data"), asm.Mov.Reg(asm.R3, inode), asm.Sub.Imm(asm.R3, within[0].Offset))
		for _, step := range upper {
			b.Copy(word, step)
		}
		b.Add(asm.Mov.Reg(inode, asm.R3))
	}
	b.Add(asm.StoreMem(context, int16(unsafe.Offsetof(a.DataInode)), inode, asm.DWord).WithSymbol("data"))
	tell(unsafe.Offsetof(a.Mappings), "i_mapping.i_mmap_writable")
	tell(unsafe.Offsetof(a.DataSystem), "i_sb.s_magic")
	b.Add(asm.Mov.Imm(asm.R0, 0), asm.Return())
	program, err := b.LoadCallable("perch_inode")
	if err != nil {
		return counter{}, fmt.Errorf("load the program that reads inodes: %w", err)
	}
	return counter{program, knowsOverlays}, nil
})

// Load builds the programs, which would otherwise hold up the first question for tens of milliseconds. That question
// reports any failure.
func Load() {
	_, _ = loadCounter()
	_, _ = loadLister()
	_, _ = loadSieve()
	_, _ = loadDebtReader()
	_, _ = loadDebtLister()
}

// ask takes a descriptor of the caller's.
func (c counter) ask(fd int) (answer, error) {
	a := answer{FD: uint64(fd)}
	context := unsafe.Slice((*byte)(unsafe.Pointer(&a)), unsafe.Sizeof(a))
	if _, err := c.program.Run(&ebpf.RunOptions{Context: context, ContextOut: context}); err != nil {
		return a, err
	}
	if a.Inode == 0 {
		return a, errors.New("the kernel did not show the file's inode")
	}
	return a, nil
}

// Of returns the writers of the regular file that the caller has open as fd, which may be with O_PATH.
func Of(fd int) (Writers, error) {
	c, err := loadCounter()
	if err != nil {
		return Writers{}, err
	}
	a, err := c.ask(fd)
	if err != nil {
		return Writers{}, err
	}
	if a.System == unix.OVERLAYFS_SUPER_MAGIC && !c.knowsOverlays {
		return Writers{}, errors.New("the kernel has no types for overlays")
	}
	return Writers{
		// Each count is negative while writers are shut out, as they are from a program that runs.
		Opens:    max(int(int32(a.Opens)), 0),
		Mappings: max(int(int32(a.Mappings)), 0),
		InMemory: a.DataSystem == unix.TMPFS_MAGIC || a.DataSystem == unix.RAMFS_MAGIC || a.DataSystem == unix.HUGETLBFS_MAGIC,
		inode:    a.Inode, dataInode: a.DataInode,
	}, nil
}

// At is like Of, for a path. It follows a link in /proc. It raises no event of inotify's, and breaks no lease.
func At(path string) (Writers, error) {
	fd, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return Writers{}, fmt.Errorf("open %s: %w", path, err)
	}
	defer func() { _ = unix.Close(fd) }()
	return Of(fd)
}
