package precopy

import (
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
		if !Arena.contains(s) && !annex.contains(s) && !overlays.contains(s) || s.inner(page) != s {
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
	r := receiver{Stage: s}
	r.puts.SetLimit(workers())
	for !r.failed.Load() {
		f := frame{buffer: buffers.Get().(*[bufferSize]byte)}
		err := f.read(from)
		if errors.Is(err, io.EOF) {
			break
		}
		if err == nil {
			err = r.apply(&f)
		}
		if err != nil {
			return errors.Join(err, r.puts.Wait())
		}
	}
	if err := r.puts.Wait(); err != nil {
		return err
	}
	return r.expectHuge(false)
}

// A receiver applies the frames of one stream. Puts run side by side, and all else waits for them.
type receiver struct {
	*Stage
	puts   errgroup.Group
	failed atomic.Bool
	huge   bool // the store allows huge pages
}

func (r *receiver) apply(f *frame) (err error) {
	var into store
	if f.Op != opDrop {
		if into, err = r.open(f.spans); err != nil {
			return err
		}
	}
	if f.data == nil {
		buffers.Put(f.buffer)
		if err := r.puts.Wait(); err != nil {
			return err
		}
		return r.arrange(f.Op, f.spans)
	}
	if into == r.store {
		if err := r.expectHuge(f.Op == opPutHuge); err != nil {
			return err
		}
	}
	r.puts.Go(func() error {
		defer buffers.Put(f.buffer)
		if err := into.put(f.spans, f.data, f.Op == opPutHuge); err != nil {
			r.failed.Store(true)
			return fmt.Errorf("keep the task's memory, which may have passed its limit: %w", err)
		}
		return nil
	})
	return nil
}

// expectHuge readies the store for puts of whole huge pages, or for others.
func (r *receiver) expectHuge(huge bool) error {
	if huge == r.huge {
		return nil
	}
	if err := r.puts.Wait(); err != nil {
		return err
	}
	r.huge = huge
	return r.store.allowHuge(huge)
}
