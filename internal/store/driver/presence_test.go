package driver

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/mapping/presence"
	"perch.example/perch/internal/store/replica"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

// claim registers a name at an address, and asks again as a host does until the store has decided.
func (r *rig) claim(name string, at addr.Locator) state.Outcome {
	op := &state.RegisterHost{Name: name, Locator: at, Kinds: []string{kind}, Machine: name}
	if h := r.m.HostNamed(name); h != nil {
		op.Previous = h.Incarnation
	}
	for a, end := r.ask(op), r.now.Add(10*time.Second); ; a = r.again(a.cmd) {
		r.until(time.Second, func() bool { return a.given })
		if a.Status == state.Committed {
			r.at[at] = &fakeHost{rig: r, name: name, locator: at, incarnation: a.Incarnation}
		}
		if a.Reason != state.Overloaded || r.now.After(end) {
			return a.Outcome
		}
		r.run(500 * ms)
	}
}

func TestACloneDoesNotDisplaceALiveHost(t *testing.T) {
	r := newRig(t, 2, 1)
	r.create(3, "h0")
	for _, name := range []string{"h0", "h1"} {
		if o := r.claim(name, 2000); o.Reason != state.Conflict {
			t.Fatalf("a clone of %s: %+v", name, o)
		}
	}
	r.hosts[0].down = true // for an upgrade, while the clone's service keeps restarting it
	for range 20 {
		if o := r.claim("h0", 2000); o.Reason != state.Conflict {
			t.Fatalf("with the host paused: %+v", o)
		}
		r.run(2 * time.Second)
	}
	r.do(&state.SwitchOff{Host: "h0"})
	if o := r.claim("h0", 2000); o.Status != state.Committed {
		t.Fatalf("once it is off: %+v", o)
	}
}

func TestACloneTakesNoTaskFromAPausedMachine(t *testing.T) {
	const elsewhere = 7<<16 | 2000
	r := newRig(t, 2, 1)
	r.create(3, "h0")
	r.hosts[0].down, r.hosts[1].down = true, true
	if o := r.claim("h0", elsewhere); o.Reason != state.Conflict || r.m.Counts().LostTasks > 0 {
		t.Fatalf("%+v, with %+v", o, r.m.Counts())
	}
	if o := r.claim("h1", elsewhere+1); o.Status != state.Committed {
		t.Fatalf("a host with nothing to lose: %+v", o)
	}
	r.do(&state.SwitchOff{Host: "h0"})
	if o := r.claim("h0", elsewhere); o.Status != state.Committed {
		t.Fatalf("once it is off: %+v", o)
	}
}

func TestADeadHostsLastReportDoesNotMakeItsSuccessorAClone(t *testing.T) {
	r := newRig(t, 2, 1)
	r.create(3, "h0")
	h := r.hosts[0]
	h.down = true
	for _, late := range []time.Duration{700 * ms, 3 * time.Second} {
		for _, challenge := range []uint64{0, 7} { // it may have answered one for an earlier newcomer
			last := &wire.Report{Incarnation: h.incarnation, Applied: h.applied, Challenge: challenge}
			r.after(late, func() { r.Receive(r.now, h.locator, last) })
		}
	}
	if o := r.claim("h0", 2000); o.Status != state.Committed {
		t.Fatalf("%+v", o)
	}
}

func TestANewLeaderKnowsTheClonesOfASilentHost(t *testing.T) {
	r := newRig(t, 2, 1)
	r.create(3, "h0")
	r.claim("h0", 2000)
	r.hosts[0].down = true
	r.elect()
	if o := r.claim("h0", 2000); o.Reason != state.Conflict || r.m.Counts().LostTasks > 0 {
		t.Fatalf("%+v, with %+v", o, r.m.Counts())
	}
}

// An upgrade or a restore leaves the store without a host's machine.
func TestASilentHostOfAnUnknownMachineKeepsItsName(t *testing.T) {
	r := newRig(t, 1, 1)
	r.do(&state.RegisterHost{Name: "web", Locator: 1999, Kinds: []string{kind}})
	r.create(1, "web")
	if o := r.claim("web", 2000); o.Reason != state.Conflict || r.m.Counts().LostTasks > 0 {
		t.Fatalf("%+v, with %+v", o, r.m.Counts())
	}
}

