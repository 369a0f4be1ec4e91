package hidden

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/btf"
	"github.com/cilium/ebpf/link"
)

const (
	threadKeys = iota
	processKeys
	sessionKeys
	session
	parentSession
	memoryFlags
	jobControl
	restartFunction
	sleepClock
	sleepEnd
	pollSeconds
	pollNanoseconds
	futexEnd
	factCount
)

// facts has the way from a task_struct to each, under every name that kernels have given it.
var facts = [factCount][]string{
	threadKeys:      {"real_cred.thread_keyring.keys.nr_leaves_on_tree"},
	processKeys:     {"real_cred.process_keyring.keys.nr_leaves_on_tree"},
	sessionKeys:     {"real_cred.session_keyring.keys.nr_leaves_on_tree"},
	session:         {"real_cred.session_keyring.serial"},
	parentSession:   {"real_parent.real_cred.session_keyring.serial"},
	memoryFlags:     {"mm.flags"},
	jobControl:      {"jobctl"},
	restartFunction: {"restart_block.fn"},
	sleepClock:      {"restart_block.nanosleep.clockid"},
	sleepEnd:        {"restart_block.nanosleep.expires"},
	pollSeconds:     {"restart_block.poll.end_time.tv_sec", "restart_block.poll.tv_sec"},
	pollNanoseconds: {"restart_block.poll.end_time.tv_nsec", "restart_block.poll.tv_nsec"},
	futexEnd:        {"restart_block.futex.time"},
}

// A record is what the iterator writes of a thread. The name of its restart function follows, as a line.
type record struct {
	ID    uint64
	Facts [factCount]uint64
	// Security is the start of what the security modules keep in its credentials.
	Security [8]uint64
}

// The iterator's stack has a record, and then a word to spare.
const (
	recordSize = int16(unsafe.Sizeof(record{}))
	scratch    = int16(-8)
	recordAt   = scratch - recordSize
)

func factAt(i int) int16 { return recordAt + int16(unsafe.Offsetof(record{}.Facts)) + int16(8*i) }

// Calls leave these registers alone.
const output, task, caller, kept = asm.R6, asm.R7, asm.R8, asm.R9

// load builds the iterator for the running kernel.
func load(network uint32) (*link.Iter, error) {
	kernel, err := btf.LoadKernelSpec()
	if err != nil {
		return nil, err
	}
	var b builder
	if err := kernel.TypeByName("task_struct", &b.task); err != nil {
		return nil, err
	}
	if b.iterator(network); b.err != nil {
		return nil, b.err
	}
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{
		Name: "perch_hidden", Type: ebpf.Tracing, AttachType: ebpf.AttachTraceIter, AttachTo: "task",
		Instructions: b.code, License: "Dual MIT/GPL", // without which the kernel lets it read nothing
	})
	if err != nil {
		return nil, err
	}
	defer func() { _ = program.Close() }()
	return link.AttachIter(link.IterOptions{Program: program})
}

// A builder gathers instructions, and the names that the kernel lacks.
type builder struct {
	task *btf.Struct
	code asm.Instructions
	err  error
}

func (b *builder) add(code ...asm.Instruction) { b.code = append(b.code, code...) }

func (b *builder) iterator(network uint32) {
	b.add(
		asm.LoadMem(output, asm.R1, 0, asm.DWord), asm.LoadMem(output, output, 0, asm.DWord), // ctx->meta->seq
		asm.LoadMem(task, asm.R1, 8, asm.DWord), asm.JEq.Imm(task, 0, "end"),
		asm.FnGetCurrentTask.Call(), asm.Mov.Reg(caller, asm.R0),
	)

	// Take a thread of the caller's process, or of the namespace.
	b.read(scratch, caller, "tgid")
	b.add(asm.LoadMem(kept, asm.RFP, scratch, asm.DWord))
	b.read(scratch, task, "tgid")
	b.add(asm.LoadMem(asm.R1, asm.RFP, scratch, asm.DWord), asm.JEq.Reg(asm.R1, kept, "take"))
	b.read(scratch, task, "nsproxy.net_ns.ns.inum")
	b.add(asm.LoadMem(asm.R1, asm.RFP, scratch, asm.DWord), asm.JNE.Imm32(asm.R1, int32(network), "end"))

	b.add(asm.Mov.Imm(asm.R1, 0).WithSymbol("take"))
	for at := recordAt; at < scratch; at += 8 {
		b.add(asm.StoreMem(asm.RFP, at, asm.R1, asm.DWord))
	}
	b.readID()
	for i, names := range facts {
		if i > parentSession || b.has("real_cred.session_keyring") { // which a kernel without keyrings lacks
			b.read(factAt(i), task, names...)
		}
	}
	if b.has("real_cred.security") {
		b.read(scratch, task, "real_cred.security")
		b.add(asm.LoadMem(asm.R3, asm.RFP, scratch, asm.DWord))
		b.copy(recordAt+int16(unsafe.Offsetof(record{}.Security)), field{size: int32(unsafe.Sizeof(record{}.Security))})
	}

	const format = "%ps\n\x00\x00\x00\x00"
	b.add(
		asm.Mov.Reg(asm.R1, output), asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, int32(recordAt)), asm.Mov.Imm(asm.R3, int32(recordSize)),
		asm.FnSeqWrite.Call(),
		asm.LoadImm(asm.R1, int64(binary.NativeEndian.Uint64([]byte(format))), asm.DWord), asm.StoreMem(asm.RFP, scratch, asm.R1, asm.DWord),
		asm.Mov.Reg(asm.R1, output), asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, int32(scratch)), asm.Mov.Imm(asm.R3, int32(len(format))),
		asm.Mov.Reg(asm.R4, asm.RFP), asm.Add.Imm(asm.R4, int32(factAt(restartFunction))), asm.Mov.Imm(asm.R5, 8),
		asm.FnSeqPrintf.Call(),
		asm.Mov.Imm(asm.R0, 0).WithSymbol("end"), asm.Return(),
	)
}

