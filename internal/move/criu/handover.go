package criu

import (
	"cmp"
	"errors"
	"io"
)

// A handover passes the pieces of a stream to its reader. Unlike an [io.Pipe] it lends each piece itself, so the reader takes
// the bytes straight from the archive.
type handover struct {
	pieces   chan *io.LimitedReader
	returned chan error
	// ended is closed once the reader has failed or finished, and failure is then why it wants no more.
	ended   chan struct{}
	failure error
	// end is what the reader gets once pieces has been closed.
	end error

	current *io.LimitedReader // the reader's
	broken  error             // by a piece
}

func newHandover() *handover {
	return &handover{pieces: make(chan *io.LimitedReader), returned: make(chan error, 1), ended: make(chan struct{})}
}

// lend returns once the reader has taken so many bytes, or has ended.
func (h *handover) lend(from io.Reader, size int64) error {
	if size == 0 {
		return nil
	}
	select {
	case h.pieces <- &io.LimitedReader{R: from, N: size}:
	case <-h.ended:
		return h.failure
	}
	select {
	case err := <-h.returned:
		return err
	case <-h.ended:
		return h.failure
	}
}

// close ends the stream, with a failure unless err is nil.
func (h *handover) close(err error) {
	h.end = cmp.Or(err, io.EOF)
	close(h.pieces)
}

// serve runs the stream's reader, and discards what that leaves.
func (h *handover) serve(read func(io.Reader) error) error {
	err := read(h)
	if err == nil {
		_, err = io.Copy(io.Discard, h)
	}
	h.failure = cmp.Or(err, io.ErrClosedPipe)
	close(h.ended)
	return err
}

func (h *handover) Read(b []byte) (int, error) {
	if h.broken != nil {
		return 0, h.broken
	}
	if h.current == nil {
		piece, open := <-h.pieces
		if !open {
			return 0, h.end
		}
		h.current = piece
	}
	n, err := h.current.Read(b)
	switch {
	case h.current.N == 0:
		err = nil // The archive reports the end of each piece.
	case err == nil:
		return n, nil
	case errors.Is(err, io.EOF):
		err = io.ErrUnexpectedEOF
	}
	h.current, h.broken = nil, err
	h.returned <- err
	return n, err
}
