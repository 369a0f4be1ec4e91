package files

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// A Ledger is the path, without a suffix, of one task's records on a machine. Its directory holds only ledgers, and
// should outlast a reboot.
type Ledger string

const (
	recordSuffix    = ".left"
	draftSuffix     = ".left.new"
	unsettledSuffix = ".unsettled"
	journalSuffix   = ".undo"
)

// A stamp shows any write to a file that has set its time. It leaves out the time of the last change, which a rename sets.
type stamp struct {
	ino   uint64
	born  unix.Timespec
	mode  uint32
	size  int64
	mtime unix.Timespec
}

func stampOf(s status) stamp {
	if s.isDir() || s.kind() == unix.S_IFIFO {
		return stamp{ino: s.ino, born: s.born, mode: s.kind()}
	}
	return stamp{s.ino, s.born, s.mode, s.size, s.mtime}
}

// identity is the part that no write changes.
func (s stamp) identity() stamp { return stamp{ino: s.ino, born: s.born} }

func (s stamp) message(o op, path string) message {
	return message{op: o, path: path, offset: s.ino, attrs: attrs{mode: s.mode, size: s.size, atime: s.born, mtime: s.mtime}}
}

func (m *message) stamp() stamp { return stamp{m.offset, m.atime, m.mode, m.size, m.mtime} }

// A likeness is a file as the task left it, or will find it. An edit can keep a stamp, so it is known by its digest too.
type likeness struct {
	stamp
	digest digest // which a ledger has in the place of a region
}

func (l likeness) message(o op, path string) message {
	m := l.stamp.message(o, path)
	m.region = uint64(l.digest)
	return m
}

func (m *message) likeness() likeness { return likeness{m.stamp(), digest(m.region)} }

// fits reports whether a file is certainly unedited.
func (l likeness) fits(s spot, now status) bool {
	if stampOf(now) != l.stamp {
		return false
	}
	has, err := s.digest(context.Background(), now)
	return err == nil && has == l.digest
}

// A record is what a machine remembers of a task's files.
type record struct {
	// history has the tokens of the moves that led to the files here.
	history []string
	// token is that of the move that took them away. Only a task with that in its history has a later state of what was left.
	token string
	left  map[string]likeness
	// brought has the files that moves made here, among those that the task only reads. The others are the machine's.
	brought map[string]likeness
}

// read takes a whole draft for the record, since its writer may have been killed as it synced.
func (l Ledger) read() (record, error) {
	for _, at := range []Ledger{l.inMemory(), l} {
		if r, whole, err := readRecord(string(at) + draftSuffix); whole && err == nil {
			return r, nil
		}
	}
	r, _, err := readRecord(string(l) + recordSuffix)
	return r, err
}

// overflowDir is a variable so that tests can have their own.
var overflowDir = "/run/perch-ledgers"

// inMemory has a draft that the disk had no room for, until the machine stops. A full disk is a usual reason to leave.
func (l Ledger) inMemory() Ledger { return Ledger(filepath.Join(overflowDir, string(l))) }

// readRecord never calls one of release 0.5 whole, since that did not count its messages.
func readRecord(path string) (r record, whole bool, err error) {
	f, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return r, false, nil
	} else if err != nil {
		return r, false, err
	}
	all, err := readAll(f)
	r.left, r.brought = map[string]likeness{}, map[string]likeness{}
	for _, m := range all {
		switch m.op {
		case opHistory:
			r.history, r.token, whole = m.names, m.other, m.offset == uint64(len(all))
		case opMade:
			r.brought[m.path] = m.likeness()
		default:
			r.left[m.path] = m.likeness()
		}
	}
	return r, whole, errors.Join(err, f.Close())
}

// write syncs, since without its record a task that comes back is refused.
func (l Ledger) write(r record) error {
	draft, err := l.draft(r)
	if err != nil {
		return err
	}
	return l.publish(draft)
}

// draft writes a record that outlasts this process, and waits for no disk. It must be published.
func (l Ledger) draft(r record) (*os.File, error) {
	f, err := l.writeDraft(r)
	if err == nil {
		_ = os.Remove(string(l.inMemory()) + draftSuffix) // there seldom is one
	} else if errors.Is(err, unix.ENOSPC) {
		spare, unwritten := l.inMemory().writeDraft(r)
		if unwritten != nil {
			return nil, errors.Join(err, unwritten)
		}
		err = errors.Join(err, spare.Close())
	}
	return f, err
}

