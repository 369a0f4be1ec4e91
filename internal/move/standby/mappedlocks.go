//go:build amd64

package standby

import (
	"slices"

	"golang.org/x/sys/unix"
)

// mappedLockKind carries the locks that mappings keep. An flock or an OFD lock belongs to an open file, and so lasts for as
// long as that is mapped. The kind follows the descriptors, and maps such a file again.
type mappedLockKind struct{}

// A mappedLock is a mapped open file that is locked, or that has a descriptor and so may be locked later.
type mappedLock struct {
	File fileID
	// FD is a descriptor of the same open file, which has taken any locks. If there is none it is noFile, and Operation is
	// flock's. Every JVM has such a lock on its counters.
	FD, Operation int
}

func (mappedLockKind) send(s *Source) error {
	var all []mappedLock
	if !s.frozen {
		return s.put(all)
	}
	descriptors := s.mappedDescriptors()
	seen := map[fileID]bool{}
	for i := range s.areas {
		r := &s.areas[i]
		fd := descriptors[r.File.Open]
		if r.File.Open == 0 || r.isRings() || r.isAIO() || r.Locks == 0 && fd == noFile || seen[r.File] {
			continue
		}
		seen[r.File] = true
		if fd != noFile {
			all = append(all, mappedLock{File: r.File, FD: fd})
			continue
		}
		locks, err := s.engine.probe.ThreadAt(0).FileAt(r.File.Open).Locks()
		if err != nil {
			return err
		}
		if locks == nil {
			continue
		}
		if len(locks) > 1 || !locks[0].Whole {
			return refuse("only the mapping at %#x keeps a lock on a part of its file", r.Start)
		}
		l := mappedLock{File: r.File, FD: noFile, Operation: unix.LOCK_SH}
		if locks[0].Write {
			l.Operation = unix.LOCK_EX
		}
		all = append(all, l)
	}
	return s.put(all)
}

// mappedDescriptors returns the first descriptor, or noFile, of each open file that the frozen source has mapped.
func (s *Source) mappedDescriptors() map[uint64]int {
	first := map[uint64]int{}
	for i := range s.areas {
		first[s.areas[i].File.Open] = noFile
	}
	for _, f := range s.observation.snapshot.Files() {
		if first[f.Address] == noFile {
			first[f.Address] = f.FD
		}
	}
	return first
}

func (mappedLockKind) receive(t *Standby) error {
	var all []mappedLock
	if err := t.get(&all); err != nil {
		return err
	}
	for _, l := range all {
		if err := l.take(t); err != nil {
			return err
		}
	}
	return nil
}

func (l mappedLock) take(t *Standby) error {
	areas := slices.DeleteFunc(slices.Clone(t.areas), func(a area) bool { return a.File != l.File })
	if l.FD != noFile {
		return keepingPages(t, areas, func(a area) { mapArea(t, a, l.FD) })
	}
	return mapByPath(t, t.mapped.all[l.File].wanted.Path, areas, func(fd uint64) {
		t.stub.add(unix.SYS_FLOCK, fd, uint64(l.Operation|unix.LOCK_NB))
	})
}
