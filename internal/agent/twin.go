package agent

import (
	"maps"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

const (
	// twinFor ends the twins of a move whose end was never heard of.
	twinFor  = time.Minute
	maxTwins = 4096
)

// A twin is a second copy of each packet, sent to the target of an open move. With it, no packet depends
// on the old host once the task runs on the new one, so that host may die the instant the move commits.
//
// The cache is not told: the move may yet abort. A target that does not have the task drops the twin.
type twin struct {
	target addr.Locator
	move   addr.Revision // a cached version above this ends it
	until  time.Time
	// left is the version under which the task was heard from the target. That may have been in an earlier move
	// there, so it says nothing once the cache has another.
	left addr.Revision
}

func (a *Agent) addTwin(now time.Time, id addr.ID, target addr.Locator, move addr.Revision) {
	if e := a.cache.Peek(id); e == nil || e.Version > move || a.twins[id].move >= move {
		return
	}
	if len(a.twins) == maxTwins {
		if now.Before(a.twinsFullUntil) {
			return
		}
		a.twinsFullUntil = now.Add(time.Second)
		maps.DeleteFunc(a.twins, func(_ addr.ID, t twin) bool { return now.After(t.until) })
	}
	if len(a.twins) < maxTwins {
		a.twins[id] = twin{target: target, move: move, until: now.Add(twinFor)}
	}
}

// dropTwin ends a task's twins if their move began before a revision.
func (a *Agent) dropTwin(id addr.ID, before addr.Revision) {
	if t, ok := a.twins[id]; ok && t.move < before {
		delete(a.twins, id)
	}
}

// sawArrival takes a task's own packet from a new host as proof that it has been released to that host. Its
// old one would only forward there, so the original is no longer sent.
func (a *Agent) sawArrival(now time.Time, task addr.Mapping, at addr.Locator) {
	a.addTwin(now, task.ID, at, task.Version)
	if e, t := a.cache.Peek(task.ID), a.twins[task.ID]; t.target == at && t.left != task.Version && e != nil && e.Version == task.Version {
		t.left = task.Version
		a.twins[task.ID] = t
	}
}

// twinOf returns the zero twin for a task with no open move.
func (a *Agent) twinOf(now time.Time, id addr.ID) twin {
	t, ok := a.twins[id]
	if ok && now.After(t.until) {
		delete(a.twins, id)
		return twin{}
	}
	return t
}

func (a *Agent) sendTwin(to addr.Locator, m *wire.Data, t *trip) {
	if t.add(stop{to, true}) {
		a.stats.Twins++
		a.sendData(to, m, wire.FlagTwin)
	}
}

// wantsTwins reports whether a task could miss a packet if its twin were dropped. Until the state has been
// confirmed it cannot: the original reaches the source ahead of the confirmation.
func (t *task) wantsTwins() bool {
	return t != nil && t.state != released && (t.state != arriving || t.move.in.restored)
}

// passTwinOn sends a twin after a task that this host has released, since its original may have no way. A lead's goes to
// a router that may not reach here, and a router's to an earlier source that may have been switched off.
func (a *Agent) passTwinOn(now time.Time, t *task, m *wire.Data) {
	if t != nil && t.state == released && t.move.id > m.Stamp {
		m.Stamp, m.Epoch = t.move.id, t.mapping.Epoch
		a.send(now, t.move.peer, m)
	}
}
