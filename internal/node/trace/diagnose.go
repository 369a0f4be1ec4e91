package trace

import (
	"fmt"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/mapping/table"
	"perch.example/perch/internal/wire"
)

// A diagnosis turns evidence into findings. docs/reference/monitoring.md lists their kinds.
type diagnosis struct {
	*evidence
	blocking, others []*perchv1.Finding
}

// findings follows a mapping from the store to the task, and puts first what stops packets.
func (e *evidence) findings() []*perchv1.Finding {
	d := &diagnosis{evidence: e}
	if e.newest() == nil {
		d.block("no_table", "no replica or router in reach has the table",
			"See what the store waits for with `perch status`, or trace from a router with --via.")
		return d.blocking
	}
	d.checkStore()
	for _, w := range e.routers {
		d.checkRouter(w)
	}
	for _, from := range ends {
		d.checkCache(from)
	}
	for _, of := range ends {
		d.checkHost(of)
	}
	if len(d.blocking) == 0 {
		for _, from := range ends {
			d.checkPaths(from)
		}
	}
	return append(d.blocking, d.others...)
}

func add(list *[]*perchv1.Finding, f *perchv1.Finding) {
	if !slices.ContainsFunc(*list, func(g *perchv1.Finding) bool { return g.Problem == f.Problem }) {
		*list = append(*list, f)
	}
}

func (d *diagnosis) block(kind, problem, remedy string) {
	add(&d.blocking, &perchv1.Finding{Kind: kind, Blocking: true, Problem: problem, Remedy: remedy})
}

func (d *diagnosis) note(kind, problem, remedy string) {
	add(&d.others, &perchv1.Finding{Kind: kind, Problem: problem, Remedy: remedy})
}

// name describes a node, or the lack of one.
func (d *diagnosis) name(at addr.Locator) string {
	switch name := d.names[at]; {
	case at == 0:
		return "no host"
	case name != "":
		return fmt.Sprintf("host %s (%v)", name, at)
	case d.isRouter(at):
		return fmt.Sprint("router ", at)
	}
	return fmt.Sprint("host ", at)
}

// against words a node's mapping beside the newest.
func (d *diagnosis) against(known addr.Mapping, of end) string {
	truth := d.truth(of).Known
	if known.Version == 0 {
		return fmt.Sprintf("has not heard of %v, which is on %s at version %d", d.tasks[of], d.name(truth.Locator), truth.Version)
	}
	return fmt.Sprintf("has %v on %s at version %d, but the newest table has it on %s at version %d",
		d.tasks[of], d.name(known.Locator), known.Version, d.name(truth.Locator), truth.Version)
}

func (d *diagnosis) checkStore() {
	led := slices.ContainsFunc(d.replicas, func(w *witness) bool { return !w.silent() && w.of[0].Standing == wire.Leading })
	if !led {
		d.note("no_leader", fmt.Sprintf("no replica in reach leads, so this goes by revision %d of %v", d.truth(0).Revision, d.newest().node),
			"Forwarding goes on, but moves are refused. Bring back a majority; `perch status` says who is missing.")
	}
	for _, of := range ends {
		switch id, truth := d.tasks[of], d.truth(of); {
		case !led && !truth.Deleted && !truth.Unknown && truth.Known.Locator == 0:
			d.block("task_unknown", fmt.Sprintf("%v ran nowhere at revision %d, but may have been started since", id, truth.Revision),
				"Trace again by way of a node that reaches the store's leader.")
		case truth.Known.Version == 0 && !truth.Unknown:
			d.block("no_task", fmt.Sprintf("no task has ever had the address %v", id), "Check the address with `perch task list`.")
		case truth.Known.Version == 0, truth.Deleted && truth.Known.Epoch == table.MissingEpoch:
			d.block("no_task", fmt.Sprintf("no task %v has been found since the store was restored", id),
				"If it exists, it turns up when its host reaches the store. Check that host, and the address.")
		case truth.Deleted:
			d.block("task_deleted", fmt.Sprintf("%v is deleted", id), "Addresses are never reused. Give its peer the address of its successor.")
		case truth.Unknown:
			d.block("task_unknown", fmt.Sprintf("no host has claimed %v since the store lost history", id),
				"It may be running on a host that has yet to rejoin, and a restart would end it. `perch store reconcile` lists those hosts.")
		case truth.Known.Locator == 0:
			d.block("task_lost", fmt.Sprintf("%v was lost at revision %d", id, truth.Known.Version),
				fmt.Sprintf("Run `perch task restart %v`. Its streams are reset.", id))
		}
		for _, w := range d.replicas {
			if d.contradicts(w, of) {
				d.note("replica_differs", fmt.Sprintf("replica %v %s", w.node, d.against(w.of[of].Known, of)),
					"Compare the digests in `perch status`. Empty the data directory of the one that differs, and start it again.")
			}
		}
	}
}

