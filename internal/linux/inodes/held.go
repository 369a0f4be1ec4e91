package inodes

import (
	"errors"
	"fmt"
	"sync"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"

	"perch.example/perch/internal/linux/peek"
)

// A reference is one descriptor or mapping of a file that was opened for writing.
type reference struct {
	// file and inode are the kernel's addresses.
	file, inode uint64
	// These are zero for a descriptor.
	start, flags uint64
}

// mayWrite is for a mapping.
func (r reference) mayWrite() bool {
	const sharedAndMayWrite = 0x08 | 0x20 // VM_SHARED and VM_MAYWRITE
	return r.flags&sharedAndMayWrite == sharedAndMayWrite
}

type lister struct {
	descriptors, mappings *ebpf.Program
	reader                peek.Reader
	// count is the way to an open file's count of references, which lacks uncounted of them.
	count     []peek.Field
	uncounted uint64
}

var loadLister = sync.OnceValues(func() (*lister, error) {
	b := peek.NewBuilder()
	if !b.Has("bpf_iter_seq_task_common", "pid") {
		return nil, errNoIterator
	}
	l := &lister{count: b.Find("file", "f_count", "f_ref")}
	if b.Has("file", "f_ref") {
		l.uncounted = 1
	}
	var errs [3]error
	l.descriptors, errs[0] = loadIterator(b, false)
	l.mappings, errs[1] = loadIterator(b, true)
	l.reader, errs[2] = peek.NewReader()
	return l, errors.Join(errs[:]...)
})

// loadIterator returns a program that writes the references among a process's descriptors, or among its mappings.
func loadIterator(b *peek.Builder, ofMappings bool) (*ebpf.Program, error) {
	const output, subject, file = asm.R6, asm.R7, asm.R8 // calls leave these registers alone
	const writable = 2                                   // FMODE_WRITE
	var r reference
	const size = int16(unsafe.Sizeof(r))
	at := func(offset uintptr) int16 { return int16(offset) - size }
	kind, inContext := "task_file", int16(24)
	if ofMappings {
		kind, inContext = "task_vma", 16
	}
	b.Add(
		asm.LoadMem(output, asm.R1, 0, asm.DWord), asm.LoadMem(output, output, 0, asm.DWord), // ctx->meta->seq
		asm.LoadMem(subject, asm.R1, inContext, asm.DWord), asm.JEq.Imm(subject, 0, "end"),
	)
	if ofMappings {
		b.Read(at(unsafe.Offsetof(r.start)), subject, "vm_area_struct", "vm_start")
		b.Read(at(unsafe.Offsetof(r.flags)), subject, "vm_area_struct", "vm_flags")
		b.Read(at(unsafe.Offsetof(r.file)), subject, "vm_area_struct", "vm_file")
		b.Add(asm.Mov.Reg(file, asm.R3))
	} else {
		b.Add(
			asm.Mov.Imm(asm.R1, 0),
			asm.StoreMem(asm.RFP, at(unsafe.Offsetof(r.start)), asm.R1, asm.DWord),
			asm.StoreMem(asm.RFP, at(unsafe.Offsetof(r.flags)), asm.R1, asm.DWord),
			asm.StoreMem(asm.RFP, at(unsafe.Offsetof(r.file)), subject, asm.DWord),
			asm.Mov.Reg(file, subject),
		)
	}
	b.Read(at(unsafe.Offsetof(r.inode)), file, "file", "f_mode") // whose word the inode then takes
	b.Add(asm.And.Imm(asm.R3, writable), asm.JEq.Imm(asm.R3, 0, "end"))
	b.Read(at(unsafe.Offsetof(r.inode)), file, "file", "f_inode")
	b.Add(
		asm.Mov.Reg(asm.R1, output), asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, -int32(size)), asm.Mov.Imm(asm.R3, int32(size)),
		asm.FnSeqWrite.Call(),
		asm.Mov.Imm(asm.R0, 0).WithSymbol("end"), asm.Return(),
	)
	return b.Load("perch_writable", ebpf.AttachTraceIter, kind)
}

// Held is some processes' part in the writers of every file. It is exact only if they were stopped.
type Held struct {
	lister *lister
	// opens counts their references to each open file, by its inode and then its own address.
	opens map[uint64]map[uint64]uint64
	// mappings counts those that may write, by inode.
	mappings map[uint64]int
}

// HeldBy lists what some processes can write to. One that has ended has nothing.
func HeldBy(pids []int) (*Held, error) {
	l, err := loadLister()
	if err != nil {
		return nil, err
	}
	h := &Held{lister: l, opens: map[uint64]map[uint64]uint64{}, mappings: map[uint64]int{}}
	for _, pid := range pids {
		for _, iterator := range []*ebpf.Program{l.descriptors, l.mappings} {
			found, err := peek.OfProcess[reference](iterator, pid)
			if err != nil {
				return nil, fmt.Errorf("list the files of process %d: %w", pid, err)
			}
			for _, r := range found {
				h.add(r)
			}
		}
	}
	return h, nil
}

func (h *Held) add(r reference) {
	if h.opens[r.inode] == nil {
		h.opens[r.inode] = map[uint64]uint64{}
	}
	h.opens[r.inode][r.file]++
	if r.mayWrite() {
		h.mappings[r.inode]++
	}
}

// IsAll reports whether the processes made every open and every mapping that can write to a file.
func (h *Held) IsAll(w Writers) bool {
	return w.Opens <= len(h.opens[w.inode]) && w.Mappings <= h.mappings[w.dataInode]
}

// MayBeShared reports whether another may have a descriptor for one of their opens of a file, by fork or over a socket.
// A call that is under way looks the same.
func (h *Held) MayBeShared(w Writers) bool {
	for file, own := range h.opens[w.inode] {
		count, err := h.lister.reader.Follow(file, h.lister.count)
		if err != nil || count+h.lister.uncounted > own {
			return true
		}
	}
	return false
}

// WritableMappings returns the first addresses of a process's mappings whose files were opened for writing.
func WritableMappings(pid int) (map[uint64]bool, error) {
	l, err := loadLister()
	if err != nil {
		return nil, err
	}
	found, err := peek.OfProcess[reference](l.mappings, pid)
	starts := map[uint64]bool{}
	for _, r := range found {
		starts[r.start] = true
	}
	return starts, err
}
