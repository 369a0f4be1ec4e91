package agent

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/testkit/fixture"
	"perch.example/perch/internal/wire"
)

func TestSavedStatesOfEveryReleaseOpen(t *testing.T) {
	fixture.CheckFile(t, "agent", func(t *testing.T) []byte {
		r := newRig(t)
		r.begin()
		r.run(5 * time.Millisecond)
		return r.journal(hostA).state
	}, func(t *testing.T, state []byte) {
		r := newRig(t)
		h := r.hosts[hostA]
		var err error
		if h.Agent, err = Recover(r.now, Config{Self: hostA, Sender: h, Runtime: h, Rand: rand.New(rand.NewPCG(1, 2))}, state); err != nil {
			t.Fatal(err)
		}
		if r.word(hostA) != wire.Released || r.applied(hostA) != 2 || len(h.Routes().Routers.All()) != 2 || !slices.Equal(h.Replicas(), []addr.Locator{store}) {
			t.Errorf("recovered %+v", h.Agent)
		}
	})
}
