package supervisor

import (
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/task/records"
	"perch.example/perch/mover"
)

// Forwarded are the signals that reach a program through `perch run` as they are.
var Forwarded = []os.Signal{unix.SIGHUP, unix.SIGQUIT, unix.SIGUSR1, unix.SIGUSR2, unix.SIGALRM, unix.SIGWINCH}

// Notify catches the Forwarded signals. One that is ignored, as under nohup, stays so for the program to inherit.
func Notify(signals chan<- os.Signal) {
	for _, sig := range Forwarded {
		if !signal.Ignored(sig) {
			signal.Notify(signals, sig)
		}
	}
}

// A mailbox keeps the signals that the program has yet to get. A copy that a move has stopped may never run again, so
// they wait here until it does, and a move that would leave one behind is aborted.
type mailbox struct {
	posted chan struct{} // has room for one
	ended  chan struct{} // closed once the program has been told to end

	mu      sync.Mutex
	waiting []syscall.Signal
}

func newMailbox() *mailbox {
	return &mailbox{posted: make(chan struct{}, 1), ended: make(chan struct{})}
}

func (m *mailbox) post(sig syscall.Signal) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.add(sig)
}

func (m *mailbox) add(sig syscall.Signal) {
	if !slices.Contains(m.waiting, sig) { // as the kernel merges them
		m.waiting = append(m.waiting, sig)
	}
	m.wake()
}

func (m *mailbox) wake() {
	select {
	case m.posted <- struct{}{}:
	default:
	}
}

// end posts SIGTERM or SIGKILL. SIGTERM goes only once, since many programs take a second as an order to skip their saving.
func (m *mailbox) end(sig syscall.Signal) {
	m.mu.Lock()
	defer m.mu.Unlock()
	first := !isClosed(m.ended)
	if first {
		close(m.ended)
	}
	if first || sig == unix.SIGKILL {
		m.add(sig)
	}
}

// take returns the signals that are due. Only SIGKILL is, for a copy that is held.
func (m *mailbox) take(held bool) (due []syscall.Signal) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !held || slices.Contains(m.waiting, unix.SIGKILL) {
		due, m.waiting = m.waiting, nil
	}
	return due
}

// obstacle returns why the program must not leave now, if it must not.
func (m *mailbox) obstacle() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if isClosed(m.ended) {
		return errEnding
	}
	for _, sig := range m.waiting {
		if sig != unix.SIGWINCH { // the terminal stays behind
			return fmt.Errorf("the program was sent %s as it was leaving", unix.SignalName(sig))
		}
	}
	return nil
}

// listenForSignals takes them from `perch run` if that is the parent, since a terminal sends its own to both.
// The channel closes when that parent has gone.
func (s *supervisor) listenForSignals() <-chan struct{} {
	caught := make(chan os.Signal, 16)
	Notify(caught)
	signal.Notify(caught, unix.SIGINT, unix.SIGTERM)
	if len(s.Args) == 0 {
		go func() {
			for sig := range caught {
				s.mail.post(sig.(syscall.Signal))
			}
		}()
		return nil
	}
	unix.CloseOnExec(s.Lifeline)
	_ = unix.SetNonblock(s.Lifeline, true) // or a thread waits for it
	abandoned, lifeline := make(chan struct{}), os.NewFile(uintptr(s.Lifeline), "lifeline")
	go func() {
		for b := make([]byte, 1); ; {
			if _, err := io.ReadFull(lifeline, b); err != nil {
				break
			} else if sig := syscall.Signal(b[0]); sig == unix.SIGKILL {
				s.kill()
			} else if sig == unix.SIGTERM {
				s.mail.end(sig)
			} else {
				s.mail.post(sig)
			}
		}
		close(abandoned) // first, so that it is known by the program's end
		s.kill()
	}()
	return abandoned
}

// kill waits for no step of a move, since one may hang.
func (s *supervisor) kill() {
	s.mail.end(unix.SIGKILL)
	killAll()
}

// deliver passes on the signals that are due.
func (s *supervisor) deliver() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lent == 0 {
		s.deliverLocked()
	}
}

func (s *supervisor) deliverLocked() {
	for _, sig := range s.mail.take(s.held) {
		s.orphans.kill = s.orphans.kill || sig == unix.SIGKILL
		s.orphans.stop = s.orphans.stop || sig == unix.SIGTERM
		if root := s.root(); root != 0 && !s.rootEnded { // it has not been collected, so its id is not another's yet
			_ = unix.Kill(root, sig)
		}
	}
}

// keepHere aborts a move that holds the task, if it would leave a signal behind.
func (s *supervisor) keepHere() {
	s.mu.Lock()
	held := s.held
	s.mu.Unlock()
	if !held || s.mail.obstacle() == nil {
		return
	}
	keepHere(s.Task)
}

// keepHere asks a frozen task's agent to abort its move, which it does unless it has released the task.
func keepHere(t mover.Task) {
	machine, err := records.Open(t.Dir)
	if err == nil {
		err = machine.Keep(t.ID)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "perch: cannot keep the task here for a signal:", err)
	}
}

// reportMissed names the signals that came once the program had been released to another machine. `perch run` reports its own stop.
func (s *supervisor) reportMissed() {
	for _, sig := range s.mail.take(false) {
		if sig != unix.SIGWINCH && sig != unix.SIGTERM && sig != unix.SIGKILL {
			fmt.Fprintf(os.Stderr, "perch: the program did not get %s, which came after it had left\n", unix.SignalName(sig))
		}
	}
}
