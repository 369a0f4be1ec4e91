package precopy

import (
	"errors"
	"maps"
	"math/bits"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// A fileStore keeps each page at its address in a sparse file. It notes for itself which it has: where tmpfs uses huge
// pages, the file would also report the zeros around them as data, and those would then replace pages of the task's.
type fileStore struct {
	*os.File

	mu sync.Mutex
	// words has a bit for each page, by the first address that a word covers.
	words map[uint64]uint64
}

const wordSpan = 64 * page

func newFileStore() (*fileStore, error) {
	fd, err := unix.MemfdCreate("stage", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	return &fileStore{File: os.NewFile(uintptr(fd), "stage"), words: map[uint64]uint64{}}, nil
}

// bitsFor returns those of the word at an address that stand for pages of a span, which must meet it.
func bitsFor(s Span, word uint64) uint64 {
	first, end := (max(s.Start, word)-word)/page, (min(s.End, word+wordSpan)-word)/page
	return (1<<(end-first) - 1) << first
}

// wordsIn returns the addresses of the words that meet a span, in order. It needs mu.
func (f *fileStore) wordsIn(s Span) (all []uint64) {
	if s.Size()/wordSpan > uint64(len(f.words)) {
		return slices.DeleteFunc(slices.Sorted(maps.Keys(f.words)), func(word uint64) bool { return !s.Meets(Span{word, word + wordSpan}) })
	}
	for part := range s.cut(wordSpan) {
		all = append(all, part.Start&^(wordSpan-1))
	}
	return all
}

func (f *fileStore) put(spans set, data []byte, _ bool) error {
	for _, s := range spans {
		if _, err := f.WriteAt(data[:s.Size()], int64(s.Start)); err != nil {
			return err
		}
		data = data[s.Size():]
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, s := range spans {
		for part := range s.cut(wordSpan) {
			word := part.Start &^ (wordSpan - 1)
			f.words[word] |= bitsFor(part, word)
		}
	}
	return nil
}

func (f *fileStore) drop(spans set) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, s := range spans {
		if err := unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(s.Start), int64(s.Size())); err != nil {
			return os.NewSyscallError("fallocate", err)
		}
		for _, word := range f.wordsIn(s) {
			f.words[word] &^= bitsFor(s, word)
			if f.words[word] == 0 {
				delete(f.words, word)
			}
		}
	}
	return nil
}

func (*fileStore) share(set) error { return nil }

func (*fileStore) allowHuge(bool) error { return nil }

func (f *fileStore) data(s Span) (data set, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, word := range f.wordsIn(s) {
		for rest := f.words[word] & bitsFor(s, word); rest != 0; rest &= rest - 1 {
			at := word + uint64(bits.TrailingZeros64(rest))*page
			data.add(Span{at, at + page})
		}
	}
	return data, nil
}

// dataIn lists the parts of a span of a file that are not holes.
func dataIn(f *os.File, s Span) (data set, err error) {
	for s.Start < s.End {
		start, err := f.Seek(int64(s.Start), unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) || err == nil && uint64(start) >= s.End {
			break
		}
		end, holeErr := f.Seek(start, unix.SEEK_HOLE)
		if err := errors.Join(err, holeErr); err != nil {
			return nil, err
		}
		s.Start = min(uint64(end), s.End)
		data.add(Span{uint64(start), s.Start})
	}
	return data, nil
}
