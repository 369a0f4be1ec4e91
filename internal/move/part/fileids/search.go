package fileids

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// Most copies of a file's ID are left over from a stat, and mean nothing. These are the four places where one is evidence:
//
//   - The name or the contents of memory that processes share, and can write. They meet there to tell each other of the file.
//   - A whole struct stat in a process's heap, of a file that it has open. A process keeps that to compare, unless it
//     is an interpreter that keeps its last answer for its script.
//   - The ID of such a file in the heap, beside the number of its descriptor.
//   - An open directory's struct stat in an entry of gnulib's fts, by which find, du and rm check their way back up a tree.
//
// Stacks and the heaps of garbage collectors are full of leftovers, so of private memory only the heap of brk is searched.

// A File is a descriptor of a regular file or a directory that has a name.
type File struct {
	PID, FD int

	id   ID
	mode uint32
}

// Evidence says where a task keeps a file's ID.
type Evidence struct {
	File File
	// Where completes the words "in ...".
	Where string
	// IsWalk says that the process is walking a tree of directories, which seldom takes long.
	IsWalk bool
}

// A Budget bounds the bytes that a search reads of each kind of memory. It begins with the smallest areas, since tables of
// files are small beside data.
type Budget struct{ Shared, Heaps uint64 }

// walkersBudget is for the heaps of find, du and rm, which take about 30 MiB in a very large directory.
const walkersBudget = 64 << 20

// A Search is of one task. Its processes may be running.
type Search struct {
	PIDs   []int
	Files  []File
	Budget Budget
	// IsTranslated reports whether a move tells a descriptor's process of the copy's ID.
	IsTranslated func(File) bool

	// byID has the regular files, and directories the rest.
	byID, directories map[ID][]File
	devices           []uint64
	buffer            []byte
	// cachesStat has the processes in whose heaps a struct stat means nothing.
	cachesStat map[int]bool
	// isWalker has those that run find, du or rm.
	isWalker map[int]bool
}

// Run returns the first evidence that it finds, or nil.
func (s *Search) Run() (*Evidence, error) {
	if err := s.identifyFiles(); err != nil || len(s.byID)+len(s.directories) == 0 {
		return nil, err
	}
	shared, heaps, err := s.listAreas()
	if err != nil {
		return nil, err
	}
	if len(s.byID) == 0 {
		shared = nil
	}
	for _, a := range shared {
		if files := s.namedBy(filepath.Base(a.name)); files != nil {
			return &Evidence{File: files[0], Where: "the name of " + a.name}, nil
		}
	}
	for _, a := range within(shared, s.Budget.Shared) {
		if found, err := s.searchShared(a); found != nil || err != nil && !hasVanished(err) {
			return found, err
		}
	}
	walkers := slices.DeleteFunc(slices.Clone(heaps), func(a area) bool { return !s.isWalker[a.pid] })
	others := slices.DeleteFunc(heaps, func(a area) bool { return s.isWalker[a.pid] })
	for _, a := range slices.Concat(within(walkers, walkersBudget), within(others, s.Budget.Heaps)) {
		if found, err := s.searchHeap(a); found != nil || err != nil && !hasVanished(err) {
			return found, err
		}
	}
	return nil, nil
}

func (s *Search) identifyFiles() error {
	s.byID, s.directories = map[ID][]File{}, map[ID][]File{}
	for _, f := range s.Files {
		var err error
		f.id, f.mode, err = identify(fmt.Sprintf("/proc/%d/task/%[1]d/fd/%d", f.PID, f.FD))
		if err != nil && !hasVanished(err) {
			return err
		}
		switch f.mode & unix.S_IFMT {
		case unix.S_IFREG:
			s.byID[f.id] = append(s.byID[f.id], f)
		case unix.S_IFDIR:
			s.directories[f.id] = append(s.directories[f.id], f)
		default:
			continue
		}
		if !slices.Contains(s.devices, f.id.Dev) {
			s.devices = append(s.devices, f.id.Dev)
		}
	}
	return nil
}

// listAreas returns each part of shared memory once, and the heaps of the processes that have files.
func (s *Search) listAreas() (shared, heaps []area, _ error) {
	hasFile := map[int]bool{}
	for _, f := range s.Files {
		hasFile[f.PID] = true
	}
	type part struct {
		object       string
		offset, size uint64
	}
	seen := map[part]bool{}
	s.cachesStat, s.isWalker = map[int]bool{}, map[int]bool{}
	for _, pid := range s.PIDs {
		areas, err := namedAreasOf(pid)
		if err != nil && !hasVanished(err) {
			return nil, nil, err
		}
		s.cachesStat[pid] = slices.ContainsFunc(areas, area.isPerl)
		s.isWalker[pid] = slices.ContainsFunc(areas, area.isWalker)
		for _, a := range areas {
			if a.name == "[heap]" && a.writable && hasFile[pid] {
				heaps = append(heaps, a)
			}
			if p := (part{a.object, a.offset, a.size()}); a.shared && a.writable && a.hasFile() && !seen[p] {
				shared, seen[p] = append(shared, a), true
			}
		}
	}
	return shared, heaps, nil
}

