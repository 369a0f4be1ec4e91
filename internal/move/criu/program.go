package criu

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"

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
// It implements [Workload]. The supervisor collects every process that ends.
type Program struct {
	// Own returns a test for the paths that move with it. If it is nil, the target shares them all.
	Own func() (func(path string) bool, error)

	stdio   Stdio
	keyring int
	root    atomic.Int64
	pipes   [3]string // CRIU's names for the program's input and output

	criu *worker // started ahead of its step, or nil

	brake   brake
	held    bool  // by a restore
	stopped []int // the processes that were so before that, and stay so
}

// programNoteName is the file among the images that holds a programNote.
const programNoteName = "program.json"

type programNote struct {
	Root    int       `json:"root"`
	LastPID int       `json:"last_pid"`
	Pipes   [3]string `json:"pipes"`
	Stopped []int     `json:"stopped,omitempty"`
	// Adopted says that it is a subreaper, and has adopted a daemon.
	Adopted bool `json:"adopted,omitempty"`
}

type programDescription struct {
	// InputMode is set only for a named pipe. CRIU takes the target's pipe in its place if their modes are equal.
	InputMode uint32 `json:"input_mode,omitempty"`
}

// NewProgram returns a program that is yet to be started or restored.
func NewProgram(stdio Stdio) *Program { return &Program{stdio: stdio} }

// sharesNamespaces marks a program, and any workload that embeds one.
func (*Program) sharesNamespaces() {}

// Root returns the id of the process whose end is the program's, or zero if there is none yet.
func (p *Program) Root() int { return int(p.root.Load()) }

// Start runs a command as the program, in a session of its own. The caller has locked its thread.
func (p *Program) Start(cmd *exec.Cmd) error { return p.start(cmd, false) }

// StartHeld is Start, but leaves the program stopped before its first instruction, until Resume.
func (p *Program) StartHeld(cmd *exec.Cmd) error {
	if err := p.start(cmd, true); err != nil {
		return err
	}
	p.held, p.stopped = true, nil
	// A traced process stops at its exec. The signal then keeps it stopped once it is let go.
	err := unix.Waitid(unix.P_PID, p.Root(), nil, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
	if err := cmp.Or(err, unix.Kill(p.Root(), unix.SIGSTOP)); err != nil {
		return fmt.Errorf("hold the new process: %w", err)
	}
	return os.NewSyscallError("ptrace", unix.PtraceDetach(p.Root()))
}

func (p *Program) start(cmd *exec.Cmd, traced bool) error {
	files, err := p.openPipes()
	if err != nil {
		return err
	}
	defer closeAll(files)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = files[0], files[1], files[2]
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Ptrace: traced}
	if p.keyring, err = joinKeyring(); err != nil {
		return err
	}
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

func programOptions(images Images) *rpc.CriuOpts {
	return &rpc.CriuOpts{
		ImagesDirFd: new(int32(-1)), ImagesDir: new(images.Dir()), ConfigFile: new(images.Config()),
		TcpEstablished: new(true), TcpSkipInFlight: new(true), NetworkLock: new(rpc.CriuNetworkLockMethod_SKIP),
		FileLocks: new(true), GhostLimit: new(uint32(ghostLimit)), ManageCgroupsMode: new(rpc.CriuCgMode_IGNORE),
	}
}

// startCRIU has a process ready for the next dump or restore.
func (p *Program) startCRIU(inherited []*os.File) (err error) {
	p.endCRIU()
	p.criu, err = startWorker(inherited)
	return err
}

// endCRIU waits until no CRIU process is left.
func (p *Program) endCRIU() {
	p.criu.end()
	p.criu = nil
}

// Trees implements Workload.
func (p *Program) Trees(context.Context, mover.Task) ([]Tree, error) {
	return []Tree{{Root: p.Root(), keyring: p.keyring, input: p.input(), own: p.Own, socketPath: func(f socketFile) string { return f.Path }}}, nil
}

func (p *Program) input() string {
	if term.IsTerminal(unix.Stdin) { // whoever typed it sees that the program has left
		return ""
	}
	return p.pipes[0]
}

// Describe implements Workload.
func (p *Program) Describe(context.Context, mover.Task) (any, error) {
	var input unix.Stat_t
	if strings.HasPrefix(p.pipes[0], namedPipe) { // which is the supervisor's input too
		if err := unix.Fstat(unix.Stdin, &input); err != nil {
			return nil, os.NewSyscallError("fstat", err)
		}
	}
	return programDescription{InputMode: input.Mode}, nil
}

// ReadyDump implements Workload.
func (p *Program) ReadyDump(ctx context.Context, _ mover.Task, _ Tree, images Images) error {
	options := programOptions(images)
	options.Pid, options.LeaveRunning = new(int32(p.Root())), new(true)
	if strings.HasPrefix(p.pipes[0], namedPipe) { // or the restore would open it by its path
		options.External = p.pipes[:1]
	}
	if err := cmp.Or(extendSettings(images, images.WorkDir(), ""), p.startCRIU(nil)); err != nil {
		return err
	}
	return p.criu.beginDump(ctx, options)
}

// Pause implements Workload.
func (p *Program) Pause(_ context.Context, _ mover.Task, trees []Tree) error {
	return p.brake.apply(&trees[0])
}

// Dump implements Workload.
func (p *Program) Dump(_ context.Context, _ mover.Task, tree Tree, images Images) (d Dumped, err error) {
	if p.criu == nil {
		return d, errors.New("the checkpoint was not prepared")
	}
	names := otherNames{}
	if err := p.criu.finish(images.dir.path(logName), func(n *rpc.CriuNotify, reply *rpc.CriuReq) error {
		switch n.GetScript() {
		case heldNotice:
			return cmp.Or(images.held(), names.tell(tree, reply))
		case dumpedNotice:
			return checkAllHeld()
		}
		return nil
	}); err != nil {
		return d, err
	} else if err := names.putIn(tree, images); err != nil {
		return d, err
	}
	d.Input = p.input()
	note := programNote{Root: p.Root(), Pipes: p.pipes}
	for _, process := range tree.still {
		if process.stopped {
			note.Stopped = append(note.Stopped, process.pid)
		}
	}
	if note.LastPID, err = readNumber(lastPID); err != nil {
		return d, err
	}
	if note.Adopted, err = hasAdopted(p.Root(), images); err != nil {
		return d, err
	}
	return d, images.writeJSON(programNoteName, note)
}

// checkAllHeld fails if the namespace has a process that CRIU does not hold, since the move would lose that one.
func checkAllHeld() error {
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
		}
	}
	delete(free, tracer)
	for _, name := range free {
		return withRemedy(detached(name), "run it in the foreground")
	}
	return nil
}

