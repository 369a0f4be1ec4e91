package sim

import (
	"errors"

	"perch.example/perch/addr"
	"perch.example/perch/internal/gotask/guest"
	"perch.example/perch/internal/gotask/stream"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

// noteHandoff sees a copy become a checkpoint, which no task can.
func (w *world) noteHandoff(from *node, m *wire.Handoff) {
	h := w.hostAt(from.locator)
	if h == nil {
		return
	}
	for _, t := range h.copies {
		switch {
		case t.id != w.moved[m.Move] || t.whole:
		case m.Step == wire.StepRelease && t.owner == t && t.frozen:
			t.whole = true
			t.release()
		case m.Step == wire.StepRestored && t.owner != t:
			t.whole = true
		}
	}
}

func (t *task) release() {
	t.owner, t.source, t.sourceLife, t.told = nil, t.host, t.host.life, nil
	t.releasedTo = t.w.targets[t.id]
}

// checkLastCheckpoint follows the end of a copy that does not run. While it has the task's latest state, only the
// scheduler may end it.
func (w *world) checkLastCheckpoint(t *task, reason error) {
	atRelease := t.owner == t && errors.Is(reason, guest.ErrMoved)
	latest := atRelease || (t.whole && t.steps == t.latest && t.owner == nil)
	asked := w.everDeleted(t.id) || w.restarted[t.id] > t.epoch
	if latest && !asked && !t.host.libelled && !t.host.disowned {
		w.fail(OneCopy, "%v destroys the last checkpoint of %v: %v", t.host, t.life, reason)
	}
}

// revive begins the life of a copy that is resumed under a later epoch.
func (t *task) revive() {
	w := t.w
	if !t.whole || w.revivals[t.id] == 0 {
		w.fail(OneCopy, "%v revives %v, unasked or from no checkpoint", t.host, t.life)
	}
	t.life = w.lifeOf(t.id, t.env.Epoch())
	t.latest, t.oldStreams = t.steps, map[*stream.Stream]bool{}
	for s := range t.env.Streams() {
		t.oldStreams[s] = true
	}
}

// resumesCheckpoint reports whether a change restarts a task where its state already is, or was until a crash.
func (w *world) resumesCheckpoint(c feed.Change) bool {
	return c.Kind == feed.TaskRestarted && w.revivals[c.ID] == c.Locator
}

// closedOld follows the end of a stream that a revived copy had in its checkpoint.
func (t *task) closedOld(err error) {
	if err != nil && !errors.Is(err, stream.ErrReset) {
		t.w.fail(Streams, "a stream from the checkpoint of %v ends with %v", t.life, err)
	}
}

// checkOldStreams comes when a task acts by itself.
func (t *task) checkOldStreams() {
	for s := range t.oldStreams {
		if t.env.Stream(s.ID()) != nil {
			t.w.fail(Streams, "%v still has a stream from its checkpoint", t.life)
		}
	}
	t.oldStreams = nil
}

// checkpointHost returns the one that the leader lists, or nil.
func (w *world) checkpointHost(id addr.ID) *state.Host {
	if s := w.leader(); s != nil {
		return s.core.Machine.CheckpointHost(id)
	}
	return nil
}

func (w *world) restartFromCheckpoint(id addr.ID) *call {
	if h := w.checkpointHost(id); h != nil {
		w.revivals[id] = h.Locator
	}
	return w.ask(w.scheduler, &state.Restart{Task: state.Ref{ID: id}, FromCheckpoint: true}, forever)
}
