//go:build amd64

package standby

import (
	"encoding/gob"
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/kernelstate"
	"perch.example/perch/internal/linux/trace"
)

// An Identity is what a standby must have from its start.
type Identity struct {
	Program string
	// PID is its id in its own namespace.
	PID int
	// Clocks are what the source read at the time ReadAt. See [Identity.UnshareClocks].
	Clocks Clocks
	ReadAt time.Time
}

// A Launcher starts a program in the task's new namespaces, with the credentials that the task was started with. It returns the
// caller's id for the process, which the calling thread must trace, and whose stop at its exec has yet to be collected.
// That thread serves only this standby, so its namespaces may be changed.
type Launcher func(Identity) (pid int, err error)

// TargetOptions are a caller's parts of a move.
type TargetOptions struct {
	Launch Launcher
	// AwaitFiles returns once the task's files are as they were at its freeze. It is nil if they always are.
	AwaitFiles func() error
	// NoteNames, unless it is nil, is given the paths under which deleted files are about to be made, and at once removed. If the
	// caller dies meanwhile, one may be left: an empty regular file with the sticky bit. forget follows unless it fails.
	NoteNames func(paths []string) (forget func(failed bool), _ error)
}

// A Standby is the stopped copy of one process.
type Standby struct {
	engine  *Engine
	options TargetOptions
	tree    *StandbyTree
	// tracer and parent are nil for the first process. parentTID is the caller's id for the thread whose child it is.
	tracer    *tracer
	parent    *Standby
	parentTID int
	pid       int
	pidfd     int
	memory    *os.File
	stub      *stub
	stages    []stage
	stream    *inlet
	decoder   *gob.Decoder
	// failure has left a child unfinished, at the time failedAt. The move goes on if its source soon ends.
	failure  error
	failedAt time.Time
	// unshared counts the bytes of which it has had to be given its own copy.
	unshared uint64
	// hasLostChild says that a SIGCHLD of the mover's making may wait for it.
	hasLostChild bool
	// tids has the caller's id for each thread, by the thread's own.
	tids map[int]int
	// fresh is the first thread as it was launched, and credentials are those that it has now.
	fresh       thread
	credentials credentials
	// founder is a thread that still has the first credentials, and founderID its own id unless it is the first thread.
	founder, founderID int
	// limits are those on resources that the standby has now, and hostLimits has a bit for each that stays its host's.
	limits     [16][2]uint64
	hostLimits uint64
	// connections are the descriptors that would tell their peers of a close, and changed those that the last round with an
	// observation has made or renewed.
	connections, changed map[int]bool
	// rewatched are those whose watches that round has changed.
	rewatched map[int]bool
	// vdso is nil unless this kernel's differs from the source's.
	vdso *vdsoChange

	// The rest is what the source is like, as each kind has left it for the later ones.
	frozen         bool
	ownPID         int
	process        processState
	threads        map[int]*standbyThread
	rseqs          rseqAreas
	areas          []area
	mapped         targetFiles
	keys           protectionKeys
	handlers       *[64]signalAction
	timers         map[int32]*standbyTimer
	descriptors    *descriptorReceiver
	watchers       []emptyWatcher
	rings          map[int]*ringCopy
	filesArrivedAt time.Time
	// snapshot is the witness's last.
	snapshot *kernelstate.Snapshot
}

func (tree *StandbyTree) newStandby(parent *Standby) *Standby {
	t := &Standby{
		engine: tree.engine, options: tree.options, tree: tree, parent: parent, pidfd: -1, stages: newStages(), stream: &inlet{link: tree.link},
		connections: map[int]bool{}, changed: map[int]bool{},
	}
	if parent != nil {
		t.tracer = startTracer()
	}
	t.decoder = gob.NewDecoder(t.stream)
	return t
}

func (t *Standby) get(value any) error { return t.decoder.Decode(value) }

func (t *Standby) runStage(stage int) error {
	return eachKind(t.stages[stage].kinds, ifFrozen(t.frozen && t.parent == nil, "given"), func(k kind) error { return k.receive(t) })
}

