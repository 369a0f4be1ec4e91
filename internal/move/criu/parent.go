package criu

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
	"golang.org/x/term"

	"perch.example/perch/internal/linux/hidden"
	"perch.example/perch/internal/runtime/runc"
)

// A Parent is the process whose children a program, or a container without an engine, must be. It outlives every mover,
// and has the task's limits, input and output. So it starts whatever creates the task's processes, and does no other
// part of a move.
type Parent interface {
	// Parentage returns what the parent has given its task so far.
	Parentage() (Parentage, error)
	// StartRestorer starts a CRIU that will restore a program. The program's new pipes come before cmd.ExtraFiles, and
	// the input gets inputMode unless that is zero.
	StartRestorer(cmd *exec.Cmd, inputMode uint32) (pid int, err error)
	// RunRuntime runs runc to its end, with the pipes that all the task's containers share.
	RunRuntime(cmd *exec.Cmd, r RuntimeCall) error
	// SetRoot names the parent's child whose end is the task's. Zero says that there is none for now.
	SetRoot(pid int) error
}

// A RuntimeCall says what a run of runc is for. It passes between releases, as Parentage does.
type RuntimeCall struct {
	// ID is the container's. Once runc has made that, the id is added to the file Note, even if the mover has died.
	ID, Note string
	// Network names the namespace in which a restore runs.
	Network string
	// Clocks are the offsets of a time namespace for the container, if it is to have one.
	Clocks string
}

// Parentage passes between releases, so a field may be added to it, but none may change.
type Parentage struct {
	// PID is the parent's own id, and Root is that of its child, or zero.
	PID, Root int
	// Keyring is the session keyring that a program was given.
	Keyring int
	// Pipes has CRIU's names for a program's input, output and errors.
	Pipes [3]string
	// InputMode is set only if the input is a named pipe.
	InputMode uint32
	// TypedInput says that the input comes from a terminal.
	TypedInput bool
}

// A LocalParent makes the calling process a task's [Parent]. The caller collects the children.
type LocalParent struct {
	stdio Stdio

	mu     sync.Mutex
	given  Parentage
	shared *[3]*os.File // the pipes of containers that are being started
}

// NewLocalParent returns a parent that has no child yet.
func NewLocalParent(stdio Stdio) *LocalParent {
	return &LocalParent{stdio: stdio, given: Parentage{PID: os.Getpid()}}
}

// Parentage implements Parent.
func (p *LocalParent) Parentage() (Parentage, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.given, nil
}

// Root returns the child whose end is the task's, or zero.
func (p *LocalParent) Root() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.given.Root
}

// SetRoot implements Parent.
func (p *LocalParent) SetRoot(pid int) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.given.Root = pid
	return nil
}

// Start runs a command as the program, in a session of its own. The caller has locked its thread.
func (p *LocalParent) Start(cmd *exec.Cmd) error { return p.start(cmd, false) }

// StartHeld is Start, but leaves the program stopped before its first instruction, until it gets SIGCONT.
func (p *LocalParent) StartHeld(cmd *exec.Cmd) error {
	if err := p.start(cmd, true); err != nil {
		return err
	}
	// A traced process stops at its exec. The signal then keeps it stopped once it is let go.
	root := p.Root()
	if err := unix.Waitid(unix.P_PID, root, nil, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil); err != nil {
		return fmt.Errorf("hold the new process: %w", err)
	}
	if err := unix.Kill(root, unix.SIGSTOP); err != nil {
		return fmt.Errorf("hold the new process: %w", err)
	}
	return os.NewSyscallError("ptrace", unix.PtraceDetach(root))
}

func (p *LocalParent) start(cmd *exec.Cmd, traced bool) error {
	pipes, err := p.equip()
	if err != nil {
		return err
	}
	defer closeAll(pipes)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = pipes[0], pipes[1], pipes[2]
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Ptrace: traced}
	// Programs that share a machine's files name them after their ids, so each namespace begins at another.
	limit, err := readNumber(maxPID)
	if err != nil {
		return err
	}
	if err := setLastPID(reservedPIDs + rand.N(limit-reservedPIDs)); err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	if err := p.SetRoot(cmd.Process.Pid); err != nil {
		return err
	}
	return cmd.Process.Release()
}

