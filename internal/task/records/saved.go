package records

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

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

	mu             sync.Mutex
	current, spare *roomyFile // a state is written to the spare, and then they exchange names
	floor          *roomyFile
	marks          sharedWords
	ledger         Ledger
	state          []byte // as last framed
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
	var files []*roomyFile
	for _, name := range []string{"state", "state" + unfinished, "floor"} {
		f, err := os.OpenFile(s.path(name), os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			return errors.Join(err, closeAll(files...))
		}
		files = append(files, &roomyFile{File: f})
	}
	if s.floor != nil {
		files[2].last = s.floor.last
		_ = closeAll(s.current, s.spare, s.floor) // they have lost their names
	}
	s.current, s.spare, s.floor = files[0], files[1], files[2]
	s.reserve()
	return nil
}

func (s *Saved) reserve() {
	room := max(stateRoom, 2*len(s.state))
	s.current.reserve(room)
	s.spare.reserve(room)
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
	s.state = appendPadded(nil, body)
	return r.Bytes(r.Len()), addr.Revision(number), nil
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
	s.state = appendPadded(s.state[:0], packed.AppendBlob(nil, s.owner), state)
	if err := s.writeState(); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return s.resave()
}

func (s *Saved) writeState() error {
	s.reserve()
	if _, err := s.spare.WriteAt(s.state, 0); err != nil {
		return err
	}
	err := unix.Renameat2(unix.AT_FDCWD, s.path("state"+unfinished), unix.AT_FDCWD, s.path("state"), unix.RENAME_EXCHANGE)
	if err != nil {
		return &fs.PathError{Op: "replace", Path: s.path("state"), Err: err}
	}
	s.current, s.spare = s.spare, s.current
	return nil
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
	if err := cmp.Or(s.open(), s.floor.write(), s.marks.moveTo(s.path("marks")), s.ledger.rewrite()); err != nil || s.state == nil {
		return err
	}
	return s.writeState()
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
	s.state = nil
	return cmp.Or(s.current.erase(), s.floor.erase(), s.ledger.erase())
}

// Close keeps what was saved.
func (s *Saved) Close() error {
	return errors.Join(closeAll(s.current, s.spare, s.floor), s.marks.close())
}

func closeAll(files ...*roomyFile) (err error) {
	for _, f := range files {
		err = errors.Join(err, f.Close())
	}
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
