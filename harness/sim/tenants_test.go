package sim

import (
	"flag"
	"os"
	"slices"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/peering"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

var tenantSeed = flag.Uint64("tenants", 0, "the one seed that TestTenantsStayApartInAStorm plays, with a trace")

func TestTenantsStayApartInAStorm(t *testing.T) {
	t.Parallel()
	if *tenantSeed != 0 {
		if r := RunTenants(*tenantSeed, os.Stdout); r.Violation != nil {
			t.Fatal(r.Violation)
		}
		return
	}
	var total Stats
	for seed := range uint64(*seeds / 5) {
		r := RunTenants(seed+1, nil)
		if total.Add(r.Stats); r.Violation != nil {
			t.Errorf("-tenants %d: %v", r.Seed, r.Violation)
		}
	}
	if t.Logf("%d denials, %d packets between peers, %d timelines", total.Denials, total.Peered, total.Timelines); min(total.Denials, total.Peered, total.Timelines) == 0 {
		t.Error("the storms missed a case")
	}
}

// Each leak is planted in one agent, behind the store's back.
func TestTheRulesForTenantsCatchALeak(t *testing.T) {
	t.Parallel()
	pair := func(a, b addr.Tenant) peering.Pair { return peering.PairOf(wire.TenantOf(a), wire.TenantOf(b)) }
	for name, c := range map[string]struct {
		want  Rule
		pairs []peering.Pair
	}{
		"peers of a peer get in": {Isolation, []peering.Pair{pair(red, blue), pair(blue, green)}},
		"a peering never ends":   {Isolation, []peering.Pair{pair(red, blue), pair(red, green)}},
		"a peering is forgotten": {Admission, nil},
	} {
		caught := false
		for seed := uint64(0); seed < 40 && !caught; seed++ {
			w := newWorld(seed, nil)
			w.addTenants()
			w.every(10*ms, func() {
				if h := w.hosts[1]; h.agent != nil {
					h.agent.SetPeerings(peering.Set{Pairs: c.pairs})
				}
			})
			w.play(w.explore)
			caught = w.failure != nil && w.failure.Rule == c.want
		}
		if !caught {
			t.Errorf("%s: no storm broke %q", name, c.want)
		}
	}
}

func (s stage) startIn(tenant addr.Tenant, on *hostNode) *life {
	op := &state.Create{Groups: []state.Group{{Kind: kindName, Count: 1, Host: on.name, Tenant: tenant}}}
	return s.running(s.commits(s.ask(s.scheduler, op, forever)).Task.ID)
}

func (s stage) setPeering(a, b addr.Tenant, peered bool) *call {
	return s.ask(s.scheduler, &state.SetPeering{A: a, B: b, Peered: peered}, forever)
}

// gets reports whether a task's host admits a probe from another task.
func (s stage) gets(from, to *life) (admitted bool) {
	judged := false
	nonce := uint64(s.now)
	s.filters = append(s.filters, func(_ *packet, m wire.Message) bool {
		if m, ok := m.(*wire.Sighting); ok && m.Nonce == nonce && (m.Fate == wire.Arrived || m.Fate == wire.Denied) {
			judged, admitted = true, m.Fate == wire.Arrived
		}
		return true
	})
	h := from.host()
	h.do(func(now time.Time) {
		h.agent.Receive(now, s.routers[0].locator, &wire.Probe{Nonce: nonce, Src: from.id, Dst: to.id})
	})
	s.demand(resumeWithin, "a probe's fate", func() bool { return judged })
	return admitted
}

func TestAPeeringEndsAtOnceButOnTheHostsThatAreNamed(t *testing.T) {
	direct(t, small, func(s stage) {
		x, near, far := s.startIn(red, s.a), s.startIn(blue, s.b), s.startIn(blue, s.c)
		s.commits(s.setPeering(red, blue, true))
		s.run(100 * ms)
		s.expect(s.gets(x, near) && s.gets(x, far), "peers are kept apart")
		mend, relayed := s.offStore(s.c), s.part(nodesOf(s.b), nodesOf(s.stores...))
		s.commits(s.setPeering(red, blue, false))
		s.run(time.Second)
		lacking := s.leader().core.LackPeerings()
		s.expect(slices.Equal(lacking, []string{s.c.name}) && !s.gets(x, near), "the store names %v, or the peering stands", lacking)
		mend()
		relayed()
		s.run(resumeWithin)
		s.expect(len(s.leader().core.LackPeerings()) == 0 && !s.gets(x, far), "the host that is back has not caught up")
	})
}

func TestARestoreTakesTenantsAndPeeringsFromTheHosts(t *testing.T) {
	direct(t, small, func(s stage) {
		s.commits(s.setPeering(red, green, true))
		backup := s.backup()
		x, y, z := s.startIn(red, s.a), s.startIn(blue, s.b), s.startIn(green, s.b)
		s.commits(s.setPeering(red, green, false))
		s.commits(s.setPeering(red, blue, true))
		forgotten := s.startIn(blue, s.c)
		s.run(100 * ms)
		s.c.crash()
		s.restoreStore(backup)
		s.c.start()
		s.untilRejoined()
		s.ends(s.setPeering(red, green, true), state.Refused)
		s.demand(recoverWithin, "the new host", func() bool { return s.c.agent != nil })
		s.commits(s.reopen(false, forever))
		s.moves(y, s.c)
		s.moves(z, s.c)
		s.expect(s.gets(x, y) && !s.gets(x, z), "the new host has the backup's peerings")

		restart := state.Restart{Task: state.Ref{ID: forgotten.id}, Kind: kindName}
		s.ends(s.ask(s.scheduler, new(restart), forever), state.Refused)
		restart.Tenant = blue.String()
		s.commits(s.ask(s.scheduler, &restart, forever))
		s.expect(s.gets(y, s.running(forgotten.id)), "the restarted task is in another tenant")
	})
}
