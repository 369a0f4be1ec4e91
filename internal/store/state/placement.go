package state

import (
	"cmp"
	"container/heap"
	"math"
	"slices"
)

// A pool is a heap of the active hosts that run one kind, in one rack, one zone or anywhere, with the best
// place for a task on top. That order is total, so a choice never depends on the heap's shape,
// which differs between a replica that restored a snapshot and one that did not.
type pool []ranked

type poolKey struct {
	kind, rack, zone string
	anyRack          bool
}

// pool returns the pool of one rack, or with none named that of the whole fleet. It is nil if it would be empty.
func (m *Machine) pool(kind, rack string) *pool {
	return m.pools[poolKey{kind: kind, rack: rack, anyRack: rack == ""}]
}

// ranked keeps a copy of the host's rank in the heap, so that comparing touches no host.
type ranked struct {
	rank uint64
	*seat
}

type seat struct {
	host  *Host
	pool  *pool
	place int
}

// rank is lower for a better place: not suspect, then less loaded, then older.
func (h *Host) rank() uint64 {
	rank := uint64(h.load())<<32 | uint64(h.ID)
	if h.Suspect {
		rank |= 1 << 63
	}
	return rank
}

func (p pool) Len() int           { return len(p) }
func (p pool) Less(i, j int) bool { return p[i].rank < p[j].rank }

func (p pool) Swap(i, j int) {
	p[i], p[j] = p[j], p[i]
	p[i].place, p[j].place = i, j
}

func (p *pool) Push(x any) {
	s := x.(*seat)
	s.place = len(*p)
	*p = append(*p, ranked{s.host.rank(), s})
}

func (p *pool) Pop() any {
	s := (*p)[len(*p)-1].seat
	*p = (*p)[:len(*p)-1]
	return s
}

// poolKeys lists the pools that h belongs in while it is active.
func (h *Host) poolKeys() []poolKey {
	keys := make([]poolKey, 0, 2*len(h.Kinds))
	for _, kind := range h.Kinds {
		keys = append(keys, poolKey{kind: kind, anyRack: true}, poolKey{kind: kind, rack: h.Rack})
		if h.Zone != "" {
			keys = append(keys, poolKey{kind: kind, zone: h.Zone})
		}
	}
	return keys
}

func (m *Machine) seat(h *Host) {
	if !h.active() {
		return
	}
	for _, key := range h.poolKeys() {
		p := m.pools[key]
		if p == nil {
			p = new(pool)
			m.pools[key] = p
		}
		s := &seat{host: h, pool: p}
		heap.Push(p, s)
		h.seats = append(h.seats, s)
	}
}

func (m *Machine) unseat(h *Host) {
	keys := h.poolKeys()
	for i, s := range h.seats {
		if heap.Remove(s.pool, s.place); len(*s.pool) == 0 {
			delete(m.pools, keys[i])
		}
	}
	h.seats = nil
}

// reseat must follow each change to the host's load.
func (h *Host) reseat() {
	for _, s := range h.seats {
		(*s.pool)[s.place].rank = h.rank()
		heap.Fix(s.pool, s.place)
	}
}

// A Burden is what only the leader knows against a target.
type Burden struct {
	Coming int // tasks that its load does not show yet
	Busy   int // counts before any load
}

// A search keeps the best host so far that ok accepts.
type search struct {
	ok     func(*Host) bool
	burden func(HostID) Burden // may be nil
	best   *Host
	rank   uint64 // of best, with its burden
}

// consider takes a host with its rank, of which the low half is its id.
func (s *search) consider(rank uint64, at *seat) {
	var burden Burden
	if s.burden != nil {
		burden = s.burden(HostID(rank))
	}
	rank += uint64(burden.Busy)<<50 + uint64(burden.Coming)<<32
	if rank < s.rank && s.ok(at.host) {
		s.best, s.rank = at.host, rank
	}
}

// descend considers the hosts at or below place i of a pool. It goes below only those that are rejected or burdened.
func (s *search) descend(p pool, i int) {
	if i >= len(p) || p[i].rank >= s.rank {
		return
	}
	s.consider(p[i].rank, p[i].seat)
	s.descend(p, 2*i+1)
	s.descend(p, 2*i+2)
}

// A wish limits where a task may go.
type wish struct {
	// returns is for a listener, which can come back nowhere else. Only a drain keeps it away.
	returns      bool
	kind, rack   string
	zone         string   // only a preference
	crowdedAt    int      // the load from which that preference ends; zero is the fleet's own
	only         []HostID // sorted; empty means any
	excludeRacks []string
	except       func(*Host) bool    // may be nil
	burden       func(HostID) Burden // likewise
}

// scanTargets is the most named targets that are quicker to scan than to find in the pool.
const scanTargets = 512

func (h *Host) runs(kind string) bool { return slices.Contains(h.Kinds, kind) }

