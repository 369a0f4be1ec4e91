package precopy

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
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

// scan returns the process's own pages in the areas, and those of them that are still protected.
func (c *fileCopies) scan(t *tracker, frozen bool) (data, clean set, err error) {
	// While it runs, pages that are swapped out wait for the freeze, since the protection of a dropped page looks the same.
	without, flags := uint64(isZero|isFile|isSwapped), uint64(protect)
	if frozen {
		without, flags = isZero|isFile, 0
	}
	var swapped set
	for _, a := range c.areas {
		err := t.pagemap.scanWithout(without, a.Span, flags, func(r region) {
			data.add(r.Span)
			if r.categories&isSwapped != 0 {
				swapped.add(r.Span)
			}
			if r.categories&(isRegistered|isWritten) == isRegistered && (!frozen || !a.FileChanged) {
				clean.add(r.Span)
			}
		})
		if err != nil {
			return nil, nil, err
		}
	}
	dropped := t.pagemap.markers(swapped)
	return data.minus(dropped), clean.minus(dropped), nil
}

// unchanged returns those of the protected pages that have not changed since the last scan.
func (c *fileCopies) unchanged(t *tracker, protected set, frozen bool) set {
	if frozen {
		return c.stillMarked(t, protected)
	}
	return c.marked(protected)
}

// marked leaves out the pages whose file could not be read, as when their area had just merged, so that the next round
// sends them again and not the freeze.
func (c *fileCopies) marked(pages set) (marked set) {
	for _, s := range pages {
		for at := s.Start; at < s.End; at += page {
			if _, has := c.marks[at]; has {
				marked.add(Span{at, at + page})
			}
		}
	}
	return marked
}

// mark takes a span's pages as they are sent. If the file cannot be read they have no marks.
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

// stillMarked returns those of a frozen process's pages that have their marks.
func (c *fileCopies) stillMarked(t *tracker, pages set) (marked set) {
	const shareSize = 8 * wordsAtOnce * page
	type share struct{ pages, marked set }
	var shares []share
	var room uint64
	for _, s := range pages {
		for part := range s.cut(shareSize) {
			if room < part.Size() {
				shares, room = append(shares, share{}), shareSize
			}
			shares[len(shares)-1].pages.add(part)
			room -= part.Size()
		}
	}
	inParallel(shares, func(s *share) { s.marked = c.readMarks(t, s.pages) })
	for _, s := range shares {
		marked.add(s.marked...)
	}
	return marked
}

func (c *fileCopies) readMarks(t *tracker, pages set) (marked set) {
	var addresses []uint64
	for _, s := range pages {
		for at := s.Start; at < s.End; at += page {
			if m, has := c.marks[at]; has {
				addresses = append(addresses, at+m.offset)
			}
		}
	}
	for some := range slices.Chunk(addresses, wordsAtOnce) {
		words := slices.Clone(some)
		unread := t.readWords(words)
		for i, address := range some {
			if at := address &^ (page - 1); unread>>i&1 == 0 && words[i] == c.marks[at].word {
				marked.add(Span{at, at + page})
			}
		}
	}
	return marked
}
