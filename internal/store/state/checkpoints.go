package state

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/mapping/table"
	"perch.example/perch/internal/wire"
)

// A checkpoint is the whole state of a task that was lost in mid-move, frozen on the host that is left. It never runs
// unless a restart asks for it, since the other host may have run on. A task has one at most. A host's list never
// changes in place, so snapshots share it.
//
// A restored store maps a released task to its target before that has run it. The source's copy is then a checkpoint of a
// task that is not lost, until Resumed. Such a task cannot move.
type checkpoint struct {
	task  addr.ID
	epoch uint32
	move  addr.Revision
}

func codeCheckpoint(c *codec, k *checkpoint) {
	number(c, &k.task)
	number(c, &k.epoch)
	number(c, &k.move)
}

// Checkpoints returns how many lost tasks have their only state on the host.
func (h *Host) Checkpoints() int { return len(h.checkpoints) }

// CheckpointedTasks returns those tasks.
func (h *Host) CheckpointedTasks() []addr.ID {
	tasks := make([]addr.ID, len(h.checkpoints))
	for i, k := range h.checkpoints {
		tasks[i] = k.task
	}
	return tasks
}

// CheckpointHost returns the host that keeps a task's checkpoint, or nil.
func (m *Machine) CheckpointHost(id addr.ID) *Host { return m.keepers[id] }

// keptByFormat ends the detail of a move that leaves a checkpoint. It is part of the stored format.
const keptByFormat = "; host %q keeps a checkpoint, for `perch task restart --from-checkpoint`"

func keptBy(host string) string { return fmt.Sprintf(keptByFormat, host) }

// CheckpointHost names the host on which a move left a checkpoint, if it did.
func (o Outcome) CheckpointHost() (host string) {
	if i := strings.LastIndex(o.Detail, `; host "`); i >= 0 {
		if _, err := fmt.Sscanf(o.Detail[i:], keptByFormat, &host); err == nil {
			return host
		}
	}
	return ""
}

func (m *Machine) checkpointOf(id addr.ID) (*Host, checkpoint) {
	h := m.keepers[id]
	if h == nil {
		return nil, checkpoint{}
	}
	return h, h.checkpoints[slices.IndexFunc(h.checkpoints, func(k checkpoint) bool { return k.task == id })]
}

func (m *Machine) keepCheckpoint(h *Host, k checkpoint) {
	m.edit(h, func() { h.checkpoints = append(slices.Clip(h.checkpoints), k) })
	m.order(h, order{op: wire.OpKeep, task: addr.Mapping{ID: k.task, Locator: h.Locator, Version: k.move, Epoch: k.epoch}})
}

// forgetCheckpoint returns the host that kept it, or nil.
func (m *Machine) forgetCheckpoint(id addr.ID) *Host {
	h, k := m.checkpointOf(id)
	if h != nil {
		m.edit(h, func() { h.checkpoints = without(slices.Clone(h.checkpoints), k) })
	}
	return h
}

// revive follows the change that maps a task to the host of its checkpoint.
func (m *Machine) revive(t addr.Mapping) {
	h := m.forgetCheckpoint(t.ID)
	m.order(h, order{op: wire.OpRevive, task: t})
	if m.effects == nil {
		return
	}
	for _, d := range h.drains {
		m.effects.Replans = append(m.effects.Replans, Replan{Drain: d, Tasks: []addr.ID{t.ID}})
	}
}

// discardCheckpoint follows the change that makes a task's checkpoint needless, if it has one.
func (m *Machine) discardCheckpoint(t addr.Mapping) {
	h := m.forgetCheckpoint(t.ID)
	if h == nil {
		return
	}
	if _, status := m.feed.Table().Get(t.ID); status == table.Deleted {
		m.order(h, order{op: wire.OpStop, task: t})
	} else {
		m.order(h, order{op: wire.OpDrop, task: t})
	}
	m.noteEmpty(h)
}

// repeatLoss tells watchers of a change to a lost task.
func (m *Machine) repeatLoss(id addr.ID, detail string) {
	t := m.mapping(id)
	if t.Locator != 0 {
		return
	}
	defer m.because(Why{Cause: TaskFailed, Detail: detail})()
	kind := feed.TaskLost
	if m.Closed() {
		kind = feed.TaskUnknown
	} else if m.feed.Unclaimed(t) {
		kind = feed.CheckpointEnded
	}
	repeat := func() { m.change(kind, id, 0, t.Epoch) }
	for _, h := range m.hosts {
		if slices.ContainsFunc(h.owned, func(o ownership) bool { return o.Ref == Ref{id, t.Version} }) {
			m.keepOwners(h, repeat)
			return
		}
	}
	repeat()
}

