package supervisor

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
	"perch.example/perch/internal/base/unixmsg"
	"perch.example/perch/internal/move/priority"
	"perch.example/perch/mover"
)

// To start a mover, parse the kernel's types and load BPF costs more than a small container's whole move. So a mover that has
// finished with one container waits for the next. It serves one at a time: a freeze then has a process to itself, with a
// weight of its own, and a crash costs one move. This file has the agent's end, and moverprocess.go the mover's.
// See journal/resident-mover.md.

const (
	// idleTimeout spans the gaps between small containers in a drain. A host at rest has no mover.
	idleTimeout = 10 * time.Second
	// maxMoverAge bounds the age of what a mover remembers of its machine, such as the settings of a new network namespace.
	// An older one finishes its task, and gets no other.
	maxMoverAge = time.Minute
	// takeTimeout is how long a waiting mover has to take a task, before it is thought to hang. It needs a millisecond,
	// or a tenth of a second if it is still starting.
	takeTimeout = 5 * time.Second
)

// A pool starts movers, and keeps those that wait for a task.
type pool struct {
	// cgroup names the one in which movers run under systemd. Without it they have this process's cgroups and priority.
	cgroup string
	// complain takes each line that a mover prints.
	complain func(t mover.Task, line string)

	checks checkRoom

	mu   sync.Mutex
	idle []*moverProcess // the last is the warmest
}

// A moverProcess is one that this process has started.
type moverProcess struct {
	process *os.Process
	// line carries its tasks, and its word that it waits for the next. Once that is closed, it ends with its present task.
	line  *net.UnixConn
	began time.Time

	// These need the pool's mu.
	task       mover.Task
	complaints int // about that task
	idleSince  time.Time
}

// A purpose is why a task needs a mover.
type purpose int

const (
	toCheck purpose = iota
	toMove
	// toFinish is for a task that may be stopped, and waits to be resumed or ended.
	toFinish
)

// admit returns once the host has room for a task's mover. finished is for when that has ended or become idle.
func (p *pool) admit(ctx context.Context, why purpose, of kind) (finished func(), _ error) {
	if why != toCheck { // A move has reserved its room, and a stopped task must not wait.
		return func() {}, nil
	}
	return p.checks.admit(ctx, roomForMovers, func() bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		return of == containerKind && len(p.idle) > 0
	})
}

// assign gives a task to a mover that outlives this process. supervisor is a link to a program's, and otherwise unused.
func (p *pool) assign(ctx context.Context, why purpose, spec moverSpec, supervisor *link) (err error) {
	finished, err := p.admit(ctx, why, spec.Kind)
	if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			finished()
		}
	}()
	// The socket is made here, so it takes calls before the mover has begun.
	listener, err := listen(spec.Socket, "unixpacket")
	if err != nil {
		return err
	}
	defer func() { _ = listener.Close() }()
	var m *moverProcess
	if spec.Kind == containerKind {
		m, supervisor = p.takeIdle(), nil
	}
	if m == nil || m.reassign(spec, listener) != nil {
		if m, err = p.start(spec.Task, supervisor); err != nil {
			return err
		}
		if err := unixmsg.Send(m.line, moverStart{Kind: spec.Kind, IsExpendable: why != toFinish}); err != nil {
			return errors.Join(err, m.line.Close())
		}
		noteMover(spec.Socket, m.process.Pid)
		if err := unixmsg.Send(m.line, spec, listener); err != nil {
			return errors.Join(err, m.line.Close())
		}
	}
	p.follow(m, spec.Task, finished)
	return nil
}

// ensureIdle starts a mover for a container that is about to need one, unless one waits already. The container's step
// meets any failure again.
func (p *pool) ensureIdle(t mover.Task) {
	p.mu.Lock()
	hasIdle := len(p.idle) > 0
	p.mu.Unlock()
	if hasIdle {
		return
	}
	m, err := p.start(t, nil)
	if err != nil {
		return
	}
	if err := unixmsg.Send(m.line, moverStart{Kind: containerKind, IsExpendable: true, IsSpare: true}); err != nil {
		m.end()
		return
	}
	p.keep(m)
}

// end is for a mover that has no task, and may hang or have died already.
func (m *moverProcess) end() { _, _ = m.process.Kill(), m.line.Close() }

func (p *pool) takeIdle() *moverProcess {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.idle) == 0 {
		return nil
	}
	m := p.idle[len(p.idle)-1]
	p.idle = p.idle[:len(p.idle)-1]
	return m
}

