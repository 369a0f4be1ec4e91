package sim

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/store/driver"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

// TrulySafe is the rule that every answer about a drain is held to.
const TrulySafe Rule = "what is called safe has no task, and can be given none"

// A drain is the scheduler's view of one, which it follows from leader to leader.
type drain struct {
	*call
	rack    string
	hosts   []*hostNode // those that it names
	seen    uint64
	end     *state.Outcome
	follows int // counts the attempts
	// on is told of each event, with the host that it is about.
	on func(state.Event, *hostNode)
}

func (w *world) drain(hosts []*hostNode, over time.Duration, on func(state.Event, *hostNode)) *drain {
	op := &state.StartDrain{Over: over}
	for _, h := range hosts {
		op.Hosts = append(op.Hosts, h.name)
	}
	return w.startDrain(op, on)
}

func (w *world) startDrain(op *state.StartDrain, on func(state.Event, *hostNode)) *drain {
	if len(w.drains) == 0 {
		w.watchers = append(w.watchers, w.checkPlacement)
	}
	w.askedCold = w.askedCold || op.AllowCold || op.Deadline > 0
	w.askedLong = w.askedLong || op.MaxStall > wire.DefaultMaxStall
	d := &drain{call: w.ask(w.scheduler, op, forever), rack: op.Rack, on: on}
	d.hosts = slices.DeleteFunc(slices.Clone(w.hosts), func(h *hostNode) bool { return !slices.Contains(op.Hosts, h.name) })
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
	d.follows++
	attempt, s := d.follows, w.leader()
	d.from.after(leaderSilence, func(time.Time) {
		if d.follows == attempt && d.end == nil {
			d.follow()
		}
	})
	if s == nil {
		return
	}
	back, after := newPipe(s.node, d.from), d.seen
	newPipe(d.from, s.node).send(func(now time.Time) {
		s.core.Follow(now, d.command.Key(), after, func(_ time.Time, p driver.Page, err error) {
			hosts := d.check(s.core.Machine, p)
			back.send(func(time.Time) {
				if err == nil && d.follows == attempt {
					d.take(p, hosts)
				}
			})
		})
	})
}

// askAgain has the leader tell the whole drain once more, as it would a caller who comes late.
func (d *drain) askAgain() {
	if s := d.from.w.leader(); s != nil {
		newPipe(d.from, s.node).send(func(now time.Time) {
			s.core.Follow(now, d.command.Key(), 0, func(_ time.Time, p driver.Page, _ error) { d.check(s.core.Machine, p) })
		})
	}
}

// check holds a page to the history up to the moment at which a replica made it. It returns each event's host.
func (d *drain) check(m *state.Machine, p driver.Page) []*hostNode {
	w := d.from.w
	changes, _ := m.Log().Read(slices.Clone(w.changes), w.truth.Revision(), 1<<30)
	past := changes[:min(len(changes), int(m.Revision()))]
	hosts := make([]*hostNode, len(p.Events))
	for i, e := range p.Events {
		hosts[i] = w.hostAt(m.Host(e.From).Locator)
		if e.Type == state.HostSafe {
			d.checkSafe(past, hosts[i])
		}
	}
	if p.End == nil || p.End.Status != state.Committed {
		return hosts
	}
	for _, h := range m.Hosts() {
		if node := w.hostAt(h.Locator); !h.Retired && (d.rack != "" && h.Rack == d.rack || slices.Contains(d.hosts, node)) {
			d.checkSafe(past, node)
		}
	}
	return hosts
}

func (d *drain) checkSafe(past []feed.Change, h *hostNode) {
	w := d.from.w
	at, moving := make(map[addr.ID]addr.Locator), make(map[addr.ID]addr.Locator)
	for _, c := range past {
		if m, ok := c.Mapping(); ok {
			at[c.ID] = m.Locator
		}
		delete(moving, c.ID)
		switch c.Kind {
		case feed.MoveBegun:
			moving[c.ID] = c.Locator
		case feed.HostOff, feed.HostRegistered: // a move is now its other host's alone
			for id := range moving {
				if moving[id] == c.Locator {
					delete(moving, id)
				}
				if at[id] == c.Locator {
					delete(at, id)
				}
			}
		default:
		}
	}
	for _, id := range w.ids {
		if at[id] == h.locator || moving[id] == h.locator {
			w.fail(TrulySafe, "%v calls %v safe at revision %d, when task %d is on it or on its way", d.call, h, len(past), uint64(id))
		}
	}
	if !cordoned(past, h.locator) {
		w.fail(TrulySafe, "%v calls %v safe at revision %d, when it is not cordoned", d.call, h, len(past))
	}
}

func cordoned(past []feed.Change, at addr.Locator) bool {
	for _, c := range slices.Backward(past) {
		if c.Locator == at && (c.Kind == feed.HostCordoned || c.Kind == feed.HostUncordoned || c.Kind == feed.HostRetired) {
			return c.Kind == feed.HostCordoned
		}
	}
	return false
}

