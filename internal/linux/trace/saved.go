package trace

import (
	"slices"

	"golang.org/x/sys/unix"
)

// A Context is what a stopped thread needs to go on.
type Context struct {
	Thread int
	Regs   unix.PtraceRegs
	Mask   uint64
	// Vectors is the processor's further state, which has VectorsSize bytes with the zeros at its end.
	Vectors     []byte
	VectorsSize int
}

// A VectorSum stands for the registers that a program can see among a Context's Vectors.
type VectorSum struct{ Sum, Stack uint64 }

// Contradicts reports whether two states of a thread differ in those. A thread that has since taken a signal for its handler
// has them in the signal's frame, and fresh ones in their place. Its stack pointer shows that.
func (s VectorSum) Contradicts(other VectorSum) bool {
	return s.Stack == other.Stack && s.Sum != other.Sum
}

// Saved is all that CRIU changes for a while in a process that it dumps, but for its descriptors.
type Saved struct {
	PID     int
	Threads []Context
	// Code is the start of the first private executable area, where CRIU puts its system calls.
	CodeAt uint64
	Code   []byte
	// Spun is what the handler of SIGTRAP covers, just below the place for detours.
	SpinAt uint64
	Spun   []byte
	// Protections would close the areas again that CRIU makes readable.
	Protections []Call

	// Tripwire is a signal to leave waiting for the first thread. CRIU's sockets close a moment before it stops tracing, and
	// its code then returns that thread to the program. That unblocks the signal, at which a traced thread stops.
	Tripwire unix.Signal
	// Unblocked has its bit, if the program blocks it.
	Unblocked uint64

	// MayUseTiles is asked for by Arm, since only the process can tell.
	MayUseTiles bool
}

// ChooseTripwire takes one of those that SIGCONT discards, so the program never gets it. It leaves zero if all are taken.
func (s *Saved) ChooseTripwire(taken uint64) {
	first := slices.IndexFunc(s.Threads, func(c Context) bool { return c.Thread == s.PID })
	for _, signal := range []unix.Signal{unix.SIGTTIN, unix.SIGTTOU, unix.SIGTSTP} {
		if bit := uint64(1) << (signal - 1); first >= 0 && taken&bit == 0 {
			s.Tripwire, s.Unblocked = signal, s.Threads[first].Mask&bit
			return
		}
	}
}

// An Action is the kernel's struct sigaction.
type Action struct{ Handler, Flags, Restorer, Mask uint64 }

// Ignore is SIG_IGN.
const Ignore = 1
