package sim

import (
	"testing"
	"time"

	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/store/state"
)

func ignore(state.Event, *hostNode) {}

func (s stage) drained(d *drain, want state.Status) {
	s.demand(10*time.Second, "the drain", func() bool { return d.end != nil })
	s.expect(d.end.Status == want, "the drain is %s: %s", statusNames[d.end.Status], d.end.Detail)
}

// A task that arrives on a host cannot find its peers from there without a router.
func TestNoMoveBeginsWithoutARouter(t *testing.T) {
	direct(t, small, func(s stage) {
		peer := s.start(s.c)
		var flows []*flow
		for _, l := range s.startMany(s.a, 6) {
			flows = append(flows, s.connect(l, peer))
		}
		d := s.drain([]*hostNode{s.a}, 3*time.Second, ignore)
		s.untilCommitted(feed.TaskMoved)
		s.run(200 * ms)
		for _, r := range s.routers {
			r.crash(goodDisk)
		}
		s.run(150 * ms)
		begun, single := s.stats.Changes[feed.MoveBegun], s.move(peer.id, s.d, 0)
		s.run(4 * time.Second)
		s.expect(s.stats.Changes[feed.MoveBegun] == begun, "%d moves began with no router", s.stats.Changes[feed.MoveBegun]-begun)
		s.expect(single.Status == state.Refused, "a single move is %s", statusNames[single.Status])
		for _, f := range flows[1:] {
			s.echoes(f)
		}
		s.routers[0].start()
		s.drained(d, state.Committed)
	})
}

func TestAHostThatJoinsADrainedRackGetsNoTask(t *testing.T) {
	direct(t, small, func(s stage) {
		s.startMany(s.a, 4)
		s.startMany(s.d, 4)
		d := s.startDrain(&state.StartDrain{Selection: state.Selection{Rack: s.a.rack}, Over: time.Second}, ignore)
		s.untilCommitted(feed.TaskMoved)
		s.c.rack = s.a.rack
		s.reimage(s.c)
		s.drained(d, state.Committed)
		s.ends(s.create(s.c, forever), state.Refused)
	})
}

func TestAHungSourceDoesNotHoldUpTheDrainOfItsTarget(t *testing.T) {
	direct(t, small, func(s stage) {
		x := s.start(s.a)
		s.start(s.b)
		s.a.pause()
		move := s.move(x.id, s.b, forever)
		s.untilCommitted(feed.MoveBegun)
		s.drained(s.drain([]*hostNode{s.b}, 0, ignore), state.Committed)
		s.ends(move, state.Aborted)
		s.expect(move.Cause == state.SourceSilent, "the cause is %d: %s", move.Cause, move.Detail)
		s.a.unpause()
		s.run(time.Second)
		s.expect(x.host() == s.a, "the task runs on %v", x.host())
	})
}