func TestRebootedHostsChangeAddressByThemselves(t *testing.T) {
	r := newRig(t, 4, 1)
	r.create(3, "h0")
	r.create(3, "h2")
	for _, h := range r.hosts {
		h.down = true
	}
	for _, c := range []struct {
		name   string
		at     addr.Locator
		within time.Duration
	}{
		{"h0", 2000, busySilence}, {"h1", 2001, emptySilence},
		{"h2", r.hosts[3].locator, busySilence}, {"h3", r.hosts[2].locator, 0}, // they have swapped
	} {
		began := r.now
		if o, took := r.claim(c.name, c.at), r.now.Sub(began); o.Status != state.Committed || took < c.within || took > c.within+time.Second {
			t.Fatalf("%s, after %v: %+v", c.name, took, o)
		}
	}
	if n := r.m.Counts(); n.LostTasks != 6 || n.OffHosts != 0 {
		t.Fatalf("%+v", n)
	}
}

func TestAHostThatAsksIsFencedWhateverHasChanged(t *testing.T) {
	r := newRig(t, 2, 1)
	old := r.hosts[0]
	r.create(3, "h0")
	old.down = true
	r.claim("h0", 2000)
	r.claim("h0", 2000)
	r.do(&state.Retire{Selection: state.Selection{Hosts: []string{"h0"}}})
	r.elect()
	datagrams := r.datagrams
	r.run(state.Retention + 2*time.Minute)
	if calls := int((state.Retention + 2*time.Minute) / presence.RollCall); r.m.HostNamed("h0") != nil || r.datagrams-datagrams > 2*calls { // a probe of h1, and a fence
		t.Fatalf("the retired host is remembered, or cost some of %d datagrams", r.datagrams-datagrams)
	}
	old.down = false
	r.Receive(r.now, old.locator, &wire.Hello{Incarnation: old.incarnation})
	r.until(ms, func() bool { return old.fenced })
}

func TestAForgottenHostThatLostTasksIsFencedUnasked(t *testing.T) {
	r := newRig(t, 2, 1)
	old := r.hosts[0]
	r.create(1, "h0")
	old.down = true
	r.do(&state.SwitchOff{Host: "h0"})
	r.do(&state.Retire{Selection: state.Selection{Hosts: []string{"h0"}}})
	r.until(2*state.Retention, func() bool { return r.m.HostNamed("h0") == nil })
	r.elect()
	var underRetiredKeys bool
	r.sendRetired = func(to addr.Locator, _ *wire.Orders) { underRetiredKeys = to == old.locator }
	old.down = false
	r.until(presence.Overdue, func() bool { return old.fenced && underRetiredKeys })
}

func TestANewLeaderCallsNoRetiredHost(t *testing.T) {
	r := newRig(t, 500, 500)
	r.do(&state.Retire{Selection: state.Selection{Rack: "r0"}})
	r.elect()
	datagrams := r.datagrams
	if r.run(time.Minute); r.datagrams != datagrams {
		t.Fatalf("%d datagrams", r.datagrams-datagrams)
	}
}

func TestTheRollCallFindsAHostThatHasFallenSilent(t *testing.T) {
	r := newRig(t, 3, 1)
	r.run(time.Second)
	silent := r.m.HostNamed("h1")
	r.hosts[1].down = true
	r.until(presence.RollCall+2*time.Second, func() bool { return silent.Unreachable })
	r.elect()
	r.run(2 * time.Minute)
	datagrams := r.datagrams
	r.run(time.Minute)
	if n := r.m.Counts().UnreachableHosts; n != 1 || r.datagrams-datagrams > 3*7 {
		t.Fatalf("%d hosts are unreachable, and a minute costs %d datagrams", n, r.datagrams-datagrams)
	}
	r.hosts[1].down = false
	r.Receive(r.now, silent.Locator, &wire.Hello{Incarnation: silent.Incarnation})
	r.until(10*ms, func() bool { return !silent.Unreachable })
}

func TestALeaderThatNobodyAnswersBlamesNoHost(t *testing.T) {
	r := newRig(t, 3, 1)
	r.do(&state.SetRouter{Locator: 1})
	r.loss = 1
	for i := range r.hosts {
		r.ask(&state.Create{Groups: []state.Group{{Kind: kind, Count: 1, Host: fmt.Sprint("h", i)}}})
	}
	if r.run(time.Minute); r.m.Counts().UnreachableHosts != 0 || !r.Isolated() {
		t.Fatalf("%d hosts are unreachable; isolated: %v", r.m.Counts().UnreachableHosts, r.Isolated())
	}
}

func TestARequestFindsOutWhetherTheHostThatItNamesIsBack(t *testing.T) {
	r := newRig(t, 2, 1)
	r.hosts[1].down = true
	for _, want := range []state.Status{state.Refused, state.Committed} {
		r.run(5 * time.Minute)
		r.hosts[1].down = want == state.Refused
		a := r.ask(&state.Create{Groups: []state.Group{{Kind: kind, Count: 1, Host: "h1"}}})
		r.run(recheckWait)
		a = r.again(a.cmd)
		if r.await(a, want); a.Reason == state.Overloaded {
			t.Fatalf("%+v", a.Outcome)
		}
	}
}

