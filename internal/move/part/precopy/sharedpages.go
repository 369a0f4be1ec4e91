package precopy

import (
	"os"

	"golang.org/x/sys/unix"
)

// SharedPages tells which pages of some shared memory a copy lacks. It is to such memory what [Writes] is to a process's own.
// It keeps the memory mapped, since a freeze must hash all of it, and so keeps that from being freed until Close.
type SharedPages struct {
	hashed
	file    *os.File
	mapping []byte
}

// FollowShared takes over an open file of the memory, which has some size that cannot change.
func FollowShared(file *os.File, size uint64) (*SharedPages, error) {
	if size > largestObject {
		_ = file.Close() // Nothing has been written.
		return nil, Untracked("has too much shared memory")
	}
	whole := Span{0, (size + page - 1) &^ (page - 1)}
	mapping, err := unix.Mmap(int(file.Fd()), 0, int(whole.End), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		_ = file.Close() // Likewise.
		return nil, os.NewSyscallError("mmap", err)
	}
	p := &SharedPages{file: file, mapping: mapping}
	p.hashed = newHashed(Staged{Span: whole}, func(s Span, use func([]byte)) bool {
		use(mapping[s.Start:s.End])
		return true
	})
	return p, nil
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
func (p *SharedPages) Close() { _, _ = unix.Munmap(p.mapping), p.file.Close() }
