package driver

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/census"
	"perch.example/perch/internal/replica"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/timer"
	"perch.example/perch/internal/wire"
)

const (
	censusPoll = 100 * time.Millisecond
	// A node that is thought to be off is asked strayTries times, which takes 0.6 s, in case it has come
	// back. One that an operator has given up is asked lastTries times, which takes 3 s.
	strayTries = 6
	lastTries  = 9
	maxAccount = 64 << 20
	pieceBytes = 4 << 20
)

// A counter takes a census: it asks every router and host what the store has forgotten, and commits what
// they say. A new leader takes it afresh, and is given the same accounts.
type counter struct {
	*leader
	base     uint64
	nodes    map[addr.Locator]*node
	all      []*node // in the order met
	turns    []*node
	turn     timer.Timer
	poll     timer.Timer
	latest   *census.Router // of the router that got furthest, unless the store got further
	accepted bool           // an operator has given up those that stay silent
	busy     bool           // a command is with the log, or the findings are being staged
	progress Progress
}

type node struct {
	locator addr.Locator
	needed  bool // an operator named it, or it has begun to answer
	router  bool
	gone    bool // a new process is registering there
	tries   int  // since it last answered
	queued  bool
	timer   timer.Timer

	sum     uint32
	account []byte // so far; once done, kept only for a host
	done    bool
	highest census.Highest
}

// Progress is how far the store is with finding out what it has lost.
type Progress struct {
	History  state.History
	Answered int
	// Silent are the hosts and routers that it waits for.
	Silent []addr.Locator
	// Blind says that no router can tell which hosts the lost history added.
	Blind bool
}

// Progress returns how far the census is. Only a leader knows more than History.
func (d *Driver) Progress() Progress {
	var p Progress
	if l := d.leader; l != nil && l.counter != nil {
		p = l.counter.progress
	}
	p.History = d.m.History()
	return p
}

// Reconcile is an operator's word on a store that has lost history: that a census may begin, that it
// should ask some more nodes, and with giveUp, that those which stay silent are switched off.
func (d *Driver) Reconcile(now time.Time, ask []addr.Locator, giveUp bool) error {
	if d.settle(now); d.leader == nil {
		return replica.ErrNotLeader
	}
	if c := d.leader.counter; c != nil {
		for _, l := range ask {
			c.meet(now, l).needed = true
		}
		if c.accepted = c.accepted || giveUp; d.m.CensusBase() == 0 {
			c.raise(now, 0)
		}
	}
	return nil
}

// Restarted notes that a host is registering. It holds the socket and has no tasks, so a census need not
// wait for the incarnation that was there.
func (d *Driver) Restarted(now time.Time, host addr.Locator) {
	if l := d.leader; l != nil && l.counter != nil {
		l.counter.meet(now, host).gone = true
	}
}

// doubt checks whether a router is ahead because this replica is deposed, or because commits are missing.
func (l *leader) doubt(now time.Time, seen addr.Revision) {
	if seen > l.m.Feed().Revision() && !l.doubting && l.counter == nil {
		l.doubting = true
		l.proposeBy(now.Add(lazyDelay), &state.Doubt{Seen: seen}, func(time.Time, state.Outcome, error) { l.doubting = false })
	}
}

func (l *leader) startCensus(now time.Time) {
	c := &counter{leader: l, nodes: make(map[addr.Locator]*node)}
	c.turn.Fire, c.poll.Fire = c.askInTurn, c.review
	l.counter = c
	l.logger.Warn("the store has lost part of its history, and takes no requests until it has asked the hosts and routers", "revision", l.m.Revision())
	for _, h := range l.m.Hosts() {
		c.meet(now, h.Locator)
	}
	c.meetRouters(now, l.m.Feed().Routers())
	l.timers.Set(&c.poll, now)
}

func (c *counter) meet(now time.Time, at addr.Locator) *node {
	n := c.nodes[at]
	if n == nil {
		n = &node{locator: at}
		n.timer.Fire = func(now time.Time) { c.enqueue(now, n) }
		c.nodes[at], c.all = n, append(c.all, n)
		c.enqueue(now, n)
	}
	return n
}

func (c *counter) meetRouters(now time.Time, routers []addr.Locator) {
	for _, at := range routers {
		c.meet(now, at).router = true
	}
}

func (c *counter) enqueue(now time.Time, n *node) {
	if !n.queued && !n.done && c.base != 0 {
		n.queued, c.turns = true, append(c.turns, n)
		c.timers.Advance(&c.turn, latest(now, c.refill))
	}
}

func (c *counter) askInTurn(now time.Time) {
	batch := c.turns[:min(len(c.turns), paceDatagrams)]
	c.turns, c.refill = c.turns[len(batch):], now.Add(paceInterval)
	for _, n := range batch {
		if n.queued = false; !n.done {
			c.sender.Send(n.locator, &wire.Census{Base: c.base, Offset: uint32(len(n.account))})
			c.timers.Set(&n.timer, now.Add(c.jitter(min(firstRetry<<min(n.tries, 8), idleRetry))))
			n.tries++
		}
	}
	if len(c.turns) > 0 {
		c.timers.Set(&c.turn, c.refill)
	}
}

