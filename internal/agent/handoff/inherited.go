package handoff

import (
	"maps"
	"slices"
	"time"

	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

// This file has what a recovered agent does about a freeze that its last process began.

// askStoreEvery is how often a task that waits for the store has it asked.
const askStoreEvery = 200 * time.Millisecond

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
	if k.storeNonce == 0 {
		k.storeNonce = k.cfg.Rand.Uint64() | 1
	}
	question := &wire.Hello{Incarnation: k.cfg.Incarnation, Nonce: k.storeNonce}
	for _, replica := range k.cfg.Replicas {
		k.cfg.Sender.Send(replica, question)
	}
	if leader := k.reporter.leader; leader != 0 && !slices.Contains(k.cfg.Replicas, leader) { // it was added while the agent was down
		k.cfg.Sender.Send(leader, question)
	}
	k.timers.Set(&k.storeQuestion, now.Add(askStoreEvery))
}

func (k *Keeper) receiveHello(now time.Time, m *wire.Hello) {
	isListed := m.Verdict == wire.Listed || m.Verdict == wire.Unheard
	// A replica that lags may still list a host that has been given up. Release 0.7 has no better answer than that.
	isCurrent := m.Nonce != 0 && m.Nonce == k.storeNonce || m.Supports == version.V7
	if !k.storeQuestion.Pending() || m.Old || !isListed || !isCurrent || m.Incarnation != k.cfg.Incarnation {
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
