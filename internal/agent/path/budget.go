package path

import (
	"sync"
	"time"
)

const (
	// A host may send one extra copy for every budgetShare packets, and budgetRate a second besides. It saves up
	// at most budgetBurst. One task may use its own packets' share, and half of the rest.
	budgetShare = 32
	budgetRate  = 256
	budgetBurst = 256

	copyCost = time.Second / budgetRate
)

// A budget bounds retries and second copies through routers. To an overloaded host every way looks bad, and they
// would keep it overloaded. It is a token bucket, counted in the time that it takes to earn a token. The zero budget is full.
type budget struct {
	debt time.Duration
	at   time.Time
}

func (b *budget) earn(packets int) {
	b.debt = max(b.debt-time.Duration(packets)*copyCost/budgetShare, 0)
}

// pass lets time go by for nothing.
func (b *budget) pass(now time.Time) {
	if now.After(b.at) {
		b.at = now
	}
}

func (b *budget) allows(now time.Time, copies int) bool {
	if now.After(b.at) { // lanes read the time apart
		b.debt, b.at = max(b.debt-now.Sub(b.at), 0), now
	}
	return b.debt+time.Duration(copies)*copyCost <= budgetBurst*copyCost
}

func (b *budget) charge(copies int) { b.debt += time.Duration(copies) * copyCost }

// A hostBudget is shared by lanes, which bring it their earnings only when they want to spend.
type hostBudget struct {
	sync.Mutex
	budget
}

// earn follows each new packet. Copies count twice in a task's own budget, so one that is greedy leaves some for the rest.
func (p *peer) earn(clock tick) {
	const most = budgetBurst * budgetShare
	l := p.slot.lane
	l.earned = min(l.earned+1, most)
	p.slot.budget.earn(2)
	switch {
	case p.backedOff(clock):
		l.share = min(l.share+1, most)
	case l.share > 0:
		l.share--
	}
}

// withheld reports whether some copies must wait for the end of the peer's patience. Until then they get only the
// packets' share, since even budgetRate would be many for a host that sends little.
func (p *peer) withheld(clock tick, copies int) bool {
	return p.patient(clock) && p.slot.lane.share < copies*budgetShare
}

// spend reports whether the peer may be sent some copies, and leave a reserve of others.
func (p *peer) spend(now time.Time, copies, reserve int) bool {
	return !p.withheld(p.slot.lane.path.clock.read(now), copies) && p.slot.spend(now, copies, reserve)
}

// spend is the peer's, without regard to congestion.
func (t *slot) spend(now time.Time, copies, reserve int) bool {
	l := t.lane
	if !t.budget.allows(now, 2*copies+reserve) {
		return false
	}
	host := &l.path.budget
	host.Lock()
	defer host.Unlock()
	host.earn(l.earned)
	l.earned = 0
	if l.starved(l.path.clock.read(now)) {
		host.pass(now)
	}
	if !host.allows(now, copies+reserve) {
		return false
	}
	l.share = max(l.share-copies*budgetShare, 0)
	t.budget.charge(2 * copies)
	host.charge(copies)
	return true
}
