package engine

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/runtime/engine/containerd"
	"perch.example/perch/internal/runtime/engine/podman"
	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/internal/task/records"
	"perch.example/perch/internal/version"
	"perch.example/perch/mover"
)

const (
	// mark begins the preface of a task that has an engine. A parcel follows, on one line.
	mark      = "engine\n"
	maxParcel = 16 << 20

	// enginePatience is how long a runtime may take over one part of a move, and pullPatience over its images.
	enginePatience, pullPatience = 2 * time.Minute, time.Hour
	// restartPatience is less than the agent gives a Resume.
	restartPatience = 20 * time.Second
)

// A parcel is what one machine's engine sends another's.
type parcel[T any] struct {
	Note    *transit.Note `json:"note"`
	Records T             `json:"records"`
}

// Config describes a Mover.
type Config struct {
	// Inner carries processes and files.
	Inner mover.Mover
	// Room measures where Inner puts tasks.
	Room    func() (mover.Room, error)
	Machine *records.Machine
	// LogDir takes the output of a container that has nowhere else to write.
	LogDir string
	// Start starts a command without the agent's priority, and closes its ExtraFiles.
	Start  func(*exec.Cmd) error
	Store  Store
	Logger *slog.Logger
}

// An Expecter is an inner mover that can get ready for an arrival while the runtime makes its containers.
type Expecter interface {
	// ExpectContainer returns at once. No step need follow.
	ExpectContainer(mover.Task)
}

// A Mover implements [mover.Mover]. It passes on unchanged the steps of a task that has no engine.
type Mover struct {
	Config
	notes  transit.Notes
	engine func(transit.Engine, *turn) Engine
	due    chan struct{} // asks for a sweep, and has room for one

	laggards containerd.Laggards
	// discarding has the tokens of the copies whose inner movers may still hold their files.
	discarding sync.Map
	// commandHolds has, by token, the *commandHold of each copy that is about to freeze, or has frozen.
	commandHolds sync.Map
	// exported has, by token, the exportedRecord of each copy that is leaving.
	exported sync.Map
}

// NewMover returns a mover, whose Tend must run.
func NewMover(cfg Config) *Mover {
	m := &Mover{Config: cfg, notes: transit.Machine, due: make(chan struct{}, 1)}
	m.engine = m.installed
	return m
}

// Close leaves the containers of unfinished cold moves fit to be started by their owner, and the directories of containers
// that have left writable.
func (m *Mover) Close() {
	defer m.unsealForOlderAgent()
	defer m.awaitUnsealing()
	all, err := m.ownNotes()
	for _, n := range all {
		if n.Stage != transit.Leaving || !n.Moving() || n.Engine() != transit.Containerd {
			continue
		}
		turn, failed := m.tryTurn(n.Task)
		if turn != nil { // or else they may still be stopping
			failed = containerd.ReturnUnclaimed(context.Background(), n)
			turn.end()
		}
		err = errors.Join(err, failed)
	}
	if err != nil {
		m.Logger.Warn("cannot give stopped containers their snapshots back", "err", err)
	}
}

// StepsRunInParallel implements netguest.Parallel.
func (*Mover) StepsRunInParallel() {}

// Free implements netguest.Meter.
func (m *Mover) Free() (mover.Room, error) { return m.Room() }

// patiently keeps a move from being taken for stalled while f waits for a runtime.
func patiently(ctx context.Context, limit time.Duration, f func(context.Context) error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, limit, fmt.Errorf("the container runtime has not finished in %v", limit))
	defer cancel()
	go func() {
		for wait.For(ctx, time.Second) {
			mover.Progress(ctx)
		}
	}()
	return f(ctx)
}

func (m *Mover) inTurn(ctx context.Context, id addr.ID, limit time.Duration, f func(context.Context, *turn) error) error {
	return patiently(ctx, limit, func(ctx context.Context) error {
		turn, err := m.awaitTurn(ctx, id)
		if err != nil {
			return err
		}
		defer turn.end()
		return f(ctx, turn)
	})
}

