package peek

import (
	"encoding/binary"
	"fmt"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
)

// maxSymbol bounds a name, with its final zero.
const maxSymbol = 64

// Symbols returns the names of some of the kernel's symbols by their addresses. It leaves out any that the kernel lacks or
// hides, as /proc/kallsyms does, which takes 50 ms to search. It needs Linux 5.16.
func Symbols(names ...string) (map[uint64]string, error) {
	const context, name, address = asm.R6, -maxSymbol, -maxSymbol - 8 // The context has the name, and then gets the address.
	code := asm.Instructions{asm.Mov.Reg(context, asm.R1), asm.Mov.Imm(asm.R0, 0), asm.StoreMem(asm.RFP, address, asm.R0, asm.DWord)}
	for at := int16(0); at < maxSymbol; at += 8 {
		code = append(code, asm.LoadMem(asm.R0, context, at, asm.DWord), asm.StoreMem(asm.RFP, name+at, asm.R0, asm.DWord))
	}
	program, err := LoadPlain("perch_symbol", append(code,
		asm.Mov.Reg(asm.R1, asm.RFP), asm.Add.Imm(asm.R1, name), asm.Mov.Imm(asm.R2, maxSymbol), asm.Mov.Imm(asm.R3, 0),
		asm.Mov.Reg(asm.R4, asm.RFP), asm.Add.Imm(asm.R4, address), asm.FnKallsymsLookupName.Call(),
		asm.LoadMem(asm.R1, asm.RFP, address, asm.DWord), asm.StoreMem(context, 0, asm.R1, asm.DWord), asm.Return(),
	))
	if err != nil {
		return nil, fmt.Errorf("load the program that finds the kernel's symbols: %w", err)
	}
	defer func() { _ = program.Close() }()
	found := map[uint64]string{}
	for _, name := range names {
		context := make([]byte, maxSymbol)
		copy(context[:maxSymbol-1], name)
		failure, err := program.Run(&ebpf.RunOptions{Context: context, ContextOut: context})
		if err != nil {
			return nil, err
		}
		if failure == 0 {
			found[binary.NativeEndian.Uint64(context)] = name
		}
	}
	return found, nil
}
