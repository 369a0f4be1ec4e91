package records

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"perch.example/perch/addr"
)

// Notes are small files that an agent leaves for its next process.
type Notes[T any] struct{ dir string }

// NotesOf returns one kind of an agent's notes.
func NotesOf[T any](m *Machine, agent addr.Locator, kind string) Notes[T] {
	return Notes[T]{filepath.Join(m.AgentDir(agent), kind)}
}

// Save replaces a note.
func (n Notes[T]) Save(name string, note T) error {
	body, err := json.Marshal(note)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(n.dir, 0o700); err != nil {
		return err
	}
	return writeFile(filepath.Join(n.dir, name), body)
}

// Remove removes a note, if it is there.
func (n Notes[T]) Remove(name string) error { return removeFile(filepath.Join(n.dir, name)) }

// Load returns every note by its name.
func (n Notes[T]) Load() (map[string]*T, error) {
	entries, err := os.ReadDir(n.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	all := map[string]*T{}
	for _, e := range entries {
		if filepath.Ext(e.Name()) == unfinished {
			continue
		}
		path, note := filepath.Join(n.dir, e.Name()), new(T)
		body, err := readFile(path)
		if errors.Is(err, fs.ErrNotExist) { // its agent has just removed it
			continue
		} else if err != nil {
			return nil, err
		}
		if err := json.Unmarshal(body, note); err != nil {
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
		all[e.Name()] = note
	}
	return all, nil
}

// EndingNotes is the kind of an agent's notes of the copies that it has yet to resume or discard.
const EndingNotes = "endings"

// EndingName names one of those.
func EndingName(id addr.ID, epoch uint32) string { return fmt.Sprintf("%x-%d", uint64(id), epoch) }

// AwaitsEnding reports whether an agent has such a note.
func (m *Machine) AwaitsEnding(agent addr.Locator, id addr.ID, epoch uint32) (bool, error) {
	_, err := os.Stat(filepath.Join(m.AgentDir(agent), EndingNotes, EndingName(id, epoch)))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// A Log is a file to which an agent appends for its next process. It exists only while it holds something.
type Log struct {
	path string
	file *os.File
}

// LogOf returns one of an agent's logs.
func LogOf(m *Machine, agent addr.Locator, name string) *Log {
	return &Log{path: filepath.Join(m.AgentDir(agent), name)}
}

// Write appends. After a failure it takes no more, so that the log has no gap.
func (l *Log) Write(p []byte) (n int, err error) {
	if l.file == nil {
		if l.file, err = os.OpenFile(l.path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600); err != nil {
			return 0, err
		}
	}
	if n, err = l.file.Write(p); err != nil {
		_ = l.file.Close() // it has failed already
	}
	return n, err
}

// Clear removes what Write has written.
func (l *Log) Clear() error {
	if l.file == nil {
		return nil
	}
	_ = l.file.Close() // its contents no longer matter
	l.file = nil
	return removeFile(l.path)
}

// Take returns what an earlier process wrote, if anything, and removes it.
func (l *Log) Take() ([]byte, error) {
	b, err := os.ReadFile(l.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return b, removeFile(l.path)
}
