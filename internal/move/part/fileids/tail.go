package fileids

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// GNU tail keeps the ID of each file that it follows. With -F it takes a file with another ID for a replacement, and prints all of
// that. So a move writes the copy's ID there too.

// A Followed file is one for which tail has a record.
type Followed struct {
	// At is the address of the ID in that record.
	At uint64
	FD int
}

// In tail's struct File_spec, the ID is followed by the file's mode, three flags, and the descriptor.
const tailModeOffset, tailFDOffset, tailRecordSize = idSize, idSize + 8, idSize + 12

// tailsFirstBytes is how much of its heap is searched. tail makes its records before it reads any data, which can be large.
const tailsFirstBytes = 4 << 20

// FindFollowed takes a process of tail's that cannot run, and its descriptors. It believes a record only if that has the ID, the
// type and the number of one of those.
func FindFollowed(pid int, files []File) (all []Followed, _ error) {
	s := Search{Files: files}
	if err := s.identifyFiles(); err != nil {
		return nil, err
	}
	p, err := openProcess(pid, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer p.close()
	areas, err := p.areas()
	if err != nil {
		return nil, err
	}
	left := uint64(tailsFirstBytes)
	for _, a := range areas {
		if a.name != "[heap]" || left == 0 {
			continue
		}
		a.end = min(a.end, a.start+left)
		left -= a.size()
		runs, err := a.filledRuns()
		if err != nil {
			return nil, err
		}
		for _, run := range runs {
			all = append(all, s.followedIn(p.read(run[0], int(run[1]-run[0])), run[0])...)
		}
	}
	return all, nil
}

// followedIn takes the bytes at an address.
func (s *Search) followedIn(b []byte, address uint64) (all []Followed) {
	s.eachID(b, func(at int, files []File) *Evidence {
		if at+tailRecordSize > len(b) {
			return nil
		}
		record := b[at:]
		kind, fd := binary.LittleEndian.Uint32(record[tailModeOffset:])&unix.S_IFMT, int(binary.LittleEndian.Uint32(record[tailFDOffset:]))
		isOfFile := func(f File) bool { return f.FD == fd && f.id.Dev == binary.LittleEndian.Uint64(record) }
		if kind == unix.S_IFREG && slices.ContainsFunc(files, isOfFile) {
			all = append(all, Followed{address + uint64(at), fd})
		}
		return nil
	})
	return all
}

// translateFollowed gives each record the ID that its descriptor has now.
func (l List) translateFollowed() error {
	e := edits{pid: l.PID}
	for _, f := range l.Followed {
		now, _, err := identify(fmt.Sprintf("/proc/%d/task/%[1]d/fd/%d", l.PID, f.FD))
		if err != nil {
			return err
		}
		e.all = append(e.all, edit{at: f.At, now: now})
	}
	return e.apply()
}
