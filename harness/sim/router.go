package sim

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/router"
	"perch.example/perch/internal/store/state"
)

// saveEvery is how often a router saves its table.
const saveEvery = 700 * ms

// A routerNode runs a router's core, as router.Router does.
type routerNode struct {
	*node
	core       *router.Core
	feed       feedServer
	calls      map[router.Call]*feedCall
	saved      [][]byte // every table that it has saved; the last is on its disk
	seen       addr.Revision
	registered bool
	// removed is set once an operator has taken it off the list. Hosts may never hear that it is back.
	removed bool
	// foreign is set while it has a table that another store left.
	foreign bool
}

func (r *routerNode) start() {
	if r.up {
		return
	}
	w := r.w
	var table *feed.State
	if r.seen = 0; len(r.saved) > 0 {
		var err error
		table, err = feed.DecodeSnapshot(r.saved[len(r.saved)-1])
		must(err)
		r.seen = table.Revision()
	}
	w.note(r.node, "STARTED at revision %d", r.seen)
	r.core = router.NewCore(r.now(), router.CoreConfig{
		Self: r.locator, Zone: r.zone(), Replicas: locatorsOf(w.stores), Sender: r.node, Feed: r, State: table,
		LogSize: w.feedLog, Rand: r.newRand(), Logger: r.logger(),
	})
	r.up, r.logic, r.settled, r.registered = true, r.core, r.review, false
	r.calls, r.feed = map[router.Call]*feedCall{}, feedServer{node: r.node, source: r.core, catchingUp: true}
	r.after(w.upTo(saveEvery), r.save)
	r.settle()
}

func (r *routerNode) save(time.Time) {
	r.saved = append(r.saved, r.core.Snapshot().AppendSnapshot(nil))
	r.after(saveEvery, r.save)
}

func (r *routerNode) review() {
	serving := r.core.Mode() == router.Serving
	r.feed.catchingUp = !serving
	if r.foreign && r.core.Revision() == 0 {
		r.foreign, r.seen = false, 0
	} else if r.foreign && serving {
		r.w.fail(TrueHints, "%v serves another store's table", r)
	}
	if r.core.Revision() != r.seen {
		if r.core.Revision() < r.seen {
			r.w.fail(CommitsSurvive, "%v goes back from revision %d to %d", r, r.seen, r.core.Revision())
		}
		r.seen = r.core.Revision()
		r.w.routed = max(r.w.routed, r.seen)
		r.w.checkTable(r.node, r.core.Snapshot())
		r.feed.notify()
	}
	if serving && !r.registered {
		if r.registered = true; !r.core.Listed() {
			r.w.ask(r.node, &state.SetRouter{Locator: r.locator}, forever)
		}
	}
}

func (r *routerNode) crash(disk diskFate) {
	if !r.up {
		return
	}
	r.w.note(r.node, "CRASHED, disk %v", disk)
	r.w.auditFlows()
	r.halt()
	switch disk {
	case emptyDisk:
		r.saved = nil
	case oldDisk:
		r.saved = r.saved[:r.w.rand.IntN(len(r.saved)+1)]
	case goodDisk:
	}
}

// Follow implements router.Feed.
func (r *routerNode) Follow(id router.Call, from addr.Locator, after addr.Revision) {
	r.dial(id, from, func(s *feedServer, c *feedCall) {
		c.after = after
		s.followers = append(s.followers, c)
		s.heartbeat(c)
	})
}

// Snapshot implements router.Feed.
func (r *routerNode) Snapshot(id router.Call, from addr.Locator) {
	r.dial(id, from, func(s *feedServer, c *feedCall) {
		table, err := feed.DecodeSnapshot(s.source.Snapshot().AppendSnapshot(nil))
		must(err)
		c.down.send(func(now time.Time) { c.core.Progress(now, id) })
		c.down.send(func(now time.Time) { c.core.Restore(now, id, table) })
	})
}

// End implements router.Feed.
func (r *routerNode) End(id router.Call) {
	r.calls[id].down.closed = true
	delete(r.calls, id)
}

func (r *routerNode) dial(id router.Call, from addr.Locator, serve func(*feedServer, *feedCall)) {
	server := r.w.feedAt(from)
	peer := r.w.byPlace[from]
	c := &feedCall{id: id, core: r.core, down: newPipe(peer, r.node)}
	if r.calls[id] = c; len(r.calls) > 3 {
		r.w.fail(Bounded, "%v has %d calls open", r, len(r.calls))
	}
	newPipe(r.node, peer).send(func(time.Time) { serve(server, c) })
}

func (w *world) feedAt(l addr.Locator) *feedServer {
	if i := slices.Index(locatorsOf(w.stores), l); i >= 0 {
		return &w.stores[i].feed
	}
	return &w.routers[slices.Index(locatorsOf(w.routers), l)].feed
}
