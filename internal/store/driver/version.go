package driver

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/presence"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

// releases is what the leader has heard of the nodes' releases. It is not replicated: the log cannot hold it before the
// version rises, and a node may go back at any time, so only a fresh word counts.
type releases struct {
	ofServers map[addr.Locator]statedRelease
	// ofHosts is empty in a cluster that is at the latest version throughout.
	ofHosts map[state.HostID]statedRelease
	told    version.Number // the cluster version, as last seen by the roll call
}

type statedRelease struct {
	number      version.Number
	incarnation uint64
	heard       time.Time
}

// A Laggard is a node that is not known to run the leader's release.
type Laggard struct {
	Locator addr.Locator
	Host    string // empty for a replica or a router
	Replica bool
	Release version.Number // zero if it has not answered
}

// version returns the cluster version that the leader writes in.
func (l *leader) version() version.Number { return l.m.Version() }

func (l *leader) hearServersRelease(now time.Time, from addr.Locator, m *wire.Hello) {
	if m.Old || l.m.HostAt(from) != nil {
		return
	}
	if l.releases.ofServers == nil {
		l.releases.ofServers = make(map[addr.Locator]statedRelease)
	}
	l.releases.ofServers[from] = statedRelease{number: version.Reported(m.Supports), heard: now}
}

// admitRelease reports whether a host's agent can work at the cluster version. If not, its answers are ignored, so it
// becomes unreachable and keeps its tasks until it is upgraded.
func (l *leader) admitRelease(now time.Time, h *state.Host, r *wire.Report) bool {
	known, number := &l.releases, version.Reported(r.Supports)
	admitted := number >= l.version()
	switch {
	case r.Old:
	case admitted && l.version() == version.Latest:
		delete(known.ofHosts, h.ID)
	case known.ofHosts == nil:
		known.ofHosts = map[state.HostID]statedRelease{h.ID: {number, h.Incarnation, now}}
	default:
		known.ofHosts[h.ID] = statedRelease{number, h.Incarnation, now}
	}
	return admitted
}

// tooOld reports whether a host's answers are ignored because of its release.
func (l *leader) tooOld(h *state.Host) bool {
	stated, heard := l.releases.ofHosts[h.ID]
	return heard && stated.incarnation == h.Incarnation && stated.number < l.version()
}

// mayCatchUp reports whether a host that rejoins late shows that the lost history had finished the upgrade, and no node has gone back.
func (l *leader) mayCatchUp(followed version.Number) bool {
	if followed < version.Latest || l.version() == version.Latest {
		return false
	}
	for _, at := range l.log.Members() {
		if _, heard := l.releases.ofServers[at]; !heard && at != l.self { // it could not read the log if it had
			return false
		}
	}
	for _, stated := range l.releases.ofHosts {
		followed = min(followed, stated.number)
	}
	return l.releases.holdDown(followed) >= version.Latest
}

// holdDown lowers a version to the oldest release of a replica or a router.
func (r *releases) holdDown(v version.Number) version.Number {
	for _, stated := range r.ofServers {
		v = min(v, stated.number)
	}
	return v
}

// tellVersion spares the hosts the wait for the roll call, once the version has risen.
func (l *leader) tellVersion(now time.Time) {
	told := l.releases.told
	l.releases.told = l.version()
	if told == 0 || told == l.version() {
		return
	}
	for _, h := range l.m.Hosts() {
		if !h.Off {
			l.check(now, h)
		}
	}
}

// Laggards returns the nodes that keep the cluster version from rising to this release, by what they have said since
// a time. Once it has risen, they are those that are known to be too old. Only a leader knows of any.
//
// A host that is off, or that fell silent after a drain, holds nothing back. It is refused if it returns too old.
func (d *Driver) Laggards(since time.Time) (laggards []Laggard) {
	l := d.leader
	if l == nil {
		return nil
	}
	rising := l.version() < version.Latest
	judge := func(node Laggard, r statedRelease) {
		if !r.heard.Before(since) {
			node.Release = r.number
		}
		if node.Release < version.Latest && (rising || node.Release != 0) {
			laggards = append(laggards, node)
		}
	}
	for _, at := range d.log.Members() {
		if at != d.self {
			judge(Laggard{Locator: at, Replica: true}, l.releases.ofServers[at])
		}
	}
	for _, at := range d.m.Feed().Routers() {
		judge(Laggard{Locator: at}, l.releases.ofServers[at])
	}
	if !rising && len(l.releases.ofHosts) == 0 {
		return laggards
	}
	for _, h := range d.m.Hosts() {
		r := l.releases.ofHosts[h.ID]
		if r.incarnation != h.Incarnation {
			r = statedRelease{}
		}
		away := h.Resting() && (rising || d.now.Sub(r.heard) > presence.Overdue)
		if !h.Off && !away {
			judge(Laggard{Locator: h.Locator, Host: h.Name}, r)
		}
	}
	return laggards
}

// AskReleases asks the laggards that have not answered, and reports whether there are any.
func (d *Driver) AskReleases(now time.Time, laggards []Laggard) (asked bool) {
	for _, node := range laggards {
		if node.Release == 0 && node.Host != "" { // the others are asked all the time
			d.leader.check(now, d.m.HostNamed(node.Host))
		}
		asked = asked || node.Release == 0
	}
	return asked
}
