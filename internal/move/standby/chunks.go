//go:build amd64

package standby

import (
	"sync"

	"perch.example/perch/internal/move/part/precopy"
)

// chunkSize is the most that is read or written at once. It fits a processor's second cache. Larger chunks gained nothing, and
// nor did copying several at once: see journal/copy-speed.md.
const chunkSize = 256 << 10

var chunkBuffers = sync.Pool{New: func() any { return new([chunkSize]byte) }}

// eachChunk calls f for as many pages at a time as fit a chunk, with room for just those. It keeps to the caller's thread, since
// some kernels, such as Debian's, let only a process's tracer at the pages that it has closed.
func eachChunk(spans []precopy.Span, f func(spans []precopy.Span, room []byte) error) error {
	room := chunkBuffers.Get().(*[chunkSize]byte)
	defer chunkBuffers.Put(room)
	var chunk []precopy.Span
	var size uint64
	for _, s := range spans {
		for s.Start < s.End {
			part := precopy.Span{Start: s.Start, End: min(s.End, s.Start+chunkSize-size)}
			chunk, size, s.Start = append(chunk, part), size+part.Size(), part.End
			if size < chunkSize {
				continue
			}
			if err := f(chunk, room[:]); err != nil {
				return err
			}
			chunk, size = chunk[:0], 0
		}
	}
	if size == 0 {
		return nil
	}
	return f(chunk, room[:size])
}
