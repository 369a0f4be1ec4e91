package driver

import (
	"cmp"
	"container/heap"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/state"
)

// A candidate is a task that a drain has yet to start.
type candidate struct {
	task   addr.ID
	source *source
	group  *group // nil if it has none
	order  uint32
	host   state.HostID // the source's, so that comparing follows no pointer
	round  int          // the turn of its source in which it starts
	again  bool         // it is not paced: an aborted move has used its share of the drain's Over, or time is short
	void   bool         // a later candidate stands for the task
}

// A line holds candidates, with the next to start first.
type line []*candidate

func (q line) Len() int      { return len(q) }
func (q line) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *line) Push(x any)   { *q = append(*q, x.(*candidate)) }

func (q line) Less(i, j int) bool {
	a, b := q[i], q[j]
	if a.again != b.again {
		return a.again
	}
	return cmp.Or(cmp.Compare(a.order, b.order), cmp.Compare(a.round, b.round), cmp.Compare(a.host, b.host), cmp.Compare(a.task, b.task)) < 0
}

func (q *line) Pop() any {
	last := len(*q) - 1
	c := (*q)[last]
	(*q)[last], *q = nil, (*q)[:last]
	return c
}

// A limit is something that lets only so many candidates start: a source or a group. Those that find it full
// wait at it, so finding the next move never means passing over them again.
type limit struct {
	room     func() int // as the state has it
	evicting int        // starts on their way through the log
	waiting  line
}

func (l *limit) full() bool { return l.evicting >= l.room() }

type group struct{ limit }

// A queue yields a drain's tasks in the order of its plan, as far as their limits allow.
type queue struct {
	ready  line
	latest map[addr.ID]*candidate
}

// add replaces any candidate for the same task.
func (q *queue) add(c *candidate) {
	q.drop(c.task)
	q.latest[c.task] = c
	heap.Push(&q.ready, c)
}

func (q *queue) drop(task addr.ID) {
	if old := q.latest[task]; old != nil {
		old.void = true
		delete(q.latest, task)
	}
}

// wake must follow whatever may have made room at a limit. It moves one candidate on, and next passes the turn along.
func (q *queue) wake(l *limit) {
	if len(l.waiting) > 0 && !l.full() {
		heap.Push(&q.ready, heap.Pop(&l.waiting))
	}
}

func (c *candidate) limits() []*limit {
	if c.group == nil {
		return []*limit{&c.source.limit}
	}
	return []*limit{&c.source.limit, &c.group.limit}
}

// next takes the first candidate that has room and that wanted accepts, and counts it as evicting at its
// limits. It forgets those that wanted rejects, and returns nil if none is left.
func (q *queue) next(wanted func(*candidate) bool) *candidate {
	for len(q.ready) > 0 {
		c := heap.Pop(&q.ready).(*candidate)
		limits := c.limits()
		taken := !c.void && q.take(c, limits, wanted)
		for _, l := range limits {
			q.wake(l)
		}
		if taken {
			return c
		}
	}
	return nil
}

func (q *queue) take(c *candidate, limits []*limit, wanted func(*candidate) bool) bool {
	for _, l := range limits {
		if l.full() {
			heap.Push(&l.waiting, c)
			return false
		}
	}
	q.drop(c.task)
	if !wanted(c) {
		return false
	}
	for _, l := range limits {
		l.evicting++
	}
	return true
}
