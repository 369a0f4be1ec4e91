package kernelstate

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/peek"
)

const (
	// maxRead is the most that one request copies. The largest structure is a task_struct with its registers inside.
	maxRead = 32 << 10
	// batchSize is the most requests in one system call. So many sockets still fit in a core's own cache.
	batchSize = 64
	arenaSize = batchSize * maxRead
)

// A request asks for kernel memory to be copied into the arena.
type request struct {
	address      uint64
	offset, size uint32
	failure      int64
}

// exchange is the memory that the process shares with the BPF program.
type exchange struct {
	count    uint64
	requests [batchSize]request
	arena    [arenaSize + maxRead]byte // The verifier wants room for the largest request at the last offset.
}

// A memory copies kernel memory, many pieces in each system call. Its program knows nothing of the kernel's
// structures, so all that does is plain Go. A bad address is an error, and never a fault.
type memory struct {
	program *ebpf.Program
	mapped  []byte
	*exchange
	used int // bytes of the arena
	// copies has most of what is in the arena, by a hash of its address. One that is displaced is only copied again.
	copies   [1 << copyBits]copied
	releases uint64
}

// copyBits gives a batch of sockets, with four structures each, room enough that few displace one another.
const copyBits = 12

type copied struct {
	address, release uint64
	offset, size     uint32
}

func (m *memory) slot(address uint64) *copied {
	return &m.copies[address*0x9e3779b97f4a7c15>>(64-copyBits)]
}

func (m *memory) remember(r request) {
	*m.slot(r.address) = copied{r.address, m.releases, r.offset, r.size}
}

// forget has the next read of an address copy it again.
func (m *memory) forget(address uint64) { *m.slot(address) = copied{} }

// cached returns what has been copied from an address since the last release, or nil.
func (m *memory) cached(address uint64) []byte {
	if c := m.slot(address); c.address == address && c.release == m.releases {
		return m.arena[c.offset:][:c.size]
	}
	return nil
}

func openMemory() (*memory, error) {
	const size = unsafe.Sizeof(exchange{})
	shared, err := ebpf.NewMap(&ebpf.MapSpec{
		Name: "perch_state", Type: ebpf.Array, KeySize: 4, ValueSize: uint32(size), MaxEntries: 1, Flags: unix.BPF_F_MMAPABLE,
	})
	if err != nil {
		return nil, err
	}
	defer func() { _ = shared.Close() }() // The program and the mapping keep it.
	program, err := peek.LoadPlain("perch_state", copyingProgram(shared.FD()))
	if err != nil {
		return nil, err
	}
	mapped, err := unix.Mmap(shared.FD(), 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("mmap", err), program.Close())
	}
	return &memory{program: program, mapped: mapped, exchange: (*exchange)(unsafe.Pointer(&mapped[0]))}, nil
}

func copyingProgram(shared int) asm.Instructions {
	const start, index, current = asm.R6, asm.R7, asm.R8
	return asm.Instructions{
		asm.LoadMapValue(start, shared, 0),
		asm.LoadMapValue(current, shared, uint32(unsafe.Offsetof(exchange{}.requests))),
		asm.Mov.Imm(index, 0),

		asm.LoadMem(asm.R1, start, int16(unsafe.Offsetof(exchange{}.count)), asm.DWord).WithSymbol("next"),
		asm.JGE.Reg(index, asm.R1, "end"),
		asm.LoadMem(asm.R4, current, int16(unsafe.Offsetof(request{}.offset)), asm.Word),
		asm.JGT.Imm(asm.R4, arenaSize, "end"),
		asm.LoadMem(asm.R2, current, int16(unsafe.Offsetof(request{}.size)), asm.Word),
		asm.JGT.Imm(asm.R2, maxRead, "end"),
		asm.LoadMem(asm.R3, current, int16(unsafe.Offsetof(request{}.address)), asm.DWord),
		asm.Mov.Reg(asm.R1, start),
		asm.Add.Imm(asm.R1, int32(unsafe.Offsetof(exchange{}.arena))),
		asm.Add.Reg(asm.R1, asm.R4),
		asm.FnProbeReadKernel.Call(),
		asm.StoreMem(current, int16(unsafe.Offsetof(request{}.failure)), asm.R0, asm.DWord),
		asm.Add.Imm(current, int32(unsafe.Sizeof(request{}))),
		asm.Add.Imm(index, 1),
		asm.JLT.Imm(index, batchSize, "next"),

		asm.Mov.Imm(asm.R0, 0).WithSymbol("end"),
		asm.Return(),
	}
}

