package trace

import (
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// An end is one of a trace's two tasks: 0 or 1.
type end int

func (e end) other() end { return 1 - e }

var ends = [2]end{0, 1}

// A witness is a node, and what it said of each end.
type witness struct {
	node addr.Locator
	of   [2]*wire.Account
}

func (w *witness) silent() bool { return w == nil || w.of[0] == nil || w.of[1] == nil }

// A path is what came of the probes of one size.
type path struct {
	large bool
	tries int
	hops  []letter // of the probe that got furthest; none if its host did not answer
}

func (p *path) arrived() bool {
	return len(p.hops) > 0 && reached(p.hops[len(p.hops)-1].sighting.Fate)
}

func reached(f wire.Fate) bool { return f == wire.Arrived || f == wire.Held }

// evidence is all that one round of a trace has learnt. Its methods are pure.
type evidence struct {
	tasks                    [2]addr.ID
	replicas, routers, hosts []*witness
	paths                    [2][]*path // by sender; small, then large
	names                    map[addr.Locator]string
}

// newest returns the replica or router with the latest table, or nil. Whatever one shows has committed,
// so no majority is needed to prefer it. The store wins a tie.
func (e *evidence) newest() (best *witness) {
	for _, w := range slices.Concat(e.replicas, e.routers) {
		if !w.silent() && w.of[0].Revision > 0 && (best == nil || w.of[0].Revision > best.of[0].Revision) {
			best = w
		}
	}
	return best
}

// truth returns the newest table's account of an end. There must be one.
func (e *evidence) truth(of end) *wire.Account { return e.newest().of[of] }

func (e *evidence) host(at addr.Locator) *witness {
	if i := slices.IndexFunc(e.hosts, func(w *witness) bool { return w.node == at }); i >= 0 {
		return e.hosts[i]
	}
	return nil
}

// homes returns the hosts that may have an end: its own, and the target of its open move.
func (e *evidence) homes(of end) []addr.Locator {
	truth := e.truth(of)
	return slices.DeleteFunc([]addr.Locator{truth.Known.Locator, truth.Target}, func(l addr.Locator) bool { return l == 0 })
}

// holder returns the host that runs an end, or else has it frozen, or nil.
func (e *evidence) holder(of end) *witness {
	for _, presence := range []wire.Presence{wire.TaskRunning, wire.TaskFrozen} {
		for _, at := range e.homes(of) {
			if w := e.host(at); !w.silent() && w.of[of].Presence == presence && w.of[of].Copy.Epoch >= e.truth(of).Known.Epoch {
				return w
			}
		}
	}
	return nil
}

// places returns every locator that a report may mention as a host's.
func (e *evidence) places() (all []addr.Locator) {
	for _, w := range slices.Concat(e.replicas, e.routers, e.hosts) {
		if !w.silent() {
			all = append(all, w.of[0].Known.Locator, w.of[1].Known.Locator, w.of[0].Target, w.of[1].Target)
		}
	}
	for _, p := range slices.Concat(e.paths[0], e.paths[1]) {
		for _, hop := range p.hops {
			all = append(all, hop.from, hop.sighting.To)
		}
	}
	return distinct(all)
}

func distinct(all []addr.Locator) []addr.Locator {
	return slices.Compact(slices.Sorted(slices.Values(all)))
}
