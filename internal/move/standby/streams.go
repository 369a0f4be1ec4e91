//go:build amd64

package standby

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
)

// Each process of a tree has a stream of its own, and they share one link. While several are at work, their bytes travel in
// frames, and an empty frame ends that stage. At all other times the link is the first process's stream, so a task of one
// process pays nothing for this.

const (
	// A frame starts with its process's id and its length.
	frameHeaderSize, largestFrame = 8, 256 << 10
	// queuedFrames lets a process fall a little behind, without holding up those whose frames follow.
	queuedFrames = 16
	// mostEager is how many processes may each have their frames sent at once. More would spend longer on that than it gains.
	mostEager = 4
)

// An outlet is the source's end of the link.
type outlet struct {
	to io.Writer

	mu                sync.Mutex
	frames            *bufio.Writer
	isFramed, isEager bool
}

// beginFrames needs the first process's stream to be flushed.
func (o *outlet) beginFrames(processes int) {
	if o.frames == nil {
		o.frames = bufio.NewWriterSize(o.to, childBuffer)
	}
	o.isFramed, o.isEager = true, processes <= mostEager
}

func (o *outlet) endFrames() error {
	o.isFramed = false
	_, _ = o.frames.Write(make([]byte, frameHeaderSize)) // The writer keeps its error.
	return o.frames.Flush()
}

// A processOutlet is where one process's stream goes.
type processOutlet struct {
	*outlet
	id int
}

func (o processOutlet) Write(b []byte) (int, error) {
	if !o.isFramed {
		return o.to.Write(b)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	for frame := range slices.Chunk(b, largestFrame) {
		header := binary.LittleEndian.AppendUint32(o.frames.AvailableBuffer(), uint32(o.id))
		_, _ = o.frames.Write(binary.LittleEndian.AppendUint32(header, uint32(len(frame)))) // The writer keeps its error.
		if _, err := o.frames.Write(frame); err != nil {
			return 0, err
		}
	}
	if o.isEager {
		return len(b), o.frames.Flush()
	}
	return len(b), nil
}

// An inlet is one process's stream at the target. It never reads ahead, since what follows may be another's.
type inlet struct {
	link *bufio.Reader
	// frames is nil unless the link has them now. unread is the rest of frame.
	frames chan *[]byte
	frame  *[]byte
	unread []byte
}

var framePool = sync.Pool{New: func() any { return new([]byte) }}

func (in *inlet) Read(b []byte) (int, error) {
	if in.frames == nil {
		return in.link.Read(b)
	}
	if len(in.unread) == 0 && !in.nextFrame() {
		return 0, io.ErrUnexpectedEOF
	}
	n := copy(b, in.unread)
	in.unread = in.unread[n:]
	return n, nil
}

// ReadByte keeps gob from adding a buffer.
func (in *inlet) ReadByte() (byte, error) {
	var b [1]byte
	_, err := io.ReadFull(in, b[:])
	return b[0], err
}

func (in *inlet) nextFrame() (isOpen bool) {
	if in.frame != nil {
		framePool.Put(in.frame)
	}
	in.unread = nil
	if in.frame, isOpen = <-in.frames; isOpen {
		in.unread = *in.frame
	}
	return isOpen
}

// endFrames throws away what is left of a stage, and reports whether there was anything.
func (in *inlet) endFrames() (hadMore bool) {
	hadMore = len(in.unread) > 0
	for in.nextFrame() {
		hadMore = true
	}
	in.frames = nil
	return hadMore
}

// dealFrames passes those of one stage to their queues, and closes these. It gives up early once stop is set.
func dealFrames(link io.Reader, queues map[int]chan *[]byte, stop *atomic.Bool) error {
	defer func() {
		for _, queue := range queues {
			close(queue)
		}
	}()
	for !stop.Load() {
		var header [frameHeaderSize]byte
		if _, err := io.ReadFull(link, header[:]); err != nil {
			return err
		}
		id, size := int(binary.LittleEndian.Uint32(header[:])), int(binary.LittleEndian.Uint32(header[4:]))
		if size == 0 {
			return nil
		}
		if queues[id] == nil || size > largestFrame {
			return fmt.Errorf("the stream has a frame of %d bytes for process %d", size, id)
		}
		frame := framePool.Get().(*[]byte)
		*frame = slices.Grow((*frame)[:0], size)[:size]
		if _, err := io.ReadFull(link, *frame); err != nil {
			return err
		}
		queues[id] <- frame
	}
	return nil
}
