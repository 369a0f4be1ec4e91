package bulletin

import (
	"iter"
	"math/bits"
	"slices"

	"perch.example/perch/addr"
)

const (
	groupSize = 64
	// maxOwed bounds a reader's list of the news that it is owed, at 4 KiB. Past that, the archive is searched instead.
	maxOwed = 1024
)

// A reader is one of this router's hosts.
type reader struct {
	host  addr.Locator
	group *group
	bit   uint64

	after addr.Revision // where its next bulletin starts
	// While it is owing, it has been sent all that it wants up to here.
	checked addr.Revision
	// While it is tracked, these are all the news since then that its filter matched.
	owed        []serial
	wantsList   bool // of routers and replicas
	unconfirmed bool // its last bulletin had news, and nothing has exposed the loss of it yet

	subscription
}

// A group keeps sets of readers as bits, so that a change finds its hosts without a visit to each.
type group struct {
	readers [groupSize]reader
	number  int

	present  uint64
	absent   uint64 // are unreachable, as far as the store can tell
	filtered uint64 // have listed their whole cache
	soiled   uint64 // may have bits set in filters
	owing    uint64 // are owed a bulletin
	tracked  uint64 // have been filtered since they began to be owed one, and their lists have not overflowed
	queued   [classes]uint64
}

// places returns the sets that a reader is in whether or not it subscribes.
func (g *group) places() [5]*uint64 {
	return [...]*uint64{&g.present, &g.absent, &g.owing, &g.queued[prompt], &g.queued[bulk]}
}

// unsifted returns the readers that are sent all the news. A dead host never subscribes, so a dead zone would make every
// move wait for a datagram to each of its hosts.
func (g *group) unsifted() uint64 { return g.present &^ g.filtered &^ g.absent }

func (r *reader) in(set uint64) bool { return set&r.bit != 0 }

// each visits a set's readers in order.
func (g *group) each(set uint64) iter.Seq[*reader] {
	return func(yield func(*reader) bool) {
		for set != 0 && yield(&g.readers[bits.TrailingZeros64(set)]) {
			set &= set - 1
		}
	}
}

// note keeps the answer of the filters, so that no news is tested against a host twice.
func (g *group) note(matched uint64, s serial) {
	for r := range g.each(matched & g.tracked) {
		if len(r.owed) == maxOwed {
			g.tracked &^= r.bit
		} else {
			r.owed = append(r.owed, s)
		}
	}
}

// readers are this router's share of the hosts, and the lines of those that are owed a bulletin.
type readers struct {
	groups  []*group
	filters [filteredGroups / groupsPerFilters]*filters // each is nil until one of its hosts subscribes
	byHost  map[addr.Locator]*reader
	lines   [classes]line
}

// add takes the first free place, which keeps the groups few.
func (s *readers) add(host addr.Locator, after addr.Revision) *reader {
	i := slices.IndexFunc(s.groups, func(g *group) bool { return ^g.present != 0 })
	if i < 0 {
		i, s.groups = len(s.groups), append(s.groups, &group{number: len(s.groups)})
	}
	g := s.groups[i]
	place := bits.TrailingZeros64(^g.present)
	r := &g.readers[place]
	*r = reader{host: host, group: g, bit: 1 << place, after: after}
	g.present, s.byHost[host] = g.present|r.bit, r
	return r
}

// remove drops readers with their subscriptions.
func (s *readers) remove(gone ...*reader) {
	for _, r := range gone {
		r.unsubscribe()
		for _, set := range r.group.places() {
			*set &^= r.bit
		}
		delete(s.byHost, r.host)
	}
	for c := range classes {
		s.lines[c].turns = slices.DeleteFunc(s.lines[c].turns, func(t turn) bool { return !t.in(t.group.present) })
	}
	s.compact()
}

// compact moves the readers that have yet to be invited out of groups that are no longer needed. A share that had been
// large would otherwise stay spread over groups that can have no filters.
func (s *readers) compact() {
	needed, moved := (len(s.byHost)+groupSize-1)/groupSize, false
	for _, g := range s.groups[needed:] {
		for old := range g.each(g.present &^ g.filtered) {
			if old.ticket != 0 {
				continue
			}
			r := s.add(old.host, old.after)
			r.checked, r.wantsList, r.unconfirmed, r.subscription = old.checked, old.wantsList, old.unconfirmed, old.subscription
			for i, set := range g.places() {
				if old.in(*set) {
					*r.group.places()[i] |= r.bit
					*set &^= old.bit
				}
			}
			moved = true
		}
	}
	for c := 0; moved && c < len(s.lines); c++ {
		for i, t := range s.lines[c].turns {
			s.lines[c].turns[i].reader = s.byHost[t.host]
		}
	}
	for n := len(s.groups); n > 0 && s.groups[n-1].present|s.groups[n-1].soiled == 0; n-- {
		s.groups = slices.Delete(s.groups, n-1, n)
	}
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

// filter returns that of a reader that has been invited.
func (s *readers) filter(r *reader) filter {
	shared := &s.filters[r.group.number/groupsPerFilters]
	if *shared == nil {
		*shared = new(filters)
	}
	return filter{*shared, r.group.number % groupsPerFilters, r.bit}
}

func (s *readers) count(set func(*group) uint64) (n int) {
	for _, g := range s.groups {
		n += bits.OnesCount64(set(g))
	}
	return n
}

func (s *readers) subscribed() int { return s.count(func(g *group) uint64 { return g.filtered }) }

// enqueue gives each of a set a turn, unless it is waiting for one. What it is to be sent comes after since.
func (s *readers) enqueue(g *group, set uint64, c class, since addr.Revision) {
	for r := range g.each(set &^ g.owing) {
		r.checked, r.owed = since, r.owed[:0]
	}
	g.tracked |= set &^ g.owing & g.filtered
	g.owing |= set
	for r := range g.each(set &^ g.queued[c]) {
		s.lines[c].turns = append(s.lines[c].turns, turn{r, since})
	}
	g.queued[c] |= set
}

func (s *readers) dequeue(c class) {
	l := &s.lines[c]
	l.turns[0].group.queued[c] &^= l.turns[0].bit
	l.turns = l.turns[1:]
}

func (s *readers) waiting() int { return len(s.lines[prompt].turns) + len(s.lines[bulk].turns) }