// contradicts reports a table that cannot be an earlier state of the newest one.
func (d *diagnosis) contradicts(w *witness, of end) bool {
	if w.silent() {
		return false
	}
	own, truth := w.of[of], d.truth(of)
	// Tables keep no version for a task that was deleted long ago.
	return !own.Deleted && !truth.Deleted && own.Known != truth.Known && truth.Known.Version > 0 &&
		own.Revision >= truth.Known.Version && own.Known.Version <= truth.Revision
}

func (d *diagnosis) checkRouter(w *witness) {
	if w.silent() {
		d.note("router_silent", fmt.Sprintf("router %v does not answer", w.node),
			fmt.Sprintf("Hosts use the others. Start it again, or run `perch router remove --stopped %v`.", w.node))
		return
	}
	const catchUp = "If it stays so, check that it can reach the replicas over TCP and UDP, then restart it."
	for _, of := range []end{1, 0} {
		switch own := w.of[of]; {
		case d.contradicts(w, of):
			d.note("router_differs", fmt.Sprintf("router %v %s", w.node, d.against(own.Known, of)), "Stop it, empty its data directory, and start it again.")
			return
		case own.Revision < d.truth(of).Known.Version && !own.Deleted:
			d.note("router_behind", fmt.Sprintf("router %v %s", w.node, d.against(own.Known, of)), catchUp)
			return
		}
	}
	if w.of[0].Standing != wire.Current {
		d.note("router_not_serving", fmt.Sprintf("router %v is %s, and corrects no caches", w.node, routerStates[w.of[0].Standing]), catchUp)
	}
}

func (d *diagnosis) checkCache(from end) {
	w, to := d.holder(from), from.other()
	if w == nil || w == d.holder(to) { // a host finds its own tasks without the cache
		return
	}
	switch cached, truth := w.of[to].Known, d.truth(to); {
	case truth.Known.Locator == 0 || cached.Version == 0 || cached == truth.Known:
	case cached.Version < truth.Known.Version:
		d.note("stale_cache", fmt.Sprintf("%s %s", d.name(w.node), d.against(cached, to)),
			"Any packet corrects it, the probe included. If it recurs, the host is missing the routers' bulletins.")
	case cached.Version <= truth.Revision: // a later one has simply committed since the tables were read
		d.note("cache_differs", fmt.Sprintf("%s %s", d.name(w.node), d.against(cached, to)),
			"The store has lost commits that this host saw. Drain the host and restart its agent.")
	}
	if len(w.of[to].Routers) == 0 {
		d.note("no_router", fmt.Sprintf("%s found every router silent when it last tried", d.name(w.node)),
			"It reaches only what it has cached. Start a router, or let UDP pass both ways between the host and the routers.")
	}
}

