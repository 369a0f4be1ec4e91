package bench

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/harness/bench/layout"
	"perch.example/perch/harness/history"
	"perch.example/perch/harness/load"
	"perch.example/perch/harness/scenario"
	"perch.example/perch/internal/base/wait"
)

// draws bounds the search for a free task.
const draws = 64

// move asks for one move, and returns once it is answered or no longer waited for.
func (p *player) move(id addr.ID, hop, from, to int) error {
	index := p.ledger.open(history.Move{Task: id, Event: p.index, Hop: hop, From: from, To: to, Asked: history.Now()})
	var moved client.Moved
	err := untilKnown(p.calls, "", func(request string) (err error) {
		moved, err = p.store.Move(p.calls, client.MoveRequest{RequestID: request, ID: id, To: layout.Name(layout.Host(to))})
		return err
	})
	if outcome := client.OutcomeOf(err); outcome != client.Unknown {
		p.ledger.answered(index, history.Now(), answer{history.Outcome(outcome), moved.MoveID, moved.Task.Mapping, moved.From, moved.To})
	}
	return err
}

// target draws a host other than not, outside the racks that drains name, or returns -1 if there is none.
// It may be dead or cut off: a scheduler does not always know.
func (p *player) target(rng *rand.Rand, not int) int {
	f := p.plan.Fleet
	open := func(host int) bool { return host != not && !p.plan.Drains(f.RackOf(host)) }
	for range draws {
		if host := rng.IntN(f.Hosts); open(host) {
			return host
		}
	}
	for host := range f.Hosts {
		if open(host) {
			return host
		}
	}
	return -1
}

func (p *player) migrate() {
	m := p.Migrate
	p.say("move %g tasks a second", m.PerSecond)
	turn := 0
	p.paced(m.PerSecond, m.For, func() {
		// A generator for each turn keeps one busy task from changing all later draws.
		rng := p.plan.Rand("migrate", p.index<<32|turn)
		turn++
		for range draws {
			id := layout.ID(p.plan.Task(m.Tasks, rng.IntN(p.plan.Count(m.Tasks))))
			if !p.ledger.claim(id) {
				continue
			}
			p.work.Go(func() {
				defer p.ledger.release(id)
				from, _ := p.ledger.locate(id)
				if to := p.target(rng, from); to >= 0 {
					_ = p.move(id, 0, from, to) // the ledger has the outcome
				}
			})
			return
		}
	})
}

// hoppers returns the tasks of a hop event.
func hoppers(plan *scenario.Plan, event int) []addr.ID {
	h, rng := plan.Events[event].Hop, plan.Rand("hop", event)
	var ids []addr.ID
	for chosen := map[int]bool{}; len(ids) < h.Count; {
		if i := rng.IntN(plan.Count(h.Tasks)); !chosen[i] {
			chosen[i], ids = true, append(ids, layout.ID(plan.Task(h.Tasks, i)))
		}
	}
	return ids
}

func (p *player) hop(firstSpare int) {
	began := time.Now()
	var tasks sync.WaitGroup
	var finished atomic.Int64
	for i, id := range hoppers(p.plan, p.index) {
		tasks.Go(func() {
			if p.hopTask(id, p.plan.Rand("hop targets", p.index<<32|i), firstSpare+i*(p.Hop.Hops-1)) {
				finished.Add(1)
			}
		})
	}
	tasks.Wait()
	p.say("%d of %s made %s in %v", finished.Load(), count(p.Hop.Count, "task"), count(p.Hop.Hops, "hop"),
		time.Since(began).Round(time.Millisecond))
}

// hopTask makes one task's hops, by way of the spares from firstSpare on if the event strikes.
func (p *player) hopTask(id addr.ID, rng *rand.Rand, firstSpare int) bool {
	h := p.Hop
	for !p.ledger.claim(id) {
		if _, exists := p.ledger.locate(id); !exists || !wait.For(p.running, time.Millisecond) {
			p.unasked(id, 0)
			return false
		}
	}
	defer p.ledger.release(id)
	home, _ := p.ledger.locate(id)
	for hop := range h.Hops {
		want, last := -1, hop == h.Hops-1
		switch {
		case !last && h.Then != scenario.ThenKeep:
			want = firstSpare + hop
		case last && h.Back && !p.plan.Drains(p.plan.Fleet.RackOf(home)):
			want = home
		}
		if !p.hopOnce(id, hop, want, rng) {
			return false
		}
		if hop > 0 && h.Then != scenario.ThenKeep {
			p.strike(firstSpare+hop-1, h.Then)
		}
		if !last && !wait.For(p.running, h.Gap) {
			p.unasked(id, hop+1)
			return false
		}
	}
	return true
}

