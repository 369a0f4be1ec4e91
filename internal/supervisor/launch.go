// Package supervisor has the two processes that Perch runs beside a task. Both are copies of this binary, and outlive the agent.
//
// A supervisor is the parent of a program, or of a container that has no engine, for as long as that runs on the machine.
// It has the task's limits, and the release that started it. So it does little: it collects processes, passes on signals,
// input and output, records which files a program uses, and reports a death that nobody else would see.
//
// A mover checks or moves one task, and then ends. The agent starts it, so it has the agent's release and limits, and a
// step is finished whatever happens to the agent. If it dies, the next one undoes or finishes the move from its notes.
//
//	agent: Mover, dispatcher  -- steps -->  mover: steps, criu.Pipeline  -- link -->  supervisor: service
package supervisor

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"perch.example/perch/mover"
)

// Command is the hidden subcommand that runs Main. Its one argument is a spec.
const Command = "supervise"

const (
	// listenerFD is the descriptor at which a mover takes the steps of moves, and at which the supervisor of a task that
	// can move is watched.
	listenerFD = 3
	// linkFD is the one at which such a supervisor serves links.
	linkFD = 4
)

// failed is the exit code of a supervisor that has met an error of its own.
const failed = 1

// A kind says what is supervised.
type kind string

const (
	fixedKind     kind = "fixed"     // a program that no checkpoint of ours can move
	programKind   kind = "program"   // one that CRIU can move
	containerKind kind = "container" // one of runc's
)

type spec struct {
	Kind kind       `json:"kind"`
	Task mover.Task `json:"task"`
	Confinement
	Stopping Stopping `json:"stopping,omitzero"`
	// MaxPID bounds the machine's process ids, for a fixed program.
	MaxPID int `json:"maxPID,omitempty"`
	// Stdin passes a terminal or a socket on to a program that can move.
	Stdin bool `json:"stdin,omitempty"`
	// Log is the path of its output, if that is a file of the agent's.
	Log string `json:"log,omitempty"`
	// Lifeline is the descriptor that carries signals from `perch run`, one byte each, and ends with it.
	Lifeline int `json:"lifeline,omitempty"`
	// Arriving says that the supervisor waits for a restore.
	Arriving bool `json:"arriving,omitempty"`
	// Args are the program that `perch run` starts.
	Args []string `json:"-"`
}

// privileged follows the kind in the first line of such a program's preface.
const privileged = " privileged"

// deviceMark comes after that, before the name of a device that does not have the usual one. No such name has a colon.
const deviceMark = ":"

// command returns the command that starts a supervisor. Its ExtraFiles are the caller's to close.
func (s spec) command() (*exec.Cmd, error) {
	text, err := json.Marshal(s)
	if err != nil {
		return nil, err
	}
	cmd := exec.Command("/proc/self/exe", append([]string{Command, string(text)}, s.Args...)...)
	cmd.Args[0], cmd.SysProcAttr = "perch", new(syscall.SysProcAttr)
	cmd.SysProcAttr.Cloneflags = syscall.CLONE_NEWNS
	if s.Kind == fixedKind {
		cmd.SysProcAttr.Cloneflags |= syscall.CLONE_NEWPID
		return cmd, nil
	}
	if s.Kind == programKind {
		cmd.SysProcAttr.Cloneflags |= syscall.CLONE_NEWPID | syscall.CLONE_NEWIPC | syscall.CLONE_NEWUTS
	}
	// The sockets are made here, so they take calls before the supervisor has begun.
	link, err := listen(linkPath(s.Task), "unix")
	if err != nil {
		return nil, fmt.Errorf("listen for task %v's mover: %w", s.Task.ID, err)
	}
	steps, err := listen(SocketPath(s.Task), "unixpacket")
	if err != nil {
		return nil, errors.Join(fmt.Errorf("listen for task %v's moves: %w", s.Task.ID, err), link.Close(), os.Remove(linkPath(s.Task)))
	}
	cmd.ExtraFiles = []*os.File{steps, link}
	return cmd, nil
}

