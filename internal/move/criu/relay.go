package criu

import (
	"bytes"
	"errors"
	"io"
	"net"
	"sync"
)

// A relay is one stream to its reader, though each step of a move brings another.
type relay struct {
	lent    chan io.Reader
	drained chan struct{}
	closed  chan struct{}
	current io.Reader
}

func newRelay() *relay {
	return &relay{lent: make(chan io.Reader), drained: make(chan struct{}, 1), closed: make(chan struct{})}
}

func (r *relay) Read(b []byte) (int, error) {
	for {
		if r.current == nil {
			select {
			case r.current = <-r.lent:
			case <-r.closed:
				return 0, io.ErrClosedPipe
			}
		}
		n, err := r.current.Read(b)
		if !errors.Is(err, io.EOF) {
			return n, err
		}
		if n > 0 {
			return n, nil
		}
		r.current = nil
		r.drained <- struct{}{}
	}
}

// lend gives the reader a stream. It returns true once that has read all of it and asked for more, and false if it has ended.
func (r *relay) lend(from io.Reader, readerEnded <-chan struct{}) bool {
	select {
	case r.lent <- from:
	case <-readerEnded:
		return false
	}
	select {
	case <-r.drained:
		return true
	case <-readerEnded:
		return false
	}
}

func (r *relay) close() { close(r.closed) }

// A backlog keeps a stream for a reader that waits for another, since the pieces of the two arrive mixed.
type backlog struct {
	mu      sync.Mutex
	changed sync.Cond
	unread  net.Buffers // One buffer would take up to twice the bytes, and more while it grows.
	ended   bool
}

func newBacklog() *backlog {
	b := new(backlog)
	b.changed.L = &b.mu
	return b
}

func (b *backlog) fill(from io.Reader) error {
	defer b.end()
	_, err := io.Copy(b, from)
	return err
}

func (b *backlog) Write(data []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.changed.Broadcast()
	if len(data) > 0 {
		b.unread = append(b.unread, bytes.Clone(data))
	}
	return len(data), nil
}

func (b *backlog) end() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.changed.Broadcast()
	b.ended = true
}

func (b *backlog) Read(data []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for len(b.unread) == 0 && !b.ended {
		b.changed.Wait()
	}
	n, err := b.unread.Read(data)
	if n > 0 { // It gives io.EOF with the last bytes that it has so far.
		return n, nil
	}
	return 0, err
}