// equip gives the calling thread a keyring for a program, and returns new pipes for it, which the caller closes.
func (p *LocalParent) equip() (pipes [3]*os.File, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.given.Keyring, err = joinKeyring(); err != nil {
		return pipes, err
	}
	if pipes, err = p.stdio.Pipes(); err != nil {
		return pipes, err
	}
	for i, pipe := range pipes {
		if p.given.Pipes[i], err = nameOf("/proc/self/fd/" + strconv.Itoa(int(pipe.Fd()))); err != nil {
			return pipes, err
		}
	}
	var input unix.Stat_t
	if strings.HasPrefix(p.given.Pipes[0], namedPipe) {
		err = os.NewSyscallError("fstat", unix.Fstat(int(pipes[0].Fd()), &input))
	}
	p.given.InputMode, p.given.TypedInput = input.Mode, term.IsTerminal(unix.Stdin)
	return pipes, err
}

// StartRestorer implements Parent. The thread that starts CRIU becomes the program's parent.
func (p *LocalParent) StartRestorer(cmd *exec.Cmd, inputMode uint32) (pid int, err error) {
	err = onLastingThread(func() error {
		pipes, err := p.equip()
		if err != nil {
			return err
		}
		defer closeAll(pipes)
		if inputMode != 0 {
			if err := unix.Fchmod(int(pipes[0].Fd()), inputMode&^unix.S_IFMT); err != nil {
				return os.NewSyscallError("fchmod", err)
			}
		}
		cmd.ExtraFiles = append(pipes[:], cmd.ExtraFiles...)
		cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		if err := cmd.Start(); err != nil {
			return err
		}
		pid = cmd.Process.Pid
		return cmd.Process.Release()
	})
	return pid, err
}

// RunRuntime implements Parent. The caller must collect no child until it returns.
func (p *LocalParent) RunRuntime(cmd *exec.Cmd, r RuntimeCall) error {
	pipes, err := p.sharedPipes()
	if err != nil {
		return err
	}
	cmd.Stdin, cmd.Stdout, cmd.Stderr = pipes[0], pipes[1], pipes[2]
	if r.Network == "" {
		err = runc.Default.WithClocks(r.ID, r.Clocks, cmd.Run)
	} else {
		err = runc.Restoring(r.Network, cmd.Run)
	}
	if err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return noteChild(r.Note, r.ID)
}

// noteChild adds an id to the file that lists a parent's containers, unless it is there.
func noteChild(note, id string) error {
	text, err := os.ReadFile(note)
	if err != nil && !gone(err) {
		return err
	}
	if slices.Contains(strings.Fields(string(text)), id) {
		return nil
	}
	return replaceFile(note, fmt.Appendln(text, " "+id))
}

func (p *LocalParent) sharedPipes() ([3]*os.File, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.shared == nil {
		pipes, err := p.stdio.Pipes()
		if err != nil {
			return pipes, err
		}
		p.shared = &pipes
	}
	return *p.shared, nil
}

// ClosePipes closes the parent's copies of those that RunRuntime has passed on, so that they end with the containers.
func (p *LocalParent) ClosePipes() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.shared != nil {
		closeAll(*p.shared)
	}
	p.shared = nil
}

// A process can ask for a signal at the end of the thread that is its parent, and CRIU restores that wish.

// onLastingThread runs f on a thread that ends only with this process.
func onLastingThread(f func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		result <- f()
		select {}
	}()
	return <-result
}

// checkOutlivesParent fails if a container's first process has asked for that signal. Once restored, its parent is CRIU,
// which exits at once.
func checkOutlivesParent(tree Tree) error {
	return eachHidden(tree, func(t, first hidden.Thread, process status) error {
		if process.ownID == first.OwnID && t.OrphanSignal != 0 {
			return errors.New("the container's first process has asked for a signal at its parent's death, which a move would send")
		}
		return nil
	})
}
