package netns

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"perch.example/perch/addr"
	"perch.example/perch/internal/packed"
)

// ErrUnusable says that an agent's saved state must not be carried on from, so it starts afresh.
var ErrUnusable = errors.New("the saved state cannot be used")

// Saved keeps an agent's state for its next process. It implements agent.Journal.
type Saved struct {
	dir string
	// owner names the host and the boot. State from another's directory, or from a disk that outlived the
	// boot, may be old, and would take versions back.
	owner []byte
	floor *os.File
	buf   []byte
}

// OpenSaved opens an agent's saved state. The caller must have bound the agent's locator.
func (m *Machine) OpenSaved(agent addr.Locator, host string) (*Saved, error) {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return nil, err
	}
	s := &Saved{dir: m.AgentDir(agent), owner: fmt.Appendf(boot, "%v %s", agent, host)}
	if err := os.MkdirAll(s.dir, 0o700); err != nil {
		return nil, err
	}
	s.floor, err = os.OpenFile(filepath.Join(s.dir, "floor"), os.O_RDWR|os.O_CREATE, 0o600)
	return s, err
}

func (s *Saved) statePath() string { return filepath.Join(s.dir, "state") }

// Load returns what was saved, or no state if nothing was, or ErrUnusable.
func (s *Saved) Load() (state []byte, floor addr.Revision, err error) {
	body, err := readFile(s.statePath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, 0, nil
	}
	var number []byte
	if err == nil {
		number, err = readFile(s.floor.Name())
	}
	if errors.Is(err, errCorrupt) {
		return nil, 0, fmt.Errorf("%w: %w", ErrUnusable, err)
	} else if err != nil {
		return nil, 0, err
	}
	r := packed.NewReader(body)
	if !bytes.Equal(r.Blob(), s.owner) || len(number) != 8 {
		return nil, 0, fmt.Errorf("%w: it is from another host or an earlier boot", ErrUnusable)
	}
	return r.Bytes(r.Len()), addr.Revision(binary.BigEndian.Uint64(number)), nil
}

// SaveState implements agent.Journal.
func (s *Saved) SaveState(state []byte) error {
	return writeFile(s.statePath(), append(packed.AppendBlob(nil, s.owner), state...))
}

// SaveFloor implements agent.Journal. It is one small write in place, which a kill cannot tear.
func (s *Saved) SaveFloor(floor addr.Revision) error {
	var number [8]byte
	binary.BigEndian.PutUint64(number[:], uint64(floor))
	s.buf = appendFramed(s.buf[:0], number[:])
	_, err := s.floor.WriteAt(s.buf, 0)
	return err
}

// Erase makes the next process start afresh.
func (s *Saved) Erase() error {
	if err := os.Remove(s.statePath()); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(err, s.floor.Truncate(0))
	}
	return s.floor.Truncate(0)
}

// Close keeps what was saved.
func (s *Saved) Close() error { return s.floor.Close() }
