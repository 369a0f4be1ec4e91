package netguest

import (
	"context"
	"errors"
	"fmt"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/task/netns"
	"perch.example/perch/mover"
)

const (
	// endingPatience bounds one call of Resume or Discard.
	endingPatience = 25 * time.Second
	// A failed Resume loses the task, so it is tried again: a few times, or for as long as a mover may take to restart.
	resumeTries, resumePause, restartPatience = 3, 100 * time.Millisecond, time.Minute
	// endingsAtOnce keeps a crowd of calls from using up their patience while they wait for each other in the mover.
	endingsAtOnce = 16
)

// A Parallel mover's steps for different tasks never wait for each other, so its Discards need not take turns.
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

// An ending is the Resume or Discard that a mover is owed. It is saved before the first step of a move, and until the
// mover has had it, so that the agent's next process can give it.
type ending struct {
	Task       mover.Task        `json:"task"`
	Epoch      uint32            `json:"epoch"`
	Attachment *netns.Attachment `json:"attachment,omitempty"`
	// Arriving says that the copy has not run here.
	Arriving bool `json:"arriving,omitempty"`
	// Moved says that the task carries on at another machine.
	Moved bool `json:"moved,omitempty"`
	// Spontaneous says that no step began: the task was deleted or fenced.
	Spontaneous bool `json:"-"`

	refused   bool  // Checkpoint failed of its own accord
	resumed   bool  // and Resume has followed, so that the move's abort could tell of its failure
	lost      error // by that failure
	inherited bool  // from the agent's last process

	released string // the token of an attachment whose runtime has called DEL
}

// needless reports whether the container's runtime has ended it outside a move. The runtime may give its id to another
// as soon as DEL returns, and before any ADD, so a Discard could only do harm.
func (e *ending) needless() bool {
	return e.released != "" && !e.Moved && e.Attachment != nil && e.Attachment.Token == e.released
}

// leftByRestore reports whether an attachment is one that Restore made too late to be connected.
func (e *ending) leftByRestore(a netns.Attachment) bool {
	return e.Arriving && !e.Task.Untouched && !a.Disposable && a.Epoch == 0 && a.LeastEpoch <= e.Epoch
}

func (e *ending) name() string { return fmt.Sprint(netns.EndingPrefix(e.Task.ID), e.Epoch) }

