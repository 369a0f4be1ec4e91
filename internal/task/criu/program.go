package criu

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"

	gocriu "github.com/checkpoint-restore/go-criu/v8"
	"github.com/checkpoint-restore/go-criu/v8/rpc"
	"golang.org/x/sys/unix"
	"golang.org/x/term"

	"perch.example/perch/mover"
)

const (
	// lastPID belongs to the caller's PID namespace.
	lastPID = "/proc/sys/kernel/ns_last_pid"
	// maxPID does too, since Linux 6.14.
	maxPID = "/proc/sys/kernel/pid_max"
	// reservedPIDs are left to the supervisor's threads and to CRIU. The kernel does not return to them when it wraps.
	reservedPIDs = 300
)

// A Program is a tree of processes under a supervisor that is process 1 of the task's own PID namespace. CRIU runs
// in there too. So the checkpoint holds no namespace and nothing of Perch, and its process ids are free at any target.
//
// It implements mover.Mover. The supervisor collects every process that ends.
type Program struct {
	stdio  Stdio
	images scratch
	root   atomic.Int64
	pipes  [3]string // CRIU's names for the program's input and output
	paths  claim

	criu *gocriu.Criu // started ahead of its step, or nil

	dumping chan error // gives the end of a dump whose images are complete, or is nil

	held     bool  // by a checkpoint or a restore
	stopped  []int // the processes that were so before that, and stay so
	loopback bool  // it is held too
}

type programManifest struct {
	Root    int       `json:"root"`
	LastPID int       `json:"last_pid"`
	Pipes   [3]string `json:"pipes"`
	Stopped []int     `json:"stopped,omitempty"`
}

// programPreface is sent only for a named pipe as input. CRIU takes the target's pipe in its place if their modes are equal.
type programPreface struct {
	InputMode uint32 `json:"input_mode"`
}

// NewProgram returns a program that is yet to be started or restored. It keeps images in dir, which it owns.
func NewProgram(dir string, stdio Stdio) *Program {
	return &Program{stdio: stdio, images: scratch(dir)}
}

// Root returns the id of the process whose end is the program's, or zero if there is none yet.
func (p *Program) Root() int { return int(p.root.Load()) }

// Start runs a command as the program, in a session of its own.
func (p *Program) Start(cmd *exec.Cmd) error {
	files, err := p.openPipes()
	if err != nil {
		return err
	}
	defer closeAll(files)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = files[0], files[1], files[2]
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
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
	p.root.Store(int64(cmd.Process.Pid))
	return cmd.Process.Release()
}

func (p *Program) openPipes() ([3]*os.File, error) {
	files, err := p.stdio.Pipes()
	for i := 0; i < len(files) && err == nil; i++ {
		p.pipes[i], err = nameOf("/proc/self/fd/" + strconv.Itoa(int(files[i].Fd())))
	}
	return files, err
}

func readNumber(path string) (int, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(string(bytes.TrimSpace(text)))
}

// setLastPID takes one that is not reserved. Linux does not lock the counter for this, so a thread that the runtime is
// starting can put the old value back. A fork waits for any such thread, so the value that follows it stands.
func setLastPID(pid int) error {
	for {
		if err := os.WriteFile(lastPID, []byte(strconv.Itoa(pid)), 0); err != nil {
			return err
		}
		_, _ = syscall.ForkExec("/", nil, nil) // the child ends at once, since that is no program
		if now, err := readNumber(lastPID); err != nil || now >= reservedPIDs {
			return err
		}
	}
}

func (p *Program) options() *rpc.CriuOpts {
	return &rpc.CriuOpts{
		ImagesDirFd: new(int32(-1)), ImagesDir: new(string(p.images)), LogFile: new(logName),
		TcpEstablished: new(true), TcpSkipInFlight: new(true), NetworkLock: new(rpc.CriuNetworkLockMethod_SKIP),
		FileLocks: new(true), GhostLimit: new(uint32(ghostLimit)), ManageCgroupsMode: new(rpc.CriuCgMode_IGNORE),
	}
}

// startCRIU has a process ready for the next dump or restore.
func (p *Program) startCRIU(inherited []*os.File) error {
	if err := errors.Join(p.settle(), p.images.clear()); err != nil {
		return err
	}
	c := gocriu.MakeCriu()
	for i, f := range inherited {
		c.AddInheritFd(strconv.Itoa(i), f) // the keys only set the order
	}
	if err := c.Prepare(); err != nil {
		return fmt.Errorf("start CRIU: %w", err)
	}
	p.criu = c
	return nil
}

