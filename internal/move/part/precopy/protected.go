package precopy

import (
	"errors"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A scan that asks only which pages are unprotected takes a shortcut in the kernel: 0.5 ms a GiB, where the full scan
// takes 3. So the full one is kept for what the shortcut has not shown to be unchanged.

// shortestSkip is about what the full scan covers in the time of one more call.
const shortestSkip = 256 << 10

// stillProtected returns those of some pages that have been neither written nor dropped since they were protected. They
// must be in registered areas. It returns none on a kernel that cannot tell quickly.
func (m pagemap) stillProtected(pages set) (set, error) {
	if !showsHoles() {
		return nil, nil
	}
	type piece struct {
		Span
		unprotected set
		err         error
	}
	var pieces []piece
	for _, s := range pages.bridged(8 * shortestSkip) {
		for part := range s.cut(scanPiece) {
			pieces = append(pieces, piece{Span: part})
		}
	}
	inParallel(pieces, func(p *piece) { p.unprotected, p.err = m.unprotected(p.Span) })
	var unprotected set
	for _, p := range pieces {
		if p.err != nil {
			return nil, p.err
		}
		unprotected.add(p.unprotected...)
	}
	return pages.minus(unprotected), nil
}

func (m pagemap) unprotected(s Span) (pages set, err error) {
	err = m.each(scanRequest{Span: s, required: isWritten, reports: isWritten}, func(r region) { pages.add(r.Span) })
	return pages, err
}

// showsHoles reports whether pages that have no page table count as unprotected. Older kernels pass over them, and so
// would hide a drop that has freed the table.
var showsHoles = sync.OnceValue(func() bool {
	shows, err := probeHoles()
	return shows && err == nil
})

func probeHoles() (shows bool, err error) {
	sample, err := unix.Mmap(-1, 0, 3*huge, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, unix.Munmap(sample)) }()
	faults, err := openOwnUserfault()
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, faults.Close()) }()
	own, err := os.Open("/proc/self/pagemap")
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, own.Close()) }()
	start := uint64(uintptr(unsafe.Pointer(&sample[0])))
	hole := Span{start, start + uint64(len(sample))}
	if err := faults.register(hole); err != nil {
		return false, err
	}
	found, err := pagemap{own}.unprotected(hole)
	return found.size() == hole.Size(), err
}
