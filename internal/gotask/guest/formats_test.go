package guest

import (
	"slices"
	"testing"
	"time"

	"perch.example/perch/internal/testkit/fixture"
)

// In a rolling upgrade, tasks move from hosts of the release before.
func TestCheckpointsOfEveryReleaseOpen(t *testing.T) {
	fixture.CheckFile(t, "checkpoint", func(t *testing.T) []byte {
		p := newWorld(t).start(1, "probe")
		p.dial(2, "in flight")
		state, err := p.freeze()
		if err != nil {
			t.Fatal(err)
		}
		return state
	}, func(t *testing.T, state []byte) {
		w := newWorld(t)
		peer := w.start(2, "probe")
		p, err := w.restore(1, "probe", state)
		if err != nil {
			t.Fatal(err)
		}
		w.ports[1] = p
		p.guest.Resume(w.now, ignore)
		w.run(5 * time.Second)
		if string(p.probe().state) != "args" || !slices.Equal(peer.probe().messages, []string{"in flight"}) {
			t.Errorf("the task has the state %q, and its peer heard %q", p.probe().state, peer.probe().messages)
		}
	})
}
