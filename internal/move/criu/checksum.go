package criu

import (
	"archive/tar"
	"errors"
	"fmt"
	"hash/crc32"
	"sync"
)

// The network's part of a stream's way is sealed, but its pipes and the agents' buffers are not, and a page that changed
// there would pass unseen. So the movers check all of it. See journal/bugs/garbled-state.md.

// A checksum is the CRC-32C of the names and contents of an archive's entries so far. So it also shows one that is missing.
type checksum uint32

var castagnoli = sync.OnceValue(func() *crc32.Table { return crc32.MakeTable(crc32.Castagnoli) })

func (c *checksum) add(b []byte) { *c = checksum(crc32.Update(uint32(*c), castagnoli(), b)) }

func (c *checksum) String() string { return fmt.Sprintf("%08x", uint32(*c)) }

var errGarbled = errors.New("it has changed on its way between the movers")

// A checkedArchive fails at the first entry after one that is wrong. The end always follows, so no step succeeds with that.
type checkedArchive struct {
	archive *tar.Reader
	sum     checksum
	// wanted is what the present entry says, or empty before the first.
	wanted string
}

func (c *checkedArchive) Read(b []byte) (int, error) {
	n, err := c.archive.Read(b)
	c.sum.add(b[:n])
	return n, err
}

// next needs the present entry to have been read to its end.
func (c *checkedArchive) next() (*tar.Header, error) {
	if c.wanted != "" && c.wanted != c.sum.String() {
		return nil, errGarbled
	}
	header, err := c.archive.Next()
	if err != nil {
		return nil, err
	}
	if header.Uname == "" {
		return nil, errGarbled
	}
	c.sum.add([]byte(header.Name))
	c.wanted = header.Uname
	return header, nil
}
