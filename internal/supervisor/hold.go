package supervisor

import (
	"errors"
	"os"
	"time"
)

// This file has what the beginning and the end of a move mean to a supervisor.

// obstacle returns why the task must not leave now, if it must not. It needs mu.
func (s *supervisor) obstacle() error {
	if s.rootEnded {
		return errEnding
	}
	if !s.held && s.lent == 0 {
		s.deliverLocked()
	}
	return s.mail.obstacle()
}

// release ends a move after which the task runs here. It may be repeated.
func (s *supervisor) release() error {
	if err := s.startReloaded(); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.root() == 0 && s.Kind == programKind {
		return errors.New("no program has been restored")
	}
	if s.root() == 0 { // a container that stays with its own parent
		s.leave()
	}
	s.held = false
	s.mail.wake()
	return nil
}

// terminate gives a task that has been deleted or fenced time to save its work.
func (s *supervisor) terminate() {
	s.mu.Lock()
	running := !s.held && !isClosed(s.discarded) && s.root() != 0
	s.mu.Unlock()
	if !running {
		return
	}
	select {
	case s.stop <- struct{}{}:
	default:
	}
	select {
	case <-s.over:
	case <-time.After(2 * StopGrace): // even SIGKILL waits for some calls
	}
}

// leave ends the supervisor, and frees its sockets' names at once for the task's next one.
func (s *supervisor) leave() {
	s.discard.Do(func() {
		_, _ = os.RemoveAll(linkPath(s.Task)), os.RemoveAll(SocketPath(s.Task)) // or the next one replaces them
		close(s.discarded)
	})
}
