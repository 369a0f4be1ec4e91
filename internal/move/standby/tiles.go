//go:build amd64

package standby

import (
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/trace"
)

// A process must ask for AMX, and Linux makes room for the tiles in a thread's signal frames at that thread's first use.
// Without that room, a return from a handler that began at the source would restore only the registers of SSE.

type tileRecord struct {
	// Permitted counts only in the first thread.
	Permitted uint64 `kernel:"(fpu)perm.__state_perm"`
	InFrames  uint64 `kernel:"(fpu)fpstate.user_xfeatures"`
}

type tileUse struct{ Permitted, Used bool }

func (r *tileRecord) use() tileUse {
	return tileUse{Permitted: r.Permitted&trace.TileData != 0, Used: r.InFrames&trace.TileData != 0}
}

// permitTiles asks for AMX if one of some threads has it. To ask again changes nothing.
func permitTiles(t *Standby, threads []thread) error {
	const requestPermission, tiles = 0x1023, 18 // These are ARCH_REQ_XCOMP_PERM and XFEATURE_XTILE_DATA.
	if !slices.ContainsFunc(threads, func(th thread) bool { return th.Tiles != tileUse{} }) {
		return nil
	}
	_, err := t.stub.call(t.pid, unix.SYS_ARCH_PRCTL, requestPermission, tiles)
	return err
}

// touch has a thread use the tiles and release them, if the source's has. The stub must have no calls in its list.
func (u tileUse) touch(s *stub, tid int) error {
	if !u.Used {
		return nil
	}
	defer s.reset()
	const breakpoint = 0xcc
	regs := s.regs
	regs.Rip = s.place(append(trace.TileCode(), breakpoint))
	if err := unix.PtraceSetRegs(tid, &regs); err != nil {
		return os.NewSyscallError("ptrace", err)
	}
	if err := unix.PtraceCont(tid, 0); err != nil {
		return os.NewSyscallError("ptrace", err)
	}
	return awaitStop(tid, unix.SIGTRAP)
}
