//go:build amd64

package standby

import (
	"errors"
	"io"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/move/part/precopy"
)

// pageKind carries private memory. A round has two lists of spans, and then the bytes of the second.
type pageKind struct{ room []byte }

type pageLists struct {
	// These have the bytes of lists of spans.
	Drop, Send, Huge []byte
	// Copied counts the bytes of its own that the process has in files' areas.
	Copied uint64
}

const hugeSize = 2 << 20

// pageChunk is the most that is read or written at once. It fits a processor's second cache.
const pageChunk = 256 << 10

func (k *pageKind) send(s *Source) error {
	if s.tree.isTrial {
		return nil
	}
	changes, err := s.writes.Scan(s.private, s.emptied, s.frozen)
	if err != nil {
		return refuseUntracked(err)
	}
	if err := s.put(pageLists{bytesOfAll(changes.Drop), bytesOfAll(changes.Send), bytesOfAll(changes.Huge), changes.Copied}); err != nil {
		return err
	}
	s.pageBytes = 0
	err = k.eachChunk(changes.Send, func(spans []precopy.Span, room []byte) error {
		if err := s.writes.ProtectAgain(spans[len(spans)-1].End); err != nil {
			return refuseUntracked(err)
		}
		// If a running process has unmapped a span, the standby gets rubbish, which the next round replaces or drops.
		if !s.writes.Read(spans, room) && s.frozen {
			return refuse("some of those from %#x on cannot be read", spans[0].Start)
		}
		s.pageBytes += uint64(len(room))
		_, err := s.stream.Write(room)
		return err
	})
	if err != nil {
		return err
	}
	return s.stream.Flush()
}

// refuseUntracked passes any other error on.
func refuseUntracked(err error) error {
	if untracked, ok := errors.AsType[precopy.Untracked](err); ok {
		return refuse("%v", untracked)
	}
	return err
}

func (k *pageKind) receive(t *Standby) error {
	var lists pageLists
	if err := t.get(&lists); err != nil {
		return err
	}
	drop, send := fromBytes[precopy.Span](lists.Drop), fromBytes[precopy.Span](lists.Send)
	for _, s := range drop {
		t.stub.add(unix.SYS_MADVISE, s.Start, s.Size(), unix.MADV_DONTNEED)
	}
	if err := t.stub.run(t.pid); err != nil {
		return err
	}
	huge := fromBytes[precopy.Span](lists.Huge)
	err := k.eachChunk(send, func(spans []precopy.Span, room []byte) (err error) {
		if huge, err = makeHugePages(t, huge, spans[len(spans)-1].End); err != nil {
			return err
		}
		if _, err := io.ReadFull(t.stream, room); err != nil {
			return err
		}
		for _, s := range spans {
			if err := writePages(t, room[:s.Size()], s.Start); err != nil {
				return err
			}
			room = room[s.Size():]
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err := errors.Join(t.rseqs.mend(t, drop), t.rseqs.mend(t, send)); err != nil {
		return err
	}
	return t.mapped.checkCopies(t, lists.Copied)
}

// makeHugePages is for the blocks that are about to be written, up to an address, and returns the rest. A standby otherwise
// has huge pages off until its last round, or each lone page that it is given would take 2 MiB. The freeze makes none, since
// finding one can take long.
func makeHugePages(t *Standby, blocks []precopy.Span, upTo uint64) (rest []precopy.Span, _ error) {
	const ahead = 8 << 20
	if len(blocks) == 0 || blocks[0].Start >= upTo || t.frozen || t.process.NoHugePages {
		return blocks, nil
	}
	t.stub.add(unix.SYS_PRCTL, unix.PR_SET_THP_DISABLE, 0)
	for len(blocks) > 0 && blocks[0].Start < upTo+ahead {
		if a := t.areaAt(blocks[0].Start); a != nil && a.Flags&unix.PROT_WRITE != 0 && a.Flags&vmKey == 0 {
			t.stub.add(unix.SYS_MADVISE, blocks[0].Start, pageSize, unix.MADV_POPULATE_WRITE)
		}
		if blocks[0].Start += hugeSize; blocks[0].Size() == 0 {
			blocks = blocks[1:]
		}
	}
	t.stub.add(unix.SYS_PRCTL, unix.PR_SET_THP_DISABLE, 1)
	return blocks, t.stub.run(t.pid)
}

// writePages refuses a failure, which comes when this host's copy of a mapped file has just shrunk.
func writePages(t *Standby, data []byte, address uint64) error {
	if _, err := t.memory.WriteAt(data, int64(address)); err != nil {
		return refuse("those at %#x cannot be written in the standby: %v", address, err)
	}
	return nil
}

// eachChunk calls f for as many pages at a time as fit a chunk, with room for just those.
func (k *pageKind) eachChunk(spans []precopy.Span, f func(spans []precopy.Span, room []byte) error) error {
	if k.room == nil {
		k.room = make([]byte, pageChunk)
	}
	var chunk []precopy.Span
	var size uint64
	for _, s := range spans {
		for s.Start < s.End {
			part := precopy.Span{Start: s.Start, End: min(s.End, s.Start+pageChunk-size)}
			chunk, size, s.Start = append(chunk, part), size+part.Size(), part.End
			if size < pageChunk {
				continue
			}
			if err := f(chunk, k.room); err != nil {
				return err
			}
			chunk, size = chunk[:0], 0
		}
	}
	if size == 0 {
		return nil
	}
	return f(chunk, k.room[:size])
}
