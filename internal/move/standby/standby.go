//go:build amd64

package standby

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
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
}

// A Standby is the stopped copy of a process. It is killed if its mover ends before Release.
type Standby struct {
	engine  *Engine
	options TargetOptions
	pid     int
	pidfd   int
	memory  *os.File
	stub    *stub
	stream  *bufio.Reader
	decoder *gob.Decoder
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
	// decision takes whether to release it, and outcome gives the result.
	decision chan bool
	outcome  chan error

	// The rest is what the source is like, as each kind has left it for the later ones.
	frozen  bool
	ownPID  int
	process processState
	threads map[int]*standbyThread
	rseqs   rseqAreas
	areas   []area
	mapped  targetFiles
	keys    protectionKeys
}

// Receive builds a standby from what a [Source] writes, and returns once it equals the frozen process. The caller must
// hold its packets until Release. After an error nothing is left of it. Closing from ends a Receive that waits.
func (e *Engine) Receive(from io.Reader, options TargetOptions) (*Standby, error) {
	t := &Standby{
		engine: e, options: options, pidfd: -1, stream: bufio.NewReaderSize(from, streamBuffer),
		connections: map[int]bool{}, changed: map[int]bool{}, decision: make(chan bool), outcome: make(chan error),
	}
	t.decoder = gob.NewDecoder(t.stream)
	go func() { t.outcome <- spare.Thread(t.serve) }()
	if err := <-t.outcome; err != nil {
		return nil, err
	}
	return t, nil
}

// serve is the whole life of the standby's tracer.
func (t *Standby) serve() error {
	defer t.close()
	if err := t.build(); err != nil {
		return errors.Join(err, t.kill())
	}
	t.outcome <- nil
	if release := <-t.decision; !release {
		return t.kill()
	}
	var failure error
	for _, tid := range t.tids {
		// A thread that has been let go may already have ended the process.
		if err := unix.PtraceDetach(tid); !errors.Is(err, unix.ESRCH) {
			failure = errors.Join(failure, err)
		}
	}
	return failure
}

func (t *Standby) get(value any) error { return t.decoder.Decode(value) }

func (t *Standby) build() error {
	var p preface
	if err := t.get(&p); err != nil {
		return fmt.Errorf("read the preface: %w", err)
	}
	if p.Format != format {
		return &Refusal{"stream", fmt.Sprintf("it has format %d, and this host reads %d", p.Format, format)}
	}
	if err := t.start(p); err != nil {
		return inKind("program", err)
	}
	kinds := newKinds()
	for !t.frozen {
		var header roundHeader
		if err := t.get(&header); err != nil {
			return fmt.Errorf("read a round: %w", err)
		}
		t.frozen = header.Frozen
		if err := eachKind(kinds, ifFrozen(t.frozen, "given"), func(k kind) error { return k.receive(t) }); err != nil {
			return err
		}
	}
	return nil
}

// start launches the program, and leaves it nothing but its vDSO, its standard streams and the stub.
func (t *Standby) start(p preface) (err error) {
	pid, err := t.options.Launch(p.Identity)
	if err != nil {
		return err
	}
	t.pid, t.founder, t.ownPID, t.tids = pid, pid, p.PID, map[int]int{p.PID: pid}
	if err := awaitStop(pid, unix.SIGTRAP); err != nil {
		return err
	}
	if err := unix.PtraceSetOptions(pid, unix.PTRACE_O_EXITKILL|unix.PTRACE_O_SUSPEND_SECCOMP); err != nil {
		return os.NewSyscallError("ptrace", err)
	}
	if t.pidfd, err = unix.PidfdOpen(pid, 0); err != nil {
		return os.NewSyscallError("pidfd_open", err)
	}
	if t.memory, err = os.OpenFile(procPath(pid, "mem"), os.O_RDWR, 0); err != nil {
		return err
	}
	own, instruction, err := readVDSO(pid)
	if err != nil {
		return err
	}
	if err := own.canStandFor(p.VDSO); err != nil {
		return err
	}
	if err := own.copyDetour(t.memory, p.VDSO); err != nil {
		return err
	}
	if t.stub, err = newStub(pid, t.pidfd, instruction); err != nil {
		return err
	}
	own.move(t.stub, parkAddress)
	t.stub.add(unix.SYS_MUNMAP, 0, reserved.Start)
	t.stub.add(unix.SYS_MUNMAP, reserved.End, highestAddress-reserved.End)
	own.move(t.stub, p.VDSO.Start)
	fillStreams(t.stub)
	// A launcher in Go, as runc is, may leave its own preemption pending across its exec. Setting the default action drops that.
	t.stub.add(unix.SYS_RT_SIGACTION, uint64(unix.SIGURG), t.stub.place(bytesOf(new([4]uint64))), 0, signalSetSize)
	return t.stub.run(pid)
}

// kill collects the threads in any order, since the last of a namespace waits for the others.
func (t *Standby) kill() error {
	if t.pid == 0 {
		return nil
	}
	for fd := range t.connections {
		_ = t.silence(fd) // If this fails, the standby has already gone.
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

func (t *Standby) close() {
	_ = t.memory.Close() // It may never have been opened.
	closeDescriptor(t.pidfd)
	if t.stub != nil {
		t.stub.close()
	}
}

// PID returns the caller's id for the standby.
func (t *Standby) PID() int { return t.pid }

// Release lets the standby run. Exactly one call of Release or Discard must follow Receive.
func (t *Standby) Release() error {
	t.decision <- true
	return <-t.outcome
}

// Discard kills the standby, which sends nothing to its peers as it ends.
func (t *Standby) Discard() error {
	t.decision <- false
	return <-t.outcome
}
