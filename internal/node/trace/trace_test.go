package trace_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/client"
	"perch.example/perch/internal/wire"
	"perch.example/perch/transport"
)

func route(p *perchv1.ProbePath) string {
	var hops []string
	for _, h := range p.Hops {
		hops = append(hops, strings.TrimSpace(h.Node.Host+" "+h.Fate))
	}
	return strings.Join(hops, ", ")
}

func has(r *perchv1.TraceResponse, kind string) bool {
	return slices.ContainsFunc(r.Findings, func(f *perchv1.Finding) bool { return f.Kind == kind })
}

func TestNoTaskIsGivenAProbe(t *testing.T) {
	s := newSite(t)
	r := s.expect(true, "")
	for _, d := range r.Directions {
		if len(d.Probes) != 2 || !d.Probes[0].Arrived || !d.Probes[1].Arrived || len(d.Beliefs) != 7 {
			t.Errorf("one direction is %v", d)
		}
	}
	for _, h := range s.hosts {
		if got := h.Stats(); got.Streams.PacketsReceived+got.Streams.Malformed+got.DataPackets > 0 {
			t.Errorf("%s counts %+v", h.Name(), got)
		}
	}
}

func TestAStaleCacheIsNamedAndItsPathShown(t *testing.T) {
	s := newSite(t)
	// A task that has been probed may retry a packet from its next host, which would correct the cache. This one has sent none.
	s.b = s.create("h1")
	s.eventually(func() bool {
		check(s.hosts[0].Resolve(s.ctx, []addr.ID{s.b}))
		_, cached := s.hosts[0].Lookup(s.b)
		return cached
	})
	s.drop(func(_ addr.Locator, d transport.Datagram) bool { return wire.IsHint(d.Data) })
	must(s.Move(s.ctx, client.MoveRequest{ID: s.b, To: "h2"}))
	r := s.expect(true, "stale_cache")
	if problem := r.Findings[0].Problem; !strings.HasPrefix(problem, "host h0") || !strings.Contains(problem, "on host h1") {
		t.Error(problem)
	}
	if got := route(r.Directions[0].Probes[0]); !strings.HasPrefix(got, "h0 sent, ") || !strings.HasSuffix(got, "h2 arrived") {
		t.Errorf("the probe went %s", got)
	}
}

func TestBrokenPaths(t *testing.T) {
	s := newSite(t)
	h0, h1 := s.hosts[0].Locator(), s.hosts[1].Locator()

	s.drop(func(from addr.Locator, d transport.Datagram) bool { return from == h1 && len(d.Data) > 1280 })
	if r := s.expect(false, "mtu"); !strings.Contains(r.Findings[0].Problem, "after host h1") || !r.Directions[0].Probes[1].Arrived {
		t.Errorf("with a small MTU on the way back: %v", r)
	}

	s.drop(func(from addr.Locator, d transport.Datagram) bool {
		return from == h0 && d.To == h1 || from == h1 && d.To == h0
	})
	if got := route(s.expect(true, "detour").Directions[0].Probes[1]); got != "h0 sent, routed, h1 arrived" {
		t.Errorf("with the direct path cut, the probe went %s", got)
	}

	s.drop(func(from addr.Locator, d transport.Datagram) bool {
		return from == h0 && !slices.Contains(s.keys.Replicas, d.To)
	})
	if r := s.expect(false, "probe_lost"); !strings.HasSuffix(route(r.Directions[0].Probes[0]), "unconfirmed") {
		t.Errorf("with the routers cut off too: %v", r)
	}

	s.drop(func(from addr.Locator, _ transport.Datagram) bool { return from == s.routers[0] })
	s.expect(true, "router_silent")
}

func TestTheRemediesForADeadHostWork(t *testing.T) {
	s := newSite(t)
	dead := s.hosts[1].Locator() // and not closed, which it would tell the store
	s.drop(func(from addr.Locator, d transport.Datagram) bool { return from == dead || d.To == dead })
	if r := s.expect(false, "host_silent"); !strings.Contains(r.Findings[0].Remedy, "perch host off h1") {
		t.Error(r.Findings[0])
	}
	must(s.SwitchOff(s.ctx, client.SwitchOffRequest{Host: "h1"}))
	s.expect(false, "task_lost")
	must(s.RestartTask(s.ctx, client.RestartRequest{ID: s.b}))
	s.expect(true, "")
	must(s.DeleteTasks(s.ctx, client.DeleteRequest{IDs: []addr.ID{s.b}}))
	s.expect(false, "task_deleted")
	s.b = 99
	s.expect(false, "no_task")
}

func TestWithoutAMajorityAndWithoutAnyReplica(t *testing.T) {
	s := newSite(t)
	must(s.Move(s.ctx, client.MoveRequest{ID: s.b, To: "h2"}))
	s.eventually(func() bool {
		return s.replicas[2].Stats().Revision == s.replicas[0].Stats().Revision && s.replicas[2].Stats().Revision == s.replicas[1].Stats().Revision
	})
	check(s.replicas[0].Close())
	check(s.replicas[1].Close())
	s.expect(true, "no_leader")

	h := must(s.TaskHistory(s.ctx, s.b))
	var story []string
	for _, c := range h.Changes {
		story = append(story, fmt.Sprint(c.Type, " ", c.Host))
	}
	if want := []string{"task_created h1", "move_begun h2", "task_moved h2"}; !slices.Equal(story, want) || h.FromLeader {
		t.Errorf("the history is %+v", h)
	}

	check(s.replicas[2].Close())
	if r := s.trace(s.a, s.b, s.routers[0]); !r.Reachable || !has(r, "no_leader") {
		t.Errorf("from a router: %v", r)
	}
}

func TestAReplicaThatIsCutOffIsNotTheLastWord(t *testing.T) {
	s := newSite(t)
	cutOff := s.keys.Replicas[0]
	s.drop(func(from addr.Locator, d transport.Datagram) bool {
		return from == cutOff && d.To == s.hosts[1].Locator()
	})
	if r := s.trace(s.a, s.b, cutOff); r.Reachable {
		t.Fatal("the replica reaches the host")
	}
	for range 4 {
		if r := s.trace(s.a, s.b, 0); !r.Reachable {
			t.Fatal(r.Findings)
		}
	}
}

func TestTracingAMovingTaskBreaksNoStreamAndRaisesNoAlarm(t *testing.T) {
	s := newSite(t)
	conn := must(s.hosts[0].Dial(s.ctx, s.b))
	load, stop := context.WithCancel(s.ctx)
	var loading sync.WaitGroup
	defer loading.Wait()
	defer stop()
	loading.Go(func() {
		for i := 0; load.Err() == nil; i++ {
			sent := fmt.Sprint(i)
			check(conn.Send(s.ctx, []byte(sent)))
			if got := must(conn.Receive(s.ctx)); string(got) != sent {
				t.Errorf("sent %s, got %q", sent, got)
			}
		}
	})
	loading.Go(func() {
		defer stop()
		for range 40 {
			if _, err := s.Move(s.ctx, client.MoveRequest{ID: s.b}); err != nil && client.OutcomeOf(err) != client.Aborted {
				t.Error(err)
			}
		}
	})
	for load.Err() == nil {
		for _, r := range []*perchv1.TraceResponse{s.trace(s.a, s.b, 0), s.trace(s.b, s.a, s.routers[0])} {
			if !r.Reachable || has(r, "router_differs") || has(r, "replica_differs") || has(r, "cache_differs") {
				t.Fatal(r)
			}
		}
	}
}