var errRestarting = mover.Obstacle{Reason: "its containers have yet to start again after a cold move", Remedy: "try again", Passing: true, EvenCold: true}

// restarting reports whether the sweep has yet to undo a cold move, whose note another move would replace.
func (m *Mover) restarting(t mover.Task) bool {
	n, _ := m.notes.Get(t.Token) // export meets any failure again
	return n != nil && n.Stage == transit.Restarting
}

// Check implements mover.Checker.
func (m *Mover) Check(ctx context.Context, t mover.Task) (report mover.Report, err error) {
	if t.Container == "" {
		return mover.Check(ctx, m.Inner, t)
	} else if m.restarting(t) {
		return mover.Report{Obstacles: []mover.Obstacle{errRestarting}}, nil
	}
	err = m.inTurn(ctx, t.ID, enginePatience, func(ctx context.Context, turn *turn) error {
		n, facts, err := m.describe(ctx, turn, t)
		defer func() { report.Scheduled = n != nil && n.Engine() == transit.Kubelet }()
		if err != nil {
			report.Obstacles = []mover.Obstacle{{Reason: err.Error(), EvenCold: true}}
			return context.Cause(ctx)
		} else if n == nil {
			report, err = mover.Check(ctx, m.Inner, t)
			return err
		}
		if err := transit.Drafts.Save(n); err != nil {
			return err
		}
		report, err = mover.Check(ctx, m.Inner, t)
		if full := m.notes.CheckRoom(); full != nil {
			report.Obstacles = append(report.Obstacles, mover.Obstacle{Reason: "its host cannot note the move: " + full.Error(), Remedy: "make room on that disk", EvenCold: true})
		}
		report.Needs = prependNeeds(report.Needs, n.Engine(), facts.Needs)
		facts.AddPolicies(&report)
		return errors.Join(err, transit.Drafts.Remove(n))
	})
	return report, err
}

// PrepareCheckpoint implements mover.Mover.
func (m *Mover) PrepareCheckpoint(ctx context.Context, t mover.Task, preface io.Writer) error {
	var p parcel[any]
	if m.restarting(t) {
		return errRestarting
	} else if t.Container != "" {
		if err := m.inTurn(ctx, t.ID, enginePatience, func(ctx context.Context, turn *turn) (err error) {
			p, err = m.export(ctx, turn, t)
			return err
		}); err != nil {
			return err
		}
	}
	if p.Note != nil {
		line, err := encodeParcel(p, version.Number(t.Version))
		if err != nil {
			return err
		}
		if _, err := preface.Write(append([]byte(mark), line...)); err != nil {
			return err
		}
		defer flushSoon(ctx)()
	}
	if err := m.Inner.PrepareCheckpoint(ctx, t, preface); err != nil {
		return err
	}
	if err := m.checkUnedited(ctx, t, editsTimeout); err != nil {
		return err
	}
	return m.quiesce(ctx, t, p.Note)
}

// flushSoon sends the parcel on its way, so that the target's runtime makes the containers while the inner mover checks the task.
// The parcel's end would otherwise wait for that mover's first bytes.
func flushSoon(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var flushing sync.WaitGroup
	flushing.Go(func() { _ = mover.Flush(ctx) }) // It fails only with the move.
	return func() {
		cancel()
		flushing.Wait()
	}
}

func (m *Mover) export(ctx context.Context, turn *turn, t mover.Task) (p parcel[any], err error) {
	earlier, err := m.notes.Get(t.Token)
	if earlier != nil && earlier.Stage == transit.Staying {
		err = m.advance(ctx, turn, earlier)
	}
	if err != nil {
		return p, err
	}
	if err := resetGates(t); err != nil {
		return p, err
	}
	n, facts, err := m.describe(ctx, turn, t)
	if n == nil || err != nil {
		return p, err
	} else if t.Cold && facts.Fleeting != "" {
		return p, fmt.Errorf("stopping container %s would remove it", facts.Fleeting)
	}
	if n.StopTimeout = facts.StopTimeout; earlier != nil {
		n.Namespace = earlier.Namespace
	}
	n.MaySeal = n.Engine() == transit.Podman
	n.MayGoBack = mayGoBack(n, version.Number(t.Version))
	spareAll(n, true)
	if err := m.notes.Save(n); err != nil {
		return p, err
	}
	if err := m.noteEditable(ctx, n); err != nil {
		return p, err
	}
	records, err := m.engine(n.Engine(), turn).Export(ctx, n)
	return parcel[any]{n, records}, err
}

