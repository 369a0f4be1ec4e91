package guest

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"perch.example/perch/internal/base/packed"
	"perch.example/perch/internal/gotask/stream"
)

// A checkpoint is, with integers big-endian:
//
//	version u8 | length of streams u32 | streams | the task's state | CRC-32C of all that u32
//
// Everything in this file may run off the loop.
const (
	checkpointVersion = 1
	headerSize        = 5

	// From uncopied bytes on, a state is sent from the task's own memory.
	uncopied = 64 << 10
	// maxReserved bounds the memory that is set aside for a state before it has arrived.
	maxReserved = 1 << 30
)

var errCorrupt = errors.New("checkpoint is corrupt or cut short")

// head returns all that comes before the task's state, with room for more bytes.
func (g *guest) head(room int) []byte {
	if g.streams != nil {
		room += g.streams.SizeHint()
	}
	b := make([]byte, headerSize, headerSize+room)
	if g.streams != nil {
		b = g.streams.AppendCheckpoint(b)
	}
	b[0] = checkpointVersion
	binary.BigEndian.PutUint32(b[1:], uint32(len(b)-headerSize))
	return b
}

// checkpoint returns the checkpoint in parts.
func (g *guest) checkpoint() ([][]byte, error) {
	var state []byte
	err := protect(func() (err error) {
		state, err = g.task.Checkpoint()
		return err
	})
	if err != nil {
		return nil, err
	}
	if len(state) < uncopied || g.kind.Inline { // inline tasks take turns on the loop, so they may share a buffer
		return [][]byte{packed.AppendChecksum(append(g.head(len(state)+packed.ChecksumSize), state...))}, nil
	}
	head := g.head(0)
	sum := crc32.Update(crc32.Checksum(head, packed.Castagnoli), packed.Castagnoli, state)
	return [][]byte{head, state, binary.BigEndian.AppendUint32(nil, sum)}, nil
}

func (g *guest) checkpointTo(ctx context.Context, task Streamer, w io.Writer) error {
	sum := crc32.New(packed.Castagnoli)
	summed := io.MultiWriter(sum, w)
	if _, err := summed.Write(g.head(0)); err != nil {
		return err
	}
	if err := protect(func() error { return task.CheckpointTo(ctx, summed) }); err != nil {
		return err
	}
	_, err := w.Write(sum.Sum(nil))
	return err
}

// restore gives the task its state without copying it.
func (g *guest) restore(checkpoint []byte) error {
	body, ok := packed.CutChecksum(checkpoint)
	if !ok {
		return errCorrupt
	}
	r := bytes.NewBuffer(body)
	if err := g.restoreStreams(r); err != nil {
		return err
	}
	return g.build(func(env *Env) (Task, error) { return g.kind.Restore(env, r.Bytes()) })
}

// restoreFrom reads a checkpoint that has at least size bytes.
func (g *guest) restoreFrom(ctx context.Context, checkpoint io.Reader, size uint64) error {
	if g.kind.RestoreFrom == nil {
		whole := bytes.NewBuffer(make([]byte, 0, min(size, maxReserved)+2*bytes.MinRead))
		if _, err := whole.ReadFrom(checkpoint); err != nil {
			return err
		}
		return g.restore(whole.Bytes())
	}
	r := bufio.NewReaderSize(&checkedReader{r: checkpoint}, bytes.MinRead)
	if err := g.restoreStreams(r); err != nil {
		return err
	}
	if err := g.build(func(env *Env) (Task, error) { return g.kind.RestoreFrom(ctx, env, r) }); err != nil {
		return err
	}
	_, err := io.Copy(io.Discard, r) // only the end shows that it was whole
	return err
}

func (g *guest) restoreStreams(r io.Reader) error {
	streams, err := readStreams(r)
	if err == nil && len(streams) > 0 {
		g.streams, err = stream.Restore(g.runtime.streamsOf(g.port.ID()), (*link)(g), g.port.Epoch(), streams)
	}
	return err
}

func readStreams(r io.Reader) ([]byte, error) {
	var header [headerSize]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return nil, fmt.Errorf("checkpoint's header: %w", err)
	}
	if header[0] != checkpointVersion {
		return nil, fmt.Errorf("checkpoint has format %d, and this build reads %d", header[0], checkpointVersion)
	}
	size := int64(binary.BigEndian.Uint32(header[1:]))
	if whole, ok := r.(*bytes.Buffer); ok && size <= int64(whole.Len()) {
		return whole.Next(int(size)), nil
	}
	streams, err := io.ReadAll(io.LimitReader(r, size))
	if err == nil && int64(len(streams)) < size {
		err = errCorrupt
	}
	return streams, err
}

// checkedReader holds back the checksum that ends its input, and gives io.EOF only if that is right. Each Read needs
// room for more than a checksum.
type checkedReader struct {
	r    io.Reader
	held []byte
	sum  uint32
}

func (c *checkedReader) Read(p []byte) (int, error) {
	n := copy(p, c.held)
	more, err := io.ReadAtLeast(c.r, p[n:], packed.ChecksumSize+1-n)
	n += more
	body := max(n-packed.ChecksumSize, 0)
	c.held, c.sum = append(c.held[:0], p[body:n]...), crc32.Update(c.sum, packed.Castagnoli, p[:body])
	switch {
	case !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF):
		return body, err
	case n == packed.ChecksumSize && binary.BigEndian.Uint32(c.held) == c.sum:
		return 0, io.EOF
	default:
		return 0, errCorrupt
	}
}
