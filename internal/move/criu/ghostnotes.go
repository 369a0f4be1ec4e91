package criu

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// ghostNames are a ghost's paths on the machine. They are noted before a restore, whose supervisor may die.
type ghostNames struct {
	Made, Linked []byte
	// Marked takes their place for a standby, which makes a deleted file under its old name alone, and with the sticky bit.
	Marked []byte `json:",omitempty"`
}

func removeGhosts(all []ghostNames) (err error) {
	for _, g := range all {
		var file unix.Stat_t
		if unix.Lstat(string(g.Marked), &file) == nil && file.Mode&(unix.S_IFMT|unix.S_ISVTX) == unix.S_IFREG|unix.S_ISVTX && file.Size == 0 {
			err = errors.Join(err, os.Remove(string(g.Marked)))
		}
		for _, name := range []string{string(g.Linked), string(g.Linked) + ".cr_link", string(g.Made)} {
			if sameFile(name, string(g.Made)) { // or CRIU has removed it
				err = errors.Join(err, os.Remove(name))
			}
		}
	}
	return err
}

// noteGhosts keeps a locked note in a directory, until forget is called. That must follow even a failure.
// Only a note that is synced outlasts a power cut.
func noteGhosts(dir string, all []ghostNames, synced bool) (forget func(), _ error) {
	if dir == "" || all == nil {
		return func() {}, nil
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return func() {}, err
	}
	note, err := os.CreateTemp(dir, "")
	if err != nil {
		return func() {}, err
	}
	forget = func() { _, _ = os.Remove(note.Name()), note.Close() } // or a sweep does
	if err := unix.Flock(int(note.Fd()), unix.LOCK_EX); err != nil {
		return forget, err
	}
	if err := json.NewEncoder(note).Encode(all); err != nil || !synced {
		return forget, err
	}
	return forget, note.Sync()
}

// notePassingNames is a tree's [standby.TargetOptions.NoteNames]. A sync would take longer than all the rest of the freeze.
func notePassingNames(dir string, tree Tree, paths []string) (func(failed bool), error) {
	var all []ghostNames
	for _, path := range paths {
		if onMachine := tree.socketPath(socketFile{Path: path, Resolved: path}); onMachine != "" {
			all = append(all, ghostNames{Marked: []byte(onMachine)})
		}
	}
	forget, err := noteGhosts(dir, all, false)
	if err != nil {
		forget()
		return nil, err
	}
	return func(failed bool) {
		if failed {
			_ = removeGhosts(all) // The move reports the first failure.
		}
		forget()
	}, nil
}

// SweepGhosts removes the files that restores had made when their supervisors died. It takes their [Pipeline.GhostNotes].
func SweepGhosts(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		if failure := sweepNote(filepath.Join(dir, e.Name())); !gone(failure) {
			err = errors.Join(err, failure)
		}
	}
	if gone(err) {
		return nil
	}
	return err
}

func sweepNote(path string) error {
	note, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = note.Close() }()
	if info, err := note.Stat(); err != nil || info.Size() == 0 { // it may be about to be locked
		return err
	} else if err := unix.Flock(int(note.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		return nil
	} else if err != nil {
		return os.NewSyscallError("flock", err)
	}
	var all []ghostNames
	_ = json.NewDecoder(note).Decode(&all) // or it was cut short, and nothing was made
	if err := removeGhosts(all); err != nil {
		return err
	}
	return os.Remove(path)
}
