package supervisor

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/move/criu"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/internal/task/records"
	"perch.example/perch/internal/version"
	"perch.example/perch/mover"
)

// A Mover is the CRIU mover as an agent sees it. It passes each step to the task's supervisor, and starts one where a
// task is to arrive. It keeps nothing that its next process needs.
type Mover struct {
	logDir  string
	dataDir string
	cluster string
	logger  *slog.Logger

	mu      sync.Mutex
	watches map[addr.ID]net.Conn // each ends when a restored task's supervisor does
}

// NewMover returns the mover of the machine whose directory is dir. Restored tasks write their output in logDir.
// The keys in cluster are hidden from them.
func NewMover(dir, logDir, cluster string, logger *slog.Logger) (*Mover, error) {
	machine, err := records.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(os.MkdirAll(socketDir(dir), 0o700), os.MkdirAll(logDir, 0o750)); err != nil {
		return nil, err
	}
	if cluster, err = filepath.Abs(cluster); err != nil {
		return nil, err
	}
	m := &Mover{logDir: logDir, cluster: cluster, logger: logger, watches: map[addr.ID]net.Conn{}}
	all, err := machine.Attachments()
	if err != nil {
		logger.Error("cannot watch every restored task", "err", err)
	}
	for _, a := range all {
		if t := (mover.Task{ID: a.ID, Token: a.CopyToken(), Dir: machine.Dir()}); a.Disposable && exists(SocketPath(t)) {
			m.watch(t)
		}
	}
	return m, nil
}

// watch reports a task as lost if its supervisor is killed, which ends its processes or leaves them unwatched.
func (m *Mover) watch(t mover.Task) {
	report := func() {
		if err := mover.Ended(t, "its supervisor has gone"); err != nil {
			m.logger.Error("cannot report that a task has ended", "task", t.ID, "err", err)
		}
	}
	conn, err := net.Dial("unixpacket", SocketPath(t))
	if absent(err) {
		report()
		return
	} else if err != nil {
		m.logger.Error("cannot watch a restored task", "task", t.ID, "err", err)
		return
	}
	m.unwatch(t.ID, conn)
	go func() {
		if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
			report()
		}
	}()
}

// unwatch ends a task's watch, and keeps next in its place if that is not nil.
func (m *Mover) unwatch(id addr.ID, next net.Conn) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if conn := m.watches[id]; conn != nil {
		_ = conn.Close()
	}
	delete(m.watches, id)
	if next != nil {
		m.watches[id] = next
	}
}

// absent reports whether a call failed because the task has no supervisor.
func absent(err error) bool { return errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ECONNREFUSED) }

func supervisorOf(t mover.Task) mover.Mover { return mover.Socket(SocketPath(t)) }

// call runs a step at the task's supervisor. A container that runc started here gets one for the length of a move.
func (m *Mover) call(t mover.Task, step func(mover.Mover) error) error {
	err := step(supervisorOf(t))
	if !absent(err) || t.Container == "" {
		return err
	}
	enter, output := onGoroutine, (*os.File)(nil)
	if t.Cold && t.NetNS != nil { // an abort may make it the container's parent
		if output, err = m.openLog(t); err != nil {
			return err
		}
		defer func() { _ = output.Close() }()
		enter = t.Enter
	}
	if _, err := m.launch(spec{Kind: containerKind, Task: t}, enter, output); err != nil {
		return err
	}
	return step(supervisorOf(t))
}

