package router

import (
	"testing"
	"time"
)

// The only replica that is left lacks the last commit, of which only a packet has told another router.
func TestARestartedRouterLearnsOfACommitThatAnotherLacks(t *testing.T) {
	w := newWorld(t, 1, r0, r1)
	w.run(time.Second)
	w.stop(r0, s0, s1)
	w.leader = 0
	w.send(r1, time.Second, w.missedPacket(1, w.move(1, hostB)))
	c := w.start(r0, w.routers[r0].Snapshot())
	for range 1000 {
		if w.run(ms); c.modeAt(w.now) == Serving {
			t.Fatal("it serves from a table that is behind")
		}
	}
}
