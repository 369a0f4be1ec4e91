// Package sqlite finds where SQLite keeps the device and inode numbers of a process's databases, so that a move can give it
// those of their copies.
//
// SQLite has one record for each open database, its unixInodeInfo, which begins with those numbers. It compares them with the
// path's before it opens a journal, and finds the process's other connections by them. Each connection's unixFile names its
// descriptor and points to that record. The fields that are read here have been in the same places from 3.7.17 to 3.56.
// Only x86-64 is known. See journal/file-identity.md.
package sqlite

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
)

// An ID is a file's st_dev and st_ino.
type ID struct{ Dev, Ino uint64 }

// A File is a descriptor that may be a database's.
type File struct{ ID ID }

// A Record is SQLite's note of a database's ID.
type Record struct {
	At uint64
	ID ID
	// FD is one of the database's descriptors.
	FD int
}

// ErrBusy says that SQLite has asked for a file's ID, and may not have used the answer yet. That passes in microseconds.
var ErrBusy = errors.New("SQLite was opening a database or a journal")

// A Survey is what has been found in a process. The zero value is ready for Update.
type Survey struct {
	files       map[int]File
	connections []connection
	known       map[ID]bool // of those that are sound
	// places are those of the last connections that were found.
	places []uint64
	// programs are by their closers.
	programs map[uint64]*goProgram
}

// Update finds the connections of some descriptors. It searches all of the process's memory only if one has none, and begins
// where they were last time. The result is exact if the process is stopped. Then threads must be all of its own, and
// ErrBusy says that it must run on before its records can be changed.
func (s *Survey) Update(pid int, files map[int]File, threads []Thread) error {
	if s.files, s.connections, s.known = files, nil, map[ID]bool{}; len(files) == 0 {
		return nil
	}
	m, err := openMemory(pid, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer m.close()
	code, err := codeAmong(pid, m.areas)
	if err != nil {
		return err
	}
	threads = m.withInterrupted(threads)
	var answers []ID
	for _, t := range threads {
		answers = append(answers, m.answers(t, code)...)
	}
	seen := map[uint64]bool{}
	consider := func(places []uint64) (enough bool) {
		for _, at := range places {
			if seen[at] {
				continue
			} else if c, is := m.connection(at, files); is {
				id := files[c.fd].ID
				s.connections, seen[at], s.known[id] = append(s.connections, c), true, s.known[id] || !c.wrong
			}
		}
		return s.busy(answers) || len(s.unexplained()) == 0
	}
	if !consider(s.places) {
		err = m.search(files, s.places, consider)
	}
	var places []uint64
	for _, c := range s.connections {
		places = append(places, c.at)
	}
	if s.busy(answers) {
		s.places = slices.Compact(slices.Sorted(slices.Values(append(places, s.places...))))
		return cmp.Or(err, m.err, ErrBusy)
	} else if places != nil {
		s.places = places
	}
	return cmp.Or(err, s.checkGoroutines(m, threads))
}

func (s *Survey) checkGoroutines(m *memory, threads []Thread) (err error) {
	hasSpares := map[uint64]bool{}
	for _, c := range s.connections {
		if c.goCloser != 0 {
			hasSpares[c.goCloser] = hasSpares[c.goCloser] || c.spares != nil
		}
	}
	if s.programs == nil {
		s.programs = map[uint64]*goProgram{}
	}
	for closer, seeks := range hasSpares {
		p := s.programs[closer]
		if p == nil {
			if p, err = m.readGoProgram(closer); err != nil {
				return err
			}
			s.programs[closer] = p
		}
		functions := p.comparing
		if seeks {
			functions = slices.Concat(functions, p.seeking)
		}
		if threads != nil && p.isInside(m, functions, threads) {
			return ErrBusy
		}
	}
	return m.err
}

// busy takes the IDs that threads may have just read. Any of them could, on the target, be that of a database with a spare
// descriptor, which SQLite would then use for the wrong file.
func (s *Survey) busy(answers []ID) bool {
	return slices.ContainsFunc(s.connections, func(c connection) bool {
		return c.busy || c.record != 0 && slices.Contains(answers, s.files[c.fd].ID) || c.spares != nil && answers != nil
	})
}

// unexplained returns the descriptors that are neither a sound connection's, nor spare.
func (s *Survey) unexplained() map[int]bool {
	rest := map[int]bool{}
	for fd := range s.files {
		rest[fd] = true
	}
	for _, c := range s.connections {
		if !c.wrong {
			delete(rest, c.fd)
		}
		for _, fd := range c.spares {
			delete(rest, fd)
		}
	}
	return rest
}

// Knows reports whether a descriptor's file has a sound connection.
func (s *Survey) Knows(fd int) bool { return s.known[s.files[fd].ID] }

// Mistaken returns the descriptors that SQLite has, but takes for another file's.
func (s *Survey) Mistaken() map[int]bool {
	all, unexplained := map[int]bool{}, s.unexplained()
	for _, c := range s.connections {
		all[c.fd] = unexplained[c.fd]
	}
	return all
}

// Records returns each once.
func (s *Survey) Records() (all []Record) {
	seen := map[uint64]bool{0: true}
	for _, c := range s.connections {
		if !seen[c.record] {
			all, seen[c.record] = append(all, Record{c.record, s.files[c.fd].ID, c.fd}), true
		}
	}
	return all
}

// Translate gives the records of a restored process, which has yet to run, the IDs that their descriptors have now.
func Translate(pid int, records []Record, idOf func(fd int) (ID, error)) error {
	m, err := openMemory(pid, os.O_RDWR)
	if err != nil {
		return err
	}
	defer m.close()
	for _, r := range records {
		now, err := idOf(r.FD)
		has := load[ID](m, r.At)
		switch {
		case err != nil || m.err != nil:
			return cmp.Or(err, m.err)
		case has == now:
			continue
		case has != r.ID:
			return fmt.Errorf("the record of descriptor %d is not as the source had it", r.FD)
		}
		encoded, _ := binary.Append(nil, binary.NativeEndian, now) // whose size is fixed
		if _, err := m.file.WriteAt(encoded, int64(r.At)); err != nil {
			return err
		}
	}
	return nil
}
