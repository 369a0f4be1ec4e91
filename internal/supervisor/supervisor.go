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
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/move/criu"
	"perch.example/perch/internal/move/part/files"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/task/records"
	"perch.example/perch/mover"
)

var errEnding = errors.New("the program is ending")

// A supervisor is the state of Main.
type supervisor struct {
	spec
	relay    relay
	recorder *files.Recorder   // of a program that can move
	parent   *criu.LocalParent // nil for a fixed program
	fixed    int               // its id
	mail     *mailbox
	mover    atomic.Pointer[attachedMover]
	orphans  orphans

	ended     chan os.Signal // has room for one, and says that there may be children to collect
	stop      chan struct{}  // asks for a running program's end, and has room for one
	over      chan struct{}  // closed once all its processes have ended
	discarded chan struct{}
	discard   sync.Once

	// mu is held to collect or signal processes, and is never held for long.
	mu        sync.Mutex
	recipe    *Recipe
	held      bool // a move may have stopped this copy, or has yet to start it
	cold      bool // that move is a cold one
	rootEnded bool
	lent      int // calls that wait for children of their own

	reloading sync.Mutex // held while a cold move stops, loads or starts the program
	reload    *reload
	runtimes  sync.RWMutex // held for reading while runc runs for a mover
}

// Others take the first thread's user and namespaces for the process's, so no goroutine but Main's may run there. Only a lock
// that is taken in an init is certain to be on that thread.
func init() {
	if len(os.Args) > 1 && os.Args[1] == Command {
		runtime.LockOSThread()
	}
}

// Main supervises a task until it ends or leaves, and returns its program's exit code. It also runs movers and their helpers.
func Main(args []string) (code int, err error) {
	if slices.Equal(args, []string{moverCommand}) {
		return 0, runMover()
	}
	if slices.Equal(args, criu.RechargeCommand[1:]) {
		return 0, criu.Recharge()
	}
	debug.SetTraceback("crash") // so that no crash passes for the program's exit
	s := &supervisor{
		mail: newMailbox(), ended: make(chan os.Signal, 1), stop: make(chan struct{}, 1), over: make(chan struct{}), discarded: make(chan struct{}),
	}
	if err := json.Unmarshal([]byte(args[0]), &s.spec); err != nil {
		return 0, fmt.Errorf("only Perch itself runs this command: %w", err)
	}
	s.Args, s.relay.log.path, s.relay.readAhead = args[1:], s.Log, s.Stdin
	s.held = s.Arriving
	if s.Kind == programKind {
		reserveResources()
	}
	signal.Notify(s.ended, unix.SIGCHLD)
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
			if err := s.clearUp(); err != nil {
				return 0, err
			}
			s.relay.wait()
			s.reportMissed()
			return s.exit(128 + int(unix.SIGKILL)), nil
		case <-outstayed:
			fmt.Fprintln(os.Stderr, "perch: stopping the processes that the program left running")
			s.orphans.stop = true
			startGrace()
		case <-overdue:
			s.mail.end(unix.SIGKILL)
		case <-s.ended:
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
		if s.Kind == containerKind || !s.endOrphans() { // a container's processes end with its first
			s.keepHere() // a SIGKILL may have overtaken its notice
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
	if err := enslaveMounts(); err != nil {
		return err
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
		if err := exposeToOOMKiller(); err != nil {
			return err
		}
	}
	s.parent = criu.NewLocalParent(&s.relay)
	if s.Kind == containerKind {
		return adoptOrphans()
	}
	if err := mountScratch(s.Task); err != nil || s.Arriving {
		return err
	}
	return s.startFirst()
}

// enslaveMounts keeps what this process mounts in its own new namespace from reaching the machine.
func enslaveMounts() error {
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""); err != nil {
		return fmt.Errorf("set up the task's mounts: %w", err)
	}
	return nil
}

// mountScratch gives movers a directory in memory that ends with this mount namespace. Its pages count against their writer.
func mountScratch(t mover.Task) error {
	if err := os.MkdirAll(scratchDir(t), 0o700); err != nil {
		return err
	}
	if err := unix.Mount("perch", scratchDir(t), "tmpfs", unix.MS_NOSUID|unix.MS_NODEV, "mode=0700,size=90%"); err != nil {
		return fmt.Errorf("mount a tmpfs for the task's moves: %w", err)
	}
	return nil
}

// serve answers movers, and shows agents that the supervisor lives.
func (s *supervisor) serve() (stop func(), err error) {
	if s.parent == nil {
		return func() {}, nil
	}
	links, err := inheritedListener(linkFD)
	if err != nil {
		return nil, err
	}
	go s.serveLinks(links)
	watchers, err := inheritedListener(listenerFD)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	context.AfterFunc(ctx, func() { _ = watchers.Close() })
	go holdWatchers(ctx, watchers)
	return cancel, nil
}

// holdWatchers keeps each connection until its caller hangs up, or ctx ends.
func holdWatchers(ctx context.Context, listener *net.UnixListener) {
	for ctx.Err() == nil {
		conn, err := listener.AcceptUnix()
		if err != nil {
			time.Sleep(10 * time.Millisecond) // out of descriptors
			continue
		}
		go func() {
			defer func() { _ = conn.Close() }()
			defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
			_, _ = conn.Read(make([]byte, 1)) // a watcher sends nothing
		}()
	}
}

func (s *supervisor) root() int {
	if s.parent == nil {
		return s.fixed
	}
	return s.parent.Root()
}

// lendChildren keeps the supervisor from collecting or signalling any child until done is called, so that the caller may
// wait for some itself.
func (s *supervisor) lendChildren() (done func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lent++
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.lent--
		s.mail.wake()
		select {
		case s.ended <- unix.SIGCHLD:
		default:
		}
	}
}

// collect takes the processes that have ended, orphans included, and reports whether the root was one.
func (s *supervisor) collect() (status syscall.WaitStatus, ended bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.lent == 0 {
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
	return status, ended
}

// clearUp ends whatever is left of the task. A mover may first finish its step, and clear up after itself.
func (s *supervisor) clearUp() error {
	if s.Kind == containerKind && !s.Arriving && s.root() == 0 { // the containers have stayed with their own parent
		s.awaitMover()
		return nil
	}
	close(s.over)
	s.awaitMover()
	if s.Kind != containerKind {
		killAll()
		return nil
	}
	return criu.NewContainer(containerNote(s.Task), "", nil).Discard(context.Background(), s.Task)
}

// end clears up after the root has ended. The task is reported lost unless `perch run` is there to delete it.
func (s *supervisor) end(status syscall.WaitStatus, abandoned <-chan struct{}) error {
	if err := s.clearUp(); err != nil {
		return err
	}
	s.mu.Lock()
	gone, frozen := isClosed(s.discarded), s.held && !s.cold
	s.mu.Unlock()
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
