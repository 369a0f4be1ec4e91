package hidden

import (
	"encoding/binary"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"

	"perch.example/perch/internal/linux/peek"
)

const (
	threadKeys = iota
	processKeys
	sessionKeys
	session
	parentSession
	memoryFlags
	newAreaFlags
	memoryPolicy
	jobControl
	signalFlags
	stopping
	orphanSignal
	restartFunction
	sleepClock
	sleepEnd
	pollSeconds
	pollNanoseconds
	futexEnd
	personality
	timerSlack
	taskFlags
	exitSignal
	directories
	firstDirectories
	descriptors
	firstDescriptors
	callWork
	segments
	protectionKeys
	executeOnlyKey
	keyRights
	atomicFlags
	threadFlags
	seccompMode
	portMap
	portLevel
	addressMask
	coreCookie
	parentCoreCookie
	factCount
)

// facts has the way from a task_struct to each, under every name that kernels have given it.
var facts = [factCount][]string{
	threadKeys:       {"real_cred.thread_keyring.keys.nr_leaves_on_tree"},
	processKeys:      {"real_cred.process_keyring.keys.nr_leaves_on_tree"},
	sessionKeys:      {"real_cred.session_keyring.keys.nr_leaves_on_tree"},
	session:          {"real_cred.session_keyring.serial"},
	parentSession:    {"real_parent.real_cred.session_keyring.serial"},
	memoryFlags:      {"mm.flags"},
	newAreaFlags:     {"mm.def_flags"},
	memoryPolicy:     {"mempolicy"},
	jobControl:       {"jobctl"},
	signalFlags:      {"signal.flags"},
	stopping:         {"signal.group_stop_count"},
	orphanSignal:     {"pdeath_signal"},
	restartFunction:  {"restart_block.fn"},
	sleepClock:       {"restart_block.nanosleep.clockid"},
	sleepEnd:         {"restart_block.nanosleep.expires"},
	pollSeconds:      {"restart_block.poll.end_time.tv_sec", "restart_block.poll.tv_sec"},
	pollNanoseconds:  {"restart_block.poll.end_time.tv_nsec", "restart_block.poll.tv_nsec"},
	futexEnd:         {"restart_block.futex.time"},
	personality:      {"personality"},
	timerSlack:       {"timer_slack_ns"},
	taskFlags:        {"flags"},
	exitSignal:       {"group_leader.exit_signal"},
	directories:      {"fs"},
	firstDirectories: {"group_leader.fs"},
	descriptors:      {"files"},
	firstDescriptors: {"group_leader.files"},
	callWork:         {"thread_info.syscall_work"},
	segments:         {"mm.context.ldt"},
	protectionKeys:   {"mm.context.pkey_allocation_map"},
	executeOnlyKey:   {"mm.context.execute_only_pkey"},
	keyRights:        {"thread.pkru"},
	atomicFlags:      {"atomic_flags"},
	threadFlags:      {"thread_info.flags"},
	seccompMode:      {"seccomp.mode"},
	portMap:          {"thread.io_bitmap"},
	portLevel:        {"thread.iopl_emul"},
	addressMask:      {"mm.context.lam_cr3_mask"},
	coreCookie:       {"core_cookie"},
	parentCoreCookie: {"real_parent.core_cookie"},
}