// settle waits until no CRIU process is left, and returns the failure of a dump that was still ending.
func (p *Program) settle() (err error) {
	if p.dumping != nil {
		err = explain(<-p.dumping, p.images.path(logName))
	}
	if p.criu != nil {
		_ = p.criu.Cleanup() // its exit code says nothing more, and the supervisor may have collected it
	}
	p.criu, p.dumping = nil, nil
	return err
}

// PrepareCheckpoint implements mover.Mover.
func (p *Program) PrepareCheckpoint(_ context.Context, _ mover.Task, preface io.Writer) error {
	if strings.HasPrefix(p.pipes[0], namedPipe) { // which is the supervisor's input too
		var input unix.Stat_t
		if err := unix.Fstat(unix.Stdin, &input); err != nil {
			return os.NewSyscallError("fstat", err)
		}
		if err := json.NewEncoder(preface).Encode(programPreface{InputMode: input.Mode}); err != nil {
			return err
		}
	}
	return p.startCRIU(nil)
}

// afterDump runs a function once the images are complete, while CRIU still holds the processes.
type afterDump struct {
	gocriu.NoNotify
	run func() error
}

func (a afterDump) PostDump() error { return a.run() }

// Checkpoint implements mover.Mover. A dump is never interrupted: that would leave sockets in repair mode.
func (p *Program) Checkpoint(ctx context.Context, _ mover.Task, state io.Writer) error {
	if p.criu == nil || p.dumping != nil {
		return errors.New("the checkpoint was not prepared")
	}
	var err error
	if p.stopped, err = stoppedIn(p.Root()); err != nil {
		return err
	}
	if p.loopback, err = holdBusyLoopback(); err != nil {
		return err
	}
	if err := checkWatchesBeforeDump(p.Root()); err != nil {
		return err
	}
	p.held = true
	options := p.options()
	options.Pid, options.LeaveRunning = new(int32(p.Root())), new(true)
	if strings.HasPrefix(p.pipes[0], namedPipe) { // or the restore would open it by its path
		options.External = p.pipes[:1]
	}
	complete, ended := make(chan error, 1), make(chan error, 1)
	go func(c *gocriu.Criu) {
		ended <- c.Dump(options, afterDump{run: func() error {
			complete <- cmp.Or(stopHeld(), checkNoSystemV(), checkNoQueue())
			return nil // a refusal here would leave CRIU waiting, with the processes held
		}})
	}(p.criu)
	select {
	case err = <-complete:
		p.dumping = ended
	case err = <-ended:
		select {
		case stopping := <-complete:
			err = cmp.Or(stopping, err)
		default:
		}
		err = explain(err, p.images.path(logName))
	}
	if err != nil {
		return err
	}
	input := p.pipes[0]
	if term.IsTerminal(unix.Stdin) { // whoever typed it sees that the program has left
		input = ""
	}
	found, err := inspect(ctx, p.Root(), input)
	if err == nil && p.loopback {
		err = checkHeldLoopback()
	}
	if err := cmp.Or(err, found.save(p.images)); err != nil {
		return err
	}
	m := programManifest{Root: p.Root(), Pipes: p.pipes, Stopped: p.stopped}
	if m.LastPID, err = readNumber(lastPID); err != nil {
		return err
	}
	// The copy overlaps CRIU's letting go. The sockets are whole again only after that.
	return errors.Join(sendImages(state, p.images, m), p.settle())
}

// stopHeld sends SIGSTOP to the processes that CRIU holds, so that they run nothing once it lets go. It fails if any
// other is left in the namespace, since the move would lose that one.
func stopHeld() error {
	entries, err := os.ReadDir("/proc")
	if err != nil {
		return err
	}
	tracer, free := 0, map[int]string{}
	for _, e := range entries {
		pid, err := strconv.Atoi(e.Name())
		if err != nil || pid == 1 {
			continue
		}
		s, err := readStatus(pid)
		switch {
		case err != nil:
			return err
		case s.ended:
		case s.tracer == 0:
			free[pid] = s.name
		default:
			tracer = s.tracer
			if err := unix.Kill(pid, unix.SIGSTOP); err != nil {
				return os.NewSyscallError("kill", err)
			}
		}
	}
	delete(free, tracer)
	for _, name := range free {
		return fmt.Errorf("process %q has detached itself from the program, and would be left behind; run it in the foreground", name)
	}
	return nil
}

