package handoff

import (
	"maps"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

// This file has what a recovered agent does about a freeze that its last process began.

const (
	// askStoreEvery is how often a task that waits for the store has it asked.
	askStoreEvery = 200 * time.Millisecond
	// askRoutersAfter outlasts a failover, and the time that a commit takes to reach the routers.
	askRoutersAfter = 2 * time.Second
)

// A standing is an agent's question whether its host has been given up. The leader's word settles it. Without a leader,
// that of every router does: the store could then have given the host up only while it reached none of them.
type standing struct {
	nonce uint64 // drawn for the first question
	since time.Time
	// listedBy are the routers that have listed the host since the last question.
	listedBy []addr.Locator
}

// WasFrozen is for [Adopter.Adopt], and says when the task's freeze began. cold says that it was stopped for good.
func (p *Port) WasFrozen(since time.Time, cold bool) {
	switch mv := p.task.move; {
	case mv == nil:
	case mv.in != nil:
		mv.in.firstChunk = since
	case mv.phase == kept:
		mv.out.frozenAt, mv.out.limit.running = since, true
		// Its copy has ended. If this host has been given up meanwhile, a fresh one would run beside the task's true copy.
		p.task.awaitsStore = cold
	}
}

// askStore asks whether this host is still the store's, for as long as a task waits to hear that. Otherwise the answer is a fence.
func (k *Keeper) askStore(now time.Time) {
	if len(k.awaitingStore()) == 0 {
		return
	}
	s := &k.standing
	if s.nonce == 0 {
		s.nonce, s.since = k.cfg.Rand.Uint64()|1, now
	}
	s.listedBy = nil
	question := &wire.Hello{Incarnation: k.cfg.Incarnation, Nonce: s.nonce}
	for _, replica := range k.cfg.Replicas {
		k.cfg.Sender.Send(replica, question)
	}
	if leader := k.reporter.leader; leader != 0 && !slices.Contains(k.cfg.Replicas, leader) { // it was added while the agent was down
		k.cfg.Sender.Send(leader, question)
	}
	if now.Sub(s.since) >= askRoutersAfter {
		for _, router := range k.cfg.Routers {
			k.cfg.Sender.Send(router, question)
		}
	}
	k.timers.Set(&k.storeQuestion, now.Add(askStoreEvery))
}

// settlesStanding notes an answer, and reports whether the host is now known to be the store's.
func (k *Keeper) settlesStanding(from addr.Locator, m *wire.Hello) bool {
	s := &k.standing
	isAnswer := m.Nonce != 0 && m.Nonce == s.nonce
	if m.Verdict == wire.Listed || m.Verdict == wire.Unheard {
		// A replica that lags may still list a host that has been given up. Release 0.7 has no better answer than that.
		return isAnswer || m.Supports == version.V7
	}
	if !isAnswer || !slices.Contains(k.cfg.Routers, from) {
		return false
	}
	s.listedBy = append(s.listedBy, from)
	return !slices.ContainsFunc(k.cfg.Routers, func(router addr.Locator) bool { return !slices.Contains(s.listedBy, router) })
}

func (k *Keeper) receiveHello(now time.Time, from addr.Locator, m *wire.Hello) {
	if !k.storeQuestion.Pending() || m.Old || m.Incarnation != k.cfg.Incarnation || !k.settlesStanding(from, m) {
		return
	}
	k.timers.Stop(&k.storeQuestion)
	for _, t := range k.awaitingStore() {
		t.awaitsStore = false
		k.resume(now, t)
	}
}

func (k *Keeper) awaitingStore() (all []*task) {
	for _, id := range slices.Sorted(maps.Keys(k.tasks)) {
		if t := k.tasks[id]; t.awaitsStore {
			all = append(all, t)
		}
	}
	return all
}