// attach ignores nil, so that an ending has its variables even if the namespace has gone.
func (e *ending) attach(a *netns.Attachment) {
	if a != nil {
		e.Attachment, e.Task.Namespace, e.Task.Container = a, a.Namespace, a.Container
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

// noteArrival reserves a task's unused disposable namespace for the move that may be making it, until its ending.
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
	return open && arriving != epoch && a.Disposable && a.Epoch == 0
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
	if r.discardOwed(task.ID) {
		return fmt.Errorf("an earlier copy has yet to be discarded: %w", mover.ErrUnreachable)
	}
	e := &ending{Task: task, Epoch: g.port.Epoch(), Arriving: a == nil}
	e.Task.Untouched = true
	e.attach(a)
	if err := r.saveEnding(e); err != nil {
		return err
	}
	g.ending = e
	r.noteArrival(e)
	return nil
}

// closeEnding follows resumeProcesses, in a chore.
func (g *guest) closeEnding() {
	if g.ending != nil {
		g.runtime.forgetEnding(g.ending)
		g.ending = nil
	}
}

// task returns the task as the mover is told of it, without a path that now leads to another's namespace.
func (e *ending) task() (mover.Task, error) {
	task := e.Task
	if e.Attachment == nil {
		return task, nil
	}
	reused, err := e.Attachment.PathReused()
	if reused {
		task.Namespace = ""
	}
	return task, err
}

// run gives the mover a step.
func run[S any](ctx context.Context, e *ending, step func(context.Context, mover.Task, S) error, state S) error {
	task, err := e.task()
	if err != nil {
		return err
	}
	return step(ctx, task, state)
}

// give gives the mover an ending. The agent's shutdown waits for it.
func (e *ending) give(step func(context.Context, mover.Task) error) error {
	task, err := e.task()
	if err != nil { // so it is tried again, as for a mover that is down
		return fmt.Errorf("%w: look at the namespace: %w", mover.ErrUnreachable, err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), endingPatience)
	defer cancel()
	return step(ctx, task)
}

// resumeProcesses runs in a chore, and returns an error if the task is lost.
func (g *guest) resumeProcesses() error {
	e := g.ending
	if e == nil {
		return nil
	} else if e.resumed {
		return e.lost
	} else if err := g.giveResume(); !e.Task.Untouched { // or else nothing has stopped them
		return err
	}
	return nil
}

// undoCheckpoint follows one that failed of its own accord, and returns all that the move's caller must hear. A mover that
// cannot handle a task fails both steps and has stopped nothing, so the task is lost only if a process is left stopped.
func (g *guest) undoCheckpoint(refusal error) error {
	e := g.ending
	e.refused, e.resumed = true, true
	err := g.giveResume()
	if err == nil {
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
	state := "no process is stopped"
	if stopped {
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
// attached no other, since the task's processes then run nowhere.
func (g *guest) checkAttached() error {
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
	lost := errors.New("its namespace was detached during a move, and no other copy is left")
	if e.refused { // its processes had ended, so the deletion that came with that may go ahead
		return lost
	}
	return errors.Join(lost, r.cfg.Machine.Disown(*e.Attachment))
}

// owe gives an ending the record that is about to be removed. It saves one that no step has saved, since nothing else
// would tell the next process of a Discard that the mover has yet to take.
func (r *Runtime) owe(e *ending, a *netns.Attachment) {
	if e.attach(a); !e.Spontaneous || e.needless() {
		return
	}
	if err := r.saveEnding(e); err != nil {
		r.cfg.Logger.Warn("cannot save the task's discard, which a restart would forget", "task", a.ID, "error", err)
	}
}

// discard ends a copy whose device is closed. It runs in a chore.
func (r *Runtime) discard(e *ending) {
	if e.Attachment == nil {
		a, err := r.cfg.Machine.Find(e.Task.ID)
		if err != nil && !errors.Is(err, netns.ErrNotAttached) {
			r.cfg.Logger.Warn("cannot find the task's device, to remove it", "task", e.Task.ID, "error", err)
		} else if err == nil && (a.Agent == r.cfg.Self && a.Epoch == e.Epoch || e.leftByRestore(a)) { // or else it is a later copy's
			r.owe(e, &a)
		}
	} else if !e.inherited && !e.Moved { // or else the task may have come back
		if a, err := r.cfg.Machine.Find(e.Task.ID); err == nil && a.Agent == r.cfg.Self && a.Epoch == e.Epoch && a.Token != e.Attachment.Token {
			r.owe(e, &a) // a step has replaced the namespace
		}
	}
	if a := e.Attachment; a != nil {
		if err := r.cutOff(*a, e); err != nil {
			r.cfg.Logger.Warn("cannot remove the task's device", "task", a.ID, "error", err)
		}
		if a.Machine || e.needless() { // for the first, a mover would end every process on the machine
			r.forgetEnding(e)
			return
		}
	} else if e.Spontaneous {
		return
	}
	if r.giveDiscard(e) && e.inherited && e.Attachment == nil { // the last process's Restore may have run until now
		if a, err := r.cfg.Machine.Find(e.Task.ID); err == nil && e.leftByRestore(a) {
			e.attach(&a)
			r.discard(e)
		}
	}
}

// cutOff comes first, so that no reset or FIN from the dying processes can ever leave.
func (r *Runtime) cutOff(a netns.Attachment, e *ending) error {
	machine := r.cfg.Machine
	switch {
	case a.Disposable:
		return machine.Forget(a)
	case e.Task.Untouched && e.Arriving: // a runtime has attached it, for the next try too
		return machine.Unbind(a)
	case e.Moved:
		return errors.Join(machine.MarkMoved(a), machine.Unplug(a), machine.Disown(a))
	}
	return machine.Unplug(a)
}

// giveDiscard reports false if the mover is down, and is still owed the ending.
func (r *Runtime) giveDiscard(e *ending) bool {
	var err error
	if r.cfg.Mover != nil {
		line := r.discarding
		if !e.Spontaneous && !e.inherited { // moves come at the agent's own pace, and the task's next one waits for this
			line = nil
		}
		line.do(func() {
			withheld := r.cfg.Machine.Discarding(e.Task.ID, e.Epoch, e.Attachment, func() { err = e.give(r.cfg.Mover.Discard) })
			if errors.Is(withheld, netns.ErrSuperseded) {
				err = withheld
			} else if withheld != nil {
				err = fmt.Errorf("%w: %w", mover.ErrUnreachable, withheld)
			}
		})
	}
	if errors.Is(err, mover.ErrUnreachable) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.owed[e.Task.ID] = append(r.owed[e.Task.ID], e)
		return false
	} else if err != nil {
		r.cfg.Logger.Warn("the mover did not discard the task", "task", e.Task.ID, "error", err)
	}
	// A step that was cancelled may have attached one at any time until now.
	if a, err := r.cfg.Machine.Find(e.Task.ID); err == nil && e.Arriving && a.Disposable && a.Epoch == 0 {
		if err := r.cfg.Machine.Forget(a); err != nil {
			r.cfg.Logger.Warn("cannot remove the task's device", "task", a.ID, "error", err)
		}
	}
	r.forgetEnding(e)
	return true
}

// discardOwed tries again to give a task's Discards, in a chore, and reports whether any is still owed.
func (r *Runtime) discardOwed(id addr.ID) (owed bool) {
	r.mu.Lock()
	endings := r.owed[id]
	delete(r.owed, id)
	r.mu.Unlock()
	for _, e := range endings {
		owed = !r.giveDiscard(e) || owed
	}
	return owed
}