// raise begins the census under a base that is at least as high as some node demands.
func (c *counter) raise(now time.Time, least uint64) {
	if !c.busy {
		c.busy = true
		base := max(uint64(max(now.UnixMicro(), 0)), least+census.Margin, c.m.CensusBase()+census.Margin)
		c.propose(&state.BeginCensus{Base: base}, func(now time.Time, _ state.Outcome, _ error) {
			c.busy = false
			c.timers.Set(&c.poll, now)
		})
	}
}

func (c *counter) receive(now time.Time, from addr.Locator, m *wire.Holdings) {
	n := c.nodes[from]
	switch {
	case n == nil || n.done || c.base == 0 || m.Base < c.base || m.Total > maxAccount:
		return
	case m.Base > c.base:
		n.needed, n.tries = true, 0
		c.raise(now, m.Base)
		return
	case m.Sum != n.sum:
		n.sum, n.account = m.Sum, nil
	}
	if n.needed, n.tries = true, 0; int(m.Offset) != len(n.account) || len(m.Chunk) == 0 {
		return
	}
	if n.account = append(n.account, m.Chunk...); len(n.account) < int(m.Total) {
		c.enqueue(now, n)
		return
	}
	host, router, err := census.Parse(n.account)
	if err != nil {
		n.account = nil
		c.logger.Error("a node's account cannot be read", "node", from, "error", err)
		return
	}
	n.done, n.router = true, router != nil
	c.timers.Stop(&n.timer)
	if host != nil {
		n.highest = host.Highest
		return
	}
	n.highest, n.account = router.Highest, nil
	if router.Revision >= c.m.Feed().Revision() && (c.latest == nil || router.Revision > c.latest.Revision) {
		c.latest = router
	}
	c.meetRouters(now, router.Routers)
	for _, at := range router.Hosts {
		c.meet(now, at)
	}
}

// review begins the census, or ends it if nobody is left to wait for.
func (c *counter) review(now time.Time) {
	c.timers.Set(&c.poll, now.Add(censusPoll))
	switch base := c.m.CensusBase(); {
	case c.busy || c.m.History() != state.Rewound:
		return
	case base == 0:
		c.raise(now, 0)
		return
	case base != c.base:
		c.base, c.latest = base, nil
		for _, n := range c.all {
			n.done, n.account, n.tries = false, nil, 0
			c.enqueue(now, n)
		}
	}
	for _, r := range c.routers {
		c.meet(now, r.locator).router = true
	}
	hosts, routers := c.m.Feed().Hosts(), c.m.Feed().Routers()
	if c.latest != nil {
		hosts, routers = c.latest.Hosts, c.latest.Routers
	}
	p, asking := Progress{}, false
	var silentHosts []addr.Locator
	for _, n := range c.all {
		_, isHost := slices.BinarySearch(hosts, n.locator)
		p.Blind = p.Blind || n.router && c.latest == nil
		switch {
		case n.done:
			p.Answered++
		case !n.gone && (n.needed || isHost || slices.Contains(routers, n.locator)):
			p.Silent, asking = append(p.Silent, n.locator), asking || !c.accepted || n.tries < lastTries
			if isHost || !n.router {
				silentHosts = append(silentHosts, n.locator)
			}
		default:
			asking = asking || n.tries < strayTries
		}
	}
	if c.progress = p; !asking && (!p.Blind || c.accepted) {
		c.conclude(silentHosts)
	}
}

func (c *counter) conclude(silent []addr.Locator) {
	slices.Sort(silent)
	f, hosts := census.Findings{Router: c.latest, Silent: silent}, make(map[addr.Locator][]byte)
	for _, n := range c.all {
		if f.Merge(n.highest); n.done && n.account != nil {
			hosts[n.locator] = n.account
		}
	}
	c.logger.Info("the census is over", "hosts", len(hosts), "given_up", len(silent))
	c.busy = true
	c.stage(f.AppendWith(nil, hosts), 0)
}

// stage commits the findings one piece at a time, and then has them take effect.
func (c *counter) stage(rest []byte, piece int) {
	n := min(len(rest), pieceBytes)
	var op state.Op = &state.StageFindings{Base: c.base, Piece: piece, Bytes: string(rest[:n])}
	if n == 0 {
		op = &state.Reconcile{Base: c.base, Pieces: piece}
	}
	c.propose(op, func(now time.Time, o state.Outcome, err error) {
		switch {
		case err != nil || o.Status != state.Committed:
			c.logger.Error("the census's findings did not take effect", "error", err, "detail", o.Detail)
			c.busy = false
			c.timers.Set(&c.poll, now.Add(idleRetry))
		case n > 0:
			c.stage(rest[n:], piece+1)
		default:
			c.logger.Info("the store is whole again", "revision", c.m.Revision(), "tasks", c.m.Counts().Tasks, "lost", c.m.Counts().LostTasks)
		}
	})
}
