package sqlite

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	fileSize  = 64 // of a unixFile
	pieceSize = 256 << 10
)

// A piece is a part of an area.
type piece struct {
	start, end uint64
	// distance is to the nearest place where a connection has been.
	distance uint64
}

// pieces lists all private memory that can be written, with the likeliest first.
func (m *memory) pieces(places []uint64) (all []piece) {
	places = slices.Sorted(slices.Values(places))
	for _, a := range m.areas {
		for at := uint64(a.StartAddr); a.Perms.Write && a.Perms.Private && at < uint64(a.EndAddr); at += pieceSize {
			p := piece{at, min(at+pieceSize, uint64(a.EndAddr)), math.MaxUint64}
			i, _ := slices.BinarySearch(places, at)
			for _, place := range places[max(i-1, 0):min(i+1, len(places))] {
				p.distance = min(p.distance, max(place, at)-min(place, at))
			}
			all = append(all, p)
		}
	}
	slices.SortFunc(all, func(a, b piece) int {
		return cmp.Or(cmp.Compare(a.distance, b.distance), cmp.Compare(a.start, b.start))
	})
	return all
}

// descriptors is a set of them. Their low bits rule out nearly every word of memory at one look.
type descriptors struct {
	low   [1 << 16]bool
	files map[int]File
}

func (d *descriptors) has(fd int) bool {
	_, has := d.files[fd]
	return has
}

// search passes on the addresses that could be a unixFile of one of some descriptors, until consider has had enough.
func (m *memory) search(files map[int]File, places []uint64, consider func([]uint64) (enough bool)) error {
	pagemap, err := os.Open(fmt.Sprintf("/proc/%d/task/%[1]d/pagemap", m.pid)) // since a dump covers the process's own
	if err != nil {
		return err
	}
	defer func() { _ = pagemap.Close() }()
	pieces := m.pieces(places)
	wanted := &descriptors{files: files}
	for fd := range files {
		wanted.low[uint16(fd)] = true
	}
	var taken atomic.Int64
	var considering sync.Mutex
	var jobs errgroup.Group
	for range runtime.GOMAXPROCS(0) {
		jobs.Go(func() error {
			buffer := make([]uint64, (pieceSize+fileSize)/word)
			for i := taken.Add(1); i <= int64(len(pieces)); i = taken.Add(1) {
				found, err := m.sift(pieces[i-1], pagemap, wanted, buffer)
				if err != nil {
					return err
				}
				considering.Lock()
				if found != nil && consider(found) {
					taken.Store(int64(len(pieces)))
				}
				considering.Unlock()
			}
			return nil
		})
	}
	return jobs.Wait()
}

// sift reads only the pages that hold data, since a read of the others would map them.
func (m *memory) sift(p piece, pagemap *os.File, wanted *descriptors, buffer []uint64) (found []uint64, _ error) {
	const presentOrSwapped = 3 << 62
	pages := make([]uint64, (p.end-p.start)/page)
	if _, err := pagemap.ReadAt(bytesOf(pages), int64(p.start/page*word)); errors.Is(err, io.EOF) {
		return nil, unix.ESRCH
	} else if err != nil {
		return nil, err
	}
	var end int
	for first := 0; first < len(pages); first = end + 1 {
		for end = first; end < len(pages) && pages[end]&presentOrSwapped != 0; {
			end++
		}
		if end == first {
			continue
		}
		start, count := p.start+uint64(first)*page, (end-first)*page/word
		w := buffer[:count+fileSize/word]
		if err := m.fill(bytesOf(w), start); err != nil {
			return nil, err
		}
		for i, fd := range w[fdWord:][:count] {
			if wanted.low[uint16(fd)] && couldBeFile(w[i:]) && wanted.has(int(int32(fd))) {
				found = append(found, start+uint64(i)*word)
			}
		}
	}
	return found, nil
}

// These are the words of a unixFile.
const methodsWord, vfsWord, inodeWord, fdWord, errnoWord, unusedWord = 0, 1, 2, 3, 4, 6

// couldBeFile follows no pointer, since each takes a system call. SQLite leaves the padding zero.
func couldBeFile(w []uint64) bool {
	const exclusiveLock, maxErrno = 4, 4095
	optional := func(at uint64) bool { return at == 0 || isPointer(at) }
	return isPointer(w[vfsWord]) && isPointer(w[unusedWord]) && optional(w[methodsWord]) && optional(w[inodeWord]) &&
		uint16(w[fdWord]>>32) <= exclusiveLock && w[errnoWord] <= maxErrno
}