func mayGoBack(n *transit.Note, cluster version.Number) bool {
	return n.Engine() == transit.Podman && cluster < version.V8
}

// Checkpoint implements mover.Mover.
func (m *Mover) Checkpoint(ctx context.Context, t mover.Task, state io.Writer) error {
	if t.Cold {
		return m.checkpointCold(ctx, t, state)
	}
	if err := m.confirmHold(ctx, t); err != nil {
		return err
	}
	edited := make(chan error, 1)
	go func() { edited <- m.checkUnedited(ctx, t, frozenEditsTimeout) }() // beside the last round, so that the freeze is no longer
	if err := m.Inner.Checkpoint(ctx, t, state); err != nil {
		return err
	}
	if err := <-edited; err != nil {
		return err
	}
	return m.fixGates(t)
}

func (m *Mover) checkpointCold(ctx context.Context, t mover.Task, state io.Writer) error {
	if err := m.stop(ctx, t); err != nil {
		return err
	}
	stopped := time.Now()
	if err := m.Inner.Checkpoint(ctx, t, state); err != nil {
		return err
	}
	if err := m.checkUnedited(ctx, t, editsTimeout); err != nil {
		return err
	}
	n, err := m.notes.Get(t.Token)
	if n == nil || !n.MaySeal {
		return err
	}
	return patiently(ctx, enginePatience, func(context.Context) error { return podman.SealStopped(n, stopped) })
}

func (m *Mover) stop(ctx context.Context, t mover.Task) error {
	n, err := m.notes.Get(t.Token)
	if n == nil {
		return err
	} else if err := checkMembers(n, t); err != nil {
		return err
	} else if err := m.allocate(n, false); err != nil { // or the runtime's DEL would delete the task
		return err
	}
	return m.inTurn(ctx, t.ID, n.StopTimeout+enginePatience, func(ctx context.Context, turn *turn) error {
		spareAll(n, false) // in case this process dies among the signals
		if err := m.notes.Save(n); err != nil {
			return err
		}
		spareAll(n, true)
		if err := m.engine(n.Engine(), turn).Stop(ctx, n); err != nil {
			return errors.Join(err, spareToldToStop(n), m.notes.Save(n))
		}
		if err := spareToldToStop(n); err != nil {
			return errors.Join(err, m.notes.Save(n))
		}
		return nil
	})
}

// PrepareRestore implements mover.Mover.
func (m *Mover) PrepareRestore(ctx context.Context, t mover.Task, preface io.Reader) error {
	head := bufio.NewReader(io.LimitReader(preface, maxParcel))
	rest := func() io.Reader {
		early, _ := head.Peek(head.Buffered()) // which cannot fail
		return io.MultiReader(bytes.NewReader(early), preface)
	}
	if start, _ := head.Peek(len(mark)); string(start) != mark { // the inner mover meets a failure again
		return m.Inner.PrepareRestore(ctx, t, rest())
	}
	_, _ = head.Discard(len(mark))
	p := parcel[json.RawMessage]{Note: new(transit.Note)}
	line, err := head.ReadBytes('\n')
	if err := cmp.Or(err, decodeParcel(line, &p), p.Note.Check()); err != nil {
		return fmt.Errorf("read the containers' records: %w", err)
	} else if t.NetNS != nil && p.Note.Engine() != transit.Kubelet && !m.hasLeftovers(t) {
		return errors.New("another container has the task's address on the target")
	}
	if inner, can := m.Inner.(Expecter); can {
		inner.ExpectContainer(t)
	}
	if err := m.inTurn(ctx, t.ID, pullPatience, func(ctx context.Context, turn *turn) error { return m.admit(ctx, turn, t, p) }); err != nil {
		return err
	}
	a, err := m.attachment(p.Note)
	if err != nil {
		return fmt.Errorf("the target's network %s did not attach the container: %w", p.Note.Network, err)
	}
	namespace, err := a.OpenNamespace()
	if namespace == nil {
		return cmp.Or(err, errors.New("the container was removed as it arrived"))
	}
	defer func() { _ = namespace.Close() }()
	if err := m.Inner.PrepareRestore(ctx, t.In(namespace), rest()); err != nil {
		return err
	}
	// From the freeze on, this may be the only copy that is allowed to run.
	return patiently(ctx, gateTimeout, func(ctx context.Context) error { return closeGates(ctx, p.Note) })
}

