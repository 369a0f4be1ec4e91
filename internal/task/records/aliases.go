package records

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"perch.example/perch/addr"
)

// Aliases is the path of an ipv4.Record, which lasts as long as its task's attachment.
type Aliases string

// Aliases returns a task's. It exists only if the task has used IPv4.
func (m *Machine) Aliases(id addr.ID) Aliases {
	return Aliases(m.path("aliases", filepath.Base(m.recordPath(id))))
}

func (a Aliases) Read() ([]byte, error) {
	entries, err := os.ReadFile(string(a))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return entries, err
}

// WriteAt implements io.WriterAt.
func (a Aliases) WriteAt(entries []byte, at int64) (int, error) {
	if err := os.MkdirAll(filepath.Dir(string(a)), 0o700); err != nil {
		return 0, err
	}
	f, err := os.OpenFile(string(a), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return 0, err
	}
	n, err := f.WriteAt(entries, at)
	return n, errors.Join(err, f.Close())
}
