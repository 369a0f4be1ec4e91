package kernelstate

import (
	"crypto/sha256"
	"encoding/binary"

	"golang.org/x/sys/unix"
)

var seccompTable = table{
	name: "seccomp_filter", shared: true,
	rules: []rule{
		derived("program", "prog", "A filter is compared by what it does for each architecture.", classicProgramAt("prog", digestSeccomp)),
		derived("identity", "", "SECCOMP_FILTER_FLAG_TSYNC fails unless the threads share their filters.", ownIdentity),
		followed("prev", "seccomp_filter", "Every older filter applies too."),
		ignored("cache", "It follows from the instructions."),
	},
}

func ownIdentity(scope) link {
	return link{number: func(w *walker, o object) uint64 { return w.identity(o.address) }}
}

func classicProgramAt(member string, summary func(code []byte) []byte) derivation {
	return func(s scope) link {
		at, summarize := s.member(member), classicProgram(s, summary)
		return link{text: func(w *walker, o object) []byte { return summarize(w, at.in(o.raw)) }}
	}
}

// classicProgram returns a function that digests a struct bpf_prog. Only classic programs keep their source.
func classicProgram(s scope, summary func(code []byte) []byte) func(w *walker, program uint64) []byte {
	source := s.of("sock_fprog_kern")
	original, count, instructions := s.of("bpf_prog").member("orig_prog"), source.member("len"), source.member("filter")
	return func(w *walker, program uint64) []byte {
		return w.once("program", program, func() []byte {
			address := w.value(program, original)
			if address == 0 {
				w.obstacle(Unsupported, "it is an eBPF program")
				return nil
			}
			return summary(w.read(w.value(address, instructions), instructionSize*int(w.value(address, count))))
		})
	}
}

const instructionSize = 8

func digest(code []byte) []byte {
	sum := sha256.Sum256(code)
	return sum[:]
}

// digestSeccomp gives one digest to filters that differ only in the order in which they test for architectures. runc
// takes that order from a map, so it differs from one start of a container to the next.
func digestSeccomp(code []byte) []byte {
	var sums []byte
	for _, architecture := range []uint32{unix.AUDIT_ARCH_X86_64, unix.AUDIT_ARCH_I386} { // A call can have no other.
		sums = binary.LittleEndian.AppendUint64(sums, hashPaths(code, architecture))
	}
	return sums
}

// hashPaths hashes the paths that a filter can take for one architecture, without their jumps' lengths or their tests of that.
func hashPaths(code []byte, architecture uint32) uint64 {
	const load, architectureAt = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, 4
	const jump, jumpIfEqual, classBits = unix.BPF_JMP | unix.BPF_JA, unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, 7
	// An instruction has two hashes: the second is for when the accumulator is known to hold the architecture. Every jump
	// goes forward, so they are worked out from the end.
	count := len(code) / instructionSize
	hashes := make([][2]uint64, count+1)
	for at := count - 1; at >= 0; at-- {
		raw := code[at*instructionSize:]
		operation, operand := binary.LittleEndian.Uint16(raw), binary.LittleEndian.Uint32(raw[4:])
		after := func(skipped uint32) [2]uint64 { return hashes[min(at+1+int(skipped), count)] }
		ifTrue, ifFalse := after(uint32(raw[2])), after(uint32(raw[3]))
		own := mix(uint64(operation), uint64(operand)<<16)
		switch {
		case operation == load && operand == architectureAt:
			hashes[at] = [2]uint64{after(0)[1], after(0)[1]}
			continue
		case operation == jump:
			hashes[at] = after(operand)
			continue
		case operation&classBits == unix.BPF_JMP:
			own = mix(mix(own, ifTrue[0]), ifFalse[0])
		case operation&classBits != unix.BPF_RET:
			own = mix(own, after(0)[0])
		}
		hashes[at] = [2]uint64{own, mix(own, uint64(architecture))}
		switch {
		case operation == load || operation == unix.BPF_RET|unix.BPF_K: // The accumulator does not matter.
			hashes[at][1] = own
		case operation == jumpIfEqual && operand == architecture:
			hashes[at][1] = ifTrue[1]
		case operation == jumpIfEqual:
			hashes[at][1] = ifFalse[1]
		}
	}
	return hashes[0][0]
}