func (l Ledger) writeDraft(r record) (*os.File, error) {
	f, err := l.create(draftSuffix, os.O_TRUNC)
	if err != nil {
		return nil, err
	}
	out := newEncoder(f)
	out.put(message{op: opHistory, names: r.history, other: r.token, offset: uint64(1 + len(r.left) + len(r.brought))})
	for path, file := range r.left {
		out.put(file.message(opLeft, path))
	}
	for path, file := range r.brought {
		out.put(file.message(opMade, path))
	}
	if err := out.flush(); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

func (l Ledger) publish(draft *os.File) error {
	if err := errors.Join(syncFile(draft, false), draft.Close()); err != nil {
		return err
	}
	if err := os.Rename(draft.Name(), string(l)+recordSuffix); err != nil {
		return err
	}
	return syncPath(l.dir())
}

// unsettled returns the tokens of the departures whose senders died before they heard the outcome. If the task is still
// here, they are part of its history.
func (l Ledger) unsettled() ([]string, error) {
	text, err := os.ReadFile(string(l) + unsettledSuffix)
	return strings.Fields(string(text)), unlessDisplaced(err)
}

func (l Ledger) addUnsettled(token string) error {
	f, err := l.create(unsettledSuffix, os.O_APPEND)
	if err != nil {
		return err
	}
	_, err = f.WriteString("\n" + token)
	return errors.Join(err, f.Close())
}

func (l Ledger) settle() error { return os.RemoveAll(string(l) + unsettledSuffix) }

// Append calls write, which returns how much it has added to an open file. If the task left that file unchanged, it still counts as so.
func (l Ledger) Append(fd int, write func() int) error {
	r, err := l.read()
	path, _ := os.Readlink(fdPath(fd))
	was, left := r.left[path]
	look := func() (now likeness) {
		if left {
			err = errors.Join(err, atPath(path, func(s spot) error {
				status, err := s.stat()
				if now.stamp = stampOf(status); err == nil {
					now.digest, err = s.digest(context.Background(), status)
				}
				return unlessDisplaced(err)
			}))
		}
		return now
	}
	before, added, after := look(), write(), look()
	if err != nil || !left || before != was || after.size != was.size+int64(added) {
		return err
	}
	if latest, err := l.read(); err != nil || latest.token != r.token { // it is back already
		return err
	}
	r.left[path] = after
	return l.write(r)
}

// Drop removes the record of a task that will never need it.
func (l Ledger) Drop() error {
	_ = os.Remove(string(l.inMemory()) + draftSuffix)
	return errors.Join(os.RemoveAll(string(l)+draftSuffix), os.RemoveAll(string(l)+recordSuffix), l.settle())
}

func (l Ledger) dir() string { return filepath.Dir(string(l)) }

func (l Ledger) create(suffix string, flag int) (*os.File, error) {
	if err := os.MkdirAll(l.dir(), 0o700); err != nil {
		return nil, err
	}
	return os.OpenFile(string(l)+suffix, os.O_RDWR|os.O_CREATE|flag, 0o600)
}

// ledgersIn returns those in a directory that have a file with the suffix.
func ledgersIn(dir, suffix string) (all []Ledger, err error) {
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		if name, ok := strings.CutSuffix(e.Name(), suffix); ok {
			all = append(all, Ledger(filepath.Join(dir, name)))
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return all, err
}

// Sweep calls [Ledger.Recover] for every ledger in a directory.
func Sweep(dir string) error {
	all, err := ledgersIn(dir, journalSuffix)
	for _, l := range all {
		err = errors.Join(err, l.Recover(false))
	}
	return err
}

// Forget removes the records of tasks that have left a machine, once their files there have gone.
func Forget(dir string) error {
	all, err := ledgersIn(dir, recordSuffix)
	for _, l := range all {
		r, unread := l.read()
		if unread != nil {
			err = errors.Join(err, unread)
		} else if r.token != "" && !r.anyLeft() {
			err = errors.Join(err, l.Drop())
		}
	}
	return err
}

func (r record) anyLeft() bool {
	for path := range r.left {
		if _, err := lstat(path); !absent(err) {
			return true
		}
	}
	return false
}
