package precopy

import (
	"errors"
	"os"
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"
)

// SharedPages tells which pages of some shared memory a copy lacks. It is to such memory what [Writes] is to a process's own.
// It keeps the memory mapped, since a freeze must hash all of it, and so keeps that from being freed until Close.
type SharedPages struct {
	hashed
	file     *os.File
	mapping  []byte
	hashRoom []byte
}

// FollowShared takes over an open file of the memory, and follows so many bytes. Any that the task cuts off are sent as zeros, and
// the next scan drops them.
func FollowShared(file *os.File, size uint64) (*SharedPages, error) {
	const largest = 4 << 40 // .NET makes a memfd of 2 TiB, and fills a few MiB.
	if size > largest {
		_ = file.Close() // Nothing has been written.
		return nil, Untracked("has too much shared memory")
	}
	whole := Span{0, (size + page - 1) &^ (page - 1)}
	mapping, err := unix.Mmap(int(file.Fd()), 0, int(whole.End), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		_ = file.Close() // Likewise.
		return nil, os.NewSyscallError("mmap", err)
	}
	// Only the hashes of pages that hold data take memory.
	room, err := unix.Mmap(-1, 0, int(whole.End/page*8), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("mmap", err), unix.Munmap(mapping), file.Close())
	}
	p := &SharedPages{file: file, mapping: mapping, hashRoom: room}
	p.hashed = hashed{staging{runs: []Staged{{Span: whole}}, small: set{whole}}, unsafe.Slice((*uint64)(unsafe.Pointer(&room[0])), len(room)/8), p.look}
	return p, nil
}

func (p *SharedPages) look(s Span, use func([]byte)) (whole bool) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { _ = recover() }() // Only the fault beyond the end of a file that has been cut short can panic here.
	use(p.mapping[s.Start:s.End])
	return true
}

// SharedChanges are what a copy needs, by offsets. Fresh has those of Send that it has no page for.
type SharedChanges struct{ Send, Fresh, Drop []Span }

// Scan finds what has changed since the last.
func (p *SharedPages) Scan() (SharedChanges, error) {
	found, err := dataIn(p.file, p.runs[0].Span)
	if err != nil {
		return SharedChanges{}, err
	}
	var data set
	for _, s := range found { // The last may end within a page.
		data.add(Span{s.Start, (s.End + page - 1) &^ (page - 1)})
	}
	had := p.held
	return SharedChanges{Send: p.compare(data).send, Fresh: data.minus(had), Drop: had.minus(data)}, nil
}

// Read fills b with the pages of some spans.
func (p *SharedPages) Read(spans []Span, b []byte) {
	for _, s := range spans {
		p.read(s, b[:s.Size()])
		b = b[s.Size():]
	}
}

// Close leaves the memory as it was.
func (p *SharedPages) Close() {
	_, _, _ = unix.Munmap(p.mapping), unix.Munmap(p.hashRoom), p.file.Close()
}
