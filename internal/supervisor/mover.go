package supervisor

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"

	"perch.example/perch/addr"
	"perch.example/perch/internal/move/criu"
	"perch.example/perch/internal/move/priority"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/internal/task/records"
	"perch.example/perch/mover"
)

// A Mover is the CRIU mover as an agent sees it. It starts a supervisor where a task will need one, and watches it.
// It keeps nothing that its next process needs.
type Mover struct {
	dispatcher
	logDir  string
	dataDir string
	cluster string
	logger  *slog.Logger

	watching sync.Mutex
	watches  map[addr.ID]net.Conn // each ends when a restored task's supervisor does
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
	m.movers.cgroup = moverCgroup
	priority.Sweep()
	m.movers.complain = func(t mover.Task, line string) {
		logger.Warn("a task's mover has complained", "task", t.ID, "text", line)
	}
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
	m.watching.Lock()
	defer m.watching.Unlock()
	if conn := m.watches[id]; conn != nil {
		_ = conn.Close()
	}
	delete(m.watches, id)
	if next != nil {
		m.watches[id] = next
	}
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

// startSupervisor starts one that outlives the agent, from the thread that enter chooses. The task's output goes to its log.
func (m *Mover) startSupervisor(s spec, enter func(func() error) error) (pid int, err error) {
	output, err := m.openLog(s.Task)
	if err != nil {
		return 0, err
	}
	defer func() { _ = output.Close() }()
	if s.Log, err = filepath.Abs(output.Name()); err != nil {
		return 0, err
	}
	cmd, err := s.command()
	if err != nil {
		return 0, err
	}
	cmd.Dir, cmd.SysProcAttr.Setsid = "/", true
	cmd.Stdout, cmd.Stderr = output, output
	if err := enter(func() error { return startOrdinary(cmd) }); err != nil {
		return 0, fmt.Errorf("start a supervisor: %w", err)
	}
	go func() { _ = cmd.Wait() }() // what matters of its end, it reports itself
	return cmd.Process.Pid, nil
}

// StepsRunInParallel implements netguest.Parallel: each task has its own mover. In turns, a fenced host's programs
// would each wait out the grace of those before them.
func (*Mover) StepsRunInParallel() {}

// Check implements mover.Checker.
func (m *Mover) Check(ctx context.Context, t mover.Task) (mover.Report, error) {
	old, err := hasOldSupervisor(t)
	if err != nil {
		return mover.Report{}, err
	}
	if old {
		return mover.Report{Obstacles: []mover.Obstacle{criu.ErrOldSupervisor}}, nil
	}
	return m.dispatcher.Check(ctx, t)
}

// PrepareCheckpoint implements mover.Mover.
func (m *Mover) PrepareCheckpoint(ctx context.Context, t mover.Task, preface io.Writer) error {
	old, err := hasOldSupervisor(t)
	if err != nil {
		return err
	}
	if old {
		return criu.ErrOldSupervisor
	}
	m.recoverFiles(t) // of an arrival whose mover died after the release
	// If a cold move aborts, a container that has no engine needs a parent to start it again.
	if t.Cold && t.Container != "" && t.NetNS != nil && !hasEngine(t) && !listens(SocketPath(t)) {
		if _, err := m.startSupervisor(spec{Kind: containerKind, Task: t}, t.Enter); err != nil {
			return err
		}
	}
	return m.dispatcher.PrepareCheckpoint(m.warning(ctx, t), t, preface)
}

// Checkpoint implements mover.Mover.
func (m *Mover) Checkpoint(ctx context.Context, t mover.Task, state io.Writer) error {
	return m.dispatcher.Checkpoint(m.warning(ctx, t), t, state)
}

// warning returns the context of a step whose warnings are logged.
func (m *Mover) warning(ctx context.Context, t mover.Task) context.Context {
	return mover.WithWarnings(ctx, func(text string) { m.logger.Warn("a task's freeze may be long", "task", t.ID, "why", text) })
}

// formatMark begins a preface, so that a target of 0.4 refuses it before the freeze. A supervisor of 0.4 sends none.
const formatMark = "Perch 0.5's "

// ExpectContainer implements engine.Expecter.
func (m *Mover) ExpectContainer(t mover.Task) { m.movers.ensureIdle(t) }

// PrepareRestore implements mover.Mover.
func (m *Mover) PrepareRestore(ctx context.Context, t mover.Task, preface io.Reader) error {
	rest := bufio.NewReader(preface)
	line, _ := rest.ReadSlice('\n') // a failure shows as an unknown kind
	head, device, _ := strings.Cut(strings.TrimPrefix(strings.TrimSpace(string(line)), formatMark), deviceMark)
	name, all := strings.CutSuffix(head, privileged)
	s := spec{
		Kind: kind(name), Task: mover.Task{ID: t.ID, Token: t.Token, Dir: t.Dir}, Arriving: true,
		Confinement: Confinement{Privileged: all, Cluster: m.cluster},
	}
	if s.Kind != programKind && s.Kind != containerKind || !strings.HasPrefix(string(line), formatMark) {
		return fmt.Errorf("the source sent %.20q, so it lacks the CRIU mover, or a release before 0.7 started the task", line)
	}
	if hasEngine(t) {
		return m.dispatcher.PrepareRestore(ctx, t, rest)
	}
	namespace, err := mover.NewNamespaceWithDevice(t.Dir, t.ID, cmp.Or(device, netns.DefaultDevice))
	if err != nil {
		return err
	}
	pid, err := m.startSupervisor(s, namespace.Do)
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
	return m.dispatcher.PrepareRestore(ctx, t.In(opened), rest)
}

// Restore implements mover.Mover.
func (m *Mover) Restore(ctx context.Context, t mover.Task, state io.Reader) error {
	if err := m.dispatcher.Restore(ctx, t, state); err != nil {
		return err
	}
	if !hasEngine(t) {
		m.watch(t)
	}
	return nil
}

// hasEngine reports whether a container runtime keeps an arriving task and its namespace. It then needs no supervisor.
func hasEngine(t mover.Task) bool {
	note, _ := transit.Machine.Get(t.Token) // the workload reports a failure
	return note != nil
}

// Discard implements mover.Mover.
func (m *Mover) Discard(ctx context.Context, t mover.Task) error {
	m.unwatch(t.ID, nil)
	defer m.recoverFiles(t)
	return m.dispatcher.Discard(ctx, t)
}
