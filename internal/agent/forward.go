package agent

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// route is the newest place that this host knows for a task.
type route struct {
	addr.Mapping // Version is the stamp, which for a move that has not committed is the move's id
	committed    bool
	doubted      bool
}

// route finds where to send a task's packets. The locator is zero if that is unknown.
func (a *Agent) route(id addr.ID) route {
	var r route
	if e := a.cache.Use(id); e != nil {
		r = route{Mapping: e.Mapping(), committed: true, doubted: e.Doubted}
	}
	switch t := a.tasks[id]; {
	case t == nil || t.state == arriving:
	case t.state != released:
		r = route{Mapping: t.mapping}
		r.Locator = a.cfg.Self
	case t.move.id > r.Version:
		r = route{Mapping: t.mapping}
		r.Locator, r.Version = t.move.peer, t.move.id
	}
	return r
}

// originate sends a packet from one of this host's tasks. One for a neighbour crosses the socket like
// any other, so that no guest is ever called from inside another.
func (a *Agent) originate(now time.Time, t *task, to addr.ID, payload []byte) {
	if t.state != running && t.state != freezing {
		a.drop(DropNotRunning)
		return
	}
	if len(payload) > wire.MaxPayload {
		a.drop(DropOversize)
		return
	}
	a.stats.DataPackets++
	a.data = wire.Data{Origin: a.cfg.Self, Src: t.mapping, Dst: to, Payload: payload}
	if a.dispatch(now, &a.data) {
		a.stats.ViaRouter++
	}
}

// dispatch sends a new packet, and reports whether a router was used.
func (a *Agent) dispatch(now time.Time, m *wire.Data) (routed bool) {
	var t trip
	w := a.launch(now, m, &t)
	a.keepSpare(now, m, &t, w)
	return t.router != 0
}

// launch sends one of this host's packets on its first hop, and leaves it as it was. It returns what forward does.
func (a *Agent) launch(now time.Time, m *wire.Data, t *trip) *watch {
	r, tw := a.route(m.Dst), a.twinOf(now, m.Dst)
	if r.committed && tw.left != 0 && tw.left == r.Version {
		r.Locator, r.committed, tw.target = tw.target, false, 0
	}
	w, trusted := a.forward(now, m, r, t)
	if trusted && tw.target != 0 {
		a.sendTwin(tw.target, m, t)
	}
	m.Stamp, m.Epoch = 0, 0
	return w
}

// forward sends a packet along a route, or to a router if the route is missing or suspect. It returns the watch on
// the route's host, if the packet went there, and whether no router was wanted.
func (a *Agent) forward(now time.Time, m *wire.Data, r route, t *trip) (w *watch, trusted bool) {
	direct, again := r.Locator != 0, t.len > 0
	if trusted = direct && !r.doubted && a.silence.answering(r.Locator); !trusted {
		router, standing := a.router(now, 0)
		switch {
		case router == 0 && !direct:
			a.drop(DropNoRouter)
		case router == 0:
			trusted = true
		case t.router == 0: // or hedge is finding it one
			a.sendVia(now, router, m, t)
		}
		if direct {
			a.askAround(now, m.Dst)
		}
		if m.Flags == 0 {
			a.followLead(now, m, r, t, standing >= slow)
		}
		// A silent host may be back, and routers cut off from it. So a packet goes with each ping, and so does one that has
		// drawn no answer. And a suspect route is still the best one if no router answers, or routers cannot know it yet.
		chance := again && !r.doubted || a.pingAgain(now, r.Locator)
		direct = direct && (chance || standing < slow || !r.committed)
	}
	if direct {
		if m.Stamp, m.Epoch = r.Version, r.Epoch; t.add(stop{node: r.Locator}) {
			w = a.send(now, r.Locator, m)
		}
	}
	return w, trusted
}

func (a *Agent) receiveData(now time.Time, m *wire.Data) {
	t := a.tasks[m.Dst]
	if t != nil && t.port.epoch < m.Epoch {
		a.remove(now, t, StopFenced)
		t = nil
	}
	switch {
	case m.Flags&wire.FlagTwin != 0 && !t.wantsTwins():
		a.passTwinOn(now, t, m)
	case t == nil || t.state == released:
		a.passOn(now, m)
	case !a.learnSource(now, m):
		a.drop(DropFenced)
	case m.Flags&wire.FlagProbe != 0: // it has arrived, and is not for the task
	case t.state == running:
		a.deliverHeldFrom(now, t, m.Src.ID)
		t.guest.Deliver(now, m.Src.ID, m.Src.Epoch, m.Payload)
	case t.state != gone:
		a.hold(t, m)
		// The target gets its copies as they come. Sent all at once on release, those of a long freeze
		// would overflow its socket.
		if mv := t.move; mv != nil && mv.copying() {
			m.Flags |= wire.FlagMissed
			m.Stamp, m.Epoch = mv.id, t.port.epoch
			a.sendData(mv.peer, m, 0)
		} else if t.state == arriving && m.Stamp < t.mapping.Version && m.Flags&wire.FlagTwin == 0 {
			// It is meant for an earlier stay here, so the source has no copy, and the task may never come.
			a.passOn(now, m)
		}
	}
}

