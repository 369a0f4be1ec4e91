package files

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/packed"
)

// A stream is a series of messages, each after its length as a varint. Every message has every field, and a reader
// ignores any that follow. Ledgers are written in the same form.

type op uint8

// Unless it says otherwise, a message's path is relative to its region.
const (
	opHistory  op = iota + 1 // names are the tokens of the task's departures
	opRegion                 // the next region: path is its own, or its key, and data is its proof
	opMounts                 // names are the mounts below it, and other is empty or a directory there that the task uses
	opAlias                  // the absolute path other must lead to path
	opRefuse                 // unless it is shared, the move fails for the reason other, with the remedy in names
	opAncestor               // a directory above it, by its absolute path
	opExpect                 // the target's own files must include names, and its file system have room for size
	opSame                   // its own file must have the SHA-256 in data
	opRemove
	opDir
	opNode // a symbolic link to other, a pipe, a socket or a device
	opLink // another name for the file at other in the region whose number is offset
	opFile // opens a regular file, and sets its size; offset is the room that it takes
	opData
	opHole  // of size bytes
	opClose // offset is the digest of its contents, and data has its reserved room
	opEnd   // of a round, after as many as offset says
	opNote  // what a program has done to an absolute path, with its use in offset

	opMade    // in a journal: path is about to be made or, with an inode in offset, has been
	opSetAway // path is about to be renamed to other
	opAdopted // a directory, whose inode is in offset, had these attributes
	opPlaced  // every file is in place, so the move may commit; names are as in opHistory
	opLeft    // the task left this file behind or, in a journal, would leave this adopted directory

	opVolumes // names are a program's

	opHidden // in a journal: the file at path will be renamed to other
	opWindow // see [window]
	_        // in an older journal, and ignored
)

type flags uint16

const (
	flagPrivate  flags = 1 << iota // a region that is this copy's alone
	flagProgram                    // one of a program's
	flagReadOnly                   // one that the task cannot change
	flagPartial                    // one of which only some names are the task's
	flagExact                      // a directory that holds nothing but what is sent
	flagMine                       // a file that the task changes
	flagFresh                      // one that is sent from its beginning
	flagFinal                      // the task has stopped or, in a journal, the file is not being written
	flagReserved                   // a file whose holes have room allocated; release 0.5 knows no other way to say so
	flagOptional                   // one for which any that the target has will do; release 0.5 wants an equal one
	flagKeyed                      // a region of the kind Shared; release 0.6 refuses it, since its key is no path
)

func (f flags) has(other flags) bool { return f&other != 0 }

// letWrite reports whether a task may write to a file of a region, given whether it has been seen to.
func (f flags) letWrite(mine bool) bool { return mine || !f.has(flagPartial|flagReadOnly) }

func flagIf(set bool, f flags) flags {
	if set {
		return f
	}
	return 0
}

type message struct {
	op          op
	flags       flags
	region      uint64
	path, other string
	names       []string
	offset      uint64
	attrs
	data []byte
}

// attrs are what a copy of a file keeps besides its contents.
type attrs struct {
	mode, uid, gid uint32
	rdev           uint64
	size           int64
	atime, mtime   unix.Timespec
	xattrs         []xattr
	chattr         inodeFlags // which travel in the place of rdev
}

type xattr struct{ name, value string }

func (a attrs) kind() uint32    { return a.mode & unix.S_IFMT }
func (a attrs) isDir() bool     { return a.kind() == unix.S_IFDIR }
func (a attrs) isRegular() bool { return a.kind() == unix.S_IFREG }
func (a attrs) isPipe() bool    { return a.kind() == unix.S_IFIFO }
func (a attrs) isSocket() bool  { return a.kind() == unix.S_IFSOCK }

func (a attrs) sameAccess(b attrs) bool { return a.mode == b.mode && a.uid == b.uid && a.gid == b.gid }

// equal leaves out the time of the last read.
func (a attrs) equal(b attrs) bool {
	return a.sameAccess(b) && a.size == b.size && a.mtime == b.mtime && a.chattr == b.chattr && slices.Equal(a.xattrs, b.xattrs)
}

const (
	maxMessage   = 16 << 20
	streamBuffer = 256 << 10
)

func appendString(b []byte, s string) []byte {
	return append(binary.AppendUvarint(b, uint64(len(s))), s...)
}