// checkNoSystemV fails if the task's IPC namespace holds an object. CRIU is in there too, so it would dump none, and
// complain only of memory that is mapped.
func checkNoSystemV() error {
	for kind, name := range map[string]string{"msg": "message queue", "sem": "semaphore", "shm": "shared memory segment"} {
		table, err := os.ReadFile("/proc/sysvipc/" + kind)
		if err != nil && !errors.Is(err, os.ErrNotExist) { // which a kernel without them gives
			return err
		}
		if bytes.Count(table, []byte("\n")) > 1 {
			return fmt.Errorf("the program has a System V %s, which would be left behind", name)
		}
	}
	return nil
}

// checkNoQueue does the same for POSIX message queues.
func checkNoQueue() error {
	queues, err := openQueues()
	if errors.Is(err, unix.ENODEV) { // which a kernel without them gives
		return nil
	} else if err != nil {
		return err
	}
	defer func() { _ = queues.Close() }()
	names, err := queues.Readdirnames(0)
	if len(names) > 0 {
		return fmt.Errorf("the program has the POSIX message queue %q, which would be left behind", names[0])
	}
	return err
}

// openQueues returns the directory of the IPC namespace's queues, which need not be mounted anywhere.
func openQueues() (*os.File, error) {
	config, err := unix.Fsopen("mqueue", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("fsopen", err)
	}
	defer func() { _ = unix.Close(config) }()
	if err := unix.FsconfigCreate(config); err != nil {
		return nil, os.NewSyscallError("fsconfig", err)
	}
	mount, err := unix.Fsmount(config, unix.FSMOUNT_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("fsmount", err)
	}
	defer func() { _ = unix.Close(mount) }()
	return os.Open("/proc/self/fd/" + strconv.Itoa(mount))
}

// PrepareRestore implements mover.Mover.
func (p *Program) PrepareRestore(_ context.Context, _ mover.Task, preface io.Reader) error {
	files, err := p.openPipes()
	if err != nil {
		return err
	}
	defer closeAll(files)
	var first programPreface
	if err := json.NewDecoder(preface).Decode(&first); err == nil {
		if err := unix.Fchmod(int(files[0].Fd()), first.InputMode&^unix.S_IFMT); err != nil {
			return os.NewSyscallError("fchmod", err)
		}
	} else if !errors.Is(err, io.EOF) {
		return fmt.Errorf("read the mode of the program's input: %w", err)
	}
	// The thread that starts CRIU becomes the program's parent.
	return errors.Join(discardPreface(preface), onLastingThread(func() error { return p.startCRIU(files[:]) }))
}

// Restore implements mover.Mover.
func (p *Program) Restore(ctx context.Context, _ mover.Task, state io.Reader) error {
	if p.criu == nil || p.Root() != 0 {
		return errors.New("the restore was not prepared")
	}
	var m programManifest
	if err := receiveImages(state, p.images, &m); err != nil {
		return err
	}
	found, err := loadSockets(p.images)
	if err != nil {
		return err
	}
	if err := p.paths.take(found.Files, func(f socketFile) string { return f.Path }); err != nil {
		return err
	}
	options := p.options()
	options.LeaveStopped, options.RstSibling = new(true), new(true)
	const firstInherited = 3
	for i, name := range m.Pipes {
		options.InheritFd = append(options.InheritFd, &rpc.InheritFd{Key: new(name), Fd: new(int32(firstInherited + i))})
	}
	if err := found.restore(ctx, func() int { return 0 }, func() error {
		return errors.Join(explain(p.criu.Restore(options, nil), p.images.path(logName)), p.paths.noteMade())
	}); err != nil {
		return err
	}
	p.root.Store(int64(m.Root))
	p.held, p.stopped = true, m.Stopped
	return cmp.Or(found.complete(m.Root), setLastPID(max(m.LastPID, reservedPIDs)))
}

// Resume implements mover.Mover.
func (p *Program) Resume(context.Context, mover.Task) error {
	if p.dumping != nil {
		_ = p.settle() // Checkpoint has failed already
	}
	if p.Root() == 0 {
		return errors.New("no program has been restored")
	}
	if p.loopback {
		if err := releaseLoopback(); err != nil {
			return err
		}
		p.loopback = false
	}
	if p.held {
		if err := continueTree(p.Root(), p.stopped); err != nil {
			return fmt.Errorf("continue the program: %w", err)
		}
		p.held = false
	}
	return nil
}

// Tidy frees what the last move held. It is for after Resume, which packets wait for.
func (p *Program) Tidy() error { return errors.Join(p.settle(), p.images.clear(), p.paths.keep()) }

// Discard implements mover.Mover.
func (p *Program) Discard(context.Context, mover.Task) error {
	if err := unix.Kill(-1, unix.SIGKILL); err != nil && !errors.Is(err, unix.ESRCH) {
		return err
	}
	return p.paths.undo()
}
