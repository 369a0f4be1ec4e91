package records

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"perch.example/perch/addr"
)

// A Ledger keeps a file of records for each task that has any. It implements path.Ledger.
type Ledger struct {
	mu      sync.Mutex
	dir     string
	records map[addr.ID][]byte
}

func (l *Ledger) open(dir string) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dir, l.records = dir, map[addr.ID][]byte{}
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, e := range entries {
		if id, foreign := strconv.ParseUint(e.Name(), 16, 64); foreign == nil && err == nil {
			l.records[addr.ID(id)], err = os.ReadFile(l.path(addr.ID(id)))
		}
	}
	return err
}

func (l *Ledger) path(task addr.ID) string {
	return filepath.Join(l.dir, strconv.FormatUint(uint64(task), 16))
}

// write replaces a task's file whole, so that neither a kill nor a full directory leaves half a record.
func (l *Ledger) write(task addr.ID, records []byte) error {
	if err := os.MkdirAll(l.dir, 0o700); err != nil {
		return err
	}
	next := l.path(task) + unfinished
	if err := os.WriteFile(next, records, 0o600); err != nil {
		return errors.Join(err, os.RemoveAll(next))
	}
	return os.Rename(next, l.path(task))
}

// Append adds all of some records or none.
func (l *Ledger) Append(task addr.ID, records []byte) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	all := append(l.records[task], records...)
	if err := l.write(task, all); err != nil {
		return err
	}
	l.records[task] = all
	return nil
}

// Records returns a task's, which the caller must not change.
func (l *Ledger) Records(task addr.ID) []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.records[task]
}

// Drop forgets a task.
func (l *Ledger) Drop(task addr.ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, kept := l.records[task]; kept {
		delete(l.records, task)
		_ = os.Remove(l.path(task)) // what it says stays true
	}
}

func (l *Ledger) rewrite() (err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for task, records := range l.records {
		err = errors.Join(err, l.write(task, records))
	}
	return err
}

func (l *Ledger) erase() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	clear(l.records)
	return os.RemoveAll(l.dir)
}
