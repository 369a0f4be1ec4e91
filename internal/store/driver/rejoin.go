package driver

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

const (
	// rejoinPace spaces the questions out when very many hosts are awaited.
	rejoinPace = 100 * time.Microsecond
	// rejoinPage bytes of an account go into one command, so a new leader repeats no more than that. No account is asked
	// for while rejoinBacklog bytes wait for the log.
	rejoinPage    = 128 << 10
	rejoinBacklog = 4 << 20
)

// A rejoiner is an uncounted host, whose account the leader passes on to the log.
type rejoiner struct {
	at          addr.Locator
	incarnation uint64 // as it gave it
	pages              // that the log has yet to be given
	busy        bool   // a command about it is with the log
	tries       int    // since it last answered
	heard       time.Time
	followed    version.Number // the cluster version that it has reached
	later       uint64         // the base under which it is next greeted, if it has refused this timeline's
	rival       addr.Locator   // a replica of the later store that it obeys, if any
	stranger    bool           // its account waits for an operator's word
	timer       timer.Timer
}

func (j *rejoiner) silent(now time.Time) bool {
	return j == nil || j.stranger || j.heard.IsZero() || j.tries > 1 && now.Sub(j.heard) >= unreachableAfter
}

func (l *leader) awaitHosts(now time.Time) {
	l.rejoining, l.seeking = make(map[addr.Locator]*rejoiner), make(map[addr.Locator]bool)
	l.watchResumes(now)
	for i, h := range l.m.Uncounted() {
		l.awaitHost(now.Add(time.Duration(i)*rejoinPace), h)
	}
}

func (l *leader) awaitHost(from time.Time, h *state.Host) {
	j := &rejoiner{at: h.Locator}
	j.sum, j.from = h.AccountRead()
	j.timer.Fire = func(now time.Time) {
		h := l.uncountedAt(j.at)
		if h == nil {
			delete(l.rejoining, j.at)
			return
		}
		if j.tries == 1 { // so that it comes to be listed as unreachable
			l.check(now, h)
		}
		l.askHost(now, j, h)
	}
	l.rejoining[j.at] = j
	l.timers.Set(&j.timer, from)
}

func (l *leader) uncountedAt(at addr.Locator) *state.Host {
	if h := l.m.HostAt(at); h != nil && h.Uncounted != 0 {
		return h
	}
	return nil
}

// seek takes in a host that has called or been named, unless this history has given it up.
func (l *leader) seek(at addr.Locator, incarnation uint64) {
	if op := (&state.Seek{Locator: at, Incarnation: incarnation}); !l.seeking[at] && op.Applies(l.m) {
		l.logger.Warn("awaiting a host that only the lost history knew", "address", at)
		l.seeking[at] = true
		l.propose(op, func(time.Time, state.Outcome, error) { delete(l.seeking, at) })
	}
}

func (l *leader) askHost(now time.Time, j *rejoiner, h *state.Host) {
	wait := moveRetry
	if j.tries > 0 || j.heard.IsZero() {
		wait = max(wait, time.Duration(len(l.rejoining))*rejoinPace)
	}
	if l.timers.Set(&j.timer, now.Add(l.jitter(wait))); !j.busy && l.queuedBytes < rejoinBacklog {
		ask := &wire.Census{Base: h.Acked, Offset: j.end(), Incarnation: j.incarnation, Final: true}
		if j.later != 0 {
			ask, j.later = &wire.Census{Base: j.later}, 0
		}
		l.sendToHost(j.at, ask)
		if k := l.links.of(h.ID); k != nil { // its probes draw no answer from a host whose incarnation the backup lacks
			l.seekRelay(now, k, ask)
		}
		j.tries++
	}
}

func (l *leader) hearHoldings(now time.Time, from addr.Locator, m *wire.Holdings) {
	if r := l.recovery; r != nil && r.canvass != nil {
		r.canvass.receive(now, from, m)
	}
	j, h := l.rejoining[from], l.uncountedAt(from)
	if j == nil || h == nil || m.Base < h.Acked || m.Total > 0 && !m.Final { // the last is a router, at an address that was named for a host's
		return
	}
	j.tries, j.heard, j.followed = 0, now, max(j.followed, m.Version)
	l.heard(now, l.link(now, h), new(wire.Report)) // its own count the orders of the lost history
	switch {
	case j.busy:
	case m.Base > h.Acked:
		l.hearLaterTimeline(now, j, m)
	case m.Incarnation == 0 && l.mayCatchUp(j.followed):
		l.passOn(j, &state.RaiseVersion{To: version.Latest})
	case m.Incarnation == 0:
		l.accounted(now, from)
		l.hearPage(now, j, h, m)
	case m.Incarnation != j.incarnation:
		j.incarnation = m.Incarnation
		l.invite(now, m.Routers)
		l.listNamed(m.Routers)
		l.askHost(now, j, h)
	}
}

// hearLaterTimeline greets a host that is ahead of the store, and begins another timeline unless it is another store's.
func (l *leader) hearLaterTimeline(now time.Time, j *rejoiner, m *wire.Holdings) {
	if m.Incarnation == 0 {
		j.later = m.Base
	} else if j.rival = l.rivalIn(m.Replicas); j.rival == 0 || now.Sub(l.tookOver) < wordLasts {
		l.logger.Warn("a host has been on a later timeline than the store's", "address", j.at)
		l.passOn(j, &state.Outrun{Seen: addr.Revision(m.Base)})
	}
}

func (l *leader) hearPage(now time.Time, j *rejoiner, h *state.Host, m *wire.Holdings) {
	next := j.add(m)
	switch last := j.end() == m.Total; {
	case len(j.bytes) >= rejoinPage, last && (next || !l.m.WaitsForPeer(h)):
		op := &state.Rejoin{Locator: j.at, Base: m.Base, Sum: j.sum, Offset: j.from, Total: m.Total, Page: string(j.bytes)}
		if other := op.Usurper(l.m); other != nil {
			l.logger.Warn("an empty host gives way to the earlier holder of its name", "host", other.Name, "at", other.Locator, "holder", j.at)
			l.propose(&state.SwitchOff{Host: other.Name, Incarnation: other.Incarnation, IfEmpty: true}, func(time.Time, state.Outcome, error) {})
		}
		l.passOn(j, op)
	case next:
		l.askHost(now, j, h)
	}
}

func (l *leader) passOn(j *rejoiner, op state.Op) {
	j.busy, j.pages = true, pages{}
	l.propose(op, func(now time.Time, o state.Outcome, _ error) {
		stranger := o.Reason == state.Conflict
		if stranger && !j.stranger {
			l.logger.Warn("a host cannot rejoin until it or the other is stated to be off", "address", j.at, "detail", o.Detail)
		}
		j.busy, j.stranger = false, stranger
		l.watchResumes(now)
		if h := l.uncountedAt(j.at); h != nil {
			if j.sum, j.from = h.AccountRead(); o.Status == state.Open && !l.m.WaitsForPeer(h) {
				l.timers.Set(&j.timer, now)
			}
		}
	})
}

// invite has the store tell routers of itself for a while, since it may have been restored where they do not look.
func (d *Driver) invite(now time.Time, routers []addr.Locator) {
	for _, at := range routers {
		if d.router(at) == nil && len(d.routers) < 2*state.MaxRouters && !slices.Contains(d.m.Feed().Routers(), at) {
			d.routers = append(d.routers, &router{locator: at, heard: now})
		}
	}
}
