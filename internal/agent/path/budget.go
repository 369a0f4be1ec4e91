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
	// An overloaded host earns budgetRate so many times more slowly.
	slowEarning = 32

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

// pass earns one part in so many of the time that has gone by.
func (b *budget) pass(now time.Time, parts time.Duration) {
	if now.After(b.at) { // lanes read the time apart
		b.debt, b.at = max(b.debt-now.Sub(b.at)/parts, 0), now
	}
}

func (b *budget) allows(now time.Time, copies int) bool {
	b.pass(now, 1)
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
	l.repairs.packets++
	p.slot.budget.earn(2)
	switch {
	case p.delay(clock) > 0:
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
	if l.delay(l.path.clock.read(now)) > 0 {
		host.pass(now, slowEarning)
	}
	if !host.allows(now, copies+reserve) {
		return false
	}
	l.share = max(l.share-copies*budgetShare, 0)
	t.budget.charge(2 * copies)
	host.charge(copies)
	return true
}

// A lane repairs one in repairShare of the packets that it has lately sent, and one more. More loss than that is
// congestion, which transports must see. The budget would not do: it is many times the traffic of a quiet host.
const repairShare, repairHalfLife = 16, 2 * promise

// A repairRatio counts a lane's recent packets and repairs.
type repairRatio struct {
	packets, repairs int
	halved           time.Time
}

func (r *repairRatio) spent(now time.Time) bool {
	if n := now.Sub(r.halved) / repairHalfLife; n > 0 {
		r.packets, r.repairs, r.halved = r.packets/int(n+1), r.repairs>>n, now
	}
	return r.repairs > r.packets/repairShare
}

func (r *repairRatio) spend(now time.Time) bool {
	if r.spent(now) {
		return false
	}
	r.repairs++
	return true
}