// checkPlacement is what makes a cordon mean that a host can be given no task.
func (w *world) checkPlacement(c feed.Change) {
	placed := c.Kind == feed.TaskCreated || c.Kind == feed.TaskRestarted || c.Kind == feed.MoveBegun
	if placed && cordoned(w.changes, c.Locator) && !w.resumesCheckpoint(c) {
		w.fail(TrulySafe, "%s, which is cordoned", w.changeText(c))
	}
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

// randomDrain never names the last host or its rack, so that tasks have somewhere to go. While it runs and
// afterwards, hosts join, return and are uncordoned, routers die, and the scheduler changes its mind.
func (w *world) randomDrain() {
	others, last := w.hosts[:len(w.hosts)-1], w.hosts[len(w.hosts)-1]
	op := &state.StartDrain{Over: pick(w, 0, 300*ms), Parallel: pick[uint32](w, 0, 0, 1), Reason: pick(w, "", "", "repair")}
	if op.Rack = pick(w, others...).rack; op.Rack == last.rack || w.chance(0.4) {
		op.Rack = ""
		for _, h := range some(w, others, 1+w.rand.IntN(2)) {
			op.Hosts = append(op.Hosts, h.name)
		}
	}
	if w.chance(0.3) {
		op.Plan = w.randomPlan()
	}
	if w.sized {
		op.AllowCold, op.Deadline = w.chance(0.3), pick(w, 0, 0, time.Second, 5500*ms)
		op.MaxStall = time.Duration(op.Parallel) * 10 * time.Second
		if op.Reason != "" {
			w.ask(w.scheduler, &state.SetHostBudget{Hosts: 2}, forever)
		}
	}
	strikeAt := pick(w, state.HostEmptied, state.HostSafe, 0)
	if len(w.drains) == 0 {
		w.every(time.Second, w.tendDrains)
	}
	d := w.startDrain(op, func(e state.Event, h *hostNode) {
		if e.Type == strikeAt && !w.healed {
			w.crashHost(h)
		}
	})
	id := d.id
	ask := func(op state.Op) { w.ask(w.scheduler, op, forever) }
	meddling := []func(){
		func() {
			ask(&state.Cordon{Selection: state.Selection{Hosts: []string{pick(w, others...).name}}, Undo: true, All: true})
		},
		func() { ask(&state.CancelDrain{ID: id, Uncordon: w.chance(0.5)}) },
		func() { ask(&state.UpdateDrain{ID: id, Plan: w.randomPlan(), Pause: w.chance(0.3)}) },
		func() { w.ask(w.scheduler, &state.Cancel{Task: w.anyTask()}, w.patience()) },
		func() {
			h := pick(w, others...)
			if h.up && op.Rack != "" {
				h.rack = op.Rack
				h.restart(w.spread(ms, 300*ms))
			}
		},
		func() {
			for _, r := range w.routers {
				w.crashRouter(r)
			}
		},
	}
	for _, meddle := range someOf(w, meddling, 0.15) {
		w.after(w.spread(ms, 2*time.Second), func() {
			if !w.healed {
				meddle()
			}
		})
	}
	if w.chance(0.7) {
		w.after(w.spread(100*ms, 3*time.Second), func() { ask(&state.Cordon{Selection: op.Selection, Undo: true, Reason: op.Reason}) })
	}
	for range 3 {
		w.after(w.spread(200*ms, 5*time.Second), d.askAgain)
	}
}

func (w *world) randomPlan() state.Plan {
	plan := state.Plan{Groups: []state.GroupLimit{{Name: "g", Most: 1 + w.rand.Uint32N(2)}}}
	for _, id := range w.ids {
		if w.chance(0.6) {
			plan.Steps = append(plan.Steps, state.Step{Task: id, To: pick(w, "", w.hosts[len(w.hosts)-1].name), Order: w.rand.Uint32N(3), Group: pick(w, "", "g")})
		}
	}
	return plan
}

// tendDrains is the operator who does what a drain says that it needs. Any other drain must end by itself.
func (w *world) tendDrains() {
	s := w.leader()
	if s == nil || !w.healed {
		return
	}
	for _, d := range s.core.Machine.Drains() {
		needed := d.Paused && !d.Ended
		for t := range d.Tasks() {
			needed = needed || t.Unmovable || t.NoTarget && t.Failures() > 0
		}
		if needed {
			w.ask(w.scheduler, &state.UpdateDrain{ID: d.ID(), Resume: true}, forever)
		}
		for _, wait := range s.core.Waits(s.now(), d) {
			if wait.Obstacle == driver.KeptCheckpoint {
				w.restartFromCheckpoint(wait.Task)
			}
			if wait.Obstacle == driver.HostBudget {
				w.ask(w.scheduler, &state.SetHostBudget{}, forever)
			}
		}
	}
}
