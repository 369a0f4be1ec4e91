package sim

import (
	"errors"
	"testing"
	"time"

	"perch.example/perch/tests/known"
)

// The dialer and the routers are cut off together, so these still have the task as lost.
func TestADialOutlastsRoutersThatMissedARestart(t *testing.T) {
	t.Parallel()
	var symptom error
	failure := perform(1, nil, small, func(s stage) {
		x, y := s.start(s.a), s.start(s.b)
		s.b.crash()
		s.commits(s.switchOff(s.b, forever))
		s.run(time.Second)
		side := append(nodesOf(s.routers...), s.a.node)
		mend := s.part(side, s.others(side...))
		s.commits(s.restartTask(y.id, s.c, forever))
		s.running(y.id)
		f := s.newFlow(x, y.id)
		s.say(f)
		s.run(5 * time.Second)
		if f.broken {
			symptom = errors.New("the stream to a task that runs was ended")
		}
		mend()
		s.b.start()
	})
	if failure != nil {
		t.Fatal(failure)
	}
	known.Fails(t, "lagging-routers-fail-a-dial", symptom)
}
