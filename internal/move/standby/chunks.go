//go:build amd64

package standby

import (
	"iter"
	"sync"

	"perch.example/perch/internal/move/part/precopy"
)

// The kernel copies another process's memory a page at a time, which takes one thread longer than a fast link needs to send
// it. So a few threads each copy a chunk, while the stream keeps their order.

const (
	// A short round goes in small chunks, so that its parts overlap. In a long one that would cost more than the copying, since
	// each chunk wakes a thread at every step of its way, and on a busy host that takes up to a millisecond.
	smallChunk, largeChunk = 256 << 10, 1 << 20
	// longRound is the bytes from which chunks are large.
	longRound = 16 << 20
	// chunksAtOnce is enough for 10 Gbit/s of scattered pages. More threads would wait for the lock on the process's areas.
	chunksAtOnce = 3
)

var chunkBuffers = sync.Pool{New: func() any { return new([largeChunk]byte) }}

// A chunk is some pages, with room for just those.
type chunk struct {
	spans []precopy.Span
	data  []byte
	// copied gives the result of its copy.
	copied chan error
}

func (c *chunk) end() uint64 { return c.spans[len(c.spans)-1].End }

// free lets another chunk have its room.
func (c *chunk) free() { chunkBuffers.Put((*[largeChunk]byte)(c.data[:largeChunk])) }

// chunksOf gives as many of some pages at a time as fit one.
func chunksOf(spans []precopy.Span) iter.Seq[*chunk] {
	return func(yield func(*chunk) bool) {
		chunkSize := chunkSizeFor(spans)
		var parts []precopy.Span
		var size uint64
		for i, s := range spans {
			for s.Start < s.End {
				part := precopy.Span{Start: s.Start, End: min(s.End, s.Start+chunkSize-size)}
				parts, size, s.Start = append(parts, part), size+part.Size(), part.End
				if isLast := i == len(spans)-1 && s.Start == s.End; size < chunkSize && !isLast {
					continue
				}
				if !yield(&chunk{parts, chunkBuffers.Get().(*[largeChunk]byte)[:size], make(chan error, 1)}) {
					return
				}
				parts, size = nil, 0
			}
		}
	}
}

func chunkSizeFor(spans []precopy.Span) uint64 {
	var total uint64
	for _, s := range spans {
		total += s.Size()
	}
	if total < longRound {
		return smallChunk
	}
	return largeChunk
}

// A copier copies chunks on other threads. Its caller must end with abandon.
type copier struct {
	copy func(*chunk) error
	// then follows each copy, in order and on the caller's thread. It may be nil.
	then  func(*chunk) error
	begun []*chunk
}

// begin may first wait for the oldest.
func (c *copier) begin(next *chunk) error {
	c.begun = append(c.begun, next)
	go func() { next.copied <- c.copy(next) }()
	return c.finishAllBut(chunksAtOnce)
}

func (c *copier) finish() error { return c.finishAllBut(0) }

func (c *copier) finishAllBut(count int) (err error) {
	for len(c.begun) > count && err == nil {
		oldest := c.begun[0]
		c.begun = c.begun[1:]
		err = <-oldest.copied
		if err != nil { // Some kernels, such as Debian's, let only the tracer's own thread at pages that the process has closed.
			err = c.copy(oldest)
		}
		if err == nil && c.then != nil {
			err = c.then(oldest)
		}
		oldest.free()
	}
	return err
}

// abandon waits for the copies that a failure has left under way.
func (c *copier) abandon() {
	for _, begun := range c.begun {
		<-begun.copied //nolint:errcheck // The caller has the first failure.
	}
	c.begun = nil
}
