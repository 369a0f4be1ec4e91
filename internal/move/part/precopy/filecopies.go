package precopy

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
)

// fileCopies follows the pages that a process has written in files' private areas, whose protection cannot be trusted.
// Where a program has dropped its own version of such a page, the kernel keeps the protection. A write's first fault then
// makes a fresh copy of the file's page that is still protected, and the freeze may come before the second.
//
// A JVM has 11 MiB of these pages, which is too much to send or hash in a freeze. So each is marked, as it is sent, by a
// word in which it differs from the file's. A fresh copy lacks that word.
type fileCopies struct {
	pid   int
	areas []Private
	marks map[uint64]copyMark
}

// A copyMark is a word at an offset in its page.
type copyMark struct{ offset, word uint64 }

const wordSize = 8

// scan returns the process's own pages in the areas, and those of them that have not changed since the last scan.
func (c *fileCopies) scan(t *tracker, frozen bool) (data, clean set, err error) {
	// While it runs, pages that are swapped out wait for the freeze, since the protection of a dropped page looks the same.
	without, flags := uint64(isZero|isFile|isSwapped), uint64(protect)
	if frozen {
		without, flags = isZero|isFile, 0
	}
	for _, a := range c.areas {
		err := t.pagemap.scanWithout(without, a.Span, flags, func(r region) {
			data.add(r.Span)
			if r.categories&(isRegistered|isWritten) == isRegistered && (!frozen || !a.FileChanged) {
				clean.add(r.Span)
			}
		})
		if err != nil {
			return nil, nil, err
		}
	}
	if frozen {
		clean = c.stillMarked(t, clean)
	}
	return data, clean, nil
}

// mark takes a span's pages as they are sent. If the file cannot be read they have no marks, and the freeze sends them.
func (c *fileCopies) mark(s Span, pages []byte) {
	for _, a := range overlapping(c.areas, s) {
		part := Span{max(s.Start, a.Start), min(s.End, a.End)}
		files := make([]byte, part.Size())
		known := c.readFile(a, part.Start, files)
		for at := part.Start; at < part.End; at += page {
			delete(c.marks, at)
			if known {
				c.marks[at] = findMark(pages[at-s.Start:][:page], files[at-part.Start:][:page])
			}
		}
	}
}

func (c *fileCopies) readFile(a Private, address uint64, b []byte) bool {
	file, err := os.Open(procPath(c.pid, fmt.Sprintf("map_files/%x-%x", a.Start, a.End)))
	if err != nil {
		return false
	}
	defer func() { _ = file.Close() }()
	n, _ := file.ReadAt(b, int64(a.Base+address)) // A file's last page is filled with zeros.
	return n > len(b)-page
}

// findMark returns any word of a page that is just like the file's.
func findMark(own, files []byte) copyMark {
	offset := 0
	for offset < page-wordSize && bytes.Equal(own[offset:offset+wordSize], files[offset:offset+wordSize]) {
		offset += wordSize
	}
	return copyMark{uint64(offset), binary.NativeEndian.Uint64(own[offset:])}
}

// stillMarked returns those of a frozen process's pages that have their marks. One call of process_vm_readv could read
// many, but it would leave the memory marked as pinned, and checkNoOutsider could then fail any later move.
func (c *fileCopies) stillMarked(t *tracker, pages set) (marked set) {
	type piece struct {
		Span
		marked set
	}
	var pieces []piece
	for _, s := range pages {
		for part := range s.cut(huge / 2) {
			pieces = append(pieces, piece{Span: part})
		}
	}
	inParallel(pieces, func(p *piece) {
		var word [wordSize]byte
		for at := p.Start; at < p.End; at += page {
			m, has := c.marks[at]
			if has && t.read(Span{Start: at + m.offset}, word[:]) && binary.NativeEndian.Uint64(word[:]) == m.word {
				p.marked.add(Span{at, at + page})
			}
		}
	})
	for _, p := range pieces {
		marked.add(p.marked...)
	}
	return marked
}
