package sim

import "time"

// An event is something that will happen: a function, a datagram's arrival or a node's alarm.
type event struct {
	at  time.Duration
	seq uint64 // breaks ties, so that the order never depends on the heap's shape

	run    func()
	packet *packet
	alarm  *node
}

func (e *event) before(f *event) bool { return e.at < f.at || e.at == f.at && e.seq < f.seq }

// A queue is a heap of events. It is written out because container/heap would allocate for each one, and
// this is the simulation's innermost loop.
type queue struct {
	events []event
	seq    uint64
}

func (q *queue) push(e event) {
	q.seq++
	e.seq = q.seq
	q.events = append(q.events, e)
	i := len(q.events) - 1
	for ; i > 0 && e.before(&q.events[(i-1)/2]); i = (i - 1) / 2 {
		q.events[i] = q.events[(i-1)/2]
	}
	q.events[i] = e
}

// pop removes the first event, unless it is later than limit.
func (q *queue) pop(limit time.Duration) (event, bool) {
	if len(q.events) == 0 || q.events[0].at > limit {
		return event{}, false
	}
	n := len(q.events) - 1
	first, last := q.events[0], q.events[n]
	i := 0
	for child := 1; child < n; i, child = child, 2*child+1 {
		if child+1 < n && q.events[child+1].before(&q.events[child]) {
			child++
		}
		if !q.events[child].before(&last) {
			break
		}
		q.events[i] = q.events[child]
	}
	q.events[i] = last
	q.events = q.events[:n]
	return first, true
}