func TestNoHostOrRouterTakesAReplicasAddress(t *testing.T) {
	const replica = addr.Locator(2000)
	r := newRig(t, 1, 1)
	r.members = append(r.members, replica)
	router := r.ask(&state.SetRouter{Locator: replica})
	r.until(time.Second, func() bool { return router.given })
	for who, o := range map[string]state.Outcome{"a router": router.Outcome, "a new host": r.claim("new", replica), "a known host": r.claim("h0", replica)} {
		if o.Reason != state.Conflict || !strings.Contains(o.Detail, "replica") {
			t.Errorf("%s: %+v", who, o)
		}
	}
	r.members = r.members[:len(r.members)-1]
	if o := r.claim("new", replica); o.Status != state.Committed {
		t.Errorf("once the replica is removed: %+v", o)
	}
}

func TestOnlyALeaderWithAMajorityVouchesForAVerdict(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(*rig)
		vouches   bool
	}{
		"a leader":                  {func(*rig) {}, true},
		"a leader that is cut off":  {func(r *rig) { r.logErr = replica.ErrNoMajority }, false},
		"a follower, which may lag": {func(r *rig) { r.SetState(r.now, replica.State{Serving: true, Leader: 9, Term: r.term}) }, false},
	} {
		r := newRig(t, 1, 1)
		r.run(time.Second)
		h, vouched := r.hosts[0], false
		r.greeted = func(m wire.Hello) { vouched = vouched || m.Verdict == wire.Listed && m.Nonce == 7 }
		c.meanwhile(r)
		r.Receive(r.now, h.locator, &wire.Hello{Incarnation: h.incarnation, Nonce: 7})
		r.run(time.Second)
		if vouched != c.vouches {
			t.Errorf("%s: vouched is %v", name, vouched)
		}
	}
}

// The backup has the task on its first host. In the lost history that host may have been given up, and the task restarted.
func TestARestoredStoreVouchesForNoHostThatMayHaveAGivenUpCopy(t *testing.T) {
	for _, c := range []struct{ sourceFirst, restarted bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		r := newCensusRig(t, 2)
		source, other := r.hosts[0], r.hosts[1]
		old := census.Copy{ID: r.create(1, source.name), Epoch: 1, Kind: kind, Stage: census.Running}
		accounts := map[*fakeHost][]byte{source: accountOf(source, old), other: accountOf(other)}
		if later := old; c.restarted {
			later.Epoch++
			accounts[other] = accountOf(other, later)
		}
		expect := func(when string, want bool) {
			t.Helper()
			vouched := false
			r.greeted = func(m wire.Hello) { vouched = vouched || m.Verdict != wire.NoVerdict && m.Nonce == 7 }
			r.Receive(r.now, source.locator, &wire.Hello{Incarnation: source.incarnation, Nonce: 7})
			if r.run(time.Second); vouched != want {
				t.Errorf("%+v, %s: vouched is %v", c, when, vouched)
			}
		}
		first, second := other, source
		if c.sourceFirst {
			first, second = source, other
		}
		r.accounts = map[addr.Locator][]byte{someRouter: r.accounts[someRouter], first.locator: accounts[first]}
		r.m.Rewind()
		r.untilCounted(first)
		expect("while a host has yet to rejoin", false)
		r.accounts[second.locator], source.down = accounts[second], true // it gives its account, but gets no orders
		r.until(time.Minute, func() bool { return len(r.m.Uncounted()) == 0 })
		expect("before the source has its orders", !c.restarted)
		source.down = false
		r.untilCounted(source)
		expect("once it has obeyed them", true)
		r.elect()
		expect("under another leader", true)
	}
}

func TestAReopenedStoreVouchesOnceItsSilentHostIsOff(t *testing.T) {
	r := newCensusRig(t, 2)
	late, other := r.hosts[0], r.hosts[1]
	r.accounts[late.locator], late.down = nil, true
	r.m.Rewind()
	r.untilCounted(other)
	r.do(&state.Reopen{LeaveSilent: true})
	for _, isOff := range []bool{false, true} {
		if isOff {
			r.do(&state.SwitchOff{Host: late.name})
		}
		vouched := false
		r.greeted = func(m wire.Hello) { vouched = vouched || m.Verdict != wire.NoVerdict && m.Nonce == 7 }
		r.Receive(r.now, other.locator, &wire.Hello{Incarnation: other.incarnation, Nonce: 7})
		if r.run(time.Second); vouched != isOff {
			t.Errorf("vouched is %v, and off is %v", vouched, isOff)
		}
	}
}
