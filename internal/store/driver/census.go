package driver

import (
	"slices"
	"strings"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/store/replica"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

const (
	censusPoll = 100 * time.Millisecond
	// A node that is thought to be off is asked strayTries times, which takes 0.6 s, in case it has come
	// back. One that an operator has given up is asked lastTries times, which takes 3 s.
	strayTries = 6
	lastTries  = 9
	// For orderLasts, the repeats of an order to give up silent nodes are that same order. It outlasts the command's usual wait.
	orderLasts = 40 * time.Second
	// A router must name a rival for so long without a break, which the last words of a store that was just stopped do not.
	rivalFor   = time.Second
	haltFor    = time.Second
	maxAccount = 64<<20 + 2*state.MaxNameBytes
	pieceBytes = 4 << 20
)

// A counter takes a census: it asks every router and host what the store has forgotten, and commits what
// they say. Hosts stop obeying any other store as they answer, so they are only greeted until the routers have said
// that none is serving. Silence does not show that a store is gone: this one must have its addresses, or an operator's word.
//
// A new leader takes it afresh, and is given the same accounts.
type counter struct {
	*leader
	base         uint64
	nodes        map[addr.Locator]*node
	all          []*node // in the order met
	turns        []*node
	turn         timer.Timer
	poll         timer.Timer
	latest       *census.Router // of the router that got furthest, unless the store got further
	accepted     bool           // an operator has given up those that stay silent
	ordered      time.Time      // when
	otherHistory bool           // an operator has accepted that the backup is of one
	takeOver     bool           // an operator has said that the fleet's store is stopped for good
	served       bool           // it last halted because a router still heard that store
	source       addr.Locator   // the router that gave latest
	standing     standing       // the best of any router
	store        wire.StoreID   // of the fleet
	hearsay      *hearsay
	halted       time.Time
	vacant       bool // the routers have answered
	busy         bool // a command is with the log, or the findings are being staged
	progress     Progress
}

type node struct {
	locator addr.Locator
	needed  bool // an operator named it, or it has begun to answer
	router  bool
	gone    bool // a new process is registering there
	spared  bool // it was answering at the last order to give up, or has answered or been named since
	tries   int  // since it last answered
	queued  bool
	timer   timer.Timer

	incarnation uint64    // as a host gave it when greeted
	rivalSince  time.Time // when a router first named one
	pages                 // once done, kept only for a host
	done        bool
	// arriving says that its account has a copy which a release would start, and final that it has been asked again.
	arriving, final bool
	oversized       bool // and that has been logged
	current         bool // it is a router that has followed a store since it started
	highest         census.Highest
}

// pages is an account that is being read.
type pages struct {
	sum     uint32
	account []byte
}

// add reports whether a page was the next one, and whether it was the last.
func (p *pages) add(m *wire.Holdings) (next, last bool) {
	if m.Sum != p.sum {
		*p = pages{sum: m.Sum}
	}
	if int(m.Offset) != len(p.account) || len(m.Chunk) == 0 || m.Total > maxAccount {
		return false, false
	}
	if p.account == nil { // growing it would copy it all, between two heartbeats
		p.account = make([]byte, 0, m.Total)
	}
	p.account = append(p.account, m.Chunk...)
	return true, len(p.account) >= int(m.Total)
}

// Progress is how far the store is with finding out what it has lost.
type Progress struct {
	History  state.History
	Answered int
	// Silent are the hosts and routers that it waits for.
	Silent []addr.Locator
	// Blind says that no router can tell which hosts the lost history added.
	Blind bool
	// Rival is a replica of the store that had the fleet when the census halted.
	Rival addr.Locator
	// Foreign says that it halted because the fleet has another history.
	Foreign bool
}

// Progress returns how far the census is. Only a leader knows more than History.
func (d *Driver) Progress() Progress {
	l := d.leader
	if !d.m.Rewound() {
		var p Progress
		for _, h := range d.m.Uncounted() {
			if l == nil || l.stragglers[h.Locator] == nil || !l.stragglers[h.Locator].waiting {
				p.Silent = append(p.Silent, h.Locator)
			}
		}
		return p
	}
	if l == nil || l.counter == nil || d.m.History() == state.Doubted && !l.counter.busy {
		return Progress{History: d.m.History(), Rival: d.m.Rival(), Foreign: d.m.Foreign()}
	}
	p := l.counter.progress
	p.History = state.Rewound // or about to be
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
			n := c.meet(now, l)
			n.needed, n.spared = true, n.spared || c.accepted && !giveUp && !n.needed // no order has covered it
		}
		if giveUp && (!c.accepted || now.Sub(c.ordered) >= orderLasts) { // only silence before and after the order counts
			c.accepted, c.ordered = true, now
			for _, n := range c.all {
				n.spared = n.spared && n.tries < strayTries
				if n.incarnation == 0 || c.vacant {
					n.tries = 0
					c.enqueue(now, n)
				}
			}
		}
		// Callers repeat this until the end, and must hear of a rival rather than try again at once.
		if d.m.CensusBase() == 0 && !now.Before(c.halted.Add(haltFor)) {
			c.raise(now, 0)
		}
	} else if giveUp {
		d.leader.giveUpStragglers()
	}
	return nil
}