// admit has this machine's runtime create a task's containers.
func (m *Mover) admit(ctx context.Context, turn *turn, t mover.Task, p parcel[json.RawMessage]) error {
	n, engine := p.Note, m.engine(p.Note.Engine(), turn)
	if err := m.clearEarlier(ctx, turn, t); err != nil {
		return fmt.Errorf("remove the task's earlier containers: %w", err)
	}
	m.own(n, t)
	n.Stage, n.Pod, n.Namespace = transit.Arriving, "", ""
	n.MayGoBack = mayGoBack(n, version.FromContext(ctx)) // which a source of release 0.7 does not say
	for i, c := range n.Containers {                     // the rest is the target's to say
		n.Containers[i] = transit.Container{Ref: c.Ref, Pause: c.Pause, Name: c.Name}
	}
	if err := engine.Prepare(ctx, n, p.Records); err != nil {
		return err
	} else if err := m.checkMeant(ctx, n); err != nil {
		return err
	}
	return patiently(ctx, enginePatience, func(ctx context.Context) error {
		if err := m.saveWithNamespace(n); err != nil {
			return err
		} else if err := m.checkIDsFree(ctx, n); err != nil {
			return errors.Join(err, m.removeNamespace(context.WithoutCancel(ctx), n), m.notes.Remove(n))
		}
		return engine.Import(ctx, n, p.Records, func() error { return m.notes.Save(n) })
	})
}

// hasLeftovers reports whether a slow runtime has yet to remove an earlier arrival of a task, whose namespace still has its address.
func (m *Mover) hasLeftovers(t mover.Task) bool {
	all, _ := m.ownNotes() // clearEarlier reports the failure.
	return slices.ContainsFunc(all, func(n *transit.Note) bool { return n.Task == t.ID && n.Stage == transit.Gone })
}

// clearEarlier removes what is left of an arriving task's last stay. That it arrives shows that it has run elsewhere since.
func (m *Mover) clearEarlier(ctx context.Context, turn *turn, t mover.Task) error {
	all, err := m.ownNotes()
	for _, n := range all {
		if n.Task == t.ID && n.Stage != transit.Barred && (n.Stage == transit.Gone || n.Epoch == t.Epoch && n.Stage != transit.Staying && n.Stage != transit.Resident) {
			err = errors.Join(err, m.remove(ctx, turn, n))
		}
	}
	return err
}

// Restore implements mover.Mover.
func (m *Mover) Restore(ctx context.Context, t mover.Task, state io.Reader) error {
	if err := m.Inner.Restore(ctx, t, state); err != nil {
		return err
	}
	return m.checkWanted(t)
}

// Resume implements mover.Mover.
func (m *Mover) Resume(ctx context.Context, t mover.Task) error {
	defer m.endHold(t)
	n, err := m.notes.Get(t.Token)
	if err != nil {
		m.Logger.Error("cannot read the note of a task's containers", "task", t.ID, "err", err)
	}
	if n == nil || !n.Moving() {
		return m.Inner.Resume(ctx, t)
	}
	if err := m.Inner.Resume(ctx, t); n.Cold && n.Stage != transit.Arriving {
		return m.restart(ctx, n)
	} else if err != nil {
		return err
	}
	if err := errors.Join(m.allocate(n, n.Allocated), m.notes.Stay(n)); err != nil { // which is no reason to lose the task
		m.Logger.Error("cannot note that a task's containers stay", "task", t.ID, "err", err)
	}
	m.poke()
	return nil
}

