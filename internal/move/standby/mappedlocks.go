//go:build amd64

package standby

import (
	"slices"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/kernelstate"
)

// mappedLockKind carries the locks that mappings keep. An flock or an OFD lock belongs to an open file, and so lasts for as
// long as that is mapped. The kind follows the descriptors, and maps such a file again.
type mappedLockKind struct{}

// A mappedLock is an open file that is both mapped and locked.
type mappedLock struct {
	File fileID
	// FD is a descriptor of the same open file, which has taken the locks. If there is none it is noFile, and Operation is
	// flock's. Every JVM has such a lock on its counters.
	FD, Operation int
}

func (mappedLockKind) send(s *Source) error {
	var all []mappedLock
	seen := map[fileID]bool{}
	for i := range s.areas {
		r := &s.areas[i]
		if r.Locks == 0 || seen[r.File] || !s.frozen {
			continue
		}
		seen[r.File] = true
		locks, err := s.engine.probe.ThreadAt(0).FileAt(r.File.Open).Locks()
		if err != nil {
			return err
		}
		if locks == nil {
			continue
		}
		l := mappedLock{File: r.File, Operation: unix.LOCK_SH}
		l.FD = s.descriptorOf(r.File.Open)
		if l.FD == noFile && (len(locks) > 1 || !locks[0].Whole) {
			return refuse("only the mapping at %#x keeps a lock on a part of its file", r.Start)
		}
		if locks[0].Write {
			l.Operation = unix.LOCK_EX
		}
		all = append(all, l)
	}
	return s.put(all)
}

// descriptorOf returns the first that has an open file in the frozen source, or noFile.
func (s *Source) descriptorOf(address uint64) int {
	all := s.observation.snapshot.Files()
	if i := slices.IndexFunc(all, func(f kernelstate.File) bool { return f.Address == address }); i >= 0 {
		return all[i].FD
	}
	return noFile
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
