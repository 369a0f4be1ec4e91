package trace

import (
	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/wire"
)

// The sizes of the probes as IP packets.
const (
	ipAndUDP   = 28
	largeProbe = ipAndUDP + wire.MaxData
	smallProbe = largeProbe - wire.MaxPayload + wire.ProbePayload
)

var (
	replicaStates = [...]string{wire.Current: "follower", wire.Leading: "leader", wire.Alone: "no leader", wire.Behind: "catching up"}
	routerStates  = [...]string{wire.Current: "serving", wire.Alone: "stranded", wire.Behind: "catching up"}
	presences     = [...]string{
		wire.TaskAbsent: "absent", wire.TaskArriving: "arriving", wire.TaskRunning: "running", wire.TaskFrozen: "frozen", wire.TaskReleased: "released",
	}
	fates = [...]string{
		wire.Sent: "sent", wire.Arrived: "arrived", wire.Held: "held", wire.Unroutable: "unroutable",
		wire.SourceFenced: "source fenced", wire.SourceAbsent: "source absent", wire.Denied: "denied",
	}
)

func (e *evidence) report() *perchv1.TraceResponse {
	r := &perchv1.TraceResponse{Findings: e.findings()}
	// Wherever a probe was not sent or did not arrive, some finding blocks.
	r.Reachable = len(r.Findings) == 0 || !r.Findings[0].Blocking
	if e.newest() != nil {
		r.Revision = uint64(e.truth(0).Revision)
	}
	for _, w := range e.hosts {
		if w.silent() {
			r.SilentHosts++
		}
	}
	for _, from := range ends {
		d := &perchv1.Direction{From: e.tasks[from].String(), To: e.tasks[from.other()].String(), Beliefs: e.beliefs(from.other())}
		for _, p := range e.paths[from] {
			d.Probes = append(d.Probes, e.probePath(p))
		}
		r.Directions = append(r.Directions, d)
	}
	return r
}

func (e *evidence) place(at addr.Locator) *perchv1.Place {
	if at == 0 {
		return nil
	}
	return &perchv1.Place{Locator: at.String(), Host: e.names[at]}
}

func (e *evidence) beliefs(of end) (all []*perchv1.Belief) {
	add := func(source string, w *witness, read func(*wire.Account) (string, addr.Mapping)) {
		b := &perchv1.Belief{Source: source, Node: e.place(w.node), State: "silent"}
		if !w.silent() {
			state, m := read(w.of[of])
			b.State, b.Revision, b.Place, b.Version, b.Epoch = state, uint64(w.of[of].Revision), e.place(m.Locator), uint64(m.Version), m.Epoch
		}
		all = append(all, b)
	}
	for _, w := range e.replicas {
		add("replica", w, func(a *wire.Account) (string, addr.Mapping) { return replicaStates[a.Standing], a.Known })
	}
	for _, w := range e.routers {
		add("router", w, func(a *wire.Account) (string, addr.Mapping) { return routerStates[a.Standing], a.Known })
	}
	if e.newest() == nil {
		return all
	}
	if w := e.holder(of.other()); w != nil {
		add("sender's cache", w, func(a *wire.Account) (string, addr.Mapping) {
			switch {
			case a.Known.Version == 0:
				return "not cached", a.Known
			case a.Suspect:
				return "suspect", a.Known
			}
			return "cached", a.Known
		})
	}
	for _, at := range e.homes(of) {
		add("task's host", e.host(at), func(a *wire.Account) (string, addr.Mapping) { return presences[a.Presence], a.Copy })
	}
	return all
}

// probePath fills in the routers, which say nothing of a probe since they treat it as any packet.
func (e *evidence) probePath(p *path) *perchv1.ProbePath {
	out := &perchv1.ProbePath{Bytes: smallProbe, Arrived: p.arrived(), Tries: uint32(p.tries)}
	if p.large {
		out.Bytes = largeProbe
	}
	for _, hop := range p.hops {
		s := hop.sighting
		if e.isRouter(s.From) {
			out.Hops = append(out.Hops, &perchv1.Hop{Node: e.place(s.From), Fate: "routed"})
		}
		out.Hops = append(out.Hops, &perchv1.Hop{Node: e.place(hop.from), Fate: fates[s.Fate], Stamp: uint64(s.Stamp)})
	}
	if n := len(p.hops); n > 0 && p.hops[n-1].sighting.Fate == wire.Sent {
		out.Hops = append(out.Hops, &perchv1.Hop{Node: e.place(p.hops[n-1].sighting.To), Fate: "unconfirmed"})
	}
	return out
}
