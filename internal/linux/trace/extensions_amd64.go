package trace

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/fnv"
	"slices"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
)

// These are arch_prctl's, and XFEATURE_XTILE_DATA.
const getPermitted, requestPermission, tiles = 0x1022, 0x1023, 18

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

// TileData is the XSAVE component of AMX's tiles.
const TileData = 1 << tiles

// TouchTiles has a stopped thread use AMX's tiles and release them, after which Linux keeps room for them in its signal
// frames. Its process must have the permission. A processor without AMX kills it, so this is not for a task's only copy.
func TouchTiles(tid int) error { return run(tid, TileCode()) }

// TileCode returns the instructions that TouchTiles runs.
func TileCode() []byte {
	// The first palette, with one tile of one row of four bytes.
	shape := [64]byte{0: 1, 16: 4, 48: 1}
	c := code{
		0xc4, 0xe2, 0x78, 0x49, 0x05, 12, 0, 0, 0, // ldtilecfg [the shape]
		0xc4, 0xe2, 0x7b, 0x49, 0xc0, // tilezero tmm0
		0xc4, 0xe2, 0x78, 0x49, 0xc0, // tilerelease
		0xeb, byte(len(shape)), // jmp over the shape
	}
	return append(c, shape[:]...)
}

// run has a stopped thread run some instructions that leave its general registers alone.
func run(tid int, instructions code) error {
	return visitWith(tid, instructions, func(g *guest) error {
		_, err := g.Call(unix.SYS_GETPID)
		return err
	})
}

// VectorSum returns a zero Sum for a 32-bit thread, some of whose registers a signal frame converts. So it does for one
// that has yet to run after an exec, whose rights to protection keys Linux shows as zero until then.
func (c Context) VectorSum() VectorSum {
	const extendedAt = 576 // after the legacy area and the header, which says only how the rest was saved
	hasExecuted := (c.Regs.Orig_rax == unix.SYS_EXECVE || c.Regs.Orig_rax == unix.SYS_EXECVEAT) && c.Regs.Rax == 0
	if c.Regs.Cs != longMode || hasExecuted {
		return VectorSum{}
	}
	all := append(slices.Clip(c.Vectors), make([]byte, max(extendedAt-len(c.Vectors), 0))...)
	sum := fnv.New64a()
	for _, part := range [][]byte{
		all[0:5],    // x87's control, status and tags
		all[24:28],  // MXCSR
		all[32:416], // the registers of x87 and SSE
		bytes.TrimRight(all[extendedAt:], "\x00"),
	} {
		_, _ = sum.Write(part) // It never fails.
	}
	return VectorSum{Sum: sum.Sum64(), Stack: c.Regs.Rsp}
}

// VectorSums returns those of some threads that have been sent SIGSTOP. One that has yet to act on that is read too.
func VectorSums(tids []int) (sums []VectorSum, err error) {
	buffer := make([]byte, largestVectors)
	err = spare.Thread(func() error {
		for _, tid := range tids {
			t, err := Seize(tid)
			if err != nil {
				return err
			}
			stop, err := t.Wait()
			if err != nil {
				return err
			}
			var c Context
			size, err := t.vectors(unix.PTRACE_GETREGSET, buffer)
			if err := errors.Join(err, t.registers(unix.PTRACE_GETREGS, &c.Regs), t.Detach(stop)); err != nil {
				return err
			}
			c.Vectors = buffer[:size]
			sums = append(sums, c.VectorSum())
		}
		return nil
	})
	return sums, err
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
