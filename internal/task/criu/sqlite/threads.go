package sqlite

import (
	"math/bits"

	"golang.org/x/sys/unix"
)

// A Thread is what /proc says of one that is stopped.
type Thread struct {
	// Call is the system call that it is in or has just made, and otherwise negative.
	Call  int64
	Args  [6]uint64
	Stack uint64
}

// statCalls gives the argument in which stat, fstat, lstat and newfstatat answer.
var statCalls = map[int64]int{4: 1, 5: 1, 6: 1, 262: 2}

const (
	statSize = 144
	// The frame that has such an answer is this near the top of its stack, or has just been left.
	frameAbove, frameBelow = 2 << 10, 256
	// handlerDepth is for the frames of a signal's handler.
	handlerDepth = 16 << 10
)

// answers returns the IDs that a thread may have read and not yet compared. SQLite does that in the function that asked, with no
// system call in between. An answer that has been used looks the same, so there may be too many.
func (m *memory) answers(t Thread) (all []ID) {
	near := func(stack uint64) []ID { return statsIn(m.words(stack-frameBelow, frameBelow+frameAbove)) }
	if arg, asked := statCalls[t.Call]; asked {
		all = statsIn(m.words(t.Args[arg], statSize))
	} else if t.Call < 0 {
		all = near(t.Stack)
	}
	// These are words of the ucontext in which a signal has interrupted the thread.
	const flags, link, stack, segments, userCode = 0, 1, 20, 23, 0x33
	for w := m.words(t.Stack, handlerDepth); len(w) > segments; w = w[1:] {
		if w[flags]|1 == 7 && w[link] == 0 && uint16(w[segments]) == userCode {
			all = append(all, near(w[stack])...)
		}
	}
	return all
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
