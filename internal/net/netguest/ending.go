package netguest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/task/records"
	"perch.example/perch/mover"
)

const (
	// endingPatience bounds one call of Resume or Discard.
	endingPatience = 25 * time.Second
	// A failed Resume loses the task, so it is tried again: a few times, or for as long as a mover may take to restart.
	// A Resume that was never answered has not failed, and resumeProcesses then begins those tries again.
	resumeTries, resumePause, restartPatience = 3, 100 * time.Millisecond, time.Minute
	// endingsAtOnce keeps a crowd of calls from using up their patience while they wait for each other in the mover.
	endingsAtOnce = 16
)

// A Parallel mover keeps every copy apart, by its token. So its Discards need not take turns, and cannot reach a later
// copy with the same address.
type Parallel interface{ StepsRunInParallel() }

// turns limits how many calls run at once, unless it is nil.
type turns chan struct{}

func (t turns) do(call func()) {
	if t != nil {
		t <- struct{}{}
		defer func() { <-t }()
	}
	call()
}

// An ending is the Resume or Discard that is due to a copy. It is saved before the first step of a move, and until it
// has been given, so that the agent's next process can give it.
type ending struct {
	Task       mover.Task        `json:"task"`
	Epoch      uint32            `json:"epoch"`
	Attachment *netns.Attachment `json:"attachment,omitempty"`
	// Arriving says that the copy has not run here.
	Arriving bool `json:"arriving,omitempty"`
	// Moved says that the task carries on at another machine.
	Moved bool `json:"moved,omitempty"`
	// Revived is the epoch under which the copy is about to run again, or zero.
	Revived uint32 `json:"revived,omitempty"`
	// FrozenAt is when the freeze began here, by sinceBoot, or zero.
	FrozenAt time.Duration `json:"frozenAt,omitempty"`
	// Spontaneous says that no step began: the task was deleted or fenced.
	Spontaneous bool `json:"-"`

	resumed   bool  // Checkpoint failed of its own accord, and Resume has followed, so that the move's abort could tell of its failure
	lost      error // by that failure
	inherited bool  // from the agent's last process

	released string // the token of an attachment whose runtime has called DEL
}

// needless reports whether the container's runtime has ended it outside a move. The runtime may give its id to another
// as soon as DEL returns, and before any ADD, so a Discard could only do harm.
func (e *ending) needless() bool {
	return e.released != "" && !e.Moved && e.Attachment != nil && e.Attachment.Token == e.released
}

// made reports whether one of the move's steps made an attachment that came too late to be connected.
func (e *ending) made(a netns.Attachment) bool {
	quoted := a.Copy != "" && a.Copy == e.Task.Token
	return a.Epoch == 0 && (quoted || (e.Arriving && a.Disposable))
}

// keepsNamespace reports whether the copy never began, in a namespace that may serve the move's next try.
func (e *ending) keepsNamespace() bool {
	return e.Arriving && e.Task.Untouched && !e.Attachment.Disposable
}

func (e *ending) name() string { return records.EndingName(e.Task.ID, e.Epoch) }

// attach ignores nil, so that an ending knows its copy even if the namespace has gone.
func (e *ending) attach(a *netns.Attachment) {
	if a != nil {
		e.Attachment, e.Task.Token = a, cmp.Or(e.Task.Token, a.CopyToken())
	}
}

func (r *Runtime) taskFor(id addr.ID, peer addr.Locator) mover.Task {
	return mover.Task{ID: id, Dir: r.cfg.Machine.Dir(), Agent: r.cfg.Self, Peer: peer}
}

func (r *Runtime) saveEnding(e *ending) error {
	saved := *e
	saved.Task.Untouched = false // the next process cannot know
	if err := r.endings.Save(e.name(), saved); err != nil {
		return fmt.Errorf("save the move's step: %w", err)
	}
	return nil
}

// noteArrival reserves the namespace that a step makes for that step's move, until its ending.
func (r *Runtime) noteArrival(e *ending) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if e.Arriving {
		r.arrivals[e.Task.ID] = e.Epoch
	}
}

