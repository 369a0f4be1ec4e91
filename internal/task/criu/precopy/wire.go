package precopy

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// A stream is frames. Each has a header, its spans, and for a put their bytes. Numbers are little-endian.
type header struct {
	Op    op
	Spans uint32
}

type op uint32

const (
	// opDrop frees spans of the arena. It waits for all earlier puts, which may otherwise pass each other.
	opDrop op = iota + 1
	opPut
	// opPutHuge is a put of a whole huge page.
	opPutHuge
	// opShare makes each span an object of shared memory.
	opShare
)

const (
	maxSpans = 1024 // IOV_MAX
	// frameSize is when a frame of small spans is full. It lets reading, sending and writing overlap.
	frameSize            = 256 << 10
	headerSize, spanSize = 8, 16
	bufferSize           = headerSize + maxSpans*spanSize + huge
)

var buffers = sync.Pool{New: func() any { return new([bufferSize]byte) }}

func appendFrame(b []byte, o op, spans ...Span) []byte {
	b, _ = binary.Append(b, binary.LittleEndian, header{o, uint32(len(spans))}) // whose size is fixed
	for _, s := range spans {
		b = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(b, s.Start), s.End)
	}
	return b
}

// A frame is one that has been read. Its data is in its buffer.
type frame struct {
	header
	spans  set
	data   []byte
	buffer *[bufferSize]byte
}

// read gives io.EOF only between frames.
func (f *frame) read(from io.Reader) (err error) {
	if err := binary.Read(from, binary.LittleEndian, &f.header); err != nil {
		return err
	} else if f.Op < opDrop || f.Op > opShare || f.Spans > maxSpans {
		return fmt.Errorf("a frame of memory has the header %+v", f.header)
	}
	defer func() {
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
	}()
	if _, err := io.ReadFull(from, f.buffer[:f.Spans*spanSize]); err != nil {
		return err
	}
	for b := range slices.Chunk(f.buffer[:f.Spans*spanSize], spanSize) {
		s := Span{binary.LittleEndian.Uint64(b), binary.LittleEndian.Uint64(b[8:])}
		if !Arena.contains(s) && !annex.contains(s) || s.inner(page) != s {
			return fmt.Errorf("a frame of memory has the span %#x", s)
		}
		f.spans = append(f.spans, s)
	}
	if f.Op == opDrop || f.Op == opShare {
		return nil
	} else if size := f.spans.size(); size == 0 || size > huge {
		return fmt.Errorf("a frame of memory has %d bytes", size)
	}
	f.data = f.buffer[:f.spans.size()]
	_, err = io.ReadFull(from, f.data)
	return err
}

// Receive applies what a Source has written.
func (s *Stage) Receive(from io.Reader) error {
	var puts errgroup.Group
	puts.SetLimit(workers())
	var failed atomic.Bool
	for !failed.Load() {
		f := frame{buffer: buffers.Get().(*[bufferSize]byte)}
		err := f.read(from)
		if errors.Is(err, io.EOF) {
			break
		}
		var into store
		if err == nil && f.Op != opDrop {
			into, err = s.open(f.spans)
		}
		if err != nil {
			return errors.Join(err, puts.Wait())
		}
		if f.data == nil {
			buffers.Put(f.buffer)
			if err := errors.Join(puts.Wait(), s.arrange(f.Op, f.spans)); err != nil {
				return err
			}
			continue
		}
		puts.Go(func() error {
			defer buffers.Put(f.buffer)
			if err := into.put(f.spans, f.data, f.Op == opPutHuge); err != nil {
				failed.Store(true)
				return fmt.Errorf("keep the task's memory, which may have passed its limit: %w", err)
			}
			return nil
		})
	}
	return puts.Wait()
}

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

// encode reads the batch's pages into a frame.
func (b *batch) encode(buffer []byte, frozen bool) []byte {
	o, spans := opPut, make([]Span, len(b.parts))
	if b.size == huge && !frozen && !slices.ContainsFunc(b.small, b.parts[0].Meets) { // finding one can take the target long
		o = opPutHuge
	}
	for i, part := range b.parts {
		spans[i] = part.inArena(part.Span)
	}
	buffer = appendFrame(buffer, o, spans...)
	for _, part := range b.parts {
		at := uint64(len(buffer))
		buffer = buffer[:at+part.Size()]
		if !b.read(part.Span, buffer[at:]) { // it has gone since the scan
			clear(buffer[at:])
			b.missed.add(part.Span)
		}
	}
	return buffer
}

// transmit writes the frames for some changes.
func transmit(ctx context.Context, to io.Writer, changes []change, frozen bool) error {
	var drops []Span
	for _, c := range changes {
		drops = append(drops, c.drop...)
	}
	batches := batchesOf(changes)
	if len(drops)+len(batches) == 0 {
		return nil
	}
	head := appendFrame(nil, opDrop)
	for some := range slices.Chunk(drops, maxSpans) {
		head = appendFrame(head, opDrop, some...)
	}
	if _, err := to.Write(head); err != nil {
		return err
	}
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
		b.stale.add(b.missed...)
	}
	return context.Cause(ctx)
}