// inherited returns copies of the descriptors that this process was given, from 3 up to the first gap. ExtraFiles
// would displace those. Any beyond the gap reach a child by themselves.
func inherited() (files []*os.File, err error) {
	for fd := uintptr(3); ; fd++ {
		if flags, err := unix.FcntlInt(fd, unix.F_GETFD, 0); errors.Is(err, unix.EBADF) || flags&unix.FD_CLOEXEC != 0 {
			return files, nil
		}
		twin, err := unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0)
		if err != nil {
			return nil, fmt.Errorf("pass descriptor %d on: %w", fd, err)
		}
		files = append(files, os.NewFile(uintptr(twin), "inherited"))
	}
}

func start(cmd *exec.Cmd) error {
	err := cmd.Start()
	for _, f := range cmd.ExtraFiles {
		_ = f.Close()
	}
	return err
}

// A Process is a supervisor that lasts no longer than this process.
type Process struct {
	process  *os.Process
	kind     kind
	lifeline *os.File
	ended    chan struct{}
	code     int // set, with err, before ended is closed
	err      error
}

// Start runs a program as a task, in the calling thread's network namespace. The program can move if one of the
// machine's agents has the CRIU mover. It then gets a terminal or a socket as input only with readAhead.
func Start(t mover.Task, c Confinement, stopping Stopping, args []string, readAhead bool, stdin io.Reader, stdout, stderr io.Writer) (*Process, error) {
	s := spec{Kind: programKind, Task: t, Confinement: c, Stopping: stopping, Stdin: readAhead, Args: args, Lifeline: linkFD + 1}
	var given []*os.File
	if _, err := os.Stat(socketDir(t.Dir)); errors.Is(err, fs.ErrNotExist) {
		if given, err = inherited(); err != nil {
			return nil, err
		}
		if s.MaxPID, err = readMaxPID(); err != nil {
			return nil, err
		}
		s.Kind, s.Lifeline = fixedKind, 3+len(given)
	} else if err != nil {
		return nil, err
	}
	cmd, err := s.command()
	if err != nil {
		return nil, err
	}
	p := &Process{kind: s.Kind, ended: make(chan struct{})}
	var theirs *os.File
	if theirs, p.lifeline, err = os.Pipe(); err != nil {
		return nil, err
	}
	cmd.ExtraFiles = slices.Concat(cmd.ExtraFiles, given, []*os.File{theirs})
	cmd.Env = slices.Concat(os.Environ(), c.User.Environment(), []string{"PERCH_ADDRESS=" + t.ID.String()})
	cmd.Stdin, cmd.Stdout, cmd.Stderr = stdin, stdout, stderr
	if err := start(cmd); err != nil {
		return nil, errors.Join(err, p.lifeline.Close())
	}
	p.process = cmd.Process
	go func() {
		defer close(p.ended)
		if err := cmd.Wait(); cmd.ProcessState == nil {
			p.err = err
		} else {
			p.code = exitCode(cmd.ProcessState.Sys().(syscall.WaitStatus))
		}
		_ = p.lifeline.Close()
	}()
	return p, nil
}

// Signal passes a signal to the program, unless that has ended.
func (p *Process) Signal(sig syscall.Signal) { _, _ = p.lifeline.Write([]byte{byte(sig)}) }

// Abandon kills the supervisor, and so gives up on any output that it has yet to pass on.
func (p *Process) Abandon() { _ = p.process.Kill() }

// Ended is closed once the program has ended.
func (p *Process) Ended() <-chan struct{} { return p.ended }

// Result waits for the program's exit code, which for a signal is 128 and its number.
func (p *Process) Result() (code int, err error) {
	<-p.ended
	return p.code, p.err
}

// LeftCleanly reports, of a program that has moved and whose supervisor has ended, whether all its output was passed on.
func (p *Process) LeftCleanly() bool { return p.kind == fixedKind || p.code != failed }

func exitCode(status syscall.WaitStatus) int {
	if status.Signaled() {
		return 128 + int(status.Signal())
	}
	return status.ExitStatus()
}
