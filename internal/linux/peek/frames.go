package peek

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"
)

// Frames reads the kernel's record of physical pages, which says whether a device may still write to one.
type Frames struct {
	program *ebpf.Program
	// first is the address of the struct page of frame zero, and size is that of each.
	first, size uint64
	// references and pins are the offsets of a folio's counts.
	references, pins uint64
}

// numbersAtOnce is how many 32-bit numbers one run of the program reads.
const numbersAtOnce = 256

// A numberRequest is the program's context. Each address becomes the number there, and failed is set if any read fails.
type numberRequest struct {
	failed  uint64
	numbers [numbersAtOnce]uint64
}

// NewFrames needs CAP_SYS_ADMIN, a little-endian processor and Linux 6.5, from which direct I/O pins its pages.
func NewFrames() (*Frames, error) {
	b := NewBuilder()
	references, pins := b.Find("folio", "_refcount"), b.Find("folio", "_pincount")
	const context, failed, number = asm.R6, asm.R7, -8
	b.Add(asm.Mov.Reg(context, asm.R1), asm.Mov.Imm(failed, 0))
	for i := range int16(numbersAtOnce) {
		at := int16(unsafe.Offsetof(numberRequest{}.numbers)) + 8*i
		b.Add(
			asm.Mov.Reg(asm.R1, asm.RFP), asm.Add.Imm(asm.R1, number), asm.Mov.Imm(asm.R2, 4), asm.LoadMem(asm.R3, context, at, asm.DWord),
			asm.FnProbeReadKernel.Call(), asm.Or.Reg(failed, asm.R0),
			asm.LoadMem(asm.R1, asm.RFP, number, asm.Word), asm.StoreMem(context, at, asm.R1, asm.DWord),
		)
	}
	b.Add(asm.StoreMem(context, 0, failed, asm.DWord), asm.Mov.Imm(asm.R0, 0), asm.Return())
	program, err := b.LoadCallable("perch_frames")
	if err != nil {
		return nil, err
	}
	f := &Frames{program: program, size: uint64(b.Size("page")), references: uint64(references[0].Offset), pins: uint64(pins[0].Offset)}
	if f.first, err = findFirstPage(b, f.size); err != nil {
		return nil, errors.Join(fmt.Errorf("find the kernel's record of pages: %w", err), program.Close())
	}
	return f, nil
}

// findFirstPage works it out from pages of the caller's, since few kernels show the symbol. A pipe that has been lent a page
// holds the address of its struct page, and the file pagemap gives its frame. Two pages must agree.
func findFirstPage(b *Builder, size uint64) (uint64, error) {
	const word = -8
	b.Add(asm.Mov.Reg(asm.R6, asm.R1), asm.FnGetCurrentTask.Call()) // The context has a descriptor, and gets the address.
	b.Read(word, asm.R0, "task_struct", "files.fdt.fd")
	b.Add(asm.LoadMem(asm.R1, asm.R6, 0, asm.DWord), asm.LSh.Imm(asm.R1, 3), asm.Add.Reg(asm.R3, asm.R1))
	b.Copy(word, Field{Size: 8})
	b.Read(word, asm.R3, "file", "private_data")
	b.Read(word, asm.R3, "pipe_inode_info", "bufs.page")
	b.Add(asm.StoreMem(asm.R6, 0, asm.R3, asm.DWord), asm.Mov.Imm(asm.R0, 0), asm.Return())
	program, err := b.LoadCallable("perch_pipe")
	if err != nil {
		return 0, err
	}
	defer func() { _ = program.Close() }()
	var found [2]uint64
	for i := range found {
		address, frame, err := lendPage(program)
		if err != nil {
			return 0, err
		}
		found[i] = address - frame*size
	}
	if found[0] != found[1] {
		return 0, errors.New("it is not one array")
	}
	return found[0], nil
}