// TakeOver is an operator's word, or the lack of it, that the store which the fleet obeys is stopped for good. It
// comes before each Reconcile, and does not outlast the attempt that it is given for.
func (d *Driver) TakeOver(said bool) {
	if l := d.leader; l != nil && l.counter != nil {
		c := l.counter
		if c.takeOver = said || c.takeOver && d.m.CensusBase() != 0; said && !c.served {
			c.halted = time.Time{}
		}
	}
}

// AcceptOtherHistory is an operator's word that a census may go on although the fleet comes from another init.
func (d *Driver) AcceptOtherHistory() {
	if l := d.leader; l != nil && l.counter != nil {
		l.counter.otherHistory, l.counter.halted = true, time.Time{}
	}
}

// Restarted notes that a host is registering. It holds the socket and has no tasks, so a census need not
// wait for the incarnation that was there.
func (d *Driver) Restarted(now time.Time, host addr.Locator) {
	if l := d.leader; l != nil && l.counter != nil {
		l.counter.meet(now, host).gone = true
	} else if l != nil {
		delete(l.inquiry.awaited, host)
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
		if n.queued = false; !n.done && c.base != 0 {
			c.ask(now, n)
		}
	}
	if len(c.turns) > 0 {
		c.timers.Set(&c.turn, c.refill)
	}
}

