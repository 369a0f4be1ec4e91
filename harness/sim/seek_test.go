package sim

import (
	"fmt"
	"testing"
	"time"
)

// stall sends a first message, and returns an error unless its echo comes within the bound.
func (s stage) stall(from, to *life) error {
	f := s.newFlow(from, to.id)
	if s.say(f); !s.runUntil(resumeWithin, func() bool { return f.echoed == 1 }) {
		return fmt.Errorf("no echo came in %v", resumeWithin)
	}
	return nil
}

// unlessInTime plays a script whose stall the simulation does not excuse, and returns that stall.
func unlessInTime(t *testing.T, s shape, play func(stage)) error {
	t.Helper()
	failure := perform(1, nil, s, play)
	if failure == nil {
		return nil
	}
	if failure.Rule != Resumes {
		t.Fatal(failure)
	}
	return failure
}

// Every replica is down, and the sender's only router has lost its table. That router reaches every host, and all but the
// sender reach the other router.
func TestAnEmptyRouterFindsAnotherThroughHosts(t *testing.T) {
	play := func(emptied bool) error {
		return unlessInTime(t, shape{replicas: 3, routers: 2, hosts: 4, diskTime: ms}, func(s stage) {
			x, y, r, other := s.start(s.a), s.start(s.b), s.routers[0], s.routers[1]
			s.connect(x, s.start(s.c))
			mend := s.part(nodesOf(other), []*node{r.node, s.a.node})
			for _, replica := range s.stores {
				replica.crash(false, goodDisk)
			}
			s.run(time.Second)
			if emptied {
				r.crash(emptyDisk)
				r.start()
			}
			s.echoes(s.newFlow(x, y.id))
			mend()
			for _, replica := range s.stores {
				replica.start()
			}
		})
	}
	if err := play(false); err != nil {
		t.Fatalf("it stalls with a table too, so the test shows nothing: %v", err)
	}
	if err := play(true); err != nil {
		t.Error(err)
	}
}

// The sender's only router falls behind, and then reaches the other router only through hosts. Those relay changes, and no
// snapshot.
func TestALaggingRouterGetsASnapshotThroughHosts(t *testing.T) {
	play := func(feedLog int) (symptom error) {
		directOnce(t, 1, shape{replicas: 3, routers: 2, hosts: 4, feedLog: feedLog, diskTime: ms}, func(s stage) {
			x, lagging, other := s.start(s.a), s.routers[0], s.routers[1]
			mend := s.part(nodesOf(lagging), s.others(lagging.node))
			y := s.startMany(s.b, 10)[9]
			s.run(time.Second)
			mendRouter := s.part(nodesOf(other), []*node{lagging.node, s.a.node})
			mendStore := s.part(nodesOf(s.stores...), append(nodesOf(s.hosts...), lagging.node))
			mend()
			symptom = s.stall(x, y)
			mendRouter()
			mendStore()
		})
		return symptom
	}
	if err := play(1000); err != nil {
		t.Fatalf("it stalls with every change kept too, so the test shows nothing: %v", err)
	}
	if err := play(2); err != nil {
		t.Error(err)
	}
}
