package records

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/packed"
)

// ErrUnusable says that an agent's saved state must not be carried on from.
var ErrUnusable = errors.New("the saved state cannot be used")

// stateRoom is kept for each of the state's two files, so that a thousand tasks can be saved in a full directory.
const stateRoom = 64 << 10

// Saved keeps an agent's state for its next process. It implements handoff.Journal. It writes only to room that it
// has reserved, and writes everything again if its directory goes.
type Saved struct {
	machine *Machine
	dir     string
	// owner names the host and the boot. State from another's directory, or from a disk that outlived the
	// boot, may be old, and would take versions back.
	owner []byte

	mu    sync.Mutex
	state exchanged
	// changes begin with the hash of their state. Their files are opened when they are first needed.
	changes   exchanged
	floor     *roomyFile
	marks     sharedWords
	ledger    Ledger
	stateHash uint64
}

// OpenSaved opens an agent's saved state. The caller must have bound the agent's locator.
func (m *Machine) OpenSaved(agent addr.Locator, host string) (*Saved, error) {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return nil, err
	}
	s := &Saved{machine: m, dir: m.AgentDir(agent), owner: fmt.Appendf(boot, "%v %s", agent, host)}
	return s, s.open()
}

func (s *Saved) path(name string) string { return filepath.Join(s.dir, name) }

// open replaces the files, or else keeps them all.
func (s *Saved) open() error {
	if err := os.MkdirAll(s.dir, 0o700); err != nil {
		return err
	}
	files, err := openAll(s.path("state"), s.path("state"+unfinished), s.path("floor"))
	if err != nil {
		return err
	}
	if s.floor != nil {
		files[2].last = s.floor.last
		_ = errors.Join(s.state.close(), s.changes.close(), s.floor.Close()) // they have lost their names
	}
	s.state.current, s.state.spare, s.floor = files[0], files[1], files[2]
	s.reserve()
	return nil
}

func openAll(paths ...string) (files []*roomyFile, err error) {
	for _, path := range paths {
		f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			return nil, errors.Join(err, closeAll(files...))
		}
		files = append(files, &roomyFile{File: f})
	}
	return files, nil
}

func (s *Saved) reserve() {
	s.state.reserve()
	s.floor.reserve(1)
}

// Load returns what was saved, or no state if nothing was, or ErrUnusable.
func (s *Saved) Load() (state []byte, floor addr.Revision, err error) {
	framed, err := os.ReadFile(s.path("state"))
	if err != nil || len(framed) == 0 {
		return nil, 0, err
	}
	body, err := unframe(framed)
	if errors.Is(err, ErrCorrupt) {
		return nil, 0, fmt.Errorf("%w: %s: %w", ErrUnusable, s.path("state"), err)
	} else if err != nil {
		return nil, 0, fmt.Errorf("read %s: %w", s.path("state"), err)
	}
	r := packed.NewReader(body)
	if owner := r.Blob(); !bytes.Equal(owner, s.owner) {
		_, host, _ := bytes.Cut(owner, []byte("\n"))
		return nil, 0, fmt.Errorf("%w: it is from another host or an earlier boot (%q)", ErrUnusable, host)
	}
	number, err := s.floor.load()
	if err == nil && s.floor.last == nil {
		err = fmt.Errorf("%w: %s is empty", ErrUnusable, s.floor.Name())
	}
	if err != nil {
		return nil, 0, err
	}
	state = r.Bytes(r.Len())
	s.state.framed, s.stateHash = appendPadded(nil, body), xxhash.Sum64(state)
	changes, err := s.loadChanges()
	return append(changes, state...), addr.Revision(number), err
}

// loadChanges passes over those of an earlier state, which a process that died in SaveState has left.
func (s *Saved) loadChanges() ([]byte, error) {
	framed, err := os.ReadFile(s.path("changes"))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil || len(framed) == 0 {
		return nil, err
	}
	body, err := unframe(framed)
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrUnusable, s.path("changes"), err)
	}
	s.changes.framed = appendPadded(nil, body)
	if changes, ok := bytes.CutPrefix(body, binary.BigEndian.AppendUint64(nil, s.stateHash)); ok {
		return changes, nil
	}
	return nil, nil
}

// Marks returns n words of memory, which the next process gets as this one leaves them. They are valid until Close.
// It is called once, and nothing may write to them during SaveState or Resave.
func (s *Saved) Marks(n int) ([]uint64, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.marks.open(s.path("marks"), n)
}

// Ledger returns the tasks' records, as the last process left them. It is called once.
func (s *Saved) Ledger() (*Ledger, error) { return &s.ledger, s.ledger.open(s.path("ledger")) }

// SaveState implements handoff.Journal.
func (s *Saved) SaveState(state []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	err := s.replace(&s.state, "state", packed.AppendBlob(nil, s.owner), state)
	if err != nil {
		return err
	}
	s.stateHash = xxhash.Sum64(state)
	if s.changes.framed != nil {
		s.changes.framed = nil
		_ = s.removeChanges() // their hash has voided them
	}
	return nil
}