// lendPage returns the address of a new page's struct page, and its frame.
func lendPage(program *ebpf.Program) (address, frame uint64, err error) {
	pageSize := os.Getpagesize()
	// Shared memory keeps its frame though another thread forks.
	sample, err := unix.Mmap(-1, 0, pageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_ANONYMOUS|unix.MAP_POPULATE)
	if err != nil {
		return 0, 0, os.NewSyscallError("mmap", err)
	}
	defer func() { _ = unix.Munmap(sample) }()
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		return 0, 0, os.NewSyscallError("pipe", err)
	}
	defer func() { _, _ = unix.Close(pipe[0]), unix.Close(pipe[1]) }()
	if _, err := unix.Vmsplice(pipe[1], []unix.Iovec{{Base: &sample[0], Len: 1}}, 0); err != nil {
		return 0, 0, os.NewSyscallError("vmsplice", err)
	}
	address = uint64(pipe[0])
	if err := Call(program, &address); err != nil {
		return 0, 0, err
	}
	pagemap, err := os.Open("/proc/self/pagemap")
	if err != nil {
		return 0, 0, err
	}
	defer func() { _ = pagemap.Close() }()
	var entry [8]byte
	if _, err := pagemap.ReadAt(entry[:], int64(uintptr(unsafe.Pointer(&sample[0]))/uintptr(pageSize)*8)); err != nil {
		return 0, 0, err
	}
	const present, number = 1 << 63, 1<<55 - 1
	state := binary.NativeEndian.Uint64(entry[:])
	if address == 0 || state&present == 0 || state&number == 0 {
		return 0, 0, errors.New("a page's frame is hidden")
	}
	return address, state & number, nil
}

// read returns the number at an offset from the struct page of each frame.
func (f *Frames) read(frames []uint64, offset uint64) ([]uint64, error) {
	numbers := make([]uint64, 0, len(frames))
	for some := range slices.Chunk(frames, numbersAtOnce) {
		var request numberRequest
		for i := range request.numbers {
			request.numbers[i] = f.first + some[min(i, len(some)-1)]*f.size + offset
		}
		if err := Call(f.program, &request); err != nil {
			return nil, err
		}
		if request.failed != 0 {
			return nil, errors.New("the kernel has no record of a frame")
		}
		numbers = append(numbers, request.numbers[:len(some)]...)
	}
	return numbers, nil
}

// Pinned returns those of some anonymous frames that are pinned, as for direct I/O. It finds each that stays so throughout the
// call, since the kernel then neither moves nor splits it. All the frames of a huge page are pinned together.
func (f *Frames) Pinned(frames []uint64) (map[uint64]bool, error) {
	const largestOrder = 9
	heads := map[uint64]bool{} // whether each is pinned, of those that might be
	var tails []uint64
	// Only a folio's first frame has references, and a folio is aligned to its size.
	for order, unknown := 0, frames; order <= largestOrder && len(unknown) > 0; order++ {
		counts, err := f.read(unknown, f.references)
		if err != nil {
			return nil, err
		}
		var next []uint64
		for i, frame := range unknown {
			if counts[i] == 0 {
				next = append(next, frame&^(2<<order-1))
			}
			if counts[i] == 0 && order == 0 {
				tails = append(tails, frame)
			}
			const smallPin = 1024 // This is GUP_PIN_COUNTING_BIAS.
			if counts[i] > 1 {
				heads[frame] = counts[i] >= smallPin
			}
		}
		unknown = slices.Compact(next)
	}
	if err := f.judgeLarge(heads); err != nil {
		return nil, err
	}
	pinned := map[uint64]bool{}
	for head, is := range heads {
		if is {
			pinned[head] = true
		}
	}
	for i := 0; i < len(tails) && len(pinned) > 0; i++ {
		for order := 1; order <= largestOrder; order++ {
			if is, isHead := heads[tails[i]&^(1<<order-1)]; isHead {
				pinned[tails[i]] = is
				break
			}
		}
	}
	return pinned, nil
}

// judgeLarge corrects the verdicts on those heads whose folios have several frames. They count their pins apart.
func (f *Frames) judgeLarge(heads map[uint64]bool) error {
	var even, large []uint64
	for head := range heads {
		if head%2 == 0 {
			even = append(even, head)
		}
	}
	const secondWord = 8 // Its lowest bit marks a frame that is not its folio's first.
	marks, err := f.read(even, f.size+secondWord)
	if err != nil {
		return err
	}
	for i, head := range even {
		if marks[i]&1 != 0 {
			large = append(large, head)
		}
	}
	pins, err := f.read(large, f.pins)
	for i, count := range pins {
		heads[large[i]] = count != 0
	}
	return err
}
