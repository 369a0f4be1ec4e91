package handoff

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/packed"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

// A Revivable is a Guest whose frozen copy can be kept after its task is lost.
type Revivable interface {
	Guest
	// Whole reports whether a copy that has finished Freeze or Restore has all of the task's state.
	Whole() bool
	// Revive says that the port has a new epoch. The Resume that follows first resets the task's connections, since
	// their other ends may have heard from a copy that ran on.
	Revive(now time.Time)
}

// A checkpoint is a whole copy that will never run under its own epoch: a source's after the release, or a target's
// whose source is gone. It lasts until the task is known to run elsewhere, or the store orders its end.
type checkpoint struct {
	task  *task // departed or gone
	guest Revivable
	move  addr.Revision // that made it

	atTarget bool
	recorded bool // the store lists it, so it outlasts its move
	reserves bool // its move's room stays taken
	cold     bool
}

func (k *Keeper) canSetAside(t *task) bool {
	guest, ok := t.guest.(Revivable)
	return ok && guest.Whole()
}

// setAside takes a move's copy from its task and makes it a checkpoint, if it can be one.
func (k *Keeper) setAside(mv *move) {
	if t := mv.task; k.canSetAside(t) {
		k.addCheckpoint(&checkpoint{task: t, move: mv.id, atTarget: mv.in != nil, reserves: true, cold: mv.cold})
	}
}

func (k *Keeper) addCheckpoint(c *checkpoint) {
	t := c.task
	c.guest, t.guest = t.guest.(Revivable), nil
	k.checkpoints[t.port.id], k.saved.due = c, true
}

// checkpointOf returns the one that a copy has become, or nil.
func (k *Keeper) checkpointOf(t *task) *checkpoint {
	if c := k.checkpoints[t.port.id]; c != nil && c.task == t {
		return c
	}
	return nil
}

// leavesCheckpoint is wire.MoveReport.Checkpoint.
func (mv *move) leavesCheckpoint() bool {
	if mv.phase == kept {
		return mv.cause == wire.CauseTaskGone && mv.out.sentAll
	}
	return mv.task != nil && mv.task.keeper.checkpointOf(mv.task) != nil
}

// keepCheckpoint obeys OpKeep.
func (k *Keeper) keepCheckpoint(now time.Time, m addr.Mapping) {
	if t := k.tasks[m.ID]; t != nil {
		if mv := t.move; mv != nil && mv.phase == restored {
			k.setAside(mv)
		}
		k.remove(now, t, StopFenced)
	}
	if k.count != nil {
		delete(k.count.epochs, m.ID)
	}
	c := k.checkpoints[m.ID]
	if c == nil {
		k.reportNoCheckpoint(m)
		return
	}
	k.cfg.Logger.Warn("keeping the checkpoint of a lost task, until it is restarted or deleted", "task", m.ID)
	// What a frozen copy takes is measured. One that was stopped has yet to take its memory.
	c.recorded, c.reserves = true, c.cold
	k.unreserve(now, c.task)
}

// reportNoCheckpoint tells the store that one which it lists is gone. Unlike a task's failure, this has no locator.
func (k *Keeper) reportNoCheckpoint(m addr.Mapping) {
	m.Locator = 0
	k.reportFailure(m)
}

func (k *Keeper) reportsNoCheckpoint(id addr.ID) bool {
	return slices.ContainsFunc(k.reporter.failed, func(f addr.Mapping) bool { return f.ID == id && f.Locator == 0 })
}

func (k *Keeper) endCheckpoint(now time.Time, id addr.ID, why StopReason) {
	c := k.checkpoints[id]
	if c == nil {
		return
	}
	delete(k.checkpoints, id)
	k.saved.due, k.room.freed = true, now
	k.unreserve(now, c.task)
	c.guest.Stop(now, why)
}

// loseCheckpoint ends one that the store has not given up.
func (k *Keeper) loseCheckpoint(now time.Time, c *checkpoint, why StopReason) {
	if c.recorded { // or else an OpKeep finds it missing
		k.reportNoCheckpoint(c.task.mapping)
	}
	k.endCheckpoint(now, c.task.port.id, why)
}

// supersede ends a task's checkpoint on the store's word. m is the task's mapping from now on.
func (k *Keeper) supersede(now time.Time, m addr.Mapping) {
	switch c := k.checkpoints[m.ID]; {
	case c == nil:
	case m.Locator == 0 || m.Locator == k.cfg.Self || m.Epoch != c.task.port.epoch:
		k.endCheckpoint(now, m.ID, StopFenced)
	case c.atTarget:
		k.endCheckpoint(now, m.ID, StopAbandoned)
	default:
		k.endCheckpoint(now, m.ID, StopMoved)
	}
}

// targetRuns ends the source's checkpoint, without waiting for the commit.
func (k *Keeper) targetRuns(now time.Time, mv *move) {
	if mv.task == nil || mv.abandoned {
		return
	}
	if c := k.checkpointOf(mv.task); c != nil && !c.recorded {
		k.endCheckpoint(now, c.task.port.id, StopMoved)
	}
}

// revive obeys OpRevive.
func (k *Keeper) revive(now time.Time, m addr.Mapping) {
	c := k.checkpoints[m.ID]
	if c == nil {
		k.reportFailure(m)
		return
	}
	delete(k.checkpoints, m.ID)
	t := c.task
	t.slot, t.mapping, t.state, t.guest, t.unmapped = k.cfg.Path.Attach(m), m, unsaved, c.guest, false
	t.slot.SetTenant(t.tenant, t.kind)
	atomic.StoreUint32(&t.port.epoch, m.Epoch)
	k.tasks[m.ID] = t
	k.saved.changed.note(m.ID)
	c.guest.Revive(now)
	k.runOnceSaved(now, t)
}

func (k *Keeper) sortedCheckpoints() (all []*checkpoint) {
	for _, id := range slices.Sorted(maps.Keys(k.checkpoints)) {
		all = append(all, k.checkpoints[id])
	}
	return all
}

// looseCheckpoints returns those that no entry of Keeper.tasks stands for.
func (k *Keeper) looseCheckpoints() []*checkpoint {
	return slices.DeleteFunc(k.sortedCheckpoints(), func(c *checkpoint) bool { return c.task.state != gone })
}

type savedCheckpoint struct {
	savedTask
	atTarget, recorded bool
}

func appendCheckpoint(b []byte, c *checkpoint) []byte {
	return packed.AppendBools(appendTask(b, c.task, c.move), c.atTarget, c.recorded)
}

func readCheckpoint(r *packed.Reader) savedCheckpoint {
	return savedCheckpoint{readTask(r, version.V5), r.Bool(), r.Bool()}
}

func (k *Keeper) adoptCheckpoint(now time.Time, was savedCheckpoint) {
	t := k.newTask(now, was.mapping, was.kind, was.tenant, frozen)
	if runtime, ok := k.cfg.Runtime.(Adopter); ok {
		if guest, err := runtime.Adopt(now, &t.port, t.kind, was.atTarget); err == nil {
			t.guest = guest
		}
	}
	if k.canSetAside(t) {
		k.addCheckpoint(&checkpoint{task: t, move: was.move, atTarget: was.atTarget, recorded: was.recorded})
	} else if was.recorded {
		k.reportNoCheckpoint(t.mapping)
	}
	k.remove(now, t, StopFailed)
	if mv := k.findMove(was.move); mv != nil && mv.task == nil {
		mv.task, t.move = t, mv
	}
}