var perlName = regexp.MustCompile(`/(lib)?perl[0-9.]*(-[\w-]+)?(\.so[0-9.]*)?( \(deleted\))?$`)

// isPerl reports whether the area is of Perl's interpreter, which keeps its last struct stat in the heap, as the handle `_`.
func (a area) isPerl() bool { return strings.Contains(a.name, "perl") && perlName.MatchString(a.name) }

// isWalker reports whether the area is of the program find, du or rm.
func (a area) isWalker() bool {
	return slices.Contains([]string{"find", "du", "rm"}, filepath.Base(a.name))
}

// within returns the smallest areas that fit a budget.
func within(all []area, budget uint64) []area {
	slices.SortFunc(all, func(a, b area) int { return cmp.Compare(a.size(), b.size()) })
	for i, a := range all {
		if a.size() > budget {
			return all[:i]
		}
		budget -= a.size()
	}
	return all
}

var hexadecimal = regexp.MustCompile(`[0-9a-fA-F]+`)

// namedBy returns the descriptors of a file whose ID is in a name: as its 16 bytes in hexadecimal, or as two numbers in a row.
func (s *Search) namedBy(name string) []File {
	const digits = 32
	words := hexadecimal.FindAllString(name, -1)
	for i, word := range words {
		for at := 0; at+digits <= len(word); at++ {
			raw, _ := hex.DecodeString(word[at : at+digits]) // The pattern admits nothing else.
			if files := s.filesOf(binary.LittleEndian.Uint64(raw), binary.LittleEndian.Uint64(raw[8:])); files != nil {
				return files
			}
		}
		for _, base := range []int{10, 16} {
			first, unparsed := strconv.ParseUint(word, base, 64)
			if unparsed != nil || i+1 == len(words) {
				continue
			}
			second, unparsed := strconv.ParseUint(words[i+1], base, 64)
			if files := s.filesOf(first, second); unparsed == nil && files != nil && files[0].id.isDistinct() {
				return files
			}
		}
	}
	return nil
}

// filesOf takes the two numbers in either order.
func (s *Search) filesOf(first, second uint64) []File {
	if files := s.byID[ID{first, second}]; files != nil {
		return files
	}
	return s.byID[ID{second, first}]
}

// isDistinct is false for two numbers so small that any data could have them, as the first files of a tmpfs do.
func (id ID) isDistinct() bool { return max(id.Dev, id.Ino) > 255 }

const (
	idSize = 16
	// modeOffset is that of st_mode in a struct stat, which begins with the ID.
	modeOffset = 24
	// pieceSize is how much is read at once. Pieces overlap by a page, so each record is whole in one of them.
	pieceSize = 256 << 10
)

// eachID calls visit for each ID in some bytes, with its place, until that returns evidence.
func (s *Search) eachID(b []byte, visit func(at int, files []File) *Evidence) *Evidence {
	for _, device := range s.devices {
		for at := 0; at+8 <= len(b); at += 4 { // Samba's tables align no more than that.
			if binary.LittleEndian.Uint64(b[at:]) != device {
				continue
			}
			for _, start := range [...]int{at, at - 8} {
				if start < 0 || start+idSize > len(b) {
					continue
				}
				first, second := binary.LittleEndian.Uint64(b[start:]), binary.LittleEndian.Uint64(b[start+8:])
				files := s.filesOf(first, second)
				if files == nil {
					files = s.directories[ID{first, second}]
				}
				if files == nil {
					continue
				}
				if found := visit(start, files); found != nil {
					return found
				}
			}
		}
	}
	return nil
}

