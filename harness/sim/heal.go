package sim

import (
	"fmt"
	"slices"
	"time"

	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/router"
	"perch.example/perch/internal/store/state"
)

const (
	// recoverWithin is how long a healed cluster may take to finish what was open. The longest wait is a
	// drain's back-off, of 10 s. Streams get only resumeWithin.
	recoverWithin = 20 * time.Second
)

// heal ends every fault and demands that the cluster come to rest, take new work, and come to rest again.
func (w *world) heal() {
	w.note(nil, "HEALING")
	w.healed = true
	for _, undo := range w.undo {
		undo()
	}
	if w.weather.rough() {
		w.setWeather(weather{delay: w.weather.delay})
	}
	for i, h := range w.hosts {
		if i == len(w.hosts)-1 || w.chance(0.5) {
			h.start()
		}
	}
	w.every(200*ms, w.buryDead)
	w.settle()
	settled := len(w.changes)

	if w.chance(0.3) { // a bare majority and one router must do
		for _, s := range some(w, w.stores, len(w.stores)/2) {
			s.crash(true, goodDisk)
		}
		survivor := pick(w, w.routers...)
		if survivor.removed {
			survivor = w.routers[0]
		}
		for _, r := range w.routers {
			if r != survivor {
				r.crash(goodDisk)
			}
		}
	}
	last := w.hosts[len(w.hosts)-1]
	for _, id := range w.lostTasks() {
		w.restartTask(id, nil, forever)
	}
	if l := w.currentLife(w.anyTask()); l.host() != nil && l.host() != last {
		// A last request of the storm may get in first. One that wrongly states a host to be off may even lose the task.
		source := l.host()
		lives := source.life + last.life
		c := w.await(w.move(l.id, last, forever))
		// The store may give its verdict on the storm's silence only now, and must take it back.
		verdict := func(c feed.Change) bool { return c.Kind == feed.HostUnreachable && c.Locator == last.locator }
		if c.Reason == state.NoTarget && slices.ContainsFunc(w.changes[settled:], verdict) {
			w.settle()
			c = w.await(w.move(l.id, last, forever))
		}
		givenUp := source.disowned || last.disowned || source.life+last.life != lives
		if c.Status != state.Committed && c.Reason != state.Moving && !givenUp && w.mapping(l.id).Locator != last.locator && !w.deleted(l.id) {
			w.fail(Progress, "in a healed cluster, %v is %s: %s", c, statusNames[c.Status], c.Detail)
		}
	}
	w.run(100 * ms)
	w.finish()
}

// buryDead tells the store of the hosts that are not coming back.
func (w *world) buryDead() {
	for _, h := range w.hosts {
		if !h.up && !h.restarting && slices.Contains(w.truth.Hosts(), h.locator) && w.leader() != nil {
			w.switchOff(h, forever)
		}
	}
}

// finish lets the tasks fall silent, and makes the checks that need a cluster at rest.
func (w *world) finish() {
	w.hushed = true
	w.settle()
	w.checkAnswers(w.leader().core.Machine)
	w.run(0)
}

func (w *world) settle() {
	for began, deadline := w.now, w.now+recoverWithin; ; w.run(20 * ms) {
		what := w.unrest()
		if what == "" {
			return
		}
		if w.now > deadline {
			w.fail(Progress, "%v after the last fault, %s", w.now-began, what)
		}
	}
}

// unrest names something that has yet to finish, or returns "".
func (w *world) unrest() string {
	for _, look := range []func() string{w.storeUnrest, w.hostUnrest, w.taskUnrest, w.routerUnrest} {
		if what := look(); what != "" {
			return what
		}
	}
	return ""
}

func (w *world) storeUnrest() string {
	leader := w.leader()
	for _, s := range w.stores {
		if !s.up {
			continue
		}
		if leader == nil || !s.core.Replica.State().Serving || s.spoiled || s.core.Machine.Digest() != leader.core.Machine.Digest() {
			return fmt.Sprintf("%v is not in step with a leader: %+v", s, s.core.Replica.Status())
		}
	}
	if leader == nil {
		return "there is no leader"
	}
	if revision := leader.core.Machine.Feed().Revision(); revision < w.truth.Revision() {
		w.fail(CommitsSurvive, "the store has come to rest at revision %d, after committing %d", revision, w.truth.Revision())
	}
	if moves := w.truth.Moves(); len(moves) > 0 {
		return fmt.Sprintf("move %d of task %d is open", moves[0].ID, uint64(moves[0].Task))
	}
	if calls := w.unanswered(); len(calls) > 0 {
		return fmt.Sprintf("%v has no answer", calls[0])
	}
	if leader.core.Machine.Counts().Drains > 0 || slices.ContainsFunc(w.drains, func(d *drain) bool { return d.end == nil && !d.abandoned() }) {
		return "a drain is open"
	}
	for _, h := range leader.core.Machine.Hosts() {
		if h.Unreachable {
			return fmt.Sprintf("the store still takes %s to be unreachable", h.Name)
		}
		if h.LastOrder() > h.Acked {
			return fmt.Sprintf("the store still keeps orders for %s", h.Name)
		}
	}
	return ""
}

func (w *world) hostUnrest() string {
	for _, h := range w.hosts {
		switch {
		case h.restarting || h.up && h.agent == nil:
			return fmt.Sprintf("%v has not registered", h)
		case !h.up && slices.Contains(w.truth.Hosts(), h.locator):
			return fmt.Sprintf("%v is dead, and the store has not been told", h)
		case !h.up:
			continue
		case h.disowned:
			return fmt.Sprintf("%v was given up and has not been fenced", h)
		}
		s, mapped := h.agent.Stats(), w.tasksOn(h, w.truth.Revision())
		if s.Tasks != len(mapped) || len(h.copies) != len(mapped)+w.leader().core.Machine.HostNamed(h.name).Checkpoints() || s.OpenMoves+s.HeldBytes+s.IncomingBytes != 0 {
			return fmt.Sprintf("%v should have tasks %d and nothing else, and has %v: %+v", h, mapped, h.copies, s)
		}
	}
	return ""
}

func (w *world) taskUnrest() string {
	for _, id := range w.ids {
		if m := w.mapping(id); m.Locator != 0 && w.currentLife(id).host() != w.hostAt(m.Locator) {
			return fmt.Sprintf("%s is not running there", w.mappingText(m))
		}
	}
	for _, f := range w.flows {
		if w.hushed && f.waiting() {
			return fmt.Sprintf("%v has %d messages unechoed", f, len(f.sent)-f.echoed)
		}
	}
	return ""
}

func (w *world) routerUnrest() string {
	for _, r := range w.routers {
		if r.up && (r.core.Mode() != router.Serving || r.core.Revision() != w.truth.Revision()) {
			return fmt.Sprintf("%v has not caught up: %+v", r, r.core.Stats())
		}
	}
	return ""
}