// restart undoes a cold move's stop. That may have been cut short, and go on for longer than a Resume may take. The sweep
// then starts the containers.
func (m *Mover) restart(ctx context.Context, n *transit.Note) error {
	ctx, cancel := context.WithTimeout(ctx, restartPatience)
	defer cancel()
	if n.Stage != transit.Restarting { // or else the sweep may be settling the note
		if err := m.endMove(ctx, n, transit.Restarting); err != nil {
			return err
		}
	}
	if stillStopping(n) { // and needs its network, which a new agent gives it only after this
		m.poke()
		return nil
	}
	err := m.inTurn(ctx, n.Task, enginePatience, func(ctx context.Context, turn *turn) error { return m.advanceNoted(ctx, turn, n.Token) })
	if errors.Is(err, containerd.ErrClientBehind) {
		return nil
	}
	if ctx.Err() != nil || errors.Is(err, syscall.ENOSPC) || err != nil && m.notes.CheckRoom() != nil { // a full disk passes too
		return nil
	}
	return err
}

// Discard implements mover.Mover. The note changes before the containers end, since their runtime may then restart them.
func (m *Mover) Discard(ctx context.Context, t mover.Task) error {
	defer m.endHold(t)
	n, err := m.notes.Get(t.Token)
	if n == nil || !n.Moving() {
		return errors.Join(err, m.Inner.Discard(ctx, t))
	}
	defer m.poke()
	wasArriving := n.Stage == transit.Arriving
	m.discarding.Store(t.Token, true)
	m.seal(t, n)
	err = m.endMove(ctx, n, stageAfter(n.Stage, t))
	awaitCallers(ctx, t, n)
	err = errors.Join(err, m.Inner.Discard(ctx, t))
	m.discarding.Delete(t.Token)
	if err == nil && wasArriving && n.Stage == transit.Gone {
		m.removeSoon(ctx, n)
	}
	return err
}

// removeSoon clears away an arrival that has aborted, before the move's next try can take its namespace for another's. It
// leaves a slow runtime, and any failure, to the sweep.
func (m *Mover) removeSoon(ctx context.Context, n *transit.Note) {
	const timeout = 5 * time.Second // well within what the agent gives a Discard
	_ = m.inTurn(ctx, n.Task, timeout, func(ctx context.Context, turn *turn) error { return m.advanceNoted(ctx, turn, n.Token) })
}

// endMove notes a move's outcome. That lets go any client that waits to delete a container which the move has stopped.
func (m *Mover) endMove(ctx context.Context, n *transit.Note, next transit.Stage) error {
	if n.Stage == transit.Leaving && n.Cold && n.MaySeal && next != transit.Gone {
		if err := podman.Unseal(n); err != nil {
			m.Logger.Error("cannot make stopped containers' files writable again", "task", n.Task, "err", err)
		}
	}
	held := n.Stage == transit.Leaving && n.Engine() == transit.Containerd
	if n.Stage = next; held && next != transit.Gone {
		ctx, cancel := context.WithTimeout(ctx, restartPatience)
		defer cancel()
		if err := containerd.GuardSnapshots(ctx, n); err != nil { // which is no reason to lose the task
			m.Logger.Warn("cannot keep stopped containers' files from their clients", "task", n.Task, "err", err)
		}
	}
	return m.notes.End(n)
}

// stageAfter judges a copy that is discarded in mid-move. Its files go only if another machine certainly has them.
func stageAfter(stage transit.Stage, t mover.Task) transit.Stage {
	switch {
	case t.Fate == mover.Moved || t.Fate == mover.Abandoned || t.Untouched && stage == transit.Arriving:
		return transit.Gone
	case t.Untouched || stage == transit.Restarting || t.Fate == mover.Deleted && stage == transit.Leaving:
		return transit.Staying
	}
	return transit.Doubtful
}
