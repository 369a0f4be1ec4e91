package peek

import (
	"errors"
	"fmt"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
)

// ProcessorOffsets returns what each possible processor adds to a per-CPU pointer. Few kernels show the symbol that has
// them, so they are worked out from where a per-CPU map keeps its values. It needs Linux 5.19.
func ProcessorOffsets() ([]uint64, error) {
	count, err := ebpf.PossibleCPU()
	if err != nil {
		return nil, err
	}
	sample, err := ebpf.NewMap(&ebpf.MapSpec{Name: "perch_sample", Type: ebpf.PerCPUArray, KeySize: 4, ValueSize: 8, MaxEntries: 1})
	if err != nil {
		return nil, err
	}
	defer func() { _ = sample.Close() }()
	type request struct{ processor, value, pointer uint64 }
	const context, word = asm.R6, -8
	b := NewBuilder()
	b.Add(
		asm.Mov.Reg(context, asm.R1), asm.Mov.Imm(asm.R0, 0), asm.StoreMem(asm.RFP, word, asm.R0, asm.DWord),
		asm.LoadMapPtr(asm.R1, sample.FD()), asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, word), asm.LoadMem(asm.R3, context, 0, asm.Word),
		asm.FnMapLookupPercpuElem.Call(), asm.StoreMem(context, 8, asm.R0, asm.DWord),
		// The map's address comes back from the context as a plain number.
		asm.LoadMapPtr(asm.R1, sample.FD()), asm.StoreMem(context, 16, asm.R1, asm.DWord), asm.LoadMem(asm.R3, context, 16, asm.DWord),
	)
	if way := b.Find("bpf_array", "pptrs"); way != nil {
		b.Copy(word, Field{Offset: way[0].Offset, Size: 8})
	}
	b.Add(asm.StoreMem(context, 16, asm.R3, asm.DWord), asm.Mov.Imm(asm.R0, 0), asm.Return())
	program, err := b.LoadCallable("perch_percpu")
	if err != nil {
		return nil, fmt.Errorf("load the program that finds per-CPU data, which needs Linux 5.19: %w", err)
	}
	defer func() { _ = program.Close() }()
	offsets := make([]uint64, count)
	for i := range offsets {
		r := request{processor: uint64(i)}
		if err := Call(program, &r); err != nil {
			return nil, err
		}
		if r.value == 0 || r.pointer == 0 {
			return nil, errors.New("a per-CPU map has no value")
		}
		offsets[i] = r.value - r.pointer
	}
	return offsets, nil
}