// appendHead appends all of a message but the bytes of its data.
func (m *message) appendHead(b []byte) []byte {
	b = packed.AppendUints(b, uint64(m.op), uint64(m.flags), m.region, m.offset, uint64(m.mode), uint64(m.uid), uint64(m.gid), m.rdev|uint64(m.chattr), uint64(m.size))
	for _, t := range []unix.Timespec{m.atime, m.mtime} {
		b = binary.AppendUvarint(binary.AppendVarint(b, t.Sec), uint64(t.Nsec))
	}
	b = appendString(appendString(b, m.path), m.other)
	b = binary.AppendUvarint(b, uint64(len(m.names)))
	for _, name := range m.names {
		b = appendString(b, name)
	}
	b = binary.AppendUvarint(b, uint64(len(m.xattrs)))
	for _, x := range m.xattrs {
		b = appendString(appendString(b, x.name), x.value)
	}
	return binary.AppendUvarint(b, uint64(len(m.data)))
}

// parseMessage returns a message whose data is part of b.
func parseMessage(b []byte) (m message, err error) {
	r := packed.NewReader(b)
	m.op, m.flags, m.region, m.offset = op(r.UpTo(math.MaxUint8)), flags(r.UpTo(math.MaxUint16)), r.Uint(), r.Uint()
	for _, n := range []*uint32{&m.mode, &m.uid, &m.gid} {
		*n = uint32(r.UpTo(math.MaxUint32))
	}
	m.rdev, m.size = r.Uint(), int64(r.UpTo(math.MaxInt64))
	if m.isRegular() || m.isDir() {
		m.rdev, m.chattr = 0, inodeFlags(m.rdev)&keptFlags
	}
	for _, t := range []*unix.Timespec{&m.atime, &m.mtime} {
		t.Sec, t.Nsec = r.Int(), int64(r.UpTo(1e9-1))
	}
	m.path, m.other = string(r.Blob()), string(r.Blob())
	for range r.Count(1) {
		m.names = append(m.names, string(r.Blob()))
	}
	for range r.Count(2) {
		m.xattrs = append(m.xattrs, xattr{string(r.Blob()), string(r.Blob())})
	}
	m.data = r.Blob()
	return m, r.Err()
}

// peekMessage parses only a message's op and its path, which is part of b. A torn one has no path.
func peekMessage(b []byte) (op, []byte) {
	const numbersBetween = 12
	r := packed.NewReader(b)
	o := op(r.UpTo(math.MaxUint8))
	for range numbersBetween {
		r.Uint()
	}
	return o, r.Blob()
}

// An encoder keeps its first failure.
type encoder struct {
	to   *bufio.Writer
	head []byte
	err  error
}

func newEncoder(to io.Writer) *encoder { return &encoder{to: bufio.NewWriterSize(to, streamBuffer)} }

func (e *encoder) put(m message) {
	e.head = m.appendHead(e.head[:0])
	var length [binary.MaxVarintLen64]byte
	for _, part := range [][]byte{binary.AppendUvarint(length[:0], uint64(len(e.head)+len(m.data))), e.head, m.data} {
		if e.err == nil {
			_, e.err = e.to.Write(part)
		}
	}
}

func (e *encoder) flush() error {
	if e.err == nil {
		e.err = e.to.Flush()
	}
	return e.err
}

var errCutShort = errors.New("the task's files were cut short")

type decoder struct {
	from *bufio.Reader
	body []byte
}

func newDecoder(from io.Reader) *decoder { return &decoder{from: bufio.NewReader(from)} }

// next returns a message whose data lasts until the next call.
func (d *decoder) next() (message, error) {
	if err := d.nextBody(); err != nil {
		return message{}, err
	}
	return parseMessage(d.body)
}

func (d *decoder) nextBody() error {
	n, err := binary.ReadUvarint(d.from)
	if err == nil && n > maxMessage {
		err = fmt.Errorf("a message about the task's files has %d bytes", n)
	}
	if err == nil {
		d.body = slices.Grow(d.body[:0], int(n))[:n]
		_, err = io.ReadFull(d.from, d.body)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errCutShort
	}
	return err
}

// readAll returns every whole message, without its data. A crash may have torn the last.
func readAll(from io.Reader) (all []message, err error) {
	for in := newDecoder(from); ; {
		m, err := in.next()
		if errors.Is(err, errCutShort) || errors.Is(err, packed.ErrCorrupt) {
			return all, nil
		} else if err != nil {
			return nil, err
		}
		m.data = nil
		all = append(all, m)
	}
}
