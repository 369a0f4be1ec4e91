package peek

import (
	"encoding/binary"
	"fmt"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"
)

// A Reader follows ways through the kernel's structures a word at a time, for what takes a loop or is seldom asked.
type Reader struct{ program *ebpf.Program }

// NewReader needs Linux 5.14.
func NewReader() (Reader, error) {
	const word = -8
	program, err := LoadPlain("perch_read", asm.Instructions{ // whose context is an address, which becomes the result, and a size
		asm.Mov.Reg(asm.R6, asm.R1), asm.Mov.Imm(asm.R0, 0), asm.StoreMem(asm.RFP, word, asm.R0, asm.DWord),
		asm.Mov.Reg(asm.R1, asm.RFP), asm.Add.Imm(asm.R1, word),
		asm.LoadMem(asm.R2, asm.R6, 8, asm.DWord), asm.JGT.Imm(asm.R2, 8, "end"), asm.LoadMem(asm.R3, asm.R6, 0, asm.DWord),
		asm.FnProbeReadKernel.Call(),
		asm.LoadMem(asm.R1, asm.RFP, word, asm.DWord).WithSymbol("end"), asm.StoreMem(asm.R6, 0, asm.R1, asm.DWord), asm.Return(),
	})
	return Reader{program}, err
}

// Close frees it.
func (r Reader) Close() error { return r.program.Close() }

// Follow returns the member at the end of a way from an address. Behind a nil pointer it finds zero.
func (r Reader) Follow(at uint64, way []Field) (uint64, error) {
	for i := 0; i < len(way) && at != 0; i++ {
		context := binary.NativeEndian.AppendUint64(binary.NativeEndian.AppendUint64(nil, at+uint64(way[i].Offset)), uint64(way[i].Size))
		if failure, err := r.program.Run(&ebpf.RunOptions{Context: context, ContextOut: context}); err != nil {
			return 0, err
		} else if failure != 0 {
			return 0, fmt.Errorf("read a structure of the kernel's: %w", unix.Errno(-failure))
		}
		at = binary.NativeEndian.Uint64(context)
	}
	return at, nil
}
