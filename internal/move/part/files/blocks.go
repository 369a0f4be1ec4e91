package files

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"io"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/mover"
)

const (
	// A file's changes are found in blocks and, if it is being written, in pages.
	blockSize, pageSize = 64 << 10, 4 << 10
	// maxPaged bounds the memory for pages' hashes, at 32 MiB.
	maxPaged = 1 << 18
)

// pageHashes are keyed, so that no data can be chosen to hide a change.
type pageHashes [blockSize / pageSize]uint64

// A block is a part of a copied file.
type block struct {
	hash   uint64
	shape  uint64 // a hash of its extents, or zero if it is whole
	digest digest
	pages  *pageHashes // or nil
	round  uint64      // the last that found it
}

// hash fills in the pages of some data, and returns the hash of all.
func (h *pageHashes) hash(seed maphash.Seed, data []byte) uint64 {
	for i := range h {
		page := data[min(i*pageSize, len(data)):min((i+1)*pageSize, len(data))]
		h[i] = maphash.Comparable(seed, unsafe.String(unsafe.SliceData(page), len(page))) // maphash.Bytes takes 2.5 times as long
	}
	return maphash.Comparable(seed, *h)
}

// An extent is a range of a file that is not a hole.
type extent struct{ start, end int64 }

// extentsOf returns those of a file's first bytes, cut at the ends of blocks, one block's at a time. It does not ask the
// kernel about the blocks that were compared, since a tmpfs takes 28 ms to find that a GiB has no hole.
func extentsOf(f *os.File, size int64, compared verdicts, visit func([]extent) error) error {
	var pending []extent
	for at := int64(0); at < size; {
		start, end, err := at, at-at%blockSize+blockSize, error(nil)
		if v := compared.at(at); v != same && v != rewritten {
			if start, err = f.Seek(at, unix.SEEK_DATA); err == nil {
				end, err = f.Seek(start, unix.SEEK_HOLE)
			}
		}
		if errors.Is(err, unix.ENXIO) {
			break
		} else if err != nil {
			return err
		}
		for at = start; at < min(end, size); at = pending[len(pending)-1].end {
			if len(pending) > 0 && pending[0].start/blockSize != at/blockSize {
				if err := visit(pending); err != nil {
					return err
				}
				pending = pending[:0]
			}
			pending = append(pending, extent{at, min(end, size, at-at%blockSize+blockSize)})
		}
	}
	if len(pending) == 0 {
		return nil
	}
	return visit(pending)
}

// sendBlocks sends what differs from the blocks that the target has of a file, and brings those up to date, and its reserved room.
func (p *pass) sendBlocks(c *channel, f *os.File, file *copied, compared verdicts, put func(message)) error {
	found := 0
	var data extents
	err := extentsOf(f, file.size, compared, func(extents []extent) error {
		start := extents[0].start - extents[0].start%blockSize
		data = data.withPages(extents)
		if found++; compared.at(start) == same {
			file.blocks[start].round = p.rounds
			return nil
		} else if found%16 == 1 {
			if mover.Progress(p.ctx); c.done() {
				return io.EOF
			}
		}
		return cmp.Or(p.sendBlock(f, file, extents, put), context.Cause(p.ctx), p.out.err)
	})
	if errors.Is(err, io.EOF) {
		return nil
	} else if err != nil {
		return err
	}
	had := file.reserved
	if file.reserved, err = reservedIn(f, file.status, data, c.inMemory); err != nil {
		return err
	}
	if file.sendReleased(had.without(file.reserved).without(data), put); found == len(file.blocks) {
		return nil
	}
	for start, b := range file.blocks {
		if b.round == p.rounds {
			continue
		} else if delete(file.blocks, start); start < file.size {
			put(message{op: opHole, offset: uint64(start), attrs: attrs{size: blockSize}})
		}
	}
	return nil
}

func (p *pass) sendBlock(f *os.File, file *copied, extents []extent, put func(message)) error {
	start, data, err := readBlock(f, extents, p.buf[:])
	if err != nil {
		return err
	}
	var pages pageHashes
	old, now := file.blocks[start], block{hash: pages.hash(p.seed, data), round: p.rounds}
	for _, e := range extents {
		if e.end-e.start < blockSize {
			now.shape = maphash.Comparable(p.seed, [...]uint64{now.shape, uint64(e.start), uint64(e.end)}) | 1
		}
	}
	switch {
	case old == nil:
	case old.hash == now.hash && old.shape == now.shape:
		old.round = p.rounds
		return nil
	case old.pages != nil && old.shape == 0 && now.shape == 0:
		extents = differingPages(start, old.pages, &pages)
	case extents[0] != extent{start, min(start+blockSize, file.size)}:
		put(message{op: opHole, offset: uint64(start), attrs: attrs{size: blockSize}})
	}
	for _, e := range extents {
		put(message{op: opData, offset: uint64(e.start), data: data[e.start-start : e.end-start]})
	}
	if old != nil {
		now.pages = old.pages
	}
	if changing := old != nil || p.writable[file.inode]; now.pages == nil && changing && now.shape == 0 && p.paged < maxPaged {
		now.pages, p.paged = new(pageHashes), p.paged+1
	}
	if now.pages != nil {
		*now.pages = pages
	}
	now.digest = blockDigest(start, data)
	file.blocks[start] = new(now)
	return nil
}

func differingPages(start int64, old, now *pageHashes) (runs []extent) {
	for i := range now {
		at := start + int64(i*pageSize)
		if last := len(runs) - 1; old[i] == now[i] {
			continue
		} else if last >= 0 && runs[last].end == at {
			runs[last].end += pageSize
		} else {
			runs = append(runs, extent{at, at + pageSize})
		}
	}
	return runs
}