func (d *diagnosis) checkHost(of end) {
	id, homes := d.tasks[of], d.homes(of)
	if len(homes) == 0 {
		return
	}
	if w := d.holder(of); w != nil {
		if w.of[of].Vacant {
			report := d.block
			if of == 0 { // an empty task will do as a place to trace from
				report = d.note
			}
			report("not_attached", fmt.Sprintf("%v is on %s, but no namespace is attached to it", id, d.name(w.node)),
				fmt.Sprintf("Start its program there with `perch run --address %v`, or its container.", id))
		}
		if len(homes) > 1 {
			d.note("task_moving", fmt.Sprintf("%v is moving from %s to %s, and is %s on %s", id, d.name(homes[0]), d.name(homes[1]),
				presences[w.of[of].Presence], d.name(w.node)), "Wait. Packets are held while it is frozen, and the commit needs a majority.")
		}
		return
	}
	if i := slices.IndexFunc(homes, func(at addr.Locator) bool { return d.host(at).silent() }); i >= 0 {
		name := d.names[homes[i]]
		if name == "" {
			name = "NAME"
		}
		d.block("host_silent", fmt.Sprintf("%s, which should have %v, does not answer", d.name(homes[i]), id),
			fmt.Sprintf("Check that its agent runs, that UDP reaches it, and that its keys.yaml is current. "+
				"If it is dead, run `perch host off %s`, then `perch task restart %v`.", name, id))
		return
	}
	if len(homes) > 1 {
		d.block("handoff_stuck", fmt.Sprintf("%v is moving from %s to %s, and neither runs it", id, d.name(homes[0]), d.name(homes[1])),
			"Let UDP pass both ways between the two hosts. The move then ends by itself.")
		return
	}
	d.block("task_absent", fmt.Sprintf("%s answers, but does not have %v", d.name(homes[0]), id),
		"It has yet to get the leader's order, or the task failed and the store has yet to hear. Check `perch status` and the host's log.")
}

func (d *diagnosis) checkPaths(from end) {
	src, dst := d.tasks[from], d.tasks[from.other()]
	for _, p := range d.paths[from] {
		if p.arrived() {
			continue
		}
		if len(p.hops) == 0 {
			d.block("host_silent", fmt.Sprintf("%s stopped answering", d.name(d.holder(from).node)), "Trace again.")
			return
		}
		last := p.hops[len(p.hops)-1]
		here, next := d.name(last.from), d.name(last.sighting.To)
		switch fate := last.sighting.Fate; {
		case fate == wire.SourceAbsent:
			d.block("task_absent", fmt.Sprintf("%v left %s during the trace", src, here), "Trace again.")
		case fate == wire.SourceFenced:
			d.block("source_fenced", fmt.Sprintf("%s drops packets from %v, because it knows of a later copy", here, src),
				"The tables in reach are out of date. Check `perch status`.")
		case fate == wire.Denied:
			ours, theirs := p.hops[0].sighting.Tenant, last.sighting.Tenant
			d.block("tenant_denied", fmt.Sprintf("%s refuses packets from %v of tenant %v to %v of tenant %v", here, src, ours, dst, theirs),
				fmt.Sprintf("To allow them, run `perch tenant peer %v %v`. If they are peered, `perch tenant peerings` names the hosts that have not heard.", ours, theirs))
		case fate == wire.Unroutable:
			d.block("no_route", fmt.Sprintf("%s knows neither where %v is nor any router", here, dst), "Start a router.")
		case p.large:
			d.block("mtu", fmt.Sprintf("small packets from %v reach %v, but those of %d bytes are lost after %s sends them to %s", src, dst, largeProbe, here, next),
				fmt.Sprintf("Raise the MTU of that path to %d or more.", largeProbe))
		case d.isRouter(last.sighting.To):
			d.block("probe_lost", fmt.Sprintf("packets from %v to %v are lost after %s sends them to %s", src, dst, here, next),
				fmt.Sprintf("Deal with what is said of the routers here, and let UDP pass from %s to the routers, and from both to %s.", here, d.name(d.holder(from.other()).node)))
		default:
			d.block("probe_lost", fmt.Sprintf("packets from %v to %v are lost after %s sends them to %s", src, dst, here, next), "Let UDP pass between the two.")
		}
	}
	if paths := d.paths[from]; len(d.blocking) == 0 && len(paths) > 0 {
		// The small probe has corrected the cache by now, so the large one shows the lasting path.
		// A plain miss goes by a router too, so there must also be a sign that the direct path failed.
		retried := slices.ContainsFunc(paths, func(p *path) bool { return p.tries > 1 })
		if hops := paths[len(paths)-1].hops; d.isRouter(hops[0].sighting.To) && (retried || d.holder(from).of[from.other()].Suspect) {
			d.note("detour", fmt.Sprintf("%s reaches %v only by way of a router", d.name(hops[0].from), dst),
				fmt.Sprintf("Let UDP pass both ways between it and %s.", d.name(d.holder(from.other()).node)))
		}
	}
}

func (e *evidence) isRouter(at addr.Locator) bool {
	return slices.ContainsFunc(e.routers, func(w *witness) bool { return w.node == at })
}
