package trace

import (
	"encoding/binary"
	"errors"

	"golang.org/x/sys/unix"
)

// These are arch_prctl's, and XFEATURE_XTILE_DATA.
const getCPUID, getPermitted, requestPermission, tiles = 0x1011, 0x1022, 0x1023, 18

// MayUseTiles reports whether a process has asked for AMX.
func MayUseTiles(g Guest) bool {
	var permitted uint64
	_, _ = g.CallWith(&permitted, unix.SYS_ARCH_PRCTL, getPermitted, Data) // or the kernel is older than AMX
	return permitted>>tiles&1 != 0
}

// PermitTiles has it ask.
func PermitTiles(g Guest) error {
	_, err := g.Call(unix.SYS_ARCH_PRCTL, requestPermission, tiles)
	return err
}

func trapsInstructions(g Guest) (bool, error) {
	var mode int32
	_, err := g.CallWith(&mode, unix.SYS_PRCTL, unix.PR_GET_TSC, Data)
	allowed, unasked := g.Call(unix.SYS_ARCH_PRCTL, getCPUID)
	return mode == unix.PR_TSC_SIGSEGV || allowed == 0, errors.Join(err, unasked)
}

// UsesNewRegisters reports whether any that came after the protection keys' are not in their first state.
func (c Context) UsesNewRegisters() bool {
	const inUseAt, known = 512, 1<<10 - 1 // XSTATE_BV
	var inUse [8]byte
	copy(inUse[:], c.Vectors[min(inUseAt, len(c.Vectors)):])
	return binary.LittleEndian.Uint64(inUse[:])&^known != 0
}

// VisitKeepingVectors is Visit for calls that change the processor's further state, as pkey_alloc does.
func VisitKeepingVectors(tid int, f func(Guest) error) error {
	return visit(tid, func(g *guest) error {
		state := make([]byte, largestVectors)
		size, err := g.thread.vectors(unix.PTRACE_GETREGSET, state)
		if err != nil {
			return err
		}
		failure := f(g)
		_, err = g.thread.vectors(unix.PTRACE_SETREGSET, state[:size])
		return errors.Join(failure, err)
	})
}
