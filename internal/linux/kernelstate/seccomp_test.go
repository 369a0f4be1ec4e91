package kernelstate

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

func assemble(t *testing.T, program []bpf.Instruction) []byte {
	raw, err := bpf.Assemble(program)
	check(t, err)
	code, err := binary.Append(nil, binary.LittleEndian, raw)
	check(t, err)
	return code
}

func TestTheOrderOfArchitecturesInAFilterDoesNotMatter(t *testing.T) {
	filter := func(first, second, firstResult, secondResult uint32) []byte {
		return digestSeccomp(assemble(t, []bpf.Instruction{
			bpf.LoadAbsolute{Off: 4, Size: 4}, bpf.JumpIf{Val: first, SkipTrue: 2}, bpf.JumpIf{Val: second, SkipTrue: 2}, bpf.RetConstant{},
			bpf.RetConstant{Val: firstResult}, bpf.RetConstant{Val: secondResult},
		}))
	}
	const wide, narrow = unix.AUDIT_ARCH_X86_64, unix.AUDIT_ARCH_I386
	if !bytes.Equal(filter(wide, narrow, 1, 2), filter(narrow, wide, 2, 1)) {
		t.Error("one filter has two digests")
	}
	if bytes.Equal(filter(wide, narrow, 1, 2), filter(narrow, wide, 1, 2)) {
		t.Error("two filters have one digest")
	}
}

// The filters are short, and made of few parts, so that many have one digest.
func TestFiltersWithOneDigestGiveOneVerdict(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	values := []uint32{0, 1, unix.AUDIT_ARCH_X86_64, unix.AUDIT_ARCH_I386}
	verdicts := map[string]string{}
	for range 20_000 {
		const length = 6
		var program []bpf.Instruction
		for left := length; left > 0; left-- {
			value, skip := values[random.IntN(len(values))], func() uint8 { return uint8(random.IntN(left)) }
			choices := []bpf.Instruction{
				bpf.LoadAbsolute{Off: 0, Size: 4}, bpf.LoadAbsolute{Off: 4, Size: 4}, bpf.Jump{Skip: uint32(skip())}, bpf.TAX{}, bpf.TXA{},
				bpf.JumpIf{Val: value, SkipTrue: skip(), SkipFalse: skip()}, bpf.JumpIf{Cond: bpf.JumpGreaterThan, Val: value, SkipTrue: skip()},
				bpf.ALUOpConstant{Op: bpf.ALUOpAdd, Val: 1}, bpf.RetConstant{Val: value},
			}
			program = append(program, choices[random.IntN(len(choices))])
		}
		program = append(program, bpf.RetA{})
		machine, err := bpf.NewVM(program)
		check(t, err)
		var all []byte
		for _, architecture := range values[2:] {
			for _, call := range values {
				verdict, err := machine.Run(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, call), architecture))
				check(t, err)
				all = binary.AppendVarint(all, int64(verdict))
			}
		}
		sum := string(digestSeccomp(assemble(t, program)))
		if earlier, ok := verdicts[sum]; ok && earlier != string(all) {
			t.Fatalf("%v has the digest of a filter that does something else", program)
		}
		verdicts[sum] = string(all)
	}
}
