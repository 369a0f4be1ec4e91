package sqlite

import (
	"math/bits"
	"slices"

	"golang.org/x/sys/unix"
)

// A Thread is what /proc says of one that is stopped.
type Thread struct {
	// Call is the system call that it is in or has just made, and otherwise negative.
	Call      int64
	Args      [6]uint64
	Stack, PC uint64
}

// statCalls gives the argument in which stat, fstat, lstat and newfstatat answer.
var statCalls = map[int64]int{4: 1, 5: 1, 6: 1, 262: 2}

const (
	statSize = 144
	// The frame that has such an answer is this near the top of its stack, or has just been left.
	frameAbove, frameBelow = 2 << 10, 256
	// wrapperDepth is for a C library that has the answer in a frame of its own first.
	wrapperDepth = 512
	// handlerDepth is for the frames of a signal's handler.
	handlerDepth = 16 << 10
)

// withInterrupted adds each thread as it was when a signal came whose handler it is in.
func (m *memory) withInterrupted(threads []Thread) []Thread {
	const flags, link, stack, pc, segments, userCode = 0, 1, 20, 21, 23, 0x33 // words of a ucontext
	all := slices.Clone(threads)
	for _, t := range threads {
		for w := m.words(t.Stack, handlerDepth); len(w) > segments; w = w[1:] {
			if w[flags]|1 == 7 && w[link] == 0 && uint16(w[segments]) == userCode && isLive(w, t.Stack+handlerDepth-uint64(len(w))*word, t) {
				all = append(all, Thread{Call: -1, Stack: w[stack], PC: w[pc]})
			}
		}
	}
	return all
}

// isLive is false for a ucontext on a stack for signals that the thread is not on. Go has those among its other stacks.
func isLive(context []uint64, at uint64, t Thread) bool {
	const start, size = 2, 4
	stack := span{context[start], context[start] + context[size]}
	return !stack.has(at) || stack.has(t.Stack)
}

// answers returns the IDs that a thread may have read and not yet compared. SQLite does that in the function that asked, with no
// system call in between, but for the wait of an old version for a mutex. An answer that has been used looks the same, so there
// may be too many.
func (m *memory) answers(t Thread, code Code) []ID {
	const futex = 202
	if arg, asked := statCalls[t.Call]; asked {
		return statsIn(m.words(t.Args[arg], statSize))
	} else if t.Call >= 0 && (t.Call != futex || !code.Old) {
		return nil
	}
	w := m.words(t.Stack-frameBelow, frameBelow+frameAbove)
	if code.spans.has(t.PC) {
		return statsIn(w)
	}
	// The frames that are newer than any of SQLite's are the program's own.
	if i := slices.IndexFunc(w[frameBelow/word:], code.spans.has); i >= 0 {
		return statsIn(w[max(0, i+(frameBelow-wrapperDepth)/word):])
	}
	return nil
}

// statsIn returns the ID of all that could be a regular file's struct stat.
func statsIn(w []uint64) (all []ID) {
	const dev, ino, links, mode, group, rdev, blockSize = 0, 1, 2, 3, 4, 5, 7
	for ; len(w) > blockSize; w = w[1:] {
		if uint32(w[mode])&^0o7777 == unix.S_IFREG && (w[links]|w[group])>>32 == 0 && w[rdev] == 0 && bits.Len64(w[blockSize]-1) < 32 {
			all = append(all, ID{w[dev], w[ino]})
		}
	}
	return all
}
