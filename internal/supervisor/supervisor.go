package supervisor

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/move/criu"
	"perch.example/perch/internal/move/part/files"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/task/records"
	"perch.example/perch/mover"
)

// A workload is the processes of a task that can move.
type workload interface {
	mover.Mover
	mover.Checker
	Root() int
	Tidy() error
	Network(mover.Task) (criu.Network, error)
	Workload() criu.Workload
}

// A supervisor is the state of Main.
type supervisor struct {
	spec
	relay    relay
	recorder *files.Recorder // of a program that can move
	mail     mailbox
	// mu is held for each step of a move, and to collect or signal processes. So a step's own children are its to wait for.
	mu         sync.Mutex
	workload   workload // nil for a fixed program
	fixed      int      // its id
	held       bool     // a move may have stopped this copy, or has yet to start it
	moving     bool     // a move has begun in this process
	cold       bool     // the last one is a cold one
	unrestored bool     // its restore has failed
	rootEnded  bool
	orphans    orphans
	stop       chan struct{} // asks for a running program's end, and has room for one
	over       chan struct{} // closed once all its processes have ended
	discarded  chan struct{}
	discard    sync.Once
	// late closes when a cancelled checkpoint has ended, and the resumes behind it. Only steps use it, which never overlap.
	late      chan struct{}
	namespace *os.File // the copy's, for those
}

// Main supervises a task until it ends or leaves, and returns its program's exit code.
func Main(args []string) (code int, err error) {
	if slices.Equal(args, criu.RechargeCommand[1:]) {
		return 0, criu.Recharge()
	}
	rest()
	runtime.LockOSThread()      // others take the first thread's user and namespaces for the process's
	debug.SetTraceback("crash") // so that no crash passes for the program's exit
	s := &supervisor{stop: make(chan struct{}, 1), over: make(chan struct{}), discarded: make(chan struct{})}
	s.mail.posted = make(chan struct{}, 1)
	if err := json.Unmarshal([]byte(args[0]), &s.spec); err != nil {
		return 0, fmt.Errorf("only Perch itself runs this command: %w", err)
	}
	s.Args, s.relay.log.path, s.relay.readAhead = args[1:], s.Log, s.Stdin
	ended := make(chan os.Signal, 1)
	signal.Notify(ended, unix.SIGCHLD)
	signal.Notify(make(chan os.Signal, 1), unix.SIGPIPE)
	abandoned := s.listenForSignals()
	if err := s.begin(); err != nil {
		return 0, err
	}
	defer s.recorder.Close()
	stopServing, err := s.serve()
	if err != nil {
		return 0, err
	}
	defer stopServing()
	var status *syscall.WaitStatus // of the root
	var outstayed, overdue <-chan time.Time
	startGrace := sync.OnceFunc(func() { overdue = time.After(StopGrace) })
	for {
		select {
		case <-s.mail.posted:
			s.keepHere()
			s.deliver()
		case <-s.stop:
			s.mail.end(unix.SIGTERM)
			startGrace()
		case <-s.discarded:
			s.collect() // which waits for a move's tidying
			s.relay.wait()
			s.reportMissed()
			return s.exit(128 + int(unix.SIGKILL)), nil
		case <-outstayed:
			fmt.Fprintln(os.Stderr, "perch: stopping the processes that the program left running")
			s.orphans.stop = true
			startGrace()
		case <-overdue:
			s.mail.end(unix.SIGKILL)
		case <-ended:
			if got, ok := s.collect(); ok {
				status = &got
				if s.orphans.stop = s.orphans.stop || got.Signaled() || s.Kind == containerKind; s.orphans.stop {
					startGrace()
				} else {
					outstayed = time.After(StopGrace)
				}
			}
		}
		if status == nil {
			continue
		}
		if s.Kind == containerKind || !s.orphans.end() { // a container's processes end with its first
			s.keepHere() // a SIGKILL may have overtaken its notice
			close(s.over)
			err = s.end(*status, abandoned)
			return s.exit(exitCode(*status)), err
		}
	}
}

// exit returns the program's exit code, unless that would hide a loss of its input or output.
func (s *supervisor) exit(code int) int {
	if s.relay.lost.Load() && (code == 0 || isClosed(s.discarded)) {
		return failed
	}
	return code
}

