package precopy

import (
	"errors"
	"io"
	"os"
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"
)

// SharedPages tells which pages of some shared memory a copy lacks. It is to such memory what [Writes] is to a process's own.
//
// While the task runs, the memory is open only while a piece is read, since a descriptor or a mapping would keep its pages, and their charge against the
// task's limit, after the task has freed them. It is read as a file, since a read through a mapping would fill its holes.
type SharedPages struct {
	hashed
	size     uint64
	open     Opener
	hashRoom []byte
	// mapping is set only during the scan of a frozen task, which can free nothing. It halves the time of that scan.
	mapping []byte
}

// An Opener opens shared memory through any mapping that the task still has. It returns [ErrUnmapped] if it finds none. Several
// goroutines may call it at once.
type Opener func() (*os.File, error)

// ErrUnmapped says that the task has unmapped some shared memory.
var ErrUnmapped = errors.New("shared memory that was being copied ahead is no longer mapped where it was")

// FollowShared follows so many bytes. Any that the task cuts off are sent as zeros, and the next scan drops them.
func FollowShared(size uint64) (*SharedPages, error) {
	const largest = 4 << 40 // .NET makes a memfd of 2 TiB, and fills a few MiB.
	if size > largest {
		return nil, Untracked("has too much shared memory")
	}
	whole := Span{0, (size + page - 1) &^ (page - 1)}
	// Only the hashes of pages that hold data take memory.
	room, err := unix.Mmap(-1, 0, int(whole.End/page*8), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	p := &SharedPages{size: size, hashRoom: room}
	p.hashed = hashed{staging{runs: []Staged{{Span: whole}}, small: set{whole}}, unsafe.Slice((*uint64)(unsafe.Pointer(&room[0])), len(room)/8), p.look}
	return p, nil
}

func (p *SharedPages) look(s Span, use func([]byte)) (whole bool) {
	if p.mapping != nil {
		return useMapped(p.mapping[s.Start:s.End], use)
	}
	buffer := buffers.Get().(*[bufferSize]byte)
	defer buffers.Put(buffer)
	if p.readPiece(s, buffer[:s.Size()]) != nil {
		return false
	}
	use(buffer[:s.Size()])
	return true
}

func (p *SharedPages) readPiece(s Span, b []byte) error {
	file, err := p.open()
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	n, err := file.ReadAt(b, int64(s.Start))
	if !errors.Is(err, io.EOF) || s.Start+uint64(n) != p.size {
		return err
	}
	return readLastPage(file, s.End-page, b[len(b)-page:])
}

// readLastPage is for a file that ends within a page, all of which a program may use. Only a mapping shows the rest of it.
func readLastPage(file *os.File, offset uint64, b []byte) error {
	data, err := dataIn(file, Span{offset, offset + page})
	if len(data) == 0 {
		clear(b)
		return err
	}
	mapping, err := unix.Mmap(int(file.Fd()), int64(offset), page, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return os.NewSyscallError("mmap", err)
	}
	defer func() { _ = unix.Munmap(mapping) }()
	if !useMapped(mapping, func(now []byte) { copy(b, now) }) {
		return io.ErrUnexpectedEOF
	}
	return nil
}

// useMapped reports whether use has ended without the fault that comes beyond the end of a file which has been cut short.
func useMapped(b []byte, use func([]byte)) (whole bool) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { _ = recover() }()
	use(b)
	return true
}

// SharedChanges are what a copy needs, by offsets. Fresh has those of Send that it has no page for.
type SharedChanges struct{ Send, Fresh, Drop []Span }

// Scan finds what has changed since the last. It and the next calls of Read reach the memory by open.
func (p *SharedPages) Scan(open Opener, frozen bool) (SharedChanges, error) {
	p.open = open
	file, err := open()
	if err != nil {
		return SharedChanges{}, err
	}
	found, err := dataIn(file, p.runs[0].Span)
	var data set
	for _, s := range found { // The last may end within a page.
		data.add(Span{s.Start, (s.End + page - 1) &^ (page - 1)})
	}
	if frozen && data.size() >= huge { // Less would not repay the calls.
		defer p.mapWhole(file)()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return SharedChanges{}, err
	}
	had := p.held
	return SharedChanges{Send: p.compare(data).send, Fresh: data.minus(had), Drop: had.minus(data)}, nil
}

func (p *SharedPages) mapWhole(file *os.File) (unmap func()) {
	mapping, err := unix.Mmap(int(file.Fd()), 0, int(p.runs[0].End), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil { // Then it is read as a file.
		return func() {}
	}
	p.mapping = mapping
	return func() {
		p.mapping = nil
		go func() { _ = unix.Munmap(mapping) }() // The freeze need not wait for that.
	}
}

// Read fills b with the pages of some spans, and reports whether it could. It gives zeros for any others, and the next scan
// compares the memory with those.
func (p *SharedPages) Read(spans []Span, b []byte) (whole bool) {
	whole = true
	for _, s := range spans {
		piece := b[:s.Size()]
		if p.readPiece(s, piece) != nil {
			clear(piece)
			whole = false
		}
		p.noteSent(s, piece)
		b = b[s.Size():]
	}
	return whole
}

// Close frees the hashes.
func (p *SharedPages) Close() { _ = unix.Munmap(p.hashRoom) }
