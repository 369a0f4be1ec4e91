// Package supervisor gives a task's processes a parent of their own: a copy of this binary, which outlives the agent.
// It passes signals on, ends the processes if `perch run` is killed, and reports a death that nobody else would see.
// For a task that can move it also runs CRIU, so a step of a move is finished whatever happens to the agent.
package supervisor

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"perch.example/perch/mover"
)

// Command is the hidden subcommand that runs Main. Its one argument is a spec.
const Command = "supervise"

// listenerFD is the descriptor at which the supervisor of a task that can move takes the steps of moves.
const listenerFD = 3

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
	// Args are the program to start. Without them or a container, the supervisor waits for a restore.
	Args []string `json:"-"`
}

// privileged follows the kind in the first line of such a program's preface.
const privileged = " privileged"

// deviceMark comes after that, before the name of a device that does not have the usual one. No such name has a colon.
const deviceMark = ":"

// socketDir is in a machine's directory. It exists once an agent has the CRIU mover.
func socketDir(dir string) string { return filepath.Join(dir, "criu") }

// SocketPath returns where the supervisor of a copy takes steps. A socket's path is short, so it has only the end of the
// token. A supervisor that release 0.4 started goes by its task's address.
func SocketPath(t mover.Task) string {
	const length = 8
	path := filepath.Join(socketDir(t.Dir), t.Token[max(0, len(t.Token)-length):])
	if t.Token == "" || (!exists(path) && goesByAddress(t)) {
		return addressPath(t)
	}
	return path
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// containerNote is the file that has the id of a container that was restored here.
func containerNote(t mover.Task) string { return SocketPath(t) + ".container" }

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
		cmd.SysProcAttr.Cloneflags |= syscall.CLONE_NEWPID | syscall.CLONE_NEWIPC
	}
	// The socket is made here, so it takes calls before the supervisor has begun.
	listener, err := mover.Listen(SocketPath(s.Task))
	if err != nil {
		return nil, fmt.Errorf("listen for task %v's moves: %w", s.Task.ID, err)
	}
	listener.SetUnlinkOnClose(false)
	defer func() { _ = listener.Close() }()
	if err := os.Chmod(SocketPath(s.Task), after05|0o600); err != nil {
		return nil, err
	}
	file, err := listener.File()
	cmd.ExtraFiles = []*os.File{file}
	return cmd, err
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
	s := spec{Kind: programKind, Task: t, Confinement: c, Stopping: stopping, Stdin: readAhead, Args: args, Lifeline: listenerFD + 1}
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