// begin sets up the namespaces, and starts the program if there is one.
func (s *supervisor) begin() error {
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""); err != nil {
		return fmt.Errorf("set up the task's mounts: %w", err)
	}
	if err := s.recordFiles(); err != nil {
		return err
	}
	if s.Kind != containerKind { // which has its runtime's settings
		if err := useResolver(s.Task.Dir); err != nil {
			return fmt.Errorf("set up the task's resolver: %w", err)
		}
		if err := s.hideKeys(s.Task.Dir); err != nil {
			return fmt.Errorf("hide the keys from the task: %w", err)
		}
		if err := s.mountOwnProc(); err != nil {
			return fmt.Errorf("set up the task's mounts: %w", err)
		}
	}
	if s.Kind == fixedKind {
		return s.start(s.startFixed)
	}
	// No descriptor but its pipes may reach a workload, since no other could be restored.
	if err := unix.CloseRange(listenerFD, math.MaxUint32, unix.CLOSE_RANGE_CLOEXEC); err != nil {
		return os.NewSyscallError("close_range", err)
	}
	if len(s.Args) == 0 {
		// Only the new process can give up the agent's protection from the OOM killer before it has children.
		if err := os.WriteFile("/proc/self/oom_score_adj", []byte("0"), 0); err != nil && !errors.Is(err, os.ErrPermission) {
			return err // without permission, the score is higher already
		}
	}
	scratch, err := s.mount()
	if err != nil {
		return fmt.Errorf("set up the task's mounts: %w", err)
	}
	if s.Kind == containerKind {
		s.workload = s.pipeline(scratch, criu.NewContainer(containerNote(s.Task), s.Task.Container, &s.relay))
		return adoptOrphans()
	}
	program := &program{Program: criu.NewProgram(&s.relay), supervisor: s}
	if s.recorder != nil {
		program.Own = s.recorder.Own
	}
	s.workload = s.pipeline(scratch, program)
	if len(s.Args) == 0 {
		return nil
	}
	return program.first()
}

// mount returns a directory in memory that no other process sees and that ends with this one.
func (s *supervisor) mount() (scratch string, err error) {
	scratch = filepath.Join(socketDir(s.Task.Dir), "scratch")
	if err := os.MkdirAll(scratch, 0o700); err != nil {
		return "", err
	}
	return scratch, unix.Mount("perch", scratch, "tmpfs", unix.MS_NOSUID|unix.MS_NODEV, "mode=0700,size=90%")
}

// serve takes the steps of moves. Stopping waits until the last one has been answered.
func (s *supervisor) serve() (stop func(), err error) {
	if s.workload == nil {
		return func() {}, nil
	}
	file := os.NewFile(listenerFD, "listener")
	listener, err := net.FileListener(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() { mover.Serve(ctx, listener.(*net.UnixListener), steps{s}) })
	return func() {
		cancel()
		serving.Wait()
	}, nil
}

func (s *supervisor) root() int {
	if s.workload == nil {
		return s.fixed
	}
	return s.workload.Root()
}

// collect takes the processes that have ended, orphans included, and reports whether the root was one.
func (s *supervisor) collect() (status syscall.WaitStatus, ended bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for {
		var got syscall.WaitStatus
		pid, err := syscall.Wait4(-1, &got, syscall.WNOHANG, nil)
		switch {
		case errors.Is(err, syscall.EINTR):
		case pid <= 0:
			return status, ended
		case pid == s.root() && !s.rootEnded:
			status, ended, s.rootEnded = got, true, true
		}
	}
}

// end clears up after the root has ended. The task is reported lost unless `perch run` is there to delete it.
func (s *supervisor) end(status syscall.WaitStatus, abandoned <-chan struct{}) error {
	s.mu.Lock()
	var err error
	gone, frozen := isClosed(s.discarded), s.held && !s.cold
	if s.workload != nil && !gone {
		err = s.discardWorkload(context.Background(), s.Task) // whatever is left
	}
	s.mu.Unlock()
	if err != nil {
		return err
	}
	if s.relay.wait(); gone {
		s.reportMissed()
	}
	cause := ""
	if isClosed(abandoned) {
		cause = "perch run was killed"
	} else if frozen && len(s.Args) > 0 { // it may be a checkpoint, which `perch run` does not delete
		cause = "its program was killed in a move"
	}
	if gone || cause == "" && len(s.Args) > 0 {
		return nil
	}
	machine, err := records.Open(s.Task.Dir)
	if err != nil {
		return err
	}
	a, err := machine.Find(s.Task.ID)
	if errors.Is(err, netns.ErrNotAttached) {
		return nil
	} else if err != nil {
		return err
	}
	if cause == "" {
		cause = fmt.Sprint("exit code ", exitCode(status))
		a.Namespace = "/proc/self/ns/net"
		if err := a.Linger(context.Background()); err != nil {
			cause += "; " + err.Error()
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return mover.Ended(s.Task, cause)
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
