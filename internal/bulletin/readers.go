package bulletin

import (
	"iter"
	"math/bits"
	"slices"

	"perch.example/perch/addr"
)

const groupSize = 64

// A reader is one of this router's hosts.
type reader struct {
	host  addr.Locator
	group *group
	bit   uint64

	after addr.Revision // where its next bulletin starts
	// While it is queued, it has been sent all that it wants up to here.
	checked     addr.Revision
	wantsList   bool // of routers and replicas
	unconfirmed bool // its last bulletin had news, and nothing has exposed the loss of it yet

	subscription
}

// A group keeps sets of readers as bits, so that a change finds its hosts without a visit to each.
type group struct {
	readers [groupSize]reader
	filters *filters // nil until one of them subscribes

	present  uint64
	filtered uint64 // have listed their whole cache
	soiled   uint64 // may have bits set in filters
	queued   uint64
}

func (r *reader) in(set uint64) bool { return set&r.bit != 0 }

// each visits a set's readers in order.
func (g *group) each(set uint64) iter.Seq[*reader] {
	return func(yield func(*reader) bool) {
		for set != 0 && yield(&g.readers[bits.TrailingZeros64(set)]) {
			set &= set - 1
		}
	}
}

// wanting returns those of a set that are to hear of a task.
func (g *group) wanting(k key, set uint64) uint64 {
	return set&^g.filtered | g.filters.match(k, set&g.filtered)
}

// readers are this router's share of the hosts, and the queue of those that are owed a bulletin.
type readers struct {
	groups []*group
	byHost map[addr.Locator]*reader
	queue  []*reader // by checked; each is in it at most once
}

// add takes the first free place, which keeps the groups few.
func (s *readers) add(host addr.Locator, after addr.Revision) *reader {
	i := slices.IndexFunc(s.groups, func(g *group) bool { return ^g.present != 0 })
	if i < 0 {
		i, s.groups = len(s.groups), append(s.groups, new(group))
	}
	g := s.groups[i]
	place := bits.TrailingZeros64(^g.present)
	r := &g.readers[place]
	*r = reader{host: host, group: g, bit: 1 << place, after: after}
	g.present, s.byHost[host] = g.present|r.bit, r
	return r
}

// removeFunc drops readers with their subscriptions.
func (s *readers) removeFunc(gone func(*reader) bool) {
	for r := range s.all() {
		if g := r.group; gone(r) {
			r.unsubscribe()
			g.present, g.queued = g.present&^r.bit, g.queued&^r.bit
			delete(s.byHost, r.host)
		}
	}
	s.queue = slices.DeleteFunc(s.queue, func(r *reader) bool { return !r.in(r.group.queued) })
}

func (s *readers) all() iter.Seq[*reader] {
	return func(yield func(*reader) bool) {
		for _, g := range s.groups {
			for r := range g.each(g.present) {
				if !yield(r) {
					return
				}
			}
		}
	}
}

// enqueue gives a reader a turn, unless it is waiting for one. It lacks nothing up to checked.
func (s *readers) enqueue(r *reader, checked addr.Revision) {
	if g := r.group; !r.in(g.queued) {
		g.queued |= r.bit
		r.checked, s.queue = checked, append(s.queue, r)
	}
}

func (s *readers) dequeue() {
	r := s.queue[0]
	r.group.queued &^= r.bit
	s.queue = s.queue[1:]
}
