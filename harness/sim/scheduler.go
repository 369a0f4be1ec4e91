package sim

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/feed"
	"perch.example/perch/internal/store/driver"
	"perch.example/perch/internal/store/state"
)

// maxTasks keeps a run small.
const maxTasks = 16

// create asks for one task on a host, or wherever the store likes if that is nil.
func (w *world) create(on *hostNode, patience time.Duration) *call {
	return w.ask(w.scheduler, &state.Create{Groups: []state.Group{{Kind: kindName, Count: 1, Host: on.nameOrAny()}}}, patience)
}

func (w *world) move(id addr.ID, to *hostNode, patience time.Duration) *call {
	return w.ask(w.scheduler, &state.Begin{Task: state.Ref{ID: id}, To: to.nameOrAny()}, patience)
}

func (w *world) restartTask(id addr.ID, on *hostNode, patience time.Duration) *call {
	return w.ask(w.scheduler, &state.Restart{Task: state.Ref{ID: id}, Host: on.nameOrAny()}, patience)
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
	for id := addr.ID(1); id < addr.ID(len(w.versions)); id++ {
		if w.mapping(id).Locator == 0 && !w.deleted(id) {
			lost = append(lost, id)
		}
	}
	return lost
}

// tasksOn returns the tasks that were mapped to a host at a revision.
func (w *world) tasksOn(h *hostNode, at addr.Revision) []addr.ID {
	var ids []addr.ID
	for id := addr.ID(1); id < addr.ID(len(w.versions)); id++ {
		if w.mappingAt(id, at).Locator == h.locator {
			ids = append(ids, id)
		}
	}
	return ids
}

// A drain is the scheduler's view of one, which it follows from leader to leader.
type drain struct {
	*call
	hosts []*hostNode
	seen  uint64
	end   *state.Outcome
	// on is told of each event, with the host that it is about.
	on func(state.Event, *hostNode)
}

func (w *world) drain(hosts []*hostNode, over time.Duration, on func(state.Event, *hostNode)) *drain {
	op := &state.StartDrain{Over: over}
	for _, h := range hosts {
		op.Hosts = append(op.Hosts, h.name)
	}
	d := &drain{call: w.ask(w.scheduler, op, forever), hosts: hosts, on: on}
	d.then(func(c *call) {
		if c.Status == state.Refused {
			d.end = &c.Outcome
		} else {
			d.follow()
		}
	})
	w.drains = append(w.drains, d)
	return d
}

func (d *drain) follow() {
	w := d.from.w
	d.attempt++
	attempt, s := d.attempt, w.leader()
	d.from.after(leaderSilence, func(time.Time) {
		if d.attempt == attempt && d.end == nil {
			d.follow()
		}
	})
	if s == nil {
		return
	}
	back, after := newPipe(s.node, d.from), d.seen
	newPipe(d.from, s.node).send(func(now time.Time) {
		s.core.Follow(now, d.command.Key(), after, func(_ time.Time, p driver.Page, err error) {
			hosts := make([]*hostNode, len(p.Events))
			for i, e := range p.Events {
				hosts[i] = w.hostAt(s.core.Machine.Host(e.From).Locator)
			}
			back.send(func(time.Time) {
				if err == nil && d.attempt == attempt {
					d.take(p, hosts)
				}
			})
		})
	})
}

func (d *drain) take(p driver.Page, hosts []*hostNode) {
	w := d.from.w
	if len(p.Events) > 0 && p.First != d.seen+1 {
		w.fail(CommitsSurvive, "%v goes from event %d to event %d", d.call, d.seen, p.First)
	}
	for i, e := range p.Events {
		d.seen++
		if e.Type == state.HostEmptied || e.Type == state.HostSafe {
			w.note(d.from, "%s: %v is empty; safe: %v", d.id, hosts[i], e.Type == state.HostSafe)
			if left := w.tasksOn(hosts[i], e.Revision); len(left) > 0 {
				w.fail(OneCopy, "%v calls %v empty while it has tasks %d", d.call, hosts[i], left)
			}
		}
		d.on(e, hosts[i])
	}
	if d.end = p.End; d.end == nil {
		d.follow()
	}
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

// randomDrain never names the last host, so that tasks have somewhere to go.
func (w *world) randomDrain() {
	strikeAt := pick(w, state.HostEmptied, state.HostSafe, 0)
	d := w.drain(some(w, w.hosts[:len(w.hosts)-1], 1+w.rand.IntN(2)), pick(w, 0, 300*ms), func(e state.Event, h *hostNode) {
		if e.Type == strikeAt && !w.healed {
			w.crashHost(h)
		}
	})
	if w.chance(0.7) {
		w.after(w.spread(100*ms, 3*time.Second), func() {
			w.ask(w.scheduler, &state.Cordon{Selection: d.op.(*state.StartDrain).Selection, Undo: true}, forever)
		})
	}
}

func (w *world) randomCreate() {
	if len(w.versions) < maxTasks {
		w.create(w.hostOrAny(), w.patience())
	}
}

func (w *world) randomDelete() {
	w.ask(w.scheduler, &state.Delete{Tasks: []state.Ref{{ID: w.anyTask()}}}, w.patience())
}

func (w *world) randomRestart() {
	w.restartTask(pick(w, append(w.lostTasks(), w.anyTask())...), w.hostOrAny(), w.patience())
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