// hopOnce asks until the move commits. It aims at want, unless that is -1 or will not take the task.
func (p *player) hopOnce(id addr.ID, hop, want int, rng *rand.Rand) bool {
	for delay := firstRetry; ; delay = min(2*delay, longestRetry) {
		from, exists := p.ledger.locate(id)
		to := want
		if to < 0 || to == from {
			to = p.target(rng, from)
		}
		if !exists || to < 0 {
			p.unasked(id, hop)
			return false
		}
		err := p.move(id, hop, from, to)
		if err == nil {
			return true
		}
		// A spare is struck once the task has left it, so the task has to pass through that one.
		targetFailed := client.OutcomeOf(err) == client.Aborted || client.ReasonOf(err) == client.NoTarget
		if targetFailed && want < p.plan.Fleet.Hosts {
			want = -1
		}
		if client.ReasonOf(err) == client.WrongState || !wait.For(p.running, delay) { // the former: it is lost
			return false
		}
	}
}

// unasked records a move whose turn never came, so that it counts as unfinished unless the judge finds that a kill
// had ended its task.
func (p *player) unasked(id addr.ID, hop int) {
	from, _ := p.ledger.locate(id)
	p.ledger.open(history.Move{Task: id, Event: p.index, Hop: hop, From: from, To: -1})
}

// unusedTasks returns the tasks that churn may delete, in the order that it will.
func (p *player) unusedTasks() []addr.ID {
	used := p.plan.Used()
	for i, e := range p.plan.Events {
		if e.Hop != nil {
			for _, id := range hoppers(p.plan, i) {
				used[layout.Task(id)] = true
			}
		}
	}
	var ids []addr.ID
	for task, isUsed := range used {
		if !isUsed {
			ids = append(ids, layout.ID(task))
		}
	}
	p.plan.Rand("churn", p.index).Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	return ids
}

// churn deletes the oldest of its tasks at each turn, and adds the one that it creates to their end.
func (p *player) churn(queue []addr.ID) {
	p.say("delete and create %g tasks a second", p.Churn.PerSecond)
	var mu sync.Mutex // guards queue
	rng := p.plan.Rand("churn targets", p.index)
	p.paced(p.Churn.PerSecond, p.Churn.For, func() {
		mu.Lock()
		defer mu.Unlock()
		for len(queue) > 0 && !p.ledger.claim(queue[0]) {
			queue = queue[1:]
		}
		host := p.target(rng, -1)
		if len(queue) == 0 || host < 0 {
			return
		}
		id := queue[0]
		queue = queue[1:]
		p.ledger.forget(id)
		p.work.Go(func() {
			err := untilKnown(p.calls, client.NewRequestID(), func(request string) error {
				_, err := p.store.DeleteTasks(p.calls, client.DeleteRequest{RequestID: request, IDs: []addr.ID{id}})
				return err
			})
			if err != nil {
				return
			}
			if created, err := p.add(client.TaskGroup{Kind: load.KindName, Host: layout.Name(layout.Host(host))}); err == nil {
				mu.Lock()
				defer mu.Unlock()
				queue = append(queue, created.First)
			}
		})
	})
}

// add creates tasks on one host while the clock runs.
func (p *player) add(group client.TaskGroup) (client.Created, error) {
	asked := history.Now()
	created, err := p.create(p.calls, group)
	if client.OutcomeOf(err) == client.Unknown {
		p.ledger.unconfirmed.Add(int64(max(group.Count, 1)))
	}
	if err != nil {
		return created, err
	}
	for task := range created.Tasks() {
		p.ledger.added(history.Creation{Task: task.ID, Host: layout.HostIndex(group.Host), Asked: asked})
	}
	return created, nil
}