// readID reads the thread's id at the level of the caller's PID namespace.
func (b *builder) readID() {
	const upidSize = 16 // a number, and a pointer to its namespace
	b.read(scratch, caller, "thread_pid.level")
	b.add(asm.LoadMem(kept, asm.RFP, scratch, asm.DWord), asm.Mul.Imm(kept, upidSize))
	b.read(scratch, task, "thread_pid")
	b.add(asm.LoadMem(asm.R3, asm.RFP, scratch, asm.DWord), asm.Add.Reg(asm.R3, kept))
	if way := b.find("thread_pid.numbers"); way != nil {
		b.copy(recordAt, field{offset: way[1].offset, size: 4})
	}
}

// A field is so many bytes, at an offset from a pointer.
type field struct{ offset, size int32 }

// copy copies a field of what R3 points to onto the stack, and into R3. Behind a nil pointer it finds zeros.
func (b *builder) copy(to int16, f field) {
	done := fmt.Sprint("copied-", len(b.code))
	b.add(
		asm.Mov.Imm(asm.R1, 0), asm.StoreMem(asm.RFP, to, asm.R1, asm.DWord), asm.JEq.Imm(asm.R3, 0, done),
		asm.Mov.Reg(asm.R1, asm.RFP), asm.Add.Imm(asm.R1, int32(to)), asm.Mov.Imm(asm.R2, f.size), asm.Add.Imm(asm.R3, f.offset),
		asm.FnProbeReadKernel.Call(),
		asm.LoadMem(asm.R3, asm.RFP, to, asm.DWord).WithSymbol(done),
	)
}

// read fills a word of the stack with a member of the task in a register.
func (b *builder) read(to int16, from asm.Register, names ...string) {
	b.add(asm.Mov.Reg(asm.R3, from))
	for _, f := range b.find(names...) {
		b.copy(to, f)
	}
}

func (b *builder) has(name string) bool { return wayTo(b.task, name) != nil }

// find returns the way to the first of some members that the kernel has.
func (b *builder) find(names ...string) []field {
	for _, name := range names {
		if way := wayTo(b.task, name); way != nil {
			return way
		}
	}
	b.err = errors.Join(b.err, fmt.Errorf("this kernel's tasks have no %s", names[0]))
	return nil
}

// wayTo returns the pointers that lead to a member, and then its first word. It returns nil if there is none.
func wayTo(in btf.Type, path string) []field {
	way := []field{{}}
	for name := range strings.SplitSeq(path, ".") {
		if pointer, ok := btf.As[*btf.Pointer](in); ok {
			in, way = pointer.Target, append(way, field{})
		}
		m, ok := member(in, name)
		if !ok {
			return nil
		}
		size, err := btf.Sizeof(m.Type)
		if err != nil {
			return nil
		}
		last := &way[len(way)-1]
		in, last.offset, last.size = m.Type, last.offset+int32(m.Offset.Bytes()), int32(min(size, 8))
	}
	return way
}

// member looks in members that have no name too.
func member(in btf.Type, name string) (btf.Member, bool) {
	var members []btf.Member
	switch in := btf.UnderlyingType(in).(type) {
	case *btf.Struct:
		members = in.Members
	case *btf.Union:
		members = in.Members
	}
	for _, m := range members {
		if m.Name == name {
			return m, true
		} else if m.Name != "" {
			continue
		}
		if inner, ok := member(m.Type, name); ok {
			inner.Offset += m.Offset
			return inner, true
		}
	}
	return btf.Member{}, false
}
