package sim

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// This file is the promise of 2 s, with the excuses that docs/reference/guarantees.md lists and no other.

const (
	resumeWithin = 2 * time.Second
	// auditEvery is how often waiting streams are looked at, besides at each fault.
	auditEvery = 50 * ms
	// fairLoss is the most loss that the promise allows for.
	fairLoss = 0.01

	// A stream retransmits after these times, which the scenarios' rules fix.
	firstTimeout, longestTimeout = 200 * ms, time.Second
)

// A clock is how long a stream has been waiting without an excuse.
type clock struct {
	waited           time.Duration
	read, progressed time.Duration // when it was last read, and the stream last delivered
}

// auditFlows must run before each change to what excuses a stream.
func (w *world) auditFlows() {
	for _, f := range w.flows {
		if f.echoed < len(f.sent) {
			w.checkWait(f)
		}
	}
}

func (w *world) checkWait(f *flow) {
	peer, since := w.currentLife(f.to), f.read
	f.read = w.now
	switch {
	case !f.waiting() || peer == nil || w.weather.rough() || w.parted(f.from, peer):
		f.waited = 0
	case w.orphaned(f.from) || w.orphaned(peer):
	case f.from.owner == nil || peer.owner == nil: // a release is on its way
		f.waited += max(0, w.now-max(since, f.sent[f.echoed], f.from.busyUntil, peer.busyUntil))
	case !w.findable(f.from, peer) || !w.findable(peer, f.from):
		f.waited = 0
	default:
		f.waited += max(0, w.now-max(since, f.sent[f.echoed], f.from.busyUntil, peer.busyUntil))
	}
	w.stats.LongestWait = max(w.stats.LongestWait, f.waited)
	if f.waited > resumeWithin {
		w.fail(Resumes, "%v has waited %v without an excuse; its ends are on %v and %v", f, f.waited, w.appendHosts(nil, f.from), w.appendHosts(nil, peer))
	}
}

// orphaned reports whether a task runs nowhere, and only the store can say whether it will again. That is so unless the
// source that released it can still tell a target that waits for it.
func (w *world) orphaned(l *life) bool {
	if l.owner != nil {
		return false
	}
	move, open := w.truth.Move(l.id)
	return !open || l.source == nil || l.source.life != l.sourceLife || l.source.disowned || l.source.agent == nil ||
		l.source != w.hostAt(w.mapping(l.id).Locator) || !w.awaits(w.hostAt(move.Target), l)
}

// awaits reports whether a host has a copy of a task that has yet to run.
func (w *world) awaits(h *hostNode, l *life) bool {
	return h != nil && h.agent != nil && !h.disowned && slices.ContainsFunc(h.copies, func(t *task) bool { return t.life == l })
}

// lose excuses repeated losses: the streams between two tasks get one timeout back if they were retransmitting.
func (w *world) lose(m *wire.Data) {
	for _, f := range w.flows {
		ours := f.from.id == m.Src.ID && f.to == m.Dst || f.from.id == m.Dst && f.to == m.Src.ID
		if ours && f.echoed < len(f.sent) && w.now-max(f.sent[f.echoed], f.progressed) >= firstTimeout {
			w.checkWait(f)
			f.waited -= longestTimeout
		}
	}
}

// parted reports whether one of two tasks' hosts is paused, short of CPU, or cut off from another of them. In mid-move a task has two.
func (w *world) parted(a, b *life) bool {
	hosts := w.appendHosts(w.appendHosts(make([]*hostNode, 0, 4), a), b)
	return slices.ContainsFunc(hosts, func(h *hostNode) bool {
		return h.paused || h.processor != nil || slices.ContainsFunc(hosts, func(other *hostNode) bool { return w.blocked(h.node, other.node) })
	})
}

func (w *world) appendHosts(hosts []*hostNode, l *life) []*hostNode {
	if move, open := w.truth.Move(l.id); open {
		hosts = append(hosts, w.hostAt(move.Target))
	}
	if h := w.hostAt(w.mapping(l.id).Locator); h != nil {
		hosts = append(hosts, h)
	}
	return hosts
}

// findable reports whether one task's host has a current entry for another, or can reach a router.
func (w *world) findable(from, to *life) bool {
	sender, receiver, m := from.owner.host, to.owner.host, w.mapping(to.id)
	if receiver.rejoining && m.Locator != receiver.locator { // it came there after the state that was restored
		return false
	}
	// A move's begin says enough, and checkRoutable demands that some router had that.
	needed := m.Version
	if begun, moved := w.begun[m.Version]; moved {
		needed = begun
	}
	next := w.hostAt(m.Locator)
	if move, open := w.truth.Move(to.id); open && next != receiver && (next.life != to.sourceLife || next.disowned) {
		needed = move.ID
	} else if cached, _ := sender.agent.Lookup(to.id); cached == m {
		return true
	}
	return slices.ContainsFunc(w.routers, func(r *routerNode) bool {
		if !r.working() || r.removed || !w.linked(sender.node, r.node) {
			return false
		}
		return r.core.Revision() >= needed || w.hasSource(r, needed)
	})
}

// hasSource reports whether a router reaches a node that has a revision, by way of a host if need be.
func (w *world) hasSource(r *routerNode, revision addr.Revision) bool {
	will := func(s *feedServer) bool {
		if n := s.node; n == nil || n == r.node || !n.working() {
			return false
		}
		_, head, kept := s.source.Changes(nil, r.core.Revision(), 0)
		return head >= revision && (w.linked(r.node, s.node) || kept && slices.ContainsFunc(w.hosts, func(h *hostNode) bool {
			return h.agent != nil && !h.paused && !h.disowned && w.linked(r.node, h.node) && w.linked(h.node, s.node)
		}))
	}
	return slices.ContainsFunc(w.stores, func(s *storeNode) bool { return will(&s.feed) }) ||
		slices.ContainsFunc(w.routers, func(other *routerNode) bool { return !other.removed && will(&other.feed) })
}

// checkRoutable demands that a move commit only once a router has had its begin. Otherwise the old host could be
// switched off with nobody left to say where the task went, and findable would excuse that.
func (w *world) checkRoutable(move addr.Revision) {
	if len(w.truth.Routers()) > 0 && w.routed < move {
		w.fail(Resumes, "move %d commits, and no router has got past revision %d", move, w.routed)
	}
}
