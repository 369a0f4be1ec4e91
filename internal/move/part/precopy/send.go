package precopy

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
)

// A batch is the pages of one put.
type batch struct {
	*change
	parts  []Staged
	size   uint64
	missed set
}

func batchesOf(changes []change) (all []batch) {
	for i := range changes {
		c := &changes[i]
		for s := range inRuns(c.send, c.runs) {
			for part := range s.cut(huge) {
				if n := len(all); n == 0 || all[n-1].change != c || all[n-1].size+part.Size() > frameSize {
					all = append(all, batch{change: c})
				}
				b := &all[len(all)-1]
				b.parts, b.size = append(b.parts, Staged{part, s.inArena(part).Start}), b.size+part.Size()
			}
		}
	}
	return all
}

// isHuge reports whether the batch is a whole block that may become a huge page.
func (b *batch) isHuge() bool {
	return b.size == huge && len(overlapping(b.small, b.parts[0].Span)) == 0
}

// hugeFirst orders a round. Some targets make no huge page once they have a small one.
func hugeFirst(batches []batch) (whole []batch) {
	var rest []batch
	for _, b := range batches {
		if b.isHuge() {
			whole = append(whole, b)
		} else {
			rest = append(rest, b)
		}
	}
	return append(whole, rest...)
}

// encode reads the batch's pages into a frame.
func (b *batch) encode(buffer []byte, frozen bool) []byte {
	o, spans := opPut, make([]Span, len(b.parts))
	if !frozen && b.isHuge() { // finding one can take the target long
		o = opPutHuge
	}
	for i, part := range b.parts {
		spans[i] = part.inArena(part.Span)
	}
	buffer = appendFrame(buffer, o, spans...)
	for _, part := range b.parts {
		at := uint64(len(buffer))
		buffer = buffer[:at+part.Size()]
		var missed set
		if b.pinned != nil && !frozen {
			missed = b.pinned(part.Span)
		}
		if !b.read(part.Span, buffer[at:]) { // it has gone since the scan
			clear(buffer[at:])
			missed = set{part.Span}
		}
		b.missed.add(missed...)
	}
	return buffer
}

// send writes the frames for some changes.
func (s *Source) send(ctx context.Context, to io.Writer, changes []change, frozen bool, checkNoPins func() error) error {
	batches := hugeFirst(batchesOf(changes))
	for _, c := range changes {
		s.unwanted = append(s.unwanted, c.drop...)
	}
	if len(s.unshared)+len(s.unwanted)+len(batches) == 0 {
		return nil
	}
	head := appendFrame(nil, opDrop)
	for some := range slices.Chunk(s.unshared, maxSpans) {
		head = appendFrame(head, opShare, some...)
	}
	for some := range slices.Chunk(s.unwanted, maxSpans) {
		head = appendFrame(head, opDrop, some...)
	}
	s.unshared, s.unwanted = nil, nil
	_, err := to.Write(head)
	// In a long round, pages are protected again just before their turn. That halves the next.
	const groupSize = 128
	for i := 0; i < len(batches) && err == nil; i += groupSize {
		group := batches[i:min(i+groupSize, len(batches))]
		if !frozen && i > 0 && protectAgain(group) {
			if why := checkNoPins(); why != nil {
				s.giveUp(why)
			}
		}
		err = sendBatches(ctx, to, group, frozen)
	}
	return err
}

// protectAgain does so for those that are worth a call, and reports whether there were any.
func protectAgain(batches []batch) (any bool) {
	for _, b := range batches {
		if b.protect != nil && len(b.parts) == 1 {
			b.protect(b.parts[0].Span)
			any = true
		}
	}
	return any
}

func sendBatches(ctx context.Context, to io.Writer, batches []batch, frozen bool) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var writing sync.Mutex
	inParallel(batches, func(b *batch) {
		if ctx.Err() != nil {
			return
		}
		buffer := buffers.Get().(*[bufferSize]byte)
		defer buffers.Put(buffer)
		encoded := b.encode(buffer[:0], frozen)
		writing.Lock()
		defer writing.Unlock()
		if _, err := to.Write(encoded); err != nil {
			fail(err)
		}
	})
	for _, b := range batches {
		if b.missed != nil && frozen {
			return fmt.Errorf("cannot read the memory at %#x", b.missed[0])
		}
		if b.missed != nil {
			b.stale = b.stale.plus(b.missed) // Batches are not in the order of their addresses.
		}
	}
	return context.Cause(ctx)
}