// reserved reports whether an attachment belongs to the move of another copy than the one with an epoch.
func (r *Runtime) reserved(a netns.Attachment, epoch uint32) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	arriving, open := r.arrivals[a.ID]
	return open && arriving != epoch && madeByStep(a) && a.Epoch == 0
}

func (r *Runtime) forgetEnding(e *ending) {
	r.mu.Lock()
	if r.arrivals[e.Task.ID] == e.Epoch {
		delete(r.arrivals, e.Task.ID)
	}
	r.mu.Unlock()
	if err := r.endings.Remove(e.name()); err != nil {
		r.cfg.Logger.Warn("cannot remove the record of a move's step", "task", e.Task.ID, "error", err)
	}
}

// openEnding comes before a move's first step, in a chore.
func (g *guest) openEnding(task mover.Task, a *netns.Attachment) error {
	r := g.runtime
	e := &ending{Task: task, Epoch: g.port.Epoch(), Arriving: a == nil}
	e.Task.Untouched = true
	e.attach(a)
	if e.Arriving {
		e.Task.Token = r.arrivalToken(task.ID)
	}
	if err := r.saveEnding(e); err != nil {
		return err
	}
	g.setEnding(e)
	r.noteArrival(e)
	return nil
}

// arrivalToken returns that of the namespace which waits for a task, or else a new one.
func (r *Runtime) arrivalToken(id addr.ID) string {
	if a, err := r.cfg.Machine.Find(id); err == nil && a.Epoch == 0 && !madeByStep(a) {
		return a.Token
	}
	return netns.NewToken()
}

func madeByStep(a netns.Attachment) bool { return a.Disposable || a.Copy != "" }

// closeEnding follows resumeProcesses, in a chore.
func (g *guest) closeEnding() {
	if g.ending != nil {
		g.runtime.forgetEnding(g.ending)
		g.setEnding(nil)
	}
}

func (g *guest) setEnding(e *ending) {
	g.ending = e
	if e == nil {
		g.moving.Store("")
	} else {
		g.moving.Store(e.Task.Token)
	}
}

// movingToken returns the copy's token while a mover has it. It is safe anywhere.
func (g *guest) movingToken() string {
	token, _ := g.moving.Load().(string)
	return token
}

// call runs a step with the copy's namespace open. It names the container only while that is kept, since a runtime
// lets go of a container's namespace before it gives the id to another.
func (e *ending) call(step func(mover.Task) error) error {
	task := e.Task.In(nil)
	task.Epoch, task.Container = e.Epoch, ""
	if e.Attachment == nil {
		return step(task)
	}
	namespace, err := e.Attachment.OpenNamespace()
	if err != nil { // so a Resume is tried again, as for a mover that is down
		return fmt.Errorf("%w: open the namespace: %w", mover.ErrUnreachable, err)
	} else if namespace != nil {
		defer func() { _ = namespace.Close() }()
		task.Container = e.Attachment.Container
	}
	return step(task.In(namespace))
}

// run gives the mover a step that has a state.
func run[S any](ctx context.Context, e *ending, step func(context.Context, mover.Task, S) error, state S) error {
	return e.call(func(task mover.Task) error { return step(ctx, task, state) })
}

// give gives the mover an ending. The agent's shutdown waits for it.
func (e *ending) give(step func(context.Context, mover.Task) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), endingPatience)
	defer cancel()
	return e.call(func(task mover.Task) error { return step(ctx, task) })
}

// resumeProcesses runs in a chore, and returns an error if the task is lost. Only the mover's answers can lose it: the frozen
// copy may be the only one, so it waits for a slow or absent mover until the task is stopped or the agent ends.
func (g *guest) resumeProcesses() error {
	e := g.ending
	if e == nil {
		return nil
	}
	if e.resumed && !isUnanswered(e.lost) {
		return e.lost
	}
	for {
		err := g.giveResume()
		if e.Task.Untouched { // Nothing has stopped the processes.
			return nil
		}
		if !isUnanswered(err) || !wait.For(g.runtime.ctx, resumePause) {
			return err
		}
	}
}