// Adopt implements Workload.
func (p *Program) Adopt(ctx context.Context, t mover.Task, description json.RawMessage) ([]Tree, error) {
	var d programDescription
	if err := json.Unmarshal(description, &d); err != nil {
		return nil, fmt.Errorf("read the program's description: %w", err)
	}
	files, err := p.openPipes()
	if err != nil {
		return nil, err
	}
	defer closeAll(files)
	if d.InputMode != 0 {
		if err := unix.Fchmod(int(files[0].Fd()), d.InputMode&^unix.S_IFMT); err != nil {
			return nil, os.NewSyscallError("fchmod", err)
		}
	}
	// The thread that starts CRIU becomes the program's parent.
	if err := onLastingThread(func() (err error) {
		p.keyring, err = joinKeyring()
		return cmp.Or(err, p.startCRIU(files[:]))
	}); err != nil {
		return nil, err
	}
	return p.Trees(ctx, t)
}

// ReadyRestore implements Workload.
func (p *Program) ReadyRestore(context.Context, mover.Task, Tree, Images) (int, error) {
	return p.criu.pid, nil
}

// Restore implements Workload.
func (p *Program) Restore(ctx context.Context, _ mover.Task, _ Tree, images Images) (root int, err error) {
	var note programNote
	if err := images.readJSON(programNoteName, &note); err != nil {
		return 0, err
	}
	if err := extendSettings(images, images.WorkDir(), ""); err != nil {
		return 0, err
	}
	options := programOptions(images)
	// CRIU traces a sibling from its start, so nobody else can.
	sibling := !note.Adopted && !images.inherits
	options.LeaveStopped, options.AutoDedup, options.RstSibling = new(true), new(true), new(sibling)
	var unadopted error
	if note.Adopted {
		restoring, ended := context.WithCancel(ctx)
		defer ended()
		images.early.Go(func() { unadopted = adoptEarly(restoring, note.Root) })
	}
	for i, name := range note.Pipes {
		options.InheritFd = append(options.InheritFd, &rpc.InheritFd{Key: new(name), Fd: new(int32(firstInherited + i))})
	}
	if err := watchRestore(ctx, os.Getpid(), func() int { return 0 }, func() error {
		if err := p.criu.begin(rpc.CriuReqType_RESTORE, options); err != nil {
			return err
		}
		return p.criu.finish(images.dir.path(logName), func(n *rpc.CriuNotify, _ *rpc.CriuReq) error {
			if images.notice(n.GetScript()); n.GetScript() == resumingNotice {
				return stopParentsFirst(note.Root)
			}
			return nil
		})
	}); err != nil {
		return 0, err
	}
	p.root.Store(int64(note.Root))
	p.held, p.stopped = true, note.Stopped
	if images.early.Wait(); !sibling {
		p.endCRIU() // which leaves the program to the supervisor
	}
	return note.Root, cmp.Or(unadopted, hideRestoredStops(note.Root, allBut(p.stopped)), setLastPID(max(note.LastPID, reservedPIDs)))
}

func (p *Program) mend(ctx context.Context, _ mover.Task) ([]sleep, error) {
	if p.brake.notes != nil {
		p.endCRIU()
	}
	return p.brake.mend(ctx, p.Root()), nil
}

// Resume implements Workload.
func (p *Program) Resume(context.Context, mover.Task) error {
	if p.Root() == 0 {
		return errors.New("no program has been restored")
	}
	if p.held {
		if err := cmp.Or(unix.Kill(p.Root(), 0), continueTree(p.Root(), allBut(p.stopped))); err != nil {
			return fmt.Errorf("continue the program: %w", err)
		}
		p.held = false
	}
	return p.brake.release(p.Root())
}

// Tidy implements Workload.
func (p *Program) Tidy() error {
	p.endCRIU()
	return nil
}

// Discard implements Workload.
func (p *Program) Discard(context.Context, mover.Task) error {
	if err := unix.Kill(-1, unix.SIGKILL); err != nil && !errors.Is(err, unix.ESRCH) {
		return err
	}
	return nil
}
