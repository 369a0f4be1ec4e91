package supervisor

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"perch.example/perch/internal/move/criu"
	"perch.example/perch/internal/move/part/files"
	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/mover"
)

func ghostNotes(ledgers string) string { return ledgers + "-ghosts" }

// recordFiles is for a program that can move. It must run while /proc is still the machine's.
func (s *supervisor) recordFiles() (err error) {
	if s.Kind != programKind {
		return nil
	}
	if s.recorder, err = files.Record(s.Task.Dir, s.Task.ID.String()); err != nil {
		return fmt.Errorf("record which files the program uses: %w", err)
	}
	s.recorder.Declare(s.Volumes)
	if ledger, err := ledgerOf(s.Task); err == nil { // or nothing can arrive
		return ledger.CheckUnclaimed(s.Volumes)
	}
	return nil
}

func ledgerOf(t mover.Task) (files.Ledger, error) {
	ledger, err := files.LedgerOf(t.Dir, t.ID)
	if err != nil {
		return "", fmt.Errorf("the agent is too old to carry the task's files: %w", err)
	}
	return ledger, nil
}

// KeepLedgers has the machine whose directory is dir keep its records of tasks' files in dataDir. It clears up after the
// arrivals that a crash has cut short.
func (m *Mover) KeepLedgers(dir, dataDir string) error {
	m.dataDir = dataDir
	// Machines that share a disk may share dataDir too.
	ledgers, err := filepath.Abs(filepath.Join(dataDir, fmt.Sprintf("files-%08x", crc32.ChecksumIEEE([]byte(dir)))))
	if err != nil {
		return err
	}
	if err := errors.Join(criu.SweepGhosts(ghostNotes(ledgers)), files.Sweep(ledgers), files.Forget(ledgers)); err != nil {
		m.logger.Error("cannot clear up the files of earlier moves", "err", err)
	}
	if err := transit.Agents.Add(dir); err != nil {
		m.logger.Error("cannot tell perch-runc where files arrive", "err", err)
	}
	fresh := fmt.Sprint(files.LedgersLink(dir), ".", os.Getpid())
	if err := os.RemoveAll(fresh); err != nil {
		return err
	}
	if err := os.Symlink(ledgers, fresh); err != nil {
		return err
	}
	return os.Rename(fresh, files.LedgersLink(dir))
}

// SayMoved tells that a task has left. The file that takes errors may be one that it left behind, and may want back.
func SayMoved(t mover.Task, stderr io.Writer) {
	say := func() int {
		n, _ := fmt.Fprintf(stderr, "perch: task %v has moved to another machine\n", t.ID)
		return n
	}
	if ledger, err := ledgerOf(t); err != nil { // so it has left nothing
		say()
	} else if err := ledger.Append(syscall.Stderr, say); err != nil {
		fmt.Fprintln(stderr, "perch: its move back may be refused:", err)
	}
}

// recoverFiles ends an arrival whose mover has died.
func (m *Mover) recoverFiles(t mover.Task) {
	if ledger, err := ledgerOf(t); err == nil { // or nothing has arrived
		if err := criu.SweepGhosts(ghostNotes(filepath.Dir(string(ledger)))); err != nil {
			m.logger.Error("cannot clear up after a restore", "task", t.ID, "err", err)
		}
		if err = ledger.Recover(t.Fate == mover.Abandoned); err == nil && t.Fate == mover.Deleted {
			err = ledger.Drop()
		}
		if err != nil {
			m.logger.Error("cannot clear up the files of a move", "task", t.ID, "err", err)
		}
	}
}
