package path

import (
	"math/bits"
	"slices"
)

const (
	blockSize = 64
	// maxBlocks lets a busy sender's packet be overtaken by up to 4,096 others, and a slow one's by 64.
	maxBlocks = 64
	// fewBlocks are kept however old they are. Their age may be only a leap of the sender's clock.
	fewBlocks = 4
)

// A block records which of blockSize consecutive numbers have been admitted.
type block struct {
	first tick // a multiple of blockSize
	bits  uint64
}

// A window admits each of one sender's numbers at most once. Numbers come in runs of consecutive ones, with leaps
// between. The window keeps the latest blocks, and refuses everything below them.
type window struct {
	floor  tick    // no number up to it is admitted
	blocks []block // in order
	last   tick    // where the last block ends, so that a leap need not wait to read it
}

func (w *window) admit(n tick) bool {
	if n <= w.floor {
		return false
	}
	first, bit := n-n%blockSize, uint64(1)<<(n%blockSize)
	if n >= w.last {
		if len(w.blocks) == cap(w.blocks) {
			w.makeRoom()
		}
		w.blocks, w.last = append(w.blocks, block{first, bit}), first+blockSize
		return true
	}
	i := len(w.blocks)
	for i > 0 && w.blocks[i-1].first > first {
		i--
	}
	if i > 0 && w.blocks[i-1].first == first {
		b := &w.blocks[i-1]
		seen := b.bits&bit != 0
		b.bits |= bit
		return !seen
	}
	w.blocks = slices.Insert(w.blocks, i, block{first, bit})
	w.trim(fewBlocks, maxBlocks, ticks(recovery))
	return true
}

// has reports whether a number is known to have been admitted.
func (w *window) has(n tick) bool {
	for i := len(w.blocks) - 1; n < w.last && i >= 0; i-- {
		if b := w.blocks[i]; b.first <= n {
			return b.bits>>(n-b.first)&1 != 0
		}
	}
	return false
}

// makeRoom leaves a quarter of the space free, so that few packets pay for a trim.
func (w *window) makeRoom() {
	w.trim(fewBlocks, maxBlocks, ticks(recovery))
	w.blocks = slices.Grow(w.blocks, len(w.blocks)/3)
}

// trim drops the blocks that are further than span below the last, and keeps from least to most.
func (w *window) trim(least, most int, span tick) {
	n, last := 0, len(w.blocks)-1
	for last-n >= least && (last-n >= most || w.blocks[n].first+span < w.blocks[last].first) {
		w.floor = max(w.floor, w.blocks[n].first+blockSize-1)
		n++
	}
	w.blocks = slices.Delete(w.blocks, 0, n)
}

// top returns a number that none admitted is above.
func (w *window) top() tick {
	if len(w.blocks) == 0 {
		return w.floor
	}
	b := w.blocks[len(w.blocks)-1]
	return max(w.floor, b.first+tick(bits.Len64(b.bits))-1)
}
