package files

import (
	"bufio"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

// A journal lists what an arrival does to the machine's files, each step before it is taken. Its writer keeps it locked.
// A step is synced first, unless it is in a [window].
type journal struct {
	ledger Ledger
	file   *os.File // nil until the first step
	out    *encoder
	dirty  bool
}

// lockJournal reports false if another process has a journal, or has just ended it.
func lockJournal(f *os.File, how int) (bool, error) {
	if err := unix.Flock(int(f.Fd()), unix.LOCK_EX|how); errors.Is(err, unix.EWOULDBLOCK) || errors.Is(err, unix.EINTR) {
		return false, nil
	} else if err != nil {
		return false, os.NewSyscallError("flock", err)
	}
	s, err := fstat(f)
	return err == nil && s.links > 0, err
}

func (j *journal) add(m message) error {
	for j.file == nil {
		f, err := j.ledger.create(journalSuffix, os.O_EXCL)
		if err != nil {
			return err
		}
		if locked, err := lockJournal(f, 0); locked {
			j.file, j.out = f, newEncoder(f)
			j.out.err = syncPath(j.ledger.dir())
		} else if err := errors.Join(err, f.Close()); err != nil {
			return err
		}
	}
	j.out.put(m)
	j.dirty = true
	return j.out.flush()
}

func (j *journal) sync() error {
	if !j.dirty {
		return nil
	}
	j.dirty = false
	return syncFile(j.file, false)
}

func syncPath(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(syncFile(f, false), f.Close())
}

func (j *journal) release() error {
	f := j.file
	if j.file, j.dirty = nil, false; f == nil {
		return nil
	}
	return errors.Join(unix.Flock(int(f.Fd()), unix.LOCK_UN), f.Close()) // a child that has yet to exec would keep the lock
}

// end settles the journal's steps. If that fails, it stays for a later recovery.
func (j *journal) end(settle func([]message) error) error {
	f := j.file
	if j.file, j.dirty = nil, false; f == nil {
		return nil
	}
	defer func() { _ = f.Close() }()
	if _, err := f.Seek(0, 0); err != nil {
		return err
	}
	steps, err := readAll(f)
	if err == nil {
		err = settle(steps)
	}
	if err != nil {
		return err
	}
	if err := os.Remove(f.Name()); err != nil {
		return err
	}
	return syncPath(filepath.Dir(f.Name())) // or it would be settled again after a power cut
}

// Recover ends an arrival whose process has died, and does nothing while that lives. If every file had come, the move may
// have committed, so they stay unless it is known to have been abandoned. If it had not committed, the task may replace them.
func (l Ledger) Recover(abandoned bool) error {
	f, err := os.Open(string(l) + journalSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if locked, err := lockJournal(f, unix.LOCK_NB); !locked {
		return errors.Join(err, f.Close())
	}
	return (&journal{file: f}).end(func(steps []message) error {
		placed := slices.IndexFunc(steps, func(m message) bool { return m.op == opPlaced && len(m.names) > 0 })
		if placed < 0 || abandoned {
			return undo(steps)
		}
		history := steps[placed].names
		if err := l.write(record{history: history, token: history[len(history)-1], left: leftBy(steps)}); err != nil {
			return err
		}
		return keep(steps)
	})
}

// arriving returns one of some paths that another task's arrival has made, and may yet remove, or else "".
func (l Ledger) arriving(paths map[string]bool) (string, error) {
	if len(paths) == 0 {
		return "", nil
	}
	others, err := ledgersIn(l.dir(), journalSuffix)
	for _, other := range others {
		if other == l {
			continue
		}
		f, err := os.Open(string(other) + journalSuffix)
		if absent(err) { // it has just ended
			continue
		} else if err != nil {
			return "", err
		}
		path, err := firstStepAt(f, paths)
		if err := errors.Join(err, f.Close()); err != nil || path != "" {
			return path, err
		}
	}
	return "", err
}

// firstStepAt allocates nothing for a step, since a freeze may wait for it to read a million.
func firstStepAt(journal io.Reader, paths map[string]bool) (string, error) {
	for in := newDecoder(bufio.NewReaderSize(journal, streamBuffer)); ; {
		if err := in.nextBody(); errors.Is(err, errCutShort) {
			return "", nil
		} else if err != nil {
			return "", err
		}
		if o, path := peekMessage(in.body); o != opWindow && paths[string(path)] {
			return string(path), nil
		}
	}
}

// lastMade returns the last step about each file that an arrival has made and not removed. One with no inode was being made.
func lastMade(steps []message) map[string]message {
	made, latest := map[string]message{}, map[stamp]message{}
	for _, m := range steps {
		switch m.op {
		case opMade:
			made[m.path], latest[m.stamp().identity()] = m, m
		case opRemove:
			delete(made, m.path)
		}
	}
	for path, m := range made {
		if file := m.stamp(); file.ino != 0 && file.born.Sec != 0 { // it may have been written by another of its names
			made[path] = latest[file.identity()]
		}
	}
	return made
}

// leftBy returns the files that an arrival leaves for its task to replace.
func leftBy(steps []message) map[string]likeness {
	left := map[string]likeness{}
	for _, m := range steps {
		if m.op == opLeft {
			left[m.path] = m.likeness()
		}
	}
	for path, m := range lastMade(steps) {
		left[path] = m.likeness()
	}
	return left
}

var errFound = errors.New("found")

const asidePrefix = movePrefix + "old-"

func isAside(path string) bool {
	matched, _ := filepath.Match(asidePrefix+"*", filepath.Base(path))
	return matched
}

// keep removes the earlier states that an arrival has replaced.
func keep(steps []message) (err error) {
	var removed []string
	for path := range lastMade(steps) {
		if isAside(path) {
			err = errors.Join(err, unlessDisplaced(atPath(path, removeAll)))
			removed = append(removed, path)
		}
	}
	return errors.Join(err, syncPaths(removed)) // or they could outlast the journal, which alone knows them
}

func unlessDisplaced(err error) error {
	if displaced(err) {
		return nil
	}
	return err
}

func rename(from, to string) error {
	return atPath(from, func(old spot) error { return atPath(to, old.rename) })
}

// rename replaces nothing.
func (s spot) rename(to spot) error {
	err := unix.Renameat2(s.dir, s.name, to.dir, to.name, unix.RENAME_NOREPLACE)
	if errors.Is(err, unix.EINVAL) { // the file system lacks that flag
		if _, missing := to.stat(); absent(missing) {
			err = unix.Renameat(s.dir, s.name, to.dir, to.name)
		}
	}
	return s.failed("rename", err)
}

// removeAll fails at a mount, before it has removed anything in there.
func removeAll(s spot) error {
	err := s.remove(false)
	if errors.Is(err, unix.EISDIR) {
		if err = s.remove(true); errors.Is(err, unix.ENOTEMPTY) {
			if err = s.each(removeAll); err == nil {
				err = s.remove(true)
			}
		}
	}
	return unlessDisplaced(err)
}
