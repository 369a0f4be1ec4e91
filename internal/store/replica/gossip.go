package replica

import (
	"cmp"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/replica/roster"
)

const (
	// A replica reports on every beat until it serves, and then this often.
	reportEvery = 4 * beat
	// freshFor is how long a report counts as the present state of its sender.
	freshFor = 500 * time.Millisecond
	// A replica that is neither configured nor a member is forgotten after forgetAfter.
	forgetAfter = 10 * time.Second
	maxPeers    = 64
)

// A peer is another replica, as last heard.
type peer struct {
	address    addr.Locator
	raftID     uint64  // the sender of its last Raft message
	report     *report // nil until it has sent one
	heard      time.Duration
	runs       [4]position // of the last processes heard there, the latest first
	undialable bool
	comparison
}

type position struct{ run, serial uint64 }

// advance reports whether a report is the newest of its process. Runs have no order, so an earlier process's late
// report can pass for a restart, but only once.
func (p *peer) advance(r *report) bool {
	i := slices.IndexFunc(p.runs[:], func(seen position) bool { return seen.run == r.run })
	if i < 0 {
		i = len(p.runs) - 1
	} else if r.serial <= p.runs[i].serial {
		return false
	}
	copy(p.runs[1:], p.runs[:i])
	p.runs[0] = position{r.run, r.serial}
	return true
}

type gossip struct {
	peers  []*peer // in order of address
	heard  bool    // a report has arrived since the last Tick
	sent   time.Duration
	serial uint64
	told   headline
}

// headline is the part of a report whose change is told at once.
type headline struct {
	id, term, plan, founder, promise uint64
	phase                            phase
	role                             Role
	serving, established             bool
}

func (c *Core) findPeer(address addr.Locator) (int, bool) {
	return slices.BinarySearchFunc(c.gossip.peers, address, func(p *peer, a addr.Locator) int { return cmp.Compare(p.address, a) })
}

// peer returns the entry for an address, which it adds if there is room.
func (c *Core) peer(address addr.Locator) *peer {
	i, known := c.findPeer(address)
	if !known {
		if address == 0 || address == c.cfg.Self || len(c.gossip.peers) >= maxPeers {
			return nil
		}
		c.gossip.peers = slices.Insert(c.gossip.peers, i, &peer{address: address, heard: c.clock})
	}
	return c.gossip.peers[i]
}

func (c *Core) peersThat(match func(*peer) bool) (addresses []addr.Locator) {
	for _, p := range c.gossip.peers {
		if match(p) {
			addresses = append(addresses, p.address)
		}
	}
	return addresses
}

// fresh returns another replica's report, or nil if it has been silent.
func (c *Core) fresh(address addr.Locator) *report {
	if i, known := c.findPeer(address); known && c.clock-c.gossip.peers[i].heard < freshFor {
		return c.gossip.peers[i].report
	}
	return nil
}

// alive reports whether a member is known to be taking part under its id.
func (c *Core) alive(m roster.Member) bool {
	r := c.fresh(m.Address)
	return m.ID == c.saved.ID || r != nil && r.id == m.ID && r.phase != failed
}

func (c *Core) receiveReport(from addr.Locator, r *report) {
	p := c.peer(from)
	if p == nil || !p.advance(r) {
		return
	}
	if p.report == nil || p.report.run != r.run || p.report.era != r.era {
		p.comparison, p.undialable = comparison{}, false
		c.gossip.told = headline{} // it need not wait to hear from us
	}
	p.report, p.heard, c.gossip.heard = r, c.clock, true
	sentLater := func(heard position) bool { return heard.run == c.run && heard.serial > c.gossip.serial }
	if (c.phase == running || c.phase == stopped) && slices.ContainsFunc(r.heard, sentLater) {
		c.rejoinReverted()
	}
	for _, m := range r.lastRoster {
		if r.era >= c.base.Era && r.lastIndex > c.applied {
			c.peer(m.Address)
		}
	}
}

// ownReport returns this replica's report, less the reason that it waits.
func (c *Core) ownReport() *report {
	r := &report{
		run: c.run, id: c.saved.ID, phase: c.phase, role: c.ownRole(), term: c.saved.Term,
		era: c.base.Era, lastRoster: c.lastRoster(), suspect: c.saved.Suspect, named: c.saved.Cluster != "", roster: c.roster,
		promise: c.saved.Promise, founder: c.recovery.founder, plan: c.recovery.plan, witness: c.recovery.witness,
		vouched: c.clock < c.recovery.vouchedUntil, fetching: c.fetching(), eras: c.erasInReach(),
		seatedAt: c.seatedAt, offers: c.offering(), pace: c.pace(),
		undialable: c.peersThat(func(p *peer) bool { return p.undialable }), forks: c.peersThat(func(p *peer) bool { return p.verdict == forked }),
	}
	r.lastIndex, r.lastTerm = c.log.last()
	r.pin = c.bindingPin()
	r.pinIsWhole = c.seemsWhole(r.pin)
	if !c.recovery.overrun {
		r.applied, r.appliedTerm, r.digest, r.revision = c.applied, c.appliedTerm, c.cfg.Machine.Digest(), c.cfg.Machine.Revision()
	}
	return r
}

// lastRoster returns the roster at the end of the log, committed or not.
func (c *Core) lastRoster() roster.Roster {
	for _, e := range slices.Backward(c.log.after(c.applied)) {
		if changesRoster(e) {
			if _, last, err := roster.ParseChange(e.GetData()); err == nil {
				return last
			}
		}
	}
	return c.roster
}

func (c *Core) sendReports(onBeat bool) {
	g := &c.gossip
	now := headline{c.saved.ID, c.saved.Term, c.recovery.plan.era, c.recovery.founder, c.saved.Promise,
		c.phase, c.ownRole(), c.serving, c.established()}
	due := onBeat && (!c.serving || c.clock-g.sent >= reportEvery)
	if !due && now == g.told || c.closed.Load() {
		return
	}
	g.told, g.sent = now, c.clock
	r := c.ownReport()
	g.serial++
	r.serial, r.waiting = g.serial, c.waiting()
	c.refreshPeers(r.lastRoster)
	for _, p := range g.peers {
		r.heard = append(r.heard, p.runs[0])
	}
	message := encodeMessage(r)
	for _, p := range g.peers {
		c.env.Send(p.address, message)
	}
}

func (c *Core) refreshPeers(last roster.Roster) {
	wanted := slices.Clone(c.cfg.Peers)
	for _, m := range slices.Concat(c.roster, last) {
		wanted = append(wanted, m.Address)
	}
	c.gossip.peers = slices.DeleteFunc(c.gossip.peers, func(p *peer) bool {
		return c.clock-p.heard >= forgetAfter && !slices.Contains(wanted, p.address)
	})
	for _, address := range wanted {
		c.peer(address)
	}
}