// reassign gives a waiting mover a task, with a copy of the machine's mounts as they are now. If it fails, the mover has been
// killed, and has answered no call.
func (m *moverProcess) reassign(spec moverSpec, listener *os.File) (err error) {
	defer func() {
		if err != nil {
			m.end()
		}
	}()
	mounts, err := copyMounts()
	if err != nil {
		return err
	}
	defer func() { _ = mounts.Close() }()
	if err := m.line.SetDeadline(time.Now().Add(takeTimeout)); err != nil {
		return err
	}
	noteMover(spec.Socket, m.process.Pid)
	if err := unixmsg.Send(m.line, spec, listener, mounts); err != nil {
		return err
	}
	if _, err := unixmsg.Receive(m.line, &none{}); err != nil {
		return err
	}
	return m.line.SetDeadline(time.Time{})
}

// follow keeps a mover that has been given a task for the next, once it says that it has finished.
func (p *pool) follow(m *moverProcess, t mover.Task, finished func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	m.task, m.complaints = t.In(nil), 0
	go func() {
		defer finished()
		if _, err := unixmsg.Receive(m.line, &none{}); err != nil || time.Since(m.began) > maxMoverAge {
			_ = m.line.Close()
			return
		}
		p.keep(m)
	}()
}

func (p *pool) keep(m *moverProcess) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = append(p.idle, m)
	m.idleSince = time.Now()
	time.AfterFunc(idleTimeout, p.dismissIdle)
}

// dismissIdle ends the movers that have waited too long.
func (p *pool) dismissIdle() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = slices.DeleteFunc(p.idle, func(m *moverProcess) bool {
		due := time.Since(m.idleSince) >= idleTimeout
		if due {
			m.end()
		}
		return due
	})
}

// start starts a mover in the namespaces of a program's supervisor, or with mounts of its own if that is nil.
func (p *pool) start(t mover.Task, supervisor *link) (*moverProcess, error) {
	line, theirs, err := newLine()
	if err != nil {
		return nil, err
	}
	defer func() { _ = theirs.Close() }()
	complaints, stderr, err := os.Pipe()
	if err != nil {
		return nil, errors.Join(err, line.Close())
	}
	defer func() { _ = stderr.Close() }()
	m := &moverProcess{line: line, began: time.Now(), task: t.In(nil)}
	go p.passComplaints(m, complaints)
	cmd := exec.Command("/proc/self/exe", Command, moverCommand)
	cmd.Args[0], cmd.Dir, cmd.Stderr, cmd.ExtraFiles = "perch", "/", stderr, []*os.File{theirs}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := spare.Thread(func() error { return p.startOnThread(cmd, supervisor) }); err != nil {
		return nil, errors.Join(err, line.Close())
	}
	m.process = cmd.Process
	go func() {
		_ = cmd.Wait() // a step's caller hears of its end
		priority.Sweep()
	}()
	return m, nil
}

// startOnThread leaves the calling thread unfit for other work.
func (p *pool) startOnThread(cmd *exec.Cmd, supervisor *link) error {
	if p.cgroup != "" {
		done, err := makeOrdinary(cmd, p.cgroup)
		if err != nil {
			return err
		}
		defer done()
	}
	if supervisor == nil {
		cmd.SysProcAttr.Cloneflags = syscall.CLONE_NEWNS
	} else if err := supervisor.enter(); err != nil {
		return fmt.Errorf("enter the program's namespaces: %w", err)
	}
	return cmd.Start()
}

func newLine() (ours *net.UnixConn, theirs *os.File, err error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	theirs = os.NewFile(uintptr(pair[1]), "line")
	if ours, err = connAt(pair[0]); err != nil {
		return nil, nil, errors.Join(err, theirs.Close())
	}
	return ours, theirs, nil
}

// connAt takes over the descriptor of a connected Unix socket.
func connAt(fd int) (*net.UnixConn, error) {
	file := os.NewFile(uintptr(fd), "line")
	conn, err := net.FileConn(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	return conn.(*net.UnixConn), nil
}

func (p *pool) passComplaints(m *moverProcess, from *os.File) {
	defer func() { _ = from.Close() }()
	const most = 40 // which has the cause of a crash, and the stack that met it
	for lines := bufio.NewScanner(from); lines.Scan(); {
		p.mu.Lock()
		t, count := m.task, m.complaints
		m.complaints++
		p.mu.Unlock()
		if line := strings.TrimSpace(lines.Text()); count < most && line != "" {
			p.complain(t, line)
		}
	}
}