// searchRange reads from start to end, or to the end of the file.
func (s *Search) searchRange(from io.ReaderAt, start, end uint64, visit func(b []byte, at int, files []File) *Evidence) (*Evidence, error) {
	if s.buffer == nil {
		s.buffer = make([]byte, pieceSize+pageSize)
	}
	for ; start < end; start += pieceSize {
		n, err := from.ReadAt(s.buffer[:min(uint64(len(s.buffer)), end-start)], int64(start))
		b := s.buffer[:n]
		if found := s.eachID(b, func(at int, files []File) *Evidence { return visit(b, at, files) }); found != nil {
			return found, nil
		}
		if err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// searchShared reads the area's file, since a read through the mapping would fill its holes.
func (s *Search) searchShared(a area) (*Evidence, error) {
	id, mode, err := identify(a.link())
	isRing := strings.HasPrefix(a.name, "/[") // of the kernel's AIO
	if err != nil || mode&unix.S_IFMT != unix.S_IFREG || isRing || slices.ContainsFunc(s.byID[id], File.hasWriteLease) {
		return nil, err
	}
	file, err := os.OpenFile(a.link(), os.O_RDONLY|unix.O_NOATIME|unix.O_NONBLOCK, 0)
	if errors.Is(err, unix.EWOULDBLOCK) || errors.Is(err, unix.ENXIO) { // Other checks refuse a lease, and memory that cannot be opened.
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	return s.searchRange(file, a.offset, a.offset+a.size(), func(_ []byte, _ int, files []File) *Evidence {
		if !files[0].id.isDistinct() || files[0].isDir() {
			return nil
		}
		return &Evidence{File: files[0], Where: "the shared memory " + a.name}
	})
}

// hasWriteLease reports whether to open the file would break a lease, and signal its holder.
func (f File) hasWriteLease() bool {
	info, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/fdinfo/%d", f.PID, f.FD)) // It may have been closed.
	return writeLease.Match(info)
}

var writeLease = regexp.MustCompile(`(?m)^lock:.* LEASE +(BREAKING|ACTIVE +WRITE) `)

// searchHeap reads only the pages that hold data, since a read of the others would map them.
func (s *Search) searchHeap(a area) (*Evidence, error) {
	runs, err := a.filledRuns()
	if err != nil {
		return nil, err
	}
	memory, err := os.Open(fmt.Sprintf("/proc/%d/task/%[1]d/mem", a.pid))
	if err != nil {
		return nil, err
	}
	defer func() { _ = memory.Close() }()
	for _, run := range runs {
		found, err := s.searchRange(memory, run[0], run[1], func(b []byte, at int, files []File) *Evidence {
			for _, f := range files {
				if f.PID != a.pid {
					continue
				}
				if f.isDir() && f.isWalkedAt(b, at) {
					return &Evidence{File: f, Where: "its heap", IsWalk: true}
				}
				if !f.isDir() && f.isKeptAt(b, at, s.cachesStat[a.pid]) && !s.IsTranslated(f) {
					return &Evidence{File: f, Where: "its heap"}
				}
			}
			return nil
		})
		if found != nil || err != nil {
			return found, err
		}
	}
	return nil, nil
}

// isKeptAt reports whether the file's ID, at some place, begins a struct stat or lies beside the descriptor's number.
func (f File) isKeptAt(b []byte, at int, cachesStat bool) bool {
	has := func(offset int, value uint32) bool {
		return at+offset >= 0 && at+offset+4 <= len(b) && binary.LittleEndian.Uint32(b[at+offset:]) == value
	}
	if !cachesStat && has(0, uint32(f.id.Dev)) && has(modeOffset, f.mode) {
		return true
	}
	const streams = 3 // whose numbers are everywhere
	fd := uint32(f.FD)
	return f.FD >= streams && f.id.isDistinct() && (has(-8, fd) || has(-4, fd) || has(idSize, fd))
}

func (f File) isDir() bool { return f.mode&unix.S_IFMT == unix.S_IFDIR }

// isWalkedAt reports whether the directory's ID, at some place, begins the struct stat of an FTSENT. The entry's depth, the
// length of its name and its state come just before that. A walk in its first directory has no way back to check.
func (f File) isWalkedAt(b []byte, at int) bool {
	const depthBefore, lengthBefore, stateBefore = 24, 16, 8
	const entering, leaving, deepest = 1, 6, 1 << 20 // FTS_D and FTS_DP
	if at < depthBefore || at+modeOffset+4 > len(b) || binary.LittleEndian.Uint32(b[at+modeOffset:]) != f.mode {
		return false
	}
	depth, length := binary.LittleEndian.Uint64(b[at-depthBefore:]), binary.LittleEndian.Uint64(b[at-lengthBefore:])
	state := binary.LittleEndian.Uint16(b[at-stateBefore:])
	return depth > 0 && depth < deepest && length > 0 && length < unix.PathMax && (state == entering || state == leaving)
}

// filledRuns returns the start and end of each run of pages that hold data.
func (a area) filledRuns() (runs [][2]uint64, _ error) {
	const entrySize, presentOrSwapped = 8, 3 << 62
	pagemap, err := os.Open(fmt.Sprintf("/proc/%d/task/%[1]d/pagemap", a.pid))
	if err != nil {
		return nil, err
	}
	defer func() { _ = pagemap.Close() }()
	entries := make([]byte, a.size()/pageSize*entrySize)
	if _, err := pagemap.ReadAt(entries, int64(a.start/pageSize*entrySize)); err != nil {
		return nil, err
	}
	for at := a.start; at < a.end; at, entries = at+pageSize, entries[entrySize:] {
		switch last := len(runs) - 1; {
		case binary.LittleEndian.Uint64(entries)&presentOrSwapped == 0:
		case last >= 0 && runs[last][1] == at:
			runs[last][1] += pageSize
		default:
			runs = append(runs, [2]uint64{at, at + pageSize})
		}
	}
	return runs, nil
}