// learnSource takes the sender's mapping from a packet, and reports whether the sender is the task's
// current copy as far as this host knows. The host of an older copy is told, and fences it.
func (a *Agent) learnSource(now time.Time, m *wire.Data) bool {
	switch e := a.cache.Use(m.Src.ID); {
	case e == nil || e.Version < m.Src.Version:
		if a.learnCommitted(now, m.Src); e == nil && !m.Old { // the floor may have kept it out
			a.backUp(now, m.Src, m.Origin, false)
		}
	case e.Epoch > m.Src.Epoch:
		a.notify(now, m.Origin, wire.Stale, e.Mapping())
		return false
	}
	if m.Origin != m.Src.Locator { // it has moved, and the commit is on its way
		a.sawArrival(now, m.Src, m.Origin)
	}
	return true
}

// passOn handles a packet for a task that is not here. It goes to another host only under a strictly
// higher stamp, so it cannot loop.
func (a *Agent) passOn(now time.Time, m *wire.Data) {
	if !m.Old {
		a.passedOn = now
	}
	a.stats.PassedOn++
	m.Flags |= wire.FlagMissed
	r := a.route(m.Dst)
	if r.Version <= m.Stamp || r.Locator == a.cfg.Self {
		a.notify(now, m.Origin, wire.Doubt, addr.Mapping{ID: m.Dst, Version: m.Stamp})
		r = route{}
	} else if r.committed {
		a.notify(now, m.Origin, wire.Stale, r.Mapping)
	} else if !a.silence.answering(r.Locator) { // the sender may reach a target that this source cannot
		a.notify(now, m.Origin, wire.Moving, addr.Mapping{ID: m.Dst, Locator: r.Locator, Version: r.Version})
	}
	var t trip
	missed := *m
	a.forward(now, m, r, &t)
	a.keepSpare(now, &missed, &t, nil)
}

// notify sends a hint. A host knows only that a mapping held at its own version, so that is the AsOf.
func (a *Agent) notify(now time.Time, to addr.Locator, kind wire.HintKind, m addr.Mapping) {
	a.hints.Add(now, to, kind, wire.Hint{Mapping: m, AsOf: m.Version})
}

func (a *Agent) receiveHints(now time.Time, m *wire.Hints) {
	if m.Kind == wire.Lead || m.Kind == wire.Moving {
		a.receiveLeads(now, m)
		return
	}
	for _, h := range m.Hints {
		if m.Kind != wire.Doubt {
			a.learn(now, h)
		} else if e := a.cache.Peek(h.ID); e != nil && e.Version == h.Version {
			e.Doubted = true
			a.askAround(now, h.ID)
		}
	}
	switch m.Kind {
	case wire.Answer:
		a.answered(now, m.Hints)
	case wire.Redirect:
		for _, h := range m.Hints {
			a.backUp(now, h.Mapping, h.Locator, true)
			a.twinLead(now, h.ID)
		}
	default:
	}
}

func (a *Agent) learnCommitted(now time.Time, m addr.Mapping) {
	a.learn(now, wire.Hint{Mapping: m, AsOf: m.Version})
}

// learn is the only way into the cache.
func (a *Agent) learn(now time.Time, h wire.Hint) {
	a.fence(now, h.ID, h.Epoch, StopFenced)
	e := a.cache.Peek(h.ID)
	cached := e != nil
	if cached && e.Unlisted {
		e.Unlisted = false
		a.wantNewsOf(now, h.ID)
	}
	if !a.cache.Learn(h) {
		return
	}
	a.saveFloor(h.Version)
	if a.cfg.Observe != nil {
		a.cfg.Observe(h.Mapping)
	}
	if a.dropTwin(h.ID, h.Version); !cached {
		a.catchUp(now, h)
		a.wantNewsOf(now, h.ID)
	}
}
