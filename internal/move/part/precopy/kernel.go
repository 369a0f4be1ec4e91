package precopy

import (
	"errors"
	"sync"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"

	"perch.example/perch/internal/linux/peek"
	"perch.example/perch/internal/linux/trace"
)

// kernel reads what /proc shows only slowly or not at all. To print an area's flags, smaps walks all its pages.
type kernel struct {
	areas   iterator[area]
	threads iterator[thread]
	files   iterator[file]

	sharedKind kind // of anonymous shared memory and memfds
}

// Each of these is the words that its iterator writes.
type (
	area struct {
		Span
		flags  areaFlags
		kind   kind
		memory uint64 // the address space's identity
		policy uint64
		// anonVMA is zero until it has had pages. Areas with different ones never merge.
		anonVMA uint64
		// These are of its file.
		inode, number, fileSize, firstPage, file, locks uint64
	}
	// A kind is an area's operations and its file system. It is zero for private anonymous memory.
	kind   [2]uint64
	thread struct {
		ring, aio, pinned, memoryFlags uint64
	}
	file struct {
		flags, mode, system, inode uint64
		name                       [8]byte // its start
	}
)

var loadAreas = sync.OnceValues(func() (iterator[area], error) {
	return newIterator[area](peek.NewBuilder(), "task_vma", 16, "vm_area_struct", nil, "vm_start", "vm_end", "vm_flags", "vm_ops", "vm_file.f_inode.i_sb", "vm_mm", "?vm_policy",
		"anon_vma", "vm_file.f_inode", "vm_file.f_inode.i_ino", "vm_file.f_inode.i_size", "vm_pgoff", "vm_file", "?vm_file.f_inode.i_flctx")
})

var loadKernel = sync.OnceValues(func() (*kernel, error) {
	if !trace.Supported {
		return nil, errors.New("copying ahead needs x86-64")
	}
	var k kernel
	var errs [3]error
	b := peek.NewBuilder()
	k.areas, errs[0] = loadAreas()
	k.threads, errs[1] = newIterator[thread](b, "task", 8, "task_struct", nil, "?io_uring", "?mm.ioctx_table", "mm.pinned_vm", "mm.flags")
	k.files, errs[2] = newIterator[file](b, "task_file", 24, "file", func(last int16) {
		b.Read(last, subject, "file", "f_path.dentry.d_name.name")
		b.Copy(last, peek.Field{Size: 8})
	}, "f_flags", "f_inode.i_mode", "f_inode.i_sb.s_magic", "f_inode")
	if err := errors.Join(errs[:]...); err != nil {
		return nil, err
	}
	if err := errors.Join(k.checkFlags(), k.findSharedKind()); err != nil {
		return nil, err
	}
	return &k, nil
})

// loadTracking fails on a machine that cannot copy memory ahead.
func loadTracking() (*kernel, error) {
	if err := checkTracking(); err != nil {
		return nil, err
	}
	return loadKernel()
}

// An iterator lists one kind of thing that a process has.
type iterator[T any] struct{ program *ebpf.Program }

// Calls leave these registers alone.
const output, subject = asm.R6, asm.R7

// newIterator returns one that writes members of the structure at an offset of its context, and then a word from more, which
// may be nil. A member after a question mark is zero in a kernel that lacks it.
func newIterator[T any](b *peek.Builder, kind string, offset int16, structure string, more func(last int16), members ...string) (iterator[T], error) {
	size := int16(unsafe.Sizeof(*new(T)))
	b.Add(
		asm.LoadMem(output, asm.R1, 0, asm.DWord), asm.LoadMem(output, output, 0, asm.DWord), // ctx->meta->seq
		asm.LoadMem(subject, asm.R1, offset, asm.DWord), asm.JEq.Imm(subject, 0, "end"),
	)
	for i, name := range members {
		switch at := int16(8*i) - size; {
		case name[0] != '?':
			b.Read(at, subject, structure, name)
		case b.Has(structure, name[1:]):
			b.Read(at, subject, structure, name[1:])
		default:
			b.Add(asm.Mov.Imm(asm.R1, 0), asm.StoreMem(asm.RFP, at, asm.R1, asm.DWord))
		}
	}
	if more != nil {
		more(-8)
	}
	b.Add(
		asm.Mov.Reg(asm.R1, output), asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, -int32(size)), asm.Mov.Imm(asm.R3, int32(size)),
		asm.FnSeqWrite.Call(),
		asm.Mov.Imm(asm.R0, 0).WithSymbol("end"), asm.Return(),
	)
	program, err := b.Load("perch_"+kind, ebpf.AttachTraceIter, kind)
	return iterator[T]{program}, err
}

// of finds nothing if the process has gone.
func (i iterator[T]) of(pid int) ([]T, error) { return peek.OfProcess[T](i.program, pid) }

// bytesOf is for types that have no pointers.
func bytesOf[T any](all []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(all))), uintptr(len(all))*unsafe.Sizeof(*new(T)))
}