func (m *Mover) openLog(t mover.Task) (*os.File, error) {
	return os.OpenFile(filepath.Join(m.logDir, t.ID.String()+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o640)
}

// StartOrdinary starts any command as a supervisor is started: without the agent's priority or cgroup. It closes its ExtraFiles.
func StartOrdinary(cmd *exec.Cmd) error {
	return onGoroutine(func() error { return startOrdinary(cmd) })
}

func onGoroutine(f func() error) error {
	result := make(chan error)
	go func() { result <- f() }()
	return <-result
}

// launch starts a supervisor that outlives the agent, from the thread that enter chooses.
func (m *Mover) launch(s spec, enter func(func() error) error, output *os.File) (pid int, err error) {
	if output != nil {
		if s.Log, err = filepath.Abs(output.Name()); err != nil {
			return 0, err
		}
	}
	cmd, err := s.command()
	if err != nil {
		return 0, err
	}
	cmd.Dir, cmd.SysProcAttr.Setsid = "/", true
	if output != nil {
		cmd.Stdout, cmd.Stderr = output, output
	}
	if err := enter(func() error { return startOrdinary(cmd) }); err != nil {
		return 0, fmt.Errorf("start a supervisor: %w", err)
	}
	go func() { _ = cmd.Wait() }() // what matters of its end, it reports itself
	return cmd.Process.Pid, nil
}

// StepsRunInParallel implements netguest.Parallel: each task has its own supervisor. In turns, a fenced host's programs
// would each wait out the grace of those before them.
func (*Mover) StepsRunInParallel() {}

var errUnsupervised = mover.Obstacle{
	Reason: "CRIU moves runc containers, and programs that `perch run` started once the machine had this mover", EvenCold: true,
}

// Check implements mover.Checker.
func (m *Mover) Check(ctx context.Context, t mover.Task) (report mover.Report, err error) {
	if hasOldSupervisor(t) {
		return mover.Report{Obstacles: []mover.Obstacle{criu.ErrOldSupervisor}}, nil
	}
	died := false
	err = m.call(t, func(s mover.Mover) (err error) {
		report, err = mover.Check(ctx, s, t)
		died = died || errors.Is(err, unix.ECONNREFUSED)
		return err
	})
	if absent(err) {
		return mover.Report{Obstacles: []mover.Obstacle{errUnsupervised}}, nil
	}
	if died && !exists(SocketPath(t)) { // Resume must still find that out
		err = errors.Join(err, unix.Mknod(SocketPath(t), unix.S_IFSOCK|unix.S_ISVTX|0o600, 0))
	}
	return report, err
}

// PrepareCheckpoint implements mover.Mover.
func (m *Mover) PrepareCheckpoint(ctx context.Context, t mover.Task, preface io.Writer) error {
	if v := version.FromContext(ctx); v != 0 && v < version.V6 { // a target of 0.5 would drop state without a word
		return errors.New("moves need cluster version 0.6; run `perch upgrade finish`")
	}
	if hasOldSupervisor(t) {
		return criu.ErrOldSupervisor
	}
	err := m.call(t, func(s mover.Mover) error { return s.PrepareCheckpoint(m.warning(ctx, t), t, preface) })
	if absent(err) {
		return errUnsupervised
	}
	return err
}

// Checkpoint implements mover.Mover.
func (m *Mover) Checkpoint(ctx context.Context, t mover.Task, state io.Writer) error {
	return supervisorOf(t).Checkpoint(m.warning(ctx, t), t, state)
}

// warning returns the context of a step whose warnings are logged.
func (m *Mover) warning(ctx context.Context, t mover.Task) context.Context {
	return mover.WithWarnings(ctx, func(text string) { m.logger.Warn("a task's freeze may be long", "task", t.ID, "why", text) })
}

// formatMark begins a preface, so that a target of 0.4 refuses it before the freeze. A supervisor of 0.4 sends none.
const formatMark = "Perch 0.5's "

// PrepareRestore implements mover.Mover.
func (m *Mover) PrepareRestore(ctx context.Context, t mover.Task, preface io.Reader) error {
	rest := bufio.NewReader(preface)
	line, _ := rest.ReadSlice('\n') // a failure shows as an unknown kind
	head, device, _ := strings.Cut(strings.TrimPrefix(strings.TrimSpace(string(line)), formatMark), deviceMark)
	name, all := strings.CutSuffix(head, privileged)
	s := spec{Kind: kind(name), Task: mover.Task{ID: t.ID, Token: t.Token, Dir: t.Dir}, Confinement: Confinement{Privileged: all, Cluster: m.cluster}}
	if s.Kind != programKind && s.Kind != containerKind || !strings.HasPrefix(string(line), formatMark) {
		return fmt.Errorf("the source sent %.20q, so it lacks the CRIU mover, or a release before 0.6 started the task", line)
	}
	if hasEngine(t) {
		if _, err := m.launch(s, t.Enter, nil); err != nil {
			return err
		}
		return supervisorOf(t).PrepareRestore(ctx, t, rest)
	}
	output, err := m.openLog(t)
	if err != nil {
		return err
	}
	defer func() { _ = output.Close() }()
	namespace, err := mover.NewNamespaceWithDevice(t.Dir, t.ID, cmp.Or(device, netns.DefaultDevice))
	if err != nil {
		return err
	}
	pid, err := m.launch(s, namespace.Do, output)
	if err == nil {
		err = namespace.HandTo(pid)
	}
	if err != nil {
		return errors.Join(err, namespace.Close())
	}
	opened, err := os.Open(namespace.Path())
	if err != nil {
		return err
	}
	defer func() { _ = opened.Close() }()
	return supervisorOf(t).PrepareRestore(ctx, t.In(opened), rest)
}

// Restore implements mover.Mover.
func (m *Mover) Restore(ctx context.Context, t mover.Task, state io.Reader) error {
	if err := supervisorOf(t).Restore(ctx, t, state); err != nil {
		return err
	}
	if !hasEngine(t) {
		m.watch(t)
	}
	return nil
}

// hasEngine reports whether a container runtime keeps an arriving task and its namespace. Its supervisor ends with the move.
func hasEngine(t mover.Task) bool {
	note, _ := transit.Machine.Get(t.Token) // the workload reports a failure
	return note != nil
}

// Resume implements mover.Mover.
func (m *Mover) Resume(ctx context.Context, t mover.Task) error {
	resume := func(s mover.Mover) error { return s.Resume(ctx, t) }
	err := resume(supervisorOf(t))
	// Only a supervisor that died leaves its socket, and it may have left its container paused.
	if errors.Is(err, unix.ECONNREFUSED) {
		err = m.call(t, resume)
	}
	if absent(err) { // nothing of ours has stopped the task, or else watch reports it
		return nil
	}
	return err
}

// Discard implements mover.Mover.
func (m *Mover) Discard(ctx context.Context, t mover.Task) error {
	m.unwatch(t.ID, nil)
	defer m.recoverFiles(t)
	restored, err := os.ReadFile(containerNote(t))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	t.Container = cmp.Or(t.Container, string(restored)) // for a new supervisor, if its own has died
	err = m.call(t, func(s mover.Mover) error { return s.Discard(ctx, t) })
	if absent(err) {
		return os.RemoveAll(SocketPath(t))
	}
	return err
}