func (c *counter) ask(now time.Time, n *node) {
	ask := &wire.Census{Base: c.base, Offset: uint32(len(n.account)), Final: n.final}
	if c.vacant {
		ask.Incarnation = n.incarnation
	}
	c.sender.Send(n.locator, ask)
	c.timers.Set(&n.timer, now.Add(c.jitter(min(firstRetry<<min(n.tries, 8), idleRetry))))
	n.tries++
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

// incumbent returns a replica of the store that a node obeys, unless this store has so many of those addresses
// that the rest make no majority.
func (c *counter) incumbent(obeyed []addr.Locator) addr.Locator {
	members := c.log.Members()
	others := slices.DeleteFunc(slices.Clone(obeyed), func(at addr.Locator) bool { return slices.Contains(members, at) })
	if c.takeOver || len(others) <= len(obeyed)/2 {
		return 0
	}
	return others[0]
}

func (c *counter) halt(now time.Time, rival addr.Locator) {
	if c.busy {
		return // the node says so again when it is next asked
	}
	if rival != 0 {
		c.logger.Error("the fleet has another store, so this one leaves it alone and takes no requests", "its_replica", rival)
	} else {
		c.logger.Error("the backup is of another history than the fleet's, so the store leaves the fleet alone and takes no requests")
	}
	op := &state.Halt{Base: c.base, Rival: rival}
	c.busy, c.base, c.vacant, c.accepted, c.halted = true, 0, false, false, now
	c.propose(op, func(time.Time, state.Outcome, error) { c.busy = false })
}

func (c *counter) receive(now time.Time, from addr.Locator, m *wire.Holdings) {
	n, incumbent := c.nodes[from], c.incumbent(m.Replicas)
	if n != nil && m.Rival == 0 {
		n.rivalSince = time.Time{}
	}
	switch {
	case c.hearsay != nil && from == c.source && m.Base == c.base:
		c.receiveHearsay(m)
		return
	case n == nil || n.done || c.base == 0 || m.Base < c.base:
		return
	case m.Base > c.base:
		n.needed, n.tries = true, 0
		c.raise(now, m.Base)
		return
	case m.Rival != 0:
		if n.needed, n.tries = true, 0; n.rivalSince.IsZero() {
			n.rivalSince = now
		}
		if now.Sub(n.rivalSince) >= rivalFor {
			c.served = true
			c.halt(now, m.Rival)
		}
		return
	case incumbent != 0:
		n.needed, n.tries, c.served = true, 0, false
		c.halt(now, incumbent)
		return
	case m.Incarnation != 0:
		c.meetRouters(now, m.Routers)
		news := m.Incarnation != n.incarnation
		if n.incarnation, n.needed, n.spared, n.tries = m.Incarnation, true, true, 0; !c.vacant {
			c.timers.Stop(&n.timer)
		} else if news {
			c.enqueue(now, n)
		}
		return
	}
	if n.needed, n.tries = true, 0; n.final && !m.Final {
		return
	}
	if m.Total > maxAccount && !n.oversized {
		n.oversized = true
		c.logger.Error("a node's account is too large to read, so the census waits; stop that node and give it up", "node", from, "bytes", m.Total)
	}
	if next, last := n.add(m); !last {
		if next && (n.router || len(c.turns) == 0) { // an account may have many thousands of pages
			c.ask(now, n)
		} else if next {
			c.enqueue(now, n)
		}
		return
	}
	host, router, err := census.ParsePacked(n.account)
	if err != nil {
		n.account = nil
		c.logger.Error("a node's account cannot be read", "node", from, "error", err)
		return
	}
	n.done, n.router = true, router != nil
	c.timers.Stop(&n.timer)
	if host != nil {
		n.highest, n.arriving = host.Highest, host.HasArriving()
		return
	}
	n.highest, n.account = router.Highest, nil
	c.takeRouter(now, n, router)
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
		c.base, c.latest, c.vacant, c.hearsay = base, nil, false, nil
		c.standing, c.store = blank, c.history()
		for _, n := range c.all {
			n.done, n.final, n.account, n.tries, n.rivalSince = false, false, nil, 0, time.Time{}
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
	p, asking, askingRouters, mayAnswer := Progress{}, false, false, false
	var silentHosts []addr.Locator
	blind := c.latest == nil || c.outrun() && !c.routersCurrent()
	for _, n := range c.all {
		_, isHost := slices.BinarySearch(hosts, n.locator)
		p.Blind = p.Blind || n.router && blind
		switch {
		case n.done:
			p.Answered++
		case !n.gone && (n.needed || isHost || slices.Contains(routers, n.locator)):
			waits := !c.accepted || n.spared || n.tries < lastTries
			asking, askingRouters = asking || waits, askingRouters || waits && n.router && !isHost && n.incarnation == 0
			mayAnswer = mayAnswer || n.tries < lastTries
			if n.incarnation != 0 && !c.vacant {
				continue // it is there, and has yet to be asked
			}
			p.Silent = append(p.Silent, n.locator)
			if isHost || !n.router {
				silentHosts = append(silentHosts, n.locator)
			}
		default:
			asking, mayAnswer = asking || n.tries < strayTries, mayAnswer || n.tries < strayTries
		}
	}
	if !askingRouters && c.foreign() && !c.otherHistory {
		c.halt(now, 0)
		return
	}
	if !c.vacant && !askingRouters {
		c.vacant = true
		for _, n := range c.all {
			if n.incarnation != 0 {
				c.enqueue(now, n)
			}
		}
	}
	slices.Sort(silentHosts)
	switch c.progress = p; {
	case !asking && (!p.Blind || c.accepted):
		c.conclude(now, census.Findings{Silent: silentHosts})
	case c.vacant && !mayAnswer && !c.accepted:
		if uncounted := c.vouchedFor(silentHosts); uncounted != nil {
			c.conclude(now, census.Findings{Uncounted: uncounted})
		}
	}
}

// askAgain reports whether some host must first say if its arriving copies have been released since it was counted.
func (c *counter) askAgain(now time.Time) (asked bool) {
	for _, n := range c.all {
		if n.done && n.arriving && !n.final {
			n.done, n.final, n.pages, asked = false, true, pages{}, true
			c.enqueue(now, n)
		}
	}
	return asked
}

func (c *counter) conclude(now time.Time, f census.Findings) {
	if c.askAgain(now) {
		return
	}
	hosts := make(map[addr.Locator][]byte)
	f.Luck, f.Clock, f.Rules = c.rand.Uint64(), uint64(max(now.UnixMicro(), 1)), census.LatestRules
	f.Router, f.Store, f.Current = c.latest, c.store, c.latest != nil && c.routersCurrent()
	if c.latest != nil && c.standing != blank {
		f.Store = c.latest.Store
	}
	if !c.takeOver && c.standing == blank && !slices.ContainsFunc(c.all, func(n *node) bool { return n.incarnation != 0 }) {
		f.Unclaimed, f.Store = true, 0
	}
	for _, n := range c.all {
		if f.Merge(n.highest); n.done && n.account != nil {
			hosts[n.locator] = n.account
		}
	}
	c.logger.Info("the census is over", "hosts", len(hosts), "given_up", len(f.Silent), "awaited", len(f.Uncounted))
	c.busy = true
	c.stage(f.Parts(hosts), 0)
}

// cutPiece takes up to pieceBytes off the front of parts.
func cutPiece(parts [][]byte) (piece string, rest [][]byte) {
	var b strings.Builder
	for b.Len() < pieceBytes && len(parts) > 0 {
		n := min(len(parts[0]), pieceBytes-b.Len())
		b.Write(parts[0][:n])
		if parts[0] = parts[0][n:]; len(parts[0]) == 0 {
			parts = parts[1:]
		}
	}
	return b.String(), parts
}

// stage commits the findings one piece at a time, and then has them take effect.
func (c *counter) stage(parts [][]byte, piece int) {
	bytes, rest := cutPiece(parts)
	var op state.Op = &state.StageFindings{Base: c.base, Piece: piece, Bytes: bytes}
	if bytes == "" {
		op = &state.Reconcile{Base: c.base, Pieces: piece}
	}
	c.propose(op, func(now time.Time, o state.Outcome, err error) {
		switch {
		case err != nil || o.Status != state.Committed:
			c.logger.Error("the census's findings did not take effect", "error", err, "detail", o.Detail)
			c.busy = false
			c.timers.Set(&c.poll, now.Add(idleRetry))
		case bytes != "":
			c.stage(rest, piece+1)
		default:
			c.logger.Info("the store is whole again", "revision", c.m.Revision(), "tasks", c.m.Counts().Tasks, "lost", c.m.Counts().LostTasks)
		}
	})
}
