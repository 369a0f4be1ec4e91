package precopy

import (
	"encoding/binary"
	"sync"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"

	"perch.example/perch/internal/linux/peek"
)

// One call of process_vm_readv could read many scattered words, but it leaves the memory marked as pinned, and
// every later round would then look for pins. A BPF program reads them without that, several times as fast as /proc does.

// wordsAtOnce is how many one run reads.
const wordsAtOnce = 64

// A wordRequest is the program's context. Each address becomes its word, and unread has a bit for each that could not be read.
type wordRequest struct {
	pid, unread uint64
	words       [wordsAtOnce]uint64
}

// loadWordReader fails before Linux 6.13.
var loadWordReader = sync.OnceValues(func() (*ebpf.Program, error) {
	const context, task, unread, word = asm.R6, asm.R7, asm.R8, -8
	b := peek.NewBuilder()
	b.Add(asm.Mov.Reg(context, asm.R1), asm.LoadMem(asm.R1, context, int16(unsafe.Offsetof(wordRequest{}.pid)), asm.Word))
	b.Call("bpf_task_from_vpid")
	b.Add(asm.JEq.Imm(asm.R0, 0, "end"), asm.Mov.Reg(task, asm.R0), asm.Mov.Imm(unread, 0))
	for i := range int32(wordsAtOnce) {
		at := int16(unsafe.Offsetof(wordRequest{}.words)) + wordSize*int16(i)
		b.Add(
			asm.Mov.Reg(asm.R1, asm.RFP), asm.Add.Imm(asm.R1, word), asm.Mov.Imm(asm.R2, wordSize),
			asm.LoadMem(asm.R3, context, at, asm.DWord), asm.Mov.Reg(asm.R4, task), asm.Mov.Imm(asm.R5, 0),
			asm.FnCopyFromUserTask.Call(),
			asm.RSh.Imm(asm.R0, 63), asm.LSh.Imm(asm.R0, i), asm.Or.Reg(unread, asm.R0), // A failure is negative.
			asm.LoadMem(asm.R1, asm.RFP, word, asm.DWord), asm.StoreMem(context, at, asm.R1, asm.DWord),
		)
	}
	b.Add(asm.StoreMem(context, int16(unsafe.Offsetof(wordRequest{}.unread)), unread, asm.DWord), asm.Mov.Reg(asm.R1, task))
	b.Call("bpf_task_release")
	b.Add(asm.Mov.Imm(asm.R0, 0).WithSymbol("end"), asm.Return())
	return b.LoadCallable("perch_words")
})

// readWords replaces up to wordsAtOnce addresses by the words there, and returns a bit for each that it could not read.
func (t *tracker) readWords(words []uint64) (unread uint64) {
	request := wordRequest{pid: uint64(t.PID), unread: ^uint64(0)}
	for i := range request.words {
		request.words[i] = words[min(i, len(words)-1)]
	}
	if program, err := loadWordReader(); err == nil && peek.Call(program, &request) == nil {
		copy(words, request.words[:])
		return request.unread
	}
	for i, address := range words {
		var word [wordSize]byte
		if !t.read(Span{Start: address}, word[:]) {
			unread |= 1 << i
		}
		words[i] = binary.NativeEndian.Uint64(word[:])
	}
	return unread
}
