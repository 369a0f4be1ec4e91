//go:build amd64

package standby

import (
	"errors"
	"io"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/move/part/precopy"
)

// pageKind carries anonymous memory. A round has lists of spans, and then the bytes of those to send.
type pageKind struct{}

type pageLists struct {
	// These have the bytes of lists of spans.
	Drop, Send, Huge []byte
}

// filePageKind carries the pages that the process has written in files' private areas, in the same way.
type filePageKind struct{}

type filePageList struct {
	Send []byte
	// Copied counts the bytes of all such pages.
	Copied uint64
}

const hugeSize = 2 << 20

func (pageKind) send(s *Source) (err error) {
	if s.tree.isTrial {
		return nil
	}
	if s.frozen {
		if err := s.options.awaitMemory(); err != nil {
			return err
		}
	}
	if s.changes, err = s.writes.Scan(s.private, s.emptied, s.frozen); err != nil {
		return refuseUntracked(err)
	}
	if err := s.put(pageLists{bytesOfAll(s.changes.Drop), bytesOfAll(s.changes.Send), bytesOfAll(s.changes.Huge)}); err != nil {
		return err
	}
	s.pageBytes = 0
	return sendPages(s, s.changes.Send)
}

func (filePageKind) send(s *Source) error {
	if s.tree.isTrial {
		return nil
	}
	if err := s.put(filePageList{bytesOfAll(s.changes.OfFiles), s.changes.Copied}); err != nil {
		return err
	}
	return sendPages(s, s.changes.OfFiles)
}

func sendPages(s *Source, pages []precopy.Span) error {
	err := eachChunk(pages, func(spans []precopy.Span, room []byte) error {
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

func (pageKind) receive(t *Standby) error {
	var lists pageLists
	if err := t.get(&lists); err != nil {
		return err
	}
	drop, send := fromBytes[precopy.Span](lists.Drop), fromBytes[precopy.Span](lists.Send)
	for _, s := range drop {
		t.stub.add(unix.SYS_MADVISE, s.Start, s.Size(), dropPages)
	}
	if err := t.stub.run(t.pid); err != nil {
		return err
	}
	if err := t.rseqs.mend(t, drop); err != nil {
		return err
	}
	return receivePages(t, send, fromBytes[precopy.Span](lists.Huge))
}

func (filePageKind) receive(t *Standby) error {
	var list filePageList
	if err := t.get(&list); err != nil {
		return err
	}
	if err := receivePages(t, fromBytes[precopy.Span](list.Send), nil); err != nil {
		return err
	}
	return t.mapped.checkCopies(t, list.Copied)
}

// receivePages takes the bytes of some pages, among which are some blocks that are to be huge.
func receivePages(t *Standby, pages, huge []precopy.Span) error {
	if t.frozen || t.process.NoHugePages { // The freeze makes none, since finding one can take long.
		huge = nil
	}
	err := eachChunk(pages, func(spans []precopy.Span, room []byte) (err error) {
		if end := spans[len(spans)-1].End; len(huge) > 0 && huge[0].Start < end {
			if huge, err = makeHugePages(t, huge, end); err != nil {
				return err
			}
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
	return t.rseqs.mend(t, pages)
}

// makeHugePages is for the blocks that are about to be written, up to an address, and returns the rest. A standby otherwise
// has huge pages off until its last round, or each lone page that it is given would take 2 MiB.
func makeHugePages(t *Standby, blocks []precopy.Span, upTo uint64) (rest []precopy.Span, _ error) {
	const ahead = 8 << 20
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
