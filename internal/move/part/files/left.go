package files

import (
	"os"
	"path/filepath"
	"strconv"

	"perch.example/perch/addr"
)

// LedgerOf returns a task's ledger on the machine with that directory.
func LedgerOf(machine string, task addr.ID) (Ledger, error) {
	dir, err := os.Readlink(LedgersLink(machine))
	if err != nil {
		return "", err
	}
	return Ledger(filepath.Join(dir, strconv.FormatUint(uint64(task), 16))), nil
}

// Left is what a departing task's last round has copied of the machine's own files. Those are stale once the move commits.
// Files that the target shares are not among them.
type Left struct{ files map[string]likeness }

// Left reads the record of the last round.
func (l Ledger) Left() (Left, error) {
	r, err := l.read()
	return Left{r.left}, err
}

// Has reports whether a path without symbolic links was copied.
func (l Left) Has(path string) bool {
	_, has := l.files[path]
	return has
}

// IsAsSent reports whether a path still has the file that was copied, with the same size, mode and time.
func (l Left) IsAsSent(path string) bool {
	sent, has := l.files[path]
	now, err := lstat(path)
	return has && err == nil && stampOf(now) == sent.stamp
}