// SaveChanges implements handoff.Journal.
func (s *Saved) SaveChanges(changes []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.replace(&s.changes, "changes", binary.BigEndian.AppendUint64(nil, s.stateHash), changes)
}

func (s *Saved) removeChanges() error {
	if err := os.Remove(s.path("changes")); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return s.changes.close()
}

// replace leaves the last contents in place after an error, also for Resave.
func (s *Saved) replace(e *exchanged, name string, body ...[]byte) error {
	last := e.framed
	e.framed = appendPadded(e.scratch[:0], body...)
	err := e.write(s.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		err = s.resave()
	}
	if err != nil {
		e.framed, last = last, e.framed
	}
	e.scratch = last
	return err
}

// Resave writes everything again, after the directory has lost it.
func (s *Saved) Resave() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.resave()
}

func (s *Saved) resave() error {
	if err := s.machine.make(); err != nil {
		return err
	}
	if err := s.open(); err != nil {
		return err
	}
	if err := s.floor.write(); err != nil {
		return err
	}
	if err := s.marks.moveTo(s.path("marks")); err != nil {
		return err
	}
	if err := s.ledger.rewrite(); err != nil {
		return err
	}
	if err := s.changes.write(s.path("changes")); err != nil { // first, since the state would be an old one without them
		return err
	}
	return s.state.write(s.path("state"))
}

// SaveFloor implements handoff.Journal.
func (s *Saved) SaveFloor(floor addr.Revision) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.floor.save(uint64(floor))
}

// Erase makes the next process start afresh.
func (s *Saved) Erase() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.reserve()
	s.state.framed, s.changes.framed = nil, nil
	if err := s.state.current.erase(); err != nil {
		return err
	}
	if err := s.removeChanges(); err != nil {
		return err
	}
	if err := s.floor.erase(); err != nil {
		return err
	}
	return s.ledger.erase()
}

// Close keeps what was saved.
func (s *Saved) Close() error {
	return errors.Join(s.state.close(), s.changes.close(), s.floor.Close(), s.marks.close())
}

func closeAll(files ...*roomyFile) (err error) {
	for _, f := range files {
		err = errors.Join(err, f.Close())
	}
	return err
}

// An exchanged file is written to its spare, and then they exchange names.
type exchanged struct {
	current, spare  *roomyFile // nil while they are closed
	framed, scratch []byte     // the first is nil if it has no contents
}

func (e *exchanged) reserve() {
	room := max(stateRoom, 2*len(e.framed))
	e.current.reserve(room)
	e.spare.reserve(room)
}

func (e *exchanged) write(path string) error {
	if e.framed == nil {
		return nil
	}
	if e.current == nil {
		files, err := openAll(path, path+unfinished)
		if err != nil {
			return err
		}
		e.current, e.spare = files[0], files[1]
	}
	e.reserve()
	if _, err := e.spare.WriteAt(e.framed, 0); err != nil {
		return err
	}
	if err := unix.Renameat2(unix.AT_FDCWD, path+unfinished, unix.AT_FDCWD, path, unix.RENAME_EXCHANGE); err != nil {
		return &fs.PathError{Op: "replace", Path: path, Err: err}
	}
	e.current, e.spare = e.spare, e.current
	return nil
}

func (e *exchanged) close() error {
	if e.current == nil {
		return nil
	}
	err := closeAll(e.current, e.spare)
	e.current, e.spare = nil, nil
	return err
}

// A roomyFile is written in place.
type roomyFile struct {
	*os.File
	room int
	last []byte // the number that it holds, framed
}

// reserve may fail: the write then shows whether there is room after all.
func (f *roomyFile) reserve(size int) {
	if size > f.room && unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, int64(size+size/2)) == nil {
		f.room = size + size/2
	}
}

func (f *roomyFile) erase() error {
	f.room, f.last = 0, nil
	return f.Truncate(0)
}

// load returns zero for an empty file.
func (f *roomyFile) load() (uint64, error) {
	framed, err := os.ReadFile(f.Name())
	if err != nil || len(framed) == 0 {
		return 0, err
	}
	number, err := unframe(framed)
	if err != nil && !errors.Is(err, ErrCorrupt) {
		return 0, fmt.Errorf("read %s: %w", f.Name(), err)
	} else if len(number) != 8 {
		return 0, fmt.Errorf("%w: %s is corrupt", ErrUnusable, f.Name())
	}
	f.last = framed
	return binary.BigEndian.Uint64(number), nil
}

// save is one small write, which a kill cannot tear.
func (f *roomyFile) save(n uint64) error {
	var number [8]byte
	binary.BigEndian.PutUint64(number[:], n)
	f.last = appendFramed(f.last[:0], number[:])
	return f.write()
}

func (f *roomyFile) write() error {
	_, err := f.WriteAt(f.last, 0)
	return err
}
