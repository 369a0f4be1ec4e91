package trace

import (
	"errors"
	"math"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A thread whose signal handler has interrupted the vDSO will return into it, and so is no more fit to move than one that is
// there now. The kernel keeps no record of a handler that runs, so this file looks for the frame that it has left on the stack.

// A signalFrame is the start of the context that a handler is given. The stack holds that until the call of rt_sigreturn.
type signalFrame struct {
	_                  [2]uint64
	altStart           uint64
	_                  uint64
	altSize            uint64
	_                  [15]uint64
	stack, instruction uint64
	_                  [6]uint64
	vectors            uint64
}

const (
	// The kernel puts a frame at a fixed distance below the saved vector registers, whose address it holds.
	vectorsAlignment, frameToVectors = 64, 448
	// deepestHandler bounds the stack that a handler may have used. It is all that musl gives a thread.
	deepestHandler = 128 << 10
	// mostStacks is the thread's own, its alternate one, and two to spare for programs that change the alternate one.
	mostStacks = 4
)

func (f *signalFrame) isOnAlternateStack(address uint64) bool { return address-f.altStart < f.altSize }

// A stackReader reads those of one process's stopped threads. It uses /proc, since process_vm_readv would mark the process
// for good as one that has had pages pinned, which makes every later copy of its memory more wary.
type stackReader struct {
	memory *os.File
	buffer []byte
}

// read returns up to size bytes, and ends early where nothing is mapped. They last until the next call.
func (r *stackReader) read(t Thread, from, size uint64) (_ []byte, err error) {
	if r.memory == nil {
		if r.memory, err = os.Open(procPath(int(t), "mem")); err != nil {
			return nil, err
		}
		r.buffer = make([]byte, deepestHandler)
	}
	n, err := r.memory.ReadAt(r.buffer[:size], int64(from&math.MaxInt64))
	if errors.Is(err, unix.EIO) {
		err = nil
	}
	return r.buffer[:n], err
}

func (r *stackReader) close() { _ = r.memory.Close() } // It may never have been opened.

// checkHandlers returns ErrInHandler if a thread's stacks hold a frame that returns into some code. A frame that was left
// long ago, in a buffer that the thread has not filled, cannot be told from one in use.
func (t Thread) checkHandlers(regs *unix.PtraceRegs, c Code, stacks *stackReader) error {
	pointer := regs.Rsp
	for range mostStacks {
		from := pointer &^ 7
		// Libraries put a thread's own data at the end of its stack.
		stack, err := stacks.read(t, from, min(regs.Fs_base-from, deepestHandler))
		if err != nil {
			return err
		}
		interrupted := pointer
		for frame := range framesIn(stack, from) {
			if frame.isOnAlternateStack(frame.vectors) && !frame.isOnAlternateStack(pointer) {
				continue // It is on another stack that lies nearby, as those of Go's threads do.
			}
			if frame.instruction >= c.Start && frame.instruction < c.End {
				return ErrInHandler
			}
			if frame.isOnAlternateStack(frame.vectors) && !frame.isOnAlternateStack(frame.stack) {
				interrupted = frame.stack
			}
		}
		if interrupted == pointer {
			break
		}
		pointer = interrupted
	}
	return nil
}

// framesIn yields those in a copy of the memory at an address.
func framesIn(stack []byte, from uint64) func(func(*signalFrame) bool) {
	return func(yield func(*signalFrame) bool) {
		first := -(from + frameToVectors) % vectorsAlignment
		for at := first; at+uint64(unsafe.Sizeof(signalFrame{})) <= uint64(len(stack)); at += vectorsAlignment {
			frame := (*signalFrame)(unsafe.Pointer(&stack[at]))
			if frame.vectors == from+at+frameToVectors && !yield(frame) {
				return
			}
		}
	}
}