// findCheckpoint records one that a rejoining host has, unless the store knows of a later state of the task.
func (m *Machine) findCheckpoint(h *Host, c census.Copy) bool {
	if !c.Checkpoint {
		return false
	}
	m.adopt(c.ID)
	t, status := m.feed.Table().Get(c.ID)
	holder := m.byLocator[t.Locator]
	claimed := holder != nil && (holder.Uncounted == 0 || holder.account.runs(c.ID) || t.Epoch > c.Epoch)
	outlived := t.Epoch > c.Epoch+1 || (claimed && !m.mayAwaitResume(t, c))
	if _, other := m.checkpointOf(c.ID); status != table.Present || outlived || other.move > c.Move {
		return false
	}
	if m.kinds.of(c.ID) != classOf(c) {
		m.changeKinds(kindRun{c.ID, classOf(c)})
	}
	m.discardCheckpoint(t)
	m.keepCheckpoint(h, checkpoint{c.ID, c.Epoch, c.Move})
	return true
}

// mayAwaitResume reports whether a task's host may have had it from that copy, and have yet to run it.
func (m *Machine) mayAwaitResume(t addr.Mapping, c census.Copy) bool {
	handedOver := c.Stage == census.Lost || (c.Stage == census.Released && c.Peer == t.Locator)
	return handedOver && t.Epoch == c.Epoch && m.MoveOf(t.ID) == nil
}

// Unresumed returns the tasks that are mapped to a host and still have a checkpoint, in order.
func (m *Machine) Unresumed() (tasks []addr.Mapping) {
	for _, id := range slices.Sorted(maps.Keys(m.keepers)) {
		if t := m.mapping(id); t.Locator != 0 {
			tasks = append(tasks, t)
		}
	}
	return tasks
}

// Resumed is a host's word that it runs one of those.
type Resumed struct{ Task addr.Mapping }

func (*Resumed) opcode() opcode   { return opResumed }
func (*Resumed) check() error     { return nil }
func (op *Resumed) code(c *codec) { codeMapping(c, &op.Task) }

func (op *Resumed) apply(m *Machine, _ request) Outcome {
	if op.Task.Locator == 0 || m.mapping(op.Task.ID) != op.Task {
		return outdated
	}
	m.discardCheckpoint(op.Task)
	return Outcome{Status: Committed}
}

// placeAtCheckpoint is place for a restart from a checkpoint. A cordon is no obstacle: the state is there already, and
// can leave only once it runs.
func (op *Restart) placeAtCheckpoint(m *Machine) (*Host, Outcome) {
	switch h := m.keepers[op.Task.ID]; {
	case m.Closed():
		return nil, storeClosed
	case h == nil:
		return nil, Refusal(WrongState, "no host keeps a checkpoint of task %v", op.Task.ID)
	case op.Host != "" && op.Host != h.Name:
		return nil, Refusal(NoTarget, "the checkpoint of task %v is on host %q; restart it there, and then move it", op.Task.ID, h.Name)
	case h.Unreachable:
		return nil, Refusal(NoTarget, "the checkpoint of task %v is on host %q, which is unreachable", op.Task.ID, h.Name)
	default:
		return h, Outcome{}
	}
}

func keepsCheckpoints(h *Host) Outcome {
	return Refusal(WrongState, "host %q keeps the only checkpoint of lost task %v; restart or delete that first", h.Name, h.checkpoints[0].task)
}

// CheckpointWait says why a task's checkpoint keeps a host from being empty, and what to do.
func (m *Machine) CheckpointWait(task addr.ID, on *Host) string {
	format := "host %q keeps the only checkpoint of lost task %v; resume it with `perch task restart --from-checkpoint %[2]v`, or delete the task"
	if m.mapping(task).Locator != 0 {
		format = "host %q keeps a checkpoint of task %v until the task's host says that it runs; bring that back, or state that it is off"
	}
	return fmt.Sprintf(format, on.Name, task)
}
