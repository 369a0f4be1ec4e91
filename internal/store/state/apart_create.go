package state

import (
	"cmp"
	"container/heap"
	"iter"
)

// This file places the new tasks of spread groups. One request may have 100,000, and the log waits for it, so none of them may
// cost a look at every host. See journal/bugs/large-spread-groups-stall-the-store.md.

// batches yields a request's groups, each by itself but for neighbours that join one spread group with the same choice of hosts.
func (op *Create) batches() iter.Seq[[]Group] {
	return func(yield func([]Group) bool) {
		for rest := op.Groups; len(rest) > 0; {
			n := 1
			for n < len(rest) && rest[0].isPlacedWith(rest[n]) {
				n++
			}
			if !yield(rest[:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}

func (g Group) isKeptApart() bool { return g.Host == "" && g.SpreadGroup != "" }

func (g Group) isPlacedWith(other Group) bool {
	return g.isKeptApart() && other.isKeptApart() &&
		g.SpreadGroup == other.SpreadGroup && g.Tenant == other.Tenant && g.Kind == other.Kind && g.Rack == other.Rack
}

func countOf(batch []Group) (tasks int) {
	for _, g := range batch {
		tasks += int(g.Count)
	}
	return tasks
}

// maxCrowdsRead bounds the tasks that one request's batches find in their spread groups, since each batch looks at all of those.
const maxCrowdsRead = 1 << 20

// mayReadCrowds refuses a request that would stop the store, by going to and fro between large spread groups.
func (m *Machine) mayReadCrowds(op *Create) (refusal Outcome, ok bool) {
	joined, read := map[string]int{}, 0
	for batch := range op.batches() {
		if batch[0].SpreadGroup == "" {
			continue
		}
		name := batch[0].spreadName()
		if batch[0].isKeptApart() {
			read += len(m.spreadGroups[name]) + joined[name]
		}
		joined[name] += countOf(batch)
	}
	if read > maxCrowdsRead && m.edition >= edition6 {
		return Refusal(WrongState, "the request adds to large spread groups too many times; list each group's tasks together, or split the request"), false
	}
	return Outcome{}, true
}

// createApart creates the tasks of a batch one at a time. They have been found to have a place.
func (m *Machine) createApart(batch []Group, o *Outcome) {
	kind, rack := batch[0].Kind, batch[0].Rack
	c := m.crowdOf(batch[0].spreadName(), 0, m.beingEmptied)
	next := m.placerFor(c, kind, rack, countOf(batch))
	for _, g := range batch {
		for range g.Count {
			h := cmp.Or(next(), (*m.pool(kind, rack))[0].host)
			c.add(h)
			o.Task = cmp.Or(o.Task, m.create(h, g, 1))
			o.Placements = append(o.Placements, h.placement(1))
		}
	}
}

// placerFor returns what gives the best host for each of so many tasks, or nil if that has a backlog of orders. Its two ways
// choose alike. A search passes over the hosts of every rack that the group has, and a shortlist looks at each rack once.
func (m *Machine) placerFor(c crowd, kind, rack string, count int) func() *Host {
	const stepsPerRack, stepsPerListedHost = 10, 20
	hosts, size := len(*m.pool(kind, rack)), len(c.hosts)+count
	searches := count * min((size-1)*max(len(m.hosts)/len(m.racks), 1), hosts+size)
	if searches > stepsPerRack*len(m.racks)+stepsPerListedHost*size {
		return m.shortlistFor(c, kind, rack, count).best
	}
	return func() *Host { return m.searchApart(c, kind, rack) }
}

func (m *Machine) searchApart(c crowd, kind, rack string) *Host {
	best, _ := m.placeApart(c, "", wish{kind: kind, rack: rack})
	return best
}

// A shortlist is a heap of all the hosts that the next tasks of one group can go to. It holds only while no other task is placed.
type shortlist struct {
	crowd crowd
	hosts []listedHost
}

// A listedHost's standing can only have become worse since it was noted, so it needs checking only at the top of the heap.
type listedHost struct {
	host     *Host
	standing standing
}

// A standing orders hosts as a search through [crowd.tiers] does. The lowest is the best.
type standing struct{ tier, rank uint64 }

func (c crowd) standingOf(h *Host) standing {
	const suspectTiers = 1 << 40
	tier := 1 + uint64(c.hosts[h.ID])
	switch {
	case h.Suspect && c.shunsSuspects:
		tier += suspectTiers
	case !h.Suspect && tier == 1 && c.racks[h.Rack] == 0:
		tier = 0
	}
	return standing{tier, h.rank()}
}

// shortlistFor lists enough of the best hosts that one always has no task of the group. If those are in too few racks, it adds the
// best of each rack.
func (m *Machine) shortlistFor(c crowd, kind, rack string, count int) *shortlist {
	s, enough := &shortlist{crowd: c}, len(c.hosts)+count
	add := func(all []ranked) {
		for _, r := range all {
			s.hosts = append(s.hosts, listedHost{r.host, c.standingOf(r.host)})
		}
	}
	add(m.pool(kind, rack).best(enough))
	if rack == "" && s.freeRacks() < count {
		for name := range m.racks {
			switch p := m.pools[poolKey{kind: kind, rack: name}]; {
			case p == nil || c.racks[name] > 0:
			case name == "": // Each host that has no rack is as good as a rack.
				add(p.best(enough))
			default:
				add((*p)[:1])
			}
		}
	}
	heap.Init(s)
	return s
}

// freeRacks counts those of the listed hosts' that have no task of the group.
func (s *shortlist) freeRacks() int {
	racks := map[string]bool{}
	for _, listed := range s.hosts {
		if listed.standing.tier == 0 {
			racks[listed.host.Rack] = true
		}
	}
	return len(racks)
}

func (s *shortlist) best() *Host {
	top := &s.hosts[0]
	for now := s.crowd.standingOf(top.host); now != top.standing; now = s.crowd.standingOf(top.host) {
		top.standing = now
		heap.Fix(s, 0)
	}
	if top.host.backlogged() {
		return nil
	}
	return top.host
}

func (s *shortlist) Len() int      { return len(s.hosts) }
func (s *shortlist) Swap(i, j int) { s.hosts[i], s.hosts[j] = s.hosts[j], s.hosts[i] }
func (*shortlist) Push(any)        { panic("state: a shortlist does not grow") }
func (*shortlist) Pop() any        { panic("state: a shortlist does not shrink") }

func (s *shortlist) Less(i, j int) bool {
	a, b := s.hosts[i].standing, s.hosts[j].standing
	return a.tier < b.tier || a.tier == b.tier && a.rank < b.rank
}