// isUnanswered reports whether a step has run out of time, or found its mover down. Neither says anything of the copy.
func isUnanswered(err error) bool {
	return errors.Is(err, context.DeadlineExceeded) || errors.Is(err, mover.ErrUnreachable)
}

// undoCheckpoint follows one that failed of its own accord, and returns all that the move's caller must hear. If Resume
// fails too, the task is lost if a process is left stopped, and otherwise stuck. If Resume has only gone unanswered, the
// move's abort repeats it.
func (g *guest) undoCheckpoint(refusal error) error {
	e := g.ending
	e.resumed, e.Task.Untouched = true, errors.Is(refusal, mover.ErrUntouched)
	if errors.Is(refusal, mover.ErrFallback) {
		e.Task.Fallback = refusal.Error()
	}
	err := g.giveResume()
	if err == nil || e.Task.Untouched {
		return refusal
	}
	var d *device
	g.runtime.cfg.Enter(func(time.Time) { d = g.device })
	stopped := false
	if d != nil { // or else checkAttached has the word
		if err := d.use(func() (err error) {
			stopped, err = netns.HasStopped(d.namespace)
			return err
		}); err != nil {
			g.runtime.cfg.Logger.Error("cannot tell whether the task has been left stopped", "task", e.Task.ID, "error", err)
		}
	}
	state := "no process is stopped, and it is listed as stuck"
	switch {
	case !stopped:
		g.recordStuck(e.Attachment, true)
	case isUnanswered(err):
		e.lost, state = err, "it stays stopped until its mover answers"
	default:
		e.lost, state = err, "it is left stopped, and so lost"
	}
	return fmt.Errorf("%.120s; then %.120s; %s", refusal.Error(), err.Error(), state) // so that the move's report has room for both
}

// giveResume tries a few times, and returns a failure that matters.
func (g *guest) giveResume() error {
	r, e := g.runtime, g.ending
	if r.cfg.Mover == nil {
		r.cfg.Logger.Error("the task may have been left stopped, and this agent has no mover to resume it", "task", e.Task.ID)
		return nil
	}
	for tries, began := 0, time.Now(); ; {
		var err error
		if resume := func() { err = e.give(r.cfg.Mover.Resume) }; e.inherited {
			r.recovering.do(resume)
		} else {
			resume()
		}
		var stopped bool
		if err != nil {
			r.cfg.Enter(func(time.Time) { stopped = g.stopped })
		} else if !e.Task.Untouched {
			g.recordStuck(e.Attachment, false)
		}
		// A mover that is down has lost its preparations, and a copy that has stopped is discarded next.
		if err == nil || stopped || e.Task.Untouched && errors.Is(err, mover.ErrUnreachable) {
			return nil
		}
		if !errors.Is(err, mover.ErrUnreachable) || time.Since(began) > restartPatience {
			tries++
		}
		if tries < resumeTries && !errors.Is(err, context.DeadlineExceeded) && wait.For(r.ctx, resumePause) {
			continue
		}
		r.cfg.Logger.Warn("the mover did not resume the task", "task", e.Task.ID, "error", err)
		return err
	}
}

// checkAttached follows resumeProcesses. It fails if the namespace was taken away during the move and the mover has
// attached no other, since the task's processes then run nowhere. frozen says that it had gone before the Resume.
func (g *guest) checkAttached(frozen bool) error {
	r, e := g.runtime, g.ending
	if e == nil || e.Attachment == nil || e.Task.Untouched {
		return nil
	}
	var open bool
	if r.cfg.Enter(func(time.Time) { open = g.device != nil || g.stopped }); open {
		return nil
	}
	if a, err := g.connect(); a != nil || err != nil {
		return nil // wake tries again
	}
	// A DEL in the freeze makes way for the target's copy, unless the checkpoint failed for it. Any other ends the task.
	madeWay := frozen && !e.resumed && !e.inherited
	if !madeWay && r.cfg.Machine.AwaitsDeletion(*e.Attachment) {
		return nil
	}
	lost := errors.New("its namespace was detached during a move, and no other copy is left")
	return errors.Join(lost, r.cfg.Machine.Disown(*e.Attachment))
}
