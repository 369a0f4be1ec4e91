package supervisor

import (
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// This file has the supervisor's part in a program's cold move: it stops the program, and starts it afresh from its recipe.
// None of that depends on the mover, whose death could otherwise leave a program half stopped.
//
// Both machines load the new process and leave it stopped before its first instruction, as a checkpoint and a restore
// leave theirs. So a target that cannot start it refuses the move.

// A reload is a program's fresh process, between its loading and its release.
type reload struct {
	// aborted says that this supervisor has stopped the program, so a release means that the move has aborted.
	aborted bool
	// failure is why the source then has no process to release.
	failure error
}

// load needs reloading, and children that are lent.
func (s *supervisor) load() error {
	s.mu.Lock()
	recipe := s.recipe
	s.mu.Unlock()
	if recipe == nil {
		return errors.New("the source did not say how the program was started")
	}
	confinement := s.Confinement
	confinement.User = recipe.User
	if err := confinement.start(func() error { return recipe.load(s.parent) }); err != nil {
		return fmt.Errorf("start the program afresh: %w", err)
	}
	s.reload = &reload{}
	return nil
}

// stopCold runs to its end even if the move is cancelled, since a signal cannot be taken back.
func (s *supervisor) stopCold() error {
	s.reloading.Lock()
	defer s.reloading.Unlock()
	defer s.lendChildren()()
	s.mu.Lock()
	root, ended, how := s.root(), s.rootEnded, s.recipe.Stopping
	s.mu.Unlock()
	if ended || hasEnded(root) {
		return errEnding // its work is done, and must not be done again
	}
	s.stopAll(root, how)
	if err := s.parent.SetRoot(0); err != nil {
		return err
	}
	failure := s.load()
	s.reload = &reload{aborted: true, failure: failure}
	return nil
}

// stopAll returns once all the program's processes have ended. Those that the first leaves behind get its signal too, as the
// server behind a wrapper script must.
func (s *supervisor) stopAll(root int, how Stopping) {
	const poll = 5 * time.Millisecond
	_ = unix.Kill(root, how.Signal) // it has not been collected
	s.signalTask(unix.SIGCONT)
	for overdue := time.Now().Add(how.Timeout); s.hasChildren(); {
		if time.Now().After(overdue) {
			s.signalTask(unix.SIGKILL)
		}
		switch pid, _ := unix.Wait4(-1, nil, unix.WNOHANG, nil); {
		case pid == root:
			s.signalTask(how.Signal)
		case pid <= 0:
			time.Sleep(poll)
		}
	}
}

// startReloaded lets a fresh process run, if there is one. It waits for a stop that is under way.
func (s *supervisor) startReloaded() error {
	s.reloading.Lock()
	defer s.reloading.Unlock()
	r := s.reload
	if r == nil {
		return nil
	}
	if r.failure != nil {
		return r.failure
	}
	if r.aborted && !isClosed(s.mail.ended) {
		fmt.Fprintln(os.Stderr, "perch: the cold move was aborted, so the program starts afresh here")
		if err := destroyConnections(); err != nil {
			fmt.Fprintln(os.Stderr, "perch: its closed connections may still hold their ports:", err)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.rootEnded {
		return errEnding
	}
	if r.aborted && isClosed(s.mail.ended) {
		_ = unix.Kill(s.root(), unix.SIGTERM) // which ends it before it has done anything
	}
	s.reload = nil
	return os.NewSyscallError("kill", unix.Kill(s.root(), unix.SIGCONT))
}
