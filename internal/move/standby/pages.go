//go:build amd64

package standby

import (
	"errors"
	"fmt"
	"io"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/move/part/precopy"
)

// pageKind carries private memory. A round has two lists of spans, and then the bytes of the second.
type pageKind struct{ room []byte }

type pageLists struct{ Drop, Send []precopy.Span }

// pageChunk is the most that is read or written at once. It fits a processor's second cache.
const pageChunk = 256 << 10

func (k *pageKind) send(s *Source) (err error) {
	var lists pageLists
	lists.Send, lists.Drop, err = s.writes.Scan(s.private, s.emptied, s.frozen)
	if errors.Is(err, precopy.ErrGuardPages) {
		return refuse("%v", err)
	}
	if err != nil {
		return err
	}
	if err := s.put(lists); err != nil {
		return err
	}
	s.pageBytes = 0
	err = k.eachChunk(lists.Send, func(chunk precopy.Span, room []byte) error {
		// If a running process has unmapped the chunk, the standby gets rubbish, which the next round replaces or drops.
		if !s.writes.Read(chunk, room) && s.frozen {
			return refuse("those at %#x cannot be read", chunk.Start)
		}
		s.pageBytes += chunk.Size()
		_, err := s.stream.Write(room)
		return err
	})
	if err != nil {
		return err
	}
	return s.stream.Flush()
}

func (k *pageKind) receive(t *Standby) error {
	var lists pageLists
	if err := t.get(&lists); err != nil {
		return err
	}
	for _, s := range lists.Drop {
		t.stub.add(unix.SYS_MADVISE, s.Start, s.Size(), unix.MADV_DONTNEED)
	}
	if err := t.stub.run(t.pid); err != nil {
		return err
	}
	return k.eachChunk(lists.Send, func(chunk precopy.Span, room []byte) error {
		if _, err := io.ReadFull(t.stream, room); err != nil {
			return err
		}
		if _, err := t.memory.WriteAt(room, int64(chunk.Start)); err != nil {
			return fmt.Errorf("write the standby's pages at %#x: %w", chunk.Start, err)
		}
		return nil
	})
}

func (k *pageKind) eachChunk(spans []precopy.Span, f func(chunk precopy.Span, room []byte) error) error {
	if k.room == nil {
		k.room = make([]byte, pageChunk)
	}
	for _, s := range spans {
		for at := s.Start; at < s.End; at += pageChunk {
			chunk := precopy.Span{Start: at, End: min(at+pageChunk, s.End)}
			if err := f(chunk, k.room[:chunk.Size()]); err != nil {
				return err
			}
		}
	}
	return nil
}