// A record is what the iterator writes of a thread. The name of its restart function follows, as a line.
type record struct {
	ID, OwnID, Address uint64
	Facts              [factCount]uint64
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
func (b builder) load(network *ebpf.Map) (*link.Iter, error) {
	b.iterator(network)
	program, err := b.Load("perch_hidden", ebpf.AttachTraceIter, "task")
	if err != nil {
		return nil, err
	}
	defer func() { _ = program.Close() }()
	return link.AttachIter(link.IterOptions{Program: program})
}

type builder struct{ *peek.Builder }

// read fills a word of the stack with a member of the task in a register.
func (b builder) read(to int16, from asm.Register, names ...string) {
	b.Read(to, from, "task_struct", names...)
}

func (b builder) iterator(network *ebpf.Map) {
	b.Add(
		asm.LoadMem(output, asm.R1, 0, asm.DWord), asm.LoadMem(output, output, 0, asm.DWord), // ctx->meta->seq
		asm.LoadMem(task, asm.R1, 8, asm.DWord), asm.JEq.Imm(task, 0, "end"),
		asm.FnGetCurrentTask.Call(), asm.Mov.Reg(caller, asm.R0),
	)

	// Take a thread of the caller's process, or of the namespace.
	b.read(scratch, caller, "tgid")
	b.Add(asm.LoadMem(kept, asm.RFP, scratch, asm.DWord))
	b.read(scratch, task, "tgid")
	b.Add(asm.LoadMem(asm.R1, asm.RFP, scratch, asm.DWord), asm.JEq.Reg(asm.R1, kept, "take"))
	b.read(scratch, task, "nsproxy.net_ns.ns.inum")
	b.Add(
		asm.LoadMapValue(asm.R2, network.FD(), 0), asm.LoadMem(asm.R2, asm.R2, 0, asm.Word),
		asm.LoadMem(asm.R1, asm.RFP, scratch, asm.DWord), asm.JNE.Reg32(asm.R1, asm.R2, "end"),
	)

	b.Add(asm.Mov.Imm(asm.R1, 0).WithSymbol("take"))
	for at := recordAt; at < scratch; at += 8 {
		b.Add(asm.StoreMem(asm.RFP, at, asm.R1, asm.DWord))
	}
	b.Add(asm.StoreMem(asm.RFP, recordAt+int16(unsafe.Offsetof(record{}.Address)), task, asm.DWord))
	b.readID(recordAt, caller)
	b.readID(recordAt+int16(unsafe.Offsetof(record{}.OwnID)), task)
	for i, names := range facts {
		if optional := i <= parentSession || i == memoryPolicy || i >= callWork; !optional || b.Has("task_struct", names[0]) { // a kernel may lack keyrings, NUMA or what x86 has
			b.read(factAt(i), task, names...)
		}
	}
	if b.Has("task_struct", "real_cred.security") {
		b.read(scratch, task, "real_cred.security")
		b.Add(asm.LoadMem(asm.R3, asm.RFP, scratch, asm.DWord))
		b.Copy(recordAt+int16(unsafe.Offsetof(record{}.Security)), peek.Field{Size: int32(unsafe.Sizeof(record{}.Security))})
	}

	const format = "%ps\n\x00\x00\x00\x00"
	b.Add(
		asm.Mov.Reg(asm.R1, output), asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, int32(recordAt)), asm.Mov.Imm(asm.R3, int32(recordSize)),
		asm.FnSeqWrite.Call(),
		asm.LoadImm(asm.R1, int64(binary.NativeEndian.Uint64([]byte(format))), asm.DWord), asm.StoreMem(asm.RFP, scratch, asm.R1, asm.DWord),
		asm.Mov.Reg(asm.R1, output), asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, int32(scratch)), asm.Mov.Imm(asm.R3, int32(len(format))),
		asm.Mov.Reg(asm.R4, asm.RFP), asm.Add.Imm(asm.R4, int32(factAt(restartFunction))), asm.Mov.Imm(asm.R5, 8),
		asm.FnSeqPrintf.Call(),
		asm.Mov.Imm(asm.R0, 0).WithSymbol("end"), asm.Return(),
	)
}

// readID reads the thread's id at the level of the PID namespace of the task in a register.
func (b builder) readID(to int16, viewer asm.Register) {
	const upidSize = 16 // a number, and a pointer to its namespace
	b.read(scratch, viewer, "thread_pid.level")
	b.Add(asm.LoadMem(kept, asm.RFP, scratch, asm.DWord), asm.Mul.Imm(kept, upidSize))
	b.read(scratch, task, "thread_pid")
	b.Add(asm.LoadMem(asm.R3, asm.RFP, scratch, asm.DWord), asm.Add.Reg(asm.R3, kept))
	if way := b.Find("task_struct", "thread_pid.numbers"); way != nil {
		b.Copy(to, peek.Field{Offset: way[1].Offset, Size: 4})
	}
}