// chooseIn is choose for one pool, which is of the wish's zone if that has one.
func (m *Machine) chooseIn(p *pool, w wish) *Host {
	if p == nil {
		return nil
	}
	excluded, excludedHosts := make(map[string]bool, len(w.excludeRacks)), 0
	for _, rack := range w.excludeRacks {
		excluded[rack] = true
		excludedHosts += len(m.racks[rack])
	}
	ok := func(h *Host) bool {
		_, named := slices.BinarySearch(w.only, h.ID)
		return (named || len(w.only) == 0) && !excluded[h.Rack] && (w.except == nil || !w.except(h))
	}
	s := search{ok: ok, burden: w.burden, rank: math.MaxUint64}
	switch {
	case len(w.only) > 0 && len(w.only) <= scanTargets:
		for _, id := range w.only {
			for _, at := range m.Host(id).seats {
				if at.pool == p {
					s.consider((*p)[at.place].rank, at)
				}
			}
		}
	case w.rack == "" && w.zone == "" && excludedHosts > len(m.racks): // hosts that are kept clear of rise to the top of the fleet's pool
		for rack := range m.racks {
			if p := m.pools[poolKey{kind: w.kind, rack: rack}]; p != nil && !excluded[rack] {
				s.descend(*p, 0)
			}
		}
	default:
		s.descend(*p, 0)
	}
	return s.best
}

// best returns the n best hosts of the pool, or all of them, in order.
func (p *pool) best(n int) []ranked {
	if n < len(*p)/16 {
		best := make([]ranked, n)
		for i := range best {
			best[i] = (*p)[0]
			heap.Pop(p)
		}
		for _, r := range best {
			heap.Push(p, r.seat)
		}
		return best
	}
	slices.SortFunc(*p, func(a, b ranked) int { return cmp.Compare(a.rank, b.rank) }) // which leaves a heap
	for i, r := range *p {
		r.place = i
	}
	return (*p)[:min(n, len(*p))]
}

// spread shares n new tasks among the hosts of the pool so as to level their loads.
func (p *pool) spread(n int) []Placement {
	if n == 1 {
		return []Placement{(*p)[0].host.placement(1)}
	}
	lowest := p.best(n)
	total := n // the load of the lowest, once they have the new tasks
	for i, r := range lowest {
		if i > 0 && r.host.load()*i >= total || r.host.Suspect != lowest[0].host.Suspect {
			lowest = lowest[:i]
			break
		}
		total += r.host.load()
	}
	// From the bottom of the heap up, where each host has the least far to sink under its new load.
	shares := make([]Placement, 0, len(lowest))
	for i, r := range slices.Backward(lowest) {
		level := total / len(lowest)
		if i < total%len(lowest) {
			level++
		}
		if share := level - r.host.load(); share > 0 {
			shares = append(shares, r.host.placement(share))
		}
	}
	return shares
}

func (h *Host) placement(n int) Placement { return Placement{h.ID, h.Locator, uint32(n)} }

// place returns the named host, or with no name the best one for the wish. If that host cannot
// take the task, it returns nil and a refusal.
func (m *Machine) place(name string, w wish) (*Host, Outcome) {
	h := m.byName[name]
	switch {
	case m.Closed() && (h == nil || h.takesWork()):
		return nil, storeClosed
	case w.rack != "" && m.racks[w.rack] == nil:
		return nil, noRack(w.rack)
	case name == "" && m.scheduler.ExplicitPlacement:
		return nil, noPlacement
	case name == "":
		if h = m.choose(w); h == nil {
			return nil, Refusal(NoTarget, "no host that qualifies is active and runs tasks of kind %q", w.kind)
		}
	case h == nil:
		return nil, noHost(name)
	case h.Off:
		return nil, Refusal(NoTarget, "host %q is switched off", name)
	case h.Cordoned && (!w.returns || h.Safe || len(h.drains) > 0):
		return nil, Refusal(NoTarget, "host %q is cordoned", name)
	case h.Unreachable:
		return nil, Refusal(NoTarget, "host %q is unreachable: it does not answer the store's datagrams at %v", name, h.Locator)
	case h.Uncounted != 0:
		return nil, uncounted(h)
	case !h.runs(w.kind):
		return nil, Refusal(NoTarget, "host %q does not run tasks of kind %q", name, w.kind)
	case w.rack != "" && h.Rack != w.rack:
		return nil, Refusal(NoTarget, "host %q is not in rack %q", name, w.rack)
	}
	if h.backlogged() {
		return nil, busy(h)
	}
	return h, Outcome{}
}

func busy(h *Host) Outcome {
	return Refusal(Overloaded, "host %q has %d open moves and %d unconfirmed orders", h.Name, len(h.moves), h.LastOrder()-h.Acked)
}

// BelowMean reports whether a host has fewer tasks than each would, if all were spread over those that are not cordoned.
func (m *Machine) BelowMean(id HostID, b Burden) bool {
	h := m.Host(id)
	return h != nil && h.active() && (h.load()+b.Coming)*(len(m.byLocator)-m.counts.CordonedHosts) < m.Counts().Tasks
}