// launch starts the first process.
func (t *Standby) launch(p preface) error {
	pid, err := t.options.Launch(p.Identity)
	if err != nil {
		return err
	}
	t.pid = pid
	if err := takeHold(pid, unix.SIGTRAP); err != nil {
		return err
	}
	return t.start(p.Program, p.VDSO, p.Origin)
}

// takeHold waits for the first stop of a process that the calling thread has begun to trace.
func takeHold(pid int, signal unix.Signal) error {
	if err := awaitStop(pid, signal); err != nil {
		return err
	}
	return os.NewSyscallError("ptrace", unix.PtraceSetOptions(pid, unix.PTRACE_O_EXITKILL|unix.PTRACE_O_SUSPEND_SECCOMP))
}

// open is for a process that has the memory which it will keep.
func (t *Standby) open() (err error) {
	t.founder, t.tids = t.pid, map[int]int{t.ownPID: t.pid}
	if t.pidfd, err = unix.PidfdOpen(t.pid, 0); err != nil {
		return os.NewSyscallError("pidfd_open", err)
	}
	t.memory, err = os.OpenFile(procPath(t.pid, "mem"), os.O_RDWR, 0)
	return err
}

// empty leaves a program that has just been started nothing but its vDSO, its standard streams and the stub.
func (t *Standby) empty(source sourceVDSO) error {
	if err := t.open(); err != nil {
		return err
	}
	own, instruction, err := readVDSO(t.pid)
	if err != nil {
		return err
	}
	if t.stub, err = newStub(t.pid, t.pidfd, instruction); err != nil {
		return err
	}
	own.move(t.stub, parkAddress)
	t.stub.add(unix.SYS_MUNMAP, 0, reserved.Start)
	t.stub.add(unix.SYS_MUNMAP, reserved.End, highestAddress-reserved.End)
	if err := takeVDSO(t, own, &source); err != nil {
		return err
	}
	fillStreams(t.stub)
	// A launcher in Go, as runc is, may leave its own preemption pending across its exec. Setting the default action drops that.
	t.stub.add(unix.SYS_RT_SIGACTION, uint64(unix.SIGURG), t.stub.place(bytesOf(new([4]uint64))), 0, signalSetSize)
	return t.stub.run(t.pid)
}

// silenceAll comes before kill.
func (t *Standby) silenceAll() {
	for fd := range t.connections {
		_ = t.silence(fd) // If this fails, the standby has already gone.
	}
}

// kill collects the threads in any order, since the last of a namespace waits for the others.
func (t *Standby) kill() error {
	if t.pid == 0 {
		return nil
	}
	forgetRobustLists(t)
	if err := unix.Kill(t.pid, unix.SIGKILL); err != nil {
		return os.NewSyscallError("kill", err)
	}
	for {
		var status unix.WaitStatus
		ended, err := unix.Wait4(-1, &status, unix.WALL|unix.WNOTHREAD, nil)
		if ended == t.pid && !status.Stopped() {
			return nil
		}
		if err != nil && !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError("wait4", err)
		}
	}
}

func (t *Standby) release() (failure error) {
	given := make(map[trace.Thread]*unix.PtraceRegs, len(t.threads))
	for _, th := range t.threads {
		given[trace.Thread(th.tid)] = &th.general.Registers
	}
	trace.ShortenWaits(t.pid, given)
	for _, tid := range t.tids {
		// A thread that has been let go may already have ended the process.
		if err := unix.PtraceDetach(tid); !errors.Is(err, unix.ESRCH) {
			failure = errors.Join(failure, err)
		}
	}
	return failure
}

// closeMemory undoes open and empty.
func (t *Standby) closeMemory() {
	_ = t.memory.Close() // It may never have been opened.
	closeDescriptor(t.pidfd)
	if t.stub != nil {
		t.stub.close()
	}
	t.pidfd, t.stub = -1, nil
}

func (t *Standby) close() {
	t.closeMemory()
	t.closeWatchers()
	if t.tracer != nil {
		t.tracer.end()
	}
}
