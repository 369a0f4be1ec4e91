package kernelstate

import "crypto/sha256"

var seccompTable = table{
	name: "seccomp_filter", shared: true,
	rules: []rule{
		derived("program", "prog", "A filter is compared by the instructions that it was given.", classicProgramAt("prog")),
		derived("identity", "", "SECCOMP_FILTER_FLAG_TSYNC fails unless the threads share their filters.", ownIdentity),
		followed("prev", "seccomp_filter", "Every older filter applies too."),
		ignored("cache", "It follows from the instructions."),
	},
}

func ownIdentity(scope) link {
	return link{number: func(w *walker, o object) uint64 { return w.identity(o.address) }}
}

func classicProgramAt(member string) derivation {
	return func(s scope) link {
		at, digest := s.member(member), classicProgram(s)
		return link{text: func(w *walker, o object) []byte { return digest(w, at.in(o.raw)) }}
	}
}

// classicProgram returns a function that digests a struct bpf_prog. Only classic programs keep their source.
func classicProgram(s scope) func(w *walker, program uint64) []byte {
	const instructionSize = 8
	source := s.of("sock_fprog_kern")
	original, count, instructions := s.of("bpf_prog").member("orig_prog"), source.member("len"), source.member("filter")
	return func(w *walker, program uint64) []byte {
		return w.once("program", program, func() []byte {
			address := w.value(program, original)
			if address == 0 {
				w.obstacle(Unsupported, "it is an eBPF program")
				return nil
			}
			sum := sha256.Sum256(w.read(w.value(address, instructions), instructionSize*int(w.value(address, count))))
			return sum[:]
		})
	}
}
