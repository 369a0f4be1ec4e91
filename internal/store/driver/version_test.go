package driver

import (
	"slices"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/presence"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

func (r *rig) wantLaggards(since time.Time, want ...Laggard) {
	r.t.Helper()
	if got := r.Laggards(since); !slices.Equal(got, want) {
		r.t.Fatalf("the laggards are %+v, want %+v", got, want)
	}
}

func TestAnEarlierStoreRisesToTheOldestVersionAndNoFurther(t *testing.T) {
	r := rigOver(t, state.New(0), 2, 1)
	r.create(3, "")
	if r.run(time.Minute); r.m.Outdated() || r.m.Version() != version.Oldest {
		t.Fatalf("the version is %v", r.m.Version())
	}
}

func TestOnlyAFreshWordOfEachNodeLetsTheVersionRise(t *testing.T) {
	const follower, router = 7, 8
	r := rigOver(t, state.New(0), 4, 1)
	r.members = []addr.Locator{r.self, follower}
	r.do(&state.SetRouter{Locator: router})
	answer := func(from addr.Locator, m wire.Hello) {
		m.Verdict = wire.NoVerdict
		r.Receive(r.now, from, &m)
	}
	answer(follower, wire.Hello{Supports: version.Latest})
	answer(router, wire.Hello{Supports: version.Latest})
	r.run(10 * ms)
	r.wantLaggards(time.Time{})

	r.hosts[0].old, r.hosts[1].down, r.hosts[2].down = true, true, true
	r.do(&state.SwitchOff{Host: "h2"})
	called := r.now
	r.AskReleases(r.now, r.Laggards(called))
	answer(follower, wire.Hello{})
	answer(router, wire.Hello{Supports: version.Latest, Age: wire.Age{Old: true}})
	r.run(10 * ms)
	r.wantLaggards(called, Laggard{Locator: follower, Replica: true, Release: version.V4}, Laggard{Locator: router},
		Laggard{Locator: 1000, Host: "h0", Release: version.V4}, Laggard{Locator: 1001, Host: "h1"})
}

func TestAHostThatIsTooOldGetsNoWorkAndKeepsItsTasks(t *testing.T) {
	r := newRig(t, 2, 1)
	r.create(1, "h0")
	r.hosts[0].old = true
	r.run(presence.Overdue + unreachableAfter)
	r.wantLaggards(time.Time{}, Laggard{Locator: 1000, Host: "h0", Release: version.V4})
	r.create(4, "")
	if h := r.m.HostNamed("h0"); !h.Unreachable || h.Tasks() != 1 {
		t.Fatalf("the host is %+v", h)
	}
	r.hosts[0].old = false
	r.until(presence.Overdue, func() bool { return !r.m.HostNamed("h0").Unreachable })
	r.wantLaggards(time.Time{})
}
