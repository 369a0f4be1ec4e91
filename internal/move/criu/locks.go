package criu

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/hidden"
	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/internal/move/part/precopy"
)

// CRIU loses a process's fcntl locks on a file that it has mapped, since it closes a descriptor of that file after it has
// taken them. It never reads those that were taken through an inherited descriptor.

// A lock is held through a descriptor.
type lock struct {
	// Kind is /proc's word: POSIX, OFDLCK, FLOCK or LEASE.
	Kind  string
	Write bool
	// Length is zero if it has no end.
	Start, Length int64
}

func (d descriptor) info() ([]byte, error) {
	return readProc(procPath(d.pid, "fdinfo/"+strconv.Itoa(d.number)))
}

func readLocks(s subject) ([]lock, error) {
	if s.isSocket() || strings.HasPrefix(s.name, "anon_inode:") {
		return nil, nil
	}
	info, err := s.info()
	if err != nil {
		return nil, err
	}
	return parseLocks(string(info))
}

func parseLocks(info string) (all []lock, err error) {
	for line := range strings.Lines(info) {
		words := strings.Fields(line) // lock: 1: POSIX ADVISORY WRITE process device:inode start end
		if len(words) == 0 || words[0] != "lock:" {
			continue
		} else if len(words) != 9 {
			return nil, fmt.Errorf("a lock has the unknown form %q", line)
		}
		l := lock{Kind: words[2], Write: words[4] == "WRITE"}
		if l.Start, err = strconv.ParseInt(words[7], 10, 64); err == nil && words[8] != "EOF" {
			l.Length, err = strconv.ParseInt(words[8], 10, 64)
			l.Length += 1 - l.Start
		}
		if err != nil {
			return nil, err
		}
		all = append(all, l)
	}
	slices.SortFunc(all, func(a, b lock) int { return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Start, b.Start)) })
	return all, nil
}

// takeLocks has the process do that itself, since it must be their owner.
func takeLocks(s subject, all []lock) error {
	return trace.Visit(s.pid, func(g trace.Guest) (err error) {
		for _, l := range all {
			how, request := uint64(unix.LOCK_SH), struct {
				Type          int16
				_             [3]int16
				Start, Length int64
				_             int64
			}{Type: unix.F_RDLCK, Start: l.Start, Length: l.Length}
			if l.Write {
				how, request.Type = unix.LOCK_EX, unix.F_WRLCK
			}
			switch fd := uint64(s.number); l.Kind {
			case "POSIX":
				_, err = g.CallWith(&request, unix.SYS_FCNTL, fd, unix.F_SETLK, trace.Data)
			case "OFDLCK":
				_, err = g.CallWith(&request, unix.SYS_FCNTL, fd, unix.F_OFD_SETLK, trace.Data)
			case "FLOCK":
				_, err = g.Call(unix.SYS_FLOCK, fd, how|unix.LOCK_NB)
			}
			if err != nil {
				return fmt.Errorf("%w (%w)", lockRefused(s.name), err)
			}
		}
		return nil
	})
}

func lockRefused(file string) error {
	return fmt.Errorf("the program's lock on %s cannot be taken here; on a shared volume the source still holds it", file)
}

// A mappedLock is a mapping whose open file has an flock and no descriptor, as the JVM's counters have. CRIU finds locks
// only through descriptors.
type mappedLock struct {
	precopy.Span
	Protection, Offset uint64
	Write              bool

	file hidden.File
}

var errMappedLock = errors.New("the task has locked, mapped and closed a file, which can be carried only for flock and one shared mapping")

func readMappedLocks(s subject) (all []mappedLock, _ error) {
	mappings, err := s.mappings()
	if err != nil {
		return nil, err
	}
	for _, m := range mappings {
		if !m.MayBeLocked {
			continue
		}
		l := mappedLock{Span: m.Span, Protection: m.Protection, Offset: m.Offset, file: s.hidden().FileAt(m.File)}
		locks, err := l.file.Locks()
		if err != nil {
			return nil, err
		}
		if locks == nil {
			continue
		}
		holders, err := s.view.holders()
		if err != nil {
			return nil, err
		}
		if _, isJoined := holders[m.File]; isJoined {
			continue
		}
		if len(locks) > 1 || !locks[0].Whole || !m.Shared {
			return nil, errMappedLock
		}
		l.Write = locks[0].Write
		all = append(all, l)
	}
	return all, nil
}

func checkMappedLocks(tree Tree) error {
	view := &hiddenView{tree: tree}
	var seen []hidden.File
	return tree.eachProcess(func(pid int, _ status) error {
		all, err := readMappedLocks(subject{descriptor{pid: pid}, view, nil})
		for _, l := range all {
			if l.Write && slices.ContainsFunc(seen, l.file.Is) {
				return errMappedLock
			}
			seen = append(seen, l.file)
		}
		return cmp.Or(view.err, err)
	})
}

// takeMappedLocks maps each file again, through an open file that has the lock.
func takeMappedLocks(s subject, all []mappedLock) error {
	mappings, err := s.mappings()
	if err != nil {
		return err
	}
	return trace.Visit(s.pid, func(g trace.Guest) (err error) {
		for i := 0; i < len(all) && err == nil; i++ {
			at := slices.IndexFunc(mappings, func(m precopy.Mapping) bool { return m.Meets(all[i].Span) })
			if at < 0 {
				return errors.New("the copy lacks the mapping")
			}
			err = all[i].take(g, s, mappings[at])
		}
		return err
	})
}

// take keeps the settings of the mapping that CRIU has made.
func (l mappedLock) take(g trace.Guest, s subject, m precopy.Mapping) error {
	m.Span, m.Protection, m.Offset = l.Span, l.Protection, l.Offset
	how, link := uint64(unix.LOCK_SH), mappingLink(s.pid, l.Span)
	if l.Write {
		how = unix.LOCK_EX
	}
	return mapAgain(g, s.pid, m, link, func(theirs uint64) error {
		if _, err := g.Call(unix.SYS_FLOCK, theirs, how|unix.LOCK_NB); err != nil {
			name, _ := os.Readlink(link)
			return fmt.Errorf("%w (%w)", lockRefused(name), err)
		}
		return nil
	})
}
