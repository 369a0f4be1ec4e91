package driver

import (
	"slices"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/census"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

const someRouter addr.Locator = 500

// A censusRig has hosts that each run tasksEach tasks which the store has forgotten.
type censusRig struct {
	*rig
	accounts map[addr.Locator][]byte
	least    map[addr.Locator]uint64 // the base that a node demands
}

const tasksEach = 300 // several pages

func newCensusRig(t *testing.T, hosts int) *censusRig {
	r := &censusRig{newRig(t, hosts, 10), make(map[addr.Locator][]byte), make(map[addr.Locator]uint64)}
	r.do(&state.SetRouter{Locator: someRouter})
	r.accounts[someRouter] = census.RouterOf(r.m.Feed()).Append(nil)
	for i, h := range r.hosts {
		account := census.Host{Highest: census.Highest{Revision: 1 << 30, ID: 1 << 20, Epoch: 1}, Name: h.name, Kinds: []string{kind}, Incarnation: h.incarnation}
		for j := range tasksEach {
			account.Copies = append(account.Copies, census.Copy{ID: addr.ID(1 + i*tasksEach + j), Version: 1 << 20, Epoch: 1, Kind: kind, Stage: census.Running})
		}
		r.accounts[h.locator] = account.Append(nil)
	}
	r.asked = func(to addr.Locator, m wire.Census) {
		if r.accounts[to] == nil || r.rng.Float64() < r.loss {
			return
		}
		answer := &wire.Holdings{Base: r.least[to]}
		if m.Base >= r.least[to] {
			answer = census.NewSheet(m.Base, r.accounts[to]).Page(m.Offset)
			if h := r.at[to]; h != nil {
				h.applied = m.Base
			}
		}
		r.after(2*latency, func() { r.Receive(r.now, to, answer) })
	}
	return r
}

func (r *censusRig) expectWhole(hosts int) {
	r.t.Helper()
	r.until(time.Minute, func() bool { return !r.m.Rewound() })
	if n := r.m.Counts(); n.Tasks != hosts*tasksEach || n.Hosts-n.OffHosts != hosts {
		r.t.Fatalf("found %+v, want %d hosts' tasks", n, hosts)
	}
	r.until(time.Minute, func() bool {
		return !slices.ContainsFunc(r.m.Hosts(), func(h *state.Host) bool { return h.LastOrder() > h.Acked })
	})
}

func (r *censusRig) expectWaiting() Progress {
	r.t.Helper()
	if r.run(time.Minute); !r.m.Rewound() {
		r.t.Fatal("the store did not wait for an operator")
	}
	return r.Progress()
}

func (r *censusRig) reconcile(giveUp bool, ask ...addr.Locator) {
	if err := r.Reconcile(r.now, ask, giveUp); err != nil {
		r.t.Fatal(err)
	}
}

func TestACensusOutlastsLossLeadersAndAHostThatIsAhead(t *testing.T) {
	r := newCensusRig(t, 300)
	r.loss, r.least[r.hosts[7].locator] = 0.3, 1<<55
	r.m.Rewind()
	for _, d := range []time.Duration{ms / 2, 3 * ms, 150 * ms} {
		r.run(d)
		r.elect()
	}
	r.expectWhole(300)
	if r.m.Revision() < 1<<55 {
		t.Errorf("the revision is %d", r.m.Revision())
	}
}

func TestSilenceNeverEndsACensus(t *testing.T) {
	r := newCensusRig(t, 4)
	silent, restarted := r.hosts[0].locator, r.hosts[1].locator
	delete(r.accounts, silent)
	delete(r.accounts, restarted)
	r.m.Rewind()
	r.run(ms)
	r.Restarted(r.now, restarted)
	if p := r.expectWaiting(); !slices.Equal(p.Silent, []addr.Locator{silent}) || p.Answered != 3 {
		t.Fatalf("the progress is %+v", p)
	}
	r.reconcile(true)
	r.expectWhole(2)
	r.until(time.Minute, func() bool { return r.hosts[0].fenced })
}

func TestACensusWithNoRouterThatRemembersNeedsAnOperator(t *testing.T) {
	r := newCensusRig(t, 2)
	r.accounts[someRouter] = new(census.Router).Append(nil) // it has lost its disk too
	const added addr.Locator = 2000
	r.accounts[added] = (&census.Host{Highest: census.Highest{Revision: 99}, Name: "added", Incarnation: 99}).Append(nil)
	r.m.Rewind()
	if p := r.expectWaiting(); !p.Blind || len(p.Silent) > 0 {
		t.Fatalf("the progress is %+v", p)
	}
	r.reconcile(true, added)
	r.until(time.Minute, func() bool { return !r.m.Rewound() })
	if r.m.HostAt(added) == nil || r.m.Counts().Tasks != 2*tasksEach {
		t.Errorf("found %+v", r.m.Counts())
	}
}

func TestAStoreThatIsBehindARouterHalts(t *testing.T) {
	r := newCensusRig(t, 2)
	r.Receive(r.now, someRouter, &wire.RouterStatus{Applied: r.m.Feed().Revision() + 1})
	if p := r.expectWaiting(); p.History != state.Doubted || p.Answered > 0 {
		t.Fatalf("the progress is %+v", p)
	}
	r.reconcile(false)
	r.expectWhole(2)
}

func TestACensusOfAWholeFleet(t *testing.T) {
	r := newCensusRig(t, 3000) // so that the findings take several pieces
	r.m.Rewind()
	r.expectWhole(3000)
}
