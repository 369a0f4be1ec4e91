package netguest

import (
	"errors"

	"perch.example/perch/internal/agent"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/mover"
)

// A copy that is given up is:
//  1. cut off, so that no reset or FIN from its dying processes can ever leave;
//  2. given to the mover's Discard, once, if the mover is up;
//  3. rid of whatever still lives in its namespace.
//
// So its end depends on no mover, and nothing is owed to one that is down.

var fates = map[agent.StopReason]mover.Fate{
	agent.StopMoved: mover.Moved, agent.StopAbandoned: mover.Abandoned, agent.StopDeleted: mover.Deleted,
	agent.StopFenced: mover.Lost, agent.StopFailed: mover.Lost,
}

// Discard ends a copy that the store has given up, and that no guest has. Its record goes too if it is this host's own.
func (r *Runtime) Discard(a netns.Attachment, own bool) {
	e := &ending{Task: r.taskFor(a.ID, 0), Epoch: a.Epoch, Spontaneous: true}
	if own {
		r.note(e, &a)
		r.discard(e)
		return
	}
	e.attach(&a)
	r.clearAway(e)
}

// note gives an ending the record that is about to be removed. It saves one that no step has saved, since nothing else
// would tell the next process of the copy.
func (r *Runtime) note(e *ending, a *netns.Attachment) {
	if e.attach(a); e.needless() {
		return
	}
	if err := r.saveEnding(e); err != nil {
		r.cfg.Logger.Warn("cannot save the task's discard, which a restart would forget", "task", a.ID, "error", err)
	}
}

// discard ends a copy whose device is closed. It runs in a chore.
func (r *Runtime) discard(e *ending) {
	machine := r.cfg.Machine
	if a, err := machine.Find(e.Task.ID); err == nil && r.belongs(a, e) {
		r.note(e, &a)
	} else if err != nil && !errors.Is(err, netns.ErrNotAttached) {
		r.cfg.Logger.Warn("cannot read the task's record", "task", e.Task.ID, "error", err)
	}
	if a := e.Attachment; a != nil {
		if err := r.cutOff(*a, e); err != nil {
			r.cfg.Logger.Warn("cannot remove the task's device", "task", a.ID, "error", err)
		}
		if a.Machine || e.needless() { // the processes are not the task's, or no longer
			r.forgetEnding(e)
			return
		}
	} else if e.Spontaneous {
		return
	}
	r.clearAway(e)
	// A step that was cancelled, or that outlived its agent, may have attached one at any time until now.
	if a, err := machine.Find(e.Task.ID); err == nil && e.made(a) && r.belongs(a, e) {
		r.discard(e)
		return
	}
	r.forgetEnding(e)
}

// belongs reports whether a record is that of an ending's copy, though the ending does not have it yet.
func (r *Runtime) belongs(a netns.Attachment, e *ending) bool {
	switch {
	case e.Attachment != nil && e.Attachment.Token == a.Token:
		return false
	case e.made(a):
		return true
	case e.Task.Token != "":
		return a.CopyToken() == e.Task.Token
	}
	return e.Attachment == nil && a.Agent == r.cfg.Self && a.Epoch == e.Epoch
}

func (r *Runtime) cutOff(a netns.Attachment, e *ending) error {
	machine := r.cfg.Machine
	switch {
	case a.Disposable:
		return machine.Forget(a)
	case e.keepsNamespace():
		return machine.Unbind(a)
	case e.Moved:
		return errors.Join(machine.MarkMoved(a), machine.Unplug(a), machine.Disown(a))
	}
	return machine.Unplug(a)
}

// clearAway ends a copy that has been cut off.
func (r *Runtime) clearAway(e *ending) {
	a, discarded := e.Attachment, r.giveDiscard(e)
	switch {
	case a == nil || e.keepsNamespace() || a.Attended():
		return
	case discarded && a.Disposable: // it was the mover's own, which saves each move a walk through /proc
		return
	}
	grace := netns.StopGrace
	if e.Moved || e.Arriving { // another copy may be running, so this one must do nothing more
		grace = 0
	}
	namespace, err := a.OpenNamespace()
	if namespace != nil {
		err = errors.Join(netns.EndProcesses(namespace, grace), namespace.Close())
	}
	if err != nil {
		r.cfg.Logger.Error("cannot end the processes of a copy that was given up", "task", a.ID, "error", err)
	}
}

// giveDiscard reports whether the mover has taken it.
func (r *Runtime) giveDiscard(e *ending) (taken bool) {
	if r.cfg.Mover == nil {
		return false
	}
	line := r.discarding
	if !e.Spontaneous && !e.inherited { // moves come at the agent's own pace, and the task's next one waits for this
		line = nil
	}
	line.do(func() {
		if r.superseded(e) {
			return
		}
		err := e.give(r.cfg.Mover.Discard)
		if taken = err == nil; !taken {
			r.cfg.Logger.Warn("the mover did not discard the task", "task", e.Task.ID, "error", err)
		}
	})
	return taken
}

// superseded reports whether a mover that goes by addresses would take a later copy for the ending's.
func (r *Runtime) superseded(e *ending) bool {
	if _, byToken := r.cfg.Mover.(Parallel); byToken {
		return false
	}
	a, err := r.cfg.Machine.Find(e.Task.ID)
	return err == nil && a.CopyToken() != e.Task.Token && (a.Epoch >= e.Epoch || a.LeastEpoch > e.Epoch)
}
