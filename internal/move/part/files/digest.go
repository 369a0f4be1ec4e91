package files

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/packed"
	"perch.example/perch/mover"
)

// A digest stands for a file of a known size, in any process. It is the sum of the digests of its blocks and of its owner, mode
// and extended attributes, so a round hashes only the blocks that it sends. Holes count as zeros, since a file system may turn one into the other.
type digest uint64

func blockDigest(start int64, data []byte) digest {
	if bytes.Equal(data, zeros[:len(data)]) {
		return 0
	}
	h := xxhash.NewWithSeed(uint64(start))
	_, _ = h.Write(bytes.TrimRight(data, "\x00"))
	return digest(h.Sum64())
}

// readBlock reads one block's extents into buf. It returns the block's offset, and its bytes up to the last one's end.
func readBlock(f *os.File, extents []extent, buf []byte) (start int64, data []byte, err error) {
	start = extents[0].start - extents[0].start%blockSize
	for _, e := range extents {
		clear(buf[len(data) : e.start-start])
		data = buf[:e.end-start]
		part := data[e.start-start:]
		n, err := f.ReadAt(part, e.start)
		if err != nil && !errors.Is(err, io.EOF) {
			return 0, nil, err
		}
		clear(part[n:]) // it has just shrunk, as the next round will find
	}
	return start, data, nil
}

// progressEvery is how many blocks are read between two signs of progress.
const progressEvery = 256

func (a attrs) accessDigest() digest {
	b := packed.AppendUints(nil, uint64(a.mode), uint64(a.uid), uint64(a.gid))
	for _, x := range a.xattrs {
		b = appendString(appendString(b, x.name), x.value)
	}
	return digest(xxhash.Sum64(b))
}

// accessDigest is a digest without the contents.
func (s spot) accessDigest(kind uint32) (sum digest, err error) {
	err = s.pinned(kind, func(file pin, now status) (err error) {
		now.xattrs, err = file.xattrs()
		sum = now.accessDigest()
		return err
	})
	return sum, err
}

func (s spot) digest(ctx context.Context, now status) (sum digest, err error) {
	if sum, err = s.accessDigest(now.kind()); err != nil || !now.isRegular() {
		return sum, err
	}
	f, err := s.open(unix.O_RDONLY)
	if err != nil {
		return 0, err
	}
	buf, blocks := make([]byte, min(now.size, blockSize)), 0
	err = extentsOf(f, now.size, nil, func(extents []extent) error {
		start, data, err := readBlock(f, extents, buf)
		if err != nil {
			return err
		}
		sum += blockDigest(start, data)
		if blocks++; blocks%progressEvery == 1 {
			mover.Progress(ctx)
		}
		return context.Cause(ctx)
	})
	return sum, errors.Join(err, f.Close())
}

func (c *copied) digest() digest { return c.accessDigest() + c.contents() }

func (c *copied) contents() (sum digest) {
	for _, b := range c.blocks {
		sum += b.digest
	}
	return sum
}
