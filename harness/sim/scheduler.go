package sim

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/store/state"
)

// maxTasks keeps a run small.
const maxTasks = 16

// create asks for one task on a host, or wherever the store likes if that is nil.
func (w *world) create(on *hostNode, patience time.Duration) *call {
	group := state.Group{Kind: kindName, Count: 1, Host: on.nameOrAny()}
	if w.sized && len(w.ids)%2 == 0 {
		group.SpreadGroup = "even"
	}
	return w.ask(w.scheduler, &state.Create{Groups: []state.Group{group}}, patience)
}

func (w *world) move(id addr.ID, to *hostNode, patience time.Duration) *call {
	return w.ask(w.scheduler, &state.Begin{Task: state.Ref{ID: id}, To: to.nameOrAny()}, patience)
}

func (w *world) restartTask(id addr.ID, on *hostNode, patience time.Duration) *call {
	return w.ask(w.scheduler, &state.Restart{Task: state.Ref{ID: id}, Host: on.nameOrAny(), Kind: kindName}, patience)
}

func (h *hostNode) nameOrAny() string {
	if h == nil {
		return ""
	}
	return h.name
}

// switchOff states that a host's latest incarnation is off, which is a lie if it runs.
func (w *world) switchOff(h *hostNode, patience time.Duration) *call {
	var incarnation uint64
	for _, c := range w.changes {
		if c.Kind == feed.HostRegistered && c.Locator == h.locator {
			incarnation = uint64(c.Revision)
		}
	}
	h.libelled = h.up
	return w.ask(w.scheduler, &state.SwitchOff{Host: h.name, Incarnation: incarnation}, patience)
}

func (w *world) lostTasks() []addr.ID {
	var lost []addr.ID
	for _, id := range w.ids {
		if w.mapping(id).Locator == 0 && !w.deleted(id) {
			lost = append(lost, id)
		}
	}
	return lost
}

// tasksOn returns the tasks that were mapped to a host at a revision.
func (w *world) tasksOn(h *hostNode, at addr.Revision) []addr.ID {
	var ids []addr.ID
	for _, id := range w.ids {
		if w.mappingAt(id, at).Locator == h.locator {
			ids = append(ids, id)
		}
	}
	return ids
}

// The rest is the random scheduler.

func (w *world) patience() time.Duration { return pick(w, 0, 300*ms, forever, forever) }

func (w *world) hostOrAny() *hostNode {
	if w.chance(0.2) {
		return nil
	}
	// A second draw spares some requests a refusal, and leaves more moves to go wrong.
	if h := pick(w, w.hosts...); h.agent != nil {
		return h
	}
	return pick(w, w.hosts...)
}

func (w *world) randomMove() {
	id := w.anyTask()
	op := &state.Begin{Task: state.Ref{ID: id}, To: w.hostOrAny().nameOrAny()}
	if w.chance(0.3) {
		op.Task.Version = w.mapping(id).Version
	}
	w.ask(w.scheduler, op, w.patience())
}

// randomHops moves one task several times in quick succession, often back to where it was, and may strike
// each host that it leaves empty.
func (w *world) randomHops() {
	id, strike := w.anyTask(), w.chance(0.3)
	var hop func(left int, to *hostNode)
	hop = func(left int, to *hostNode) {
		from := w.hostAt(w.mapping(id).Locator)
		w.move(id, to, w.patience()).then(func(c *call) {
			if w.healed {
				return
			}
			if c.Status == state.Committed && strike && from != nil && len(from.copies) == 0 {
				w.crashHost(from)
			}
			if left > 1 {
				w.after(w.spread(ms/10, 200*ms), func() { hop(left-1, pick(w, from, w.hostOrAny())) })
			}
		})
	}
	hop(2+w.rand.IntN(3), w.hostOrAny())
}

func (w *world) randomCreate() {
	if len(w.ids)+1 < maxTasks*(1+len(w.leaps)) {
		w.create(w.hostOrAny(), w.patience())
	}
}

func (w *world) randomDelete() {
	w.ask(w.scheduler, &state.Delete{Tasks: []state.Ref{{ID: w.anyTask()}}}, w.patience())
}

func (w *world) randomRestart() {
	id := pick(w, append(w.lostTasks(), w.anyTask())...)
	if w.checkpointHost(id) != nil && w.chance(0.7) {
		w.restartFromCheckpoint(id)
		return
	}
	w.restartTask(id, w.hostOrAny(), w.patience())
}

// randomRepeat asks an old request again. One that was refused for want of a majority is left alone, since
// asking again is asking for it to happen.
func (w *world) randomRepeat() {
	c := pick(w, w.calls...)
	if c.from == w.scheduler && c.ended() && (decided(c.Outcome) || c.Status == state.Unknown) &&
		!slices.ContainsFunc(w.drains, func(d *drain) bool { return d.call == c }) {
		w.askAgain(c)
	}
}