func (m *memory) close() error { return errors.Join(m.program.Close(), unix.Munmap(m.mapped)) }

// release ends the life of everything that has been read.
func (m *memory) release() {
	m.used = 0
	m.releases++
}

// run has the kernel serve the first requests. The library's own call costs as much again as a small copy.
func (m *memory) run(count int) error {
	m.count = uint64(count)
	attributes := struct {
		program uint32
		_       [19]uint32
	}{program: uint32(m.program.FD())}
	_, _, errno := unix.Syscall(unix.SYS_BPF, unix.BPF_PROG_TEST_RUN, uintptr(unsafe.Pointer(&attributes)), unsafe.Sizeof(attributes))
	if errno != 0 {
		return os.NewSyscallError("bpf", errno)
	}
	return nil
}

// notServed is a request's failure until the program has seen it.
const notServed = -int64(unix.EINVAL)

// prefetch copies at most batchSize pieces in one system call, so that reading them takes none. It is only a matter of
// speed: what it cannot copy is tried again, and reported, by read.
func (m *memory) prefetch(addresses []uint64, size int) {
	count := 0
	for _, address := range addresses {
		if address != 0 && m.used+size <= arenaSize-maxRead {
			m.requests[count] = request{address, uint32(m.used), uint32(size), notServed}
			m.used += (size + 63) &^ 63
			count++
		}
	}
	if count == 0 || m.run(count) != nil {
		return
	}
	for _, r := range m.requests[:count] {
		if r.failure == 0 {
			m.remember(r)
		}
	}
}

// read returns kernel memory, which lasts until the next release.
func (m *memory) read(address uint64, size int) ([]byte, error) {
	if size < 0 || size > maxRead {
		return nil, fmt.Errorf("it claims to have %d bytes", size)
	}
	if raw := m.cached(address); len(raw) >= size {
		return raw[:size], nil
	}
	offset := min(m.used, arenaSize)
	m.requests[0] = request{address, uint32(offset), uint32(size), notServed}
	if err := m.run(1); err != nil {
		return nil, err
	}
	if failure := m.requests[0].failure; failure != 0 {
		return nil, unix.Errno(-failure)
	}
	raw := m.arena[offset:][:size]
	if offset+size > arenaSize-maxRead {
		return bytes.Clone(raw), nil // The arena is full, and its end is kept for reads like this one.
	}
	m.used += (size + 7) &^ 7
	m.remember(m.requests[0])
	return raw, nil
}

// loadLister loads an iterator that writes the address of each task or area, which is at an offset in its context.
func loadLister(b *peek.Builder, iterator string, offset int16) (*ebpf.Program, error) {
	const address = -8
	b.Add(
		asm.LoadMem(asm.R2, asm.R1, offset, asm.DWord),
		asm.JEq.Imm(asm.R2, 0, "end"),
		asm.StoreMem(asm.RFP, address, asm.R2, asm.DWord),
		asm.LoadMem(asm.R1, asm.R1, 0, asm.DWord), // the iterator's own data
		asm.LoadMem(asm.R1, asm.R1, 0, asm.DWord), // its output
		asm.Mov.Reg(asm.R2, asm.RFP),
		asm.Add.Imm(asm.R2, address),
		asm.Mov.Imm(asm.R3, 8),
		asm.FnSeqWrite.Call(),
		asm.Mov.Imm(asm.R0, 0).WithSymbol("end"),
		asm.Return(),
	)
	return b.Load("perch_state", ebpf.AttachTraceIter, iterator)
}
