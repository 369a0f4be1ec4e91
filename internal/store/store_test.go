package store_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/host"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/store"
	"perch.example/perch/internal/store/replica"
	"perch.example/perch/internal/store/state"
)

func collect[T any](seq iter.Seq2[T, error]) (all []T) {
	for v, err := range seq {
		all = append(all, must(v, err))
	}
	return all
}

func TestATaskFromCreationToDeletion(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 3)
	created := must(c.CreateTasks(c.ctx, echoes(1, "h0")))
	id, start := created.First, must(c.GetTask(c.ctx, created.First)).Version-1

	moved := must(c.Move(c.ctx, client.MoveRequest{ID: id, To: "h1"}))
	if got := must(c.GetTask(c.ctx, id)); got != moved.Task || got.Host != "h1" || got.Kind != host.EchoKind || moved.From != "h0" {
		t.Fatalf("moved as %+v, and read as %+v", moved, got)
	}
	if _, err := c.Move(c.ctx, client.MoveRequest{ID: id, ExpectedVersion: start + 1}); client.ReasonOf(err) != client.VersionMismatch {
		t.Fatalf("a move at an old version: %v", err)
	}
	if lost := must(c.SwitchOff(c.ctx, client.SwitchOffRequest{Host: "h1"})); lost != 1 {
		t.Fatalf("%d tasks were lost", lost)
	}
	<-c.hosts[1].Done() // it was not really off, so it is fenced
	if got := must(c.RestartTask(c.ctx, client.RestartRequest{ID: id, Host: "h2"})); got.Epoch != 2 || got.Host != "h2" {
		t.Fatalf("restarted as %+v", got)
	}
	c.create(1, "h0")
	must(c.DeleteTasks(c.ctx, client.DeleteRequest{IDs: []addr.ID{id}}))
	if got := must(c.GetTask(c.ctx, id)); got.Locator != 0 || got.Epoch != 3 {
		t.Fatalf("deleted as %+v", got)
	}

	var types []client.EventType
	for e, err := range c.Watch(c.ctx, client.WatchRequest{After: &start, IDs: []addr.ID{id}}) {
		if types = append(types, must(e, err).Type); len(types) == 6 {
			break
		}
	}
	want := []client.EventType{client.EventTaskCreated, client.EventMoveBegun, client.EventTaskMoved, client.EventTaskLost, client.EventTaskRestarted, client.EventTaskDeleted}
	if !slices.Equal(types, want) {
		t.Fatalf("watched %v", types)
	}
}

func TestListingAndLimits(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4)
	for _, name := range []string{"h0", "h1", "h2", "h3"} {
		c.create((store.MaxPage+2000)/4, name)
	}
	tasks := collect(c.ListTasks(c.ctx, client.TaskFilter{}))
	if len(tasks) != store.MaxPage+2000 {
		t.Errorf("listed %d tasks", len(tasks))
	}
	half := len(tasks) / 2
	inRack := slices.DeleteFunc(tasks, func(t client.Task) bool { return t.Host != "h2" && t.Host != "h3" })
	mappings := collect(c.ListMappings(c.ctx, client.TaskFilter{Rack: "r1"}))
	if len(inRack) != half || !slices.EqualFunc(mappings, inRack, func(m addr.Mapping, t client.Task) bool { return m == t.Mapping }) {
		t.Errorf("listed %d mappings of a rack with %d tasks", len(mappings), len(inRack))
	}
	check(t, c.Cordon(c.ctx, client.CordonRequest{Hosts: []string{"h3"}}))
	if hosts := collect(c.ListHosts(c.ctx, client.HostFilter{Rack: "r1", State: client.HostActive})); len(hosts) != 1 || hosts[0].Name != "h2" {
		t.Errorf("listed %+v", hosts)
	}
	if _, err := c.GetTask(c.ctx, 1<<40); client.ReasonOf(err) != client.NotFound {
		t.Errorf("an address that was never issued: %v", err)
	}
	longID := echoes(1, "")
	longID.RequestID = strings.Repeat("x", store.MaxRequestID+1)
	for _, r := range []client.CreateRequest{echoes(state.MaxBulk+1, ""), echoes(1, "a\nb"), longID} {
		if _, err := c.CreateTasks(c.ctx, r); client.ReasonOf(err) != client.Invalid {
			t.Errorf("%+v: %v", r, err)
		}
	}
}

func TestAWatchThatIsTooFarBehindIsEnded(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0)
	// A host that is only registered keeps this cheap.
	must(c.RegisterHost(c.ctx, client.RegisterHostRequest{Name: "h", Locator: c.configs[0].Listen + 1, Kinds: []string{host.EchoKind}}))
	// It never answers, so it is soon given no more tasks. Each of these changes three times instead.
	ids := make([]addr.ID, feed.DefaultLogSize/3+1)
	first := c.create(len(ids), "")
	for i := range ids {
		ids[i] = first + addr.ID(i)
	}
	must(c.SwitchOff(c.ctx, client.SwitchOffRequest{Host: "h"}))
	must(c.DeleteTasks(c.ctx, client.DeleteRequest{IDs: ids}))
	for _, err := range c.Watch(c.ctx, client.WatchRequest{After: new(addr.Revision(1))}) {
		if client.ReasonOf(err) != client.OutOfRange {
			t.Fatalf("got %v", err)
		}
	}
}

func TestField04RetryAfterAChangeOfLeader(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 2)
	request := client.MoveRequest{RequestID: "first", ID: c.create(1, "h0"), To: "h1"}
	first := must(c.Move(c.ctx, request))
	back := must(c.Move(c.ctx, client.MoveRequest{ID: request.ID, To: "h0"}))
	check(t, c.stores[c.leader()].Close())
	if again := must(c.Move(c.ctx, request)); again != first {
		t.Fatalf("the retry gave %+v, want %+v", again, first)
	}
	if got := must(c.GetTask(c.ctx, request.ID)); got != back.Task {
		t.Fatalf("the task is %+v, want %+v", got, back.Task)
	}
}

func TestAMoveIsAnsweredOnlyOnceAMajoritySavedIt(t *testing.T) {
	t.Parallel()
	var saved sync.Map // of [2]uint64{replica, move}
	c := newCluster(t, 3, 2, func(cfg *store.Config) {
		self := uint64(cfg.Listen)
		cfg.Saved = func(move addr.Revision) { saved.Store([2]uint64{self, uint64(move)}, true) }
	})
	id := c.create(1, "h0")
	for range 20 {
		move, copies := must(c.Move(c.ctx, client.MoveRequest{ID: id})).MoveID, 0
		for _, l := range c.cluster.Replicas {
			if _, ok := saved.Load([2]uint64{uint64(l), uint64(move)}); ok {
				copies++
			}
		}
		if copies < 2 {
			t.Fatalf("move %d was answered with %d copies", move, copies)
		}
	}
}

// A move that is called refused without a majority must not happen once there is one again.
func TestTrapRefuseOnlyBeforeProposing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 2)
	id, impatient, leader := c.create(1, "h0"), c.newClient(500*time.Millisecond), c.leader()
	must(c.GetTask(c.ctx, id))
	others := []int{(leader + 1) % 3, (leader + 2) % 3}
	for _, i := range others {
		check(t, c.stores[i].Close())
	}
	_, err := impatient.Move(c.ctx, client.MoveRequest{ID: id, To: "h1"})
	if client.OutcomeOf(err) != client.Refused || client.ReasonOf(err) != client.NoMajority {
		t.Fatalf("without a majority: %v", err)
	}
	c.start(others[0])
	c.create(1, "h0")
	if got := must(c.GetTask(c.ctx, id)); got.Host != "h0" || got.Move != nil {
		t.Fatalf("the refused move happened: %+v", got)
	}
}

func TestADrainOutlivesItsLeader(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 4)
	// Left to itself, the store would pass over a host that was slow to answer.
	for i := range c.hosts {
		c.create(50, fmt.Sprint("h", i))
	}
	leader := c.leader()
	committed, safe := make(map[addr.ID]int), 0
	drained := must(c.Drain(c.ctx, client.DrainRequest{Rack: "r0", Over: 500 * time.Millisecond}, func(e client.DrainEvent) {
		switch e := e.(type) {
		case client.MoveEnded:
			if e.Outcome == client.Committed {
				committed[e.ID]++
			}
			if len(committed) == 10 {
				check(t, c.stores[leader].Close())
			}
		case client.HostSafe:
			safe++
		}
	}))
	if left := collect(c.ListTasks(c.ctx, client.TaskFilter{Rack: "r0"})); drained.Moved != 100 || len(committed) != 100 || safe != 2 || len(left) != 0 {
		t.Fatalf("%+v, %d tasks reported, %d hosts safe, %d tasks left", drained, len(committed), safe, len(left))
	}
	for id, n := range committed {
		if n != 1 {
			t.Errorf("%v was reported %d times", id, n)
		}
	}
}

func TestAReplicaWithAnEmptyDiskCatchesUp(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 2)
	if err := store.Init(c.configs[0]); err == nil {
		t.Fatal("Init accepted the directory of a running replica")
	}
	c.create(100, "")
	check(t, c.stores[0].Close())
	if err := store.Init(c.configs[0]); !errors.Is(err, replica.ErrExists) {
		t.Fatalf("Init over data: %v", err)
	}
	check(t, os.RemoveAll(c.configs[0].DataDir))
	c.create(100, "")
	c.start(0)
	c.eventually(func() bool {
		a, b := must(c.Status(c.ctx, c.configs[0].Listen)), must(c.Status(c.ctx, c.configs[1].Listen))
		return a.Tasks == 200 && a.Replica.Digest == b.Replica.Digest
	})
}

func TestField16ADivergedReplicaStopsAndIsNamed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	leader := c.leader()
	bad := (leader + 1) % 3
	c.stores[bad].Corrupt()
	c.create(1, "")
	c.eventually(func() bool { return errors.Is(c.stores[bad].Err(), replica.ErrDiverged) })
	c.create(1, "")
	if got := must(c.Status(c.ctx, c.configs[leader].Listen)).Diverged; !slices.Equal(got, []addr.Locator{c.configs[bad].Listen}) {
		t.Fatalf("the leader names %v", got)
	}
}

func TestAnUnknownExcludedRackIsNamed(t *testing.T) {
	c := newCluster(t, 3, 5)
	id := c.create(1, "h0")
	mistyped := []string{"r0", "rl"}
	_, moveErr := c.Move(c.ctx, client.MoveRequest{ID: id, ExcludeRacks: mistyped})
	_, drainErr := c.Drain(c.ctx, client.DrainRequest{Rack: "r0", ExcludeRacks: mistyped}, nil)
	for _, err := range []error{moveErr, drainErr} {
		if client.OutcomeOf(err) != client.Refused || client.ReasonOf(err) != client.NotFound || !strings.Contains(err.Error(), `"rl"`) {
			t.Fatal(err)
		}
	}
	if h := collect(c.ListHosts(c.ctx, client.HostFilter{Name: "h0"}))[0]; h.State != client.HostActive || h.Tasks != 1 {
		t.Fatalf("the refusals left %+v", h)
	}

	request := client.MoveRequest{RequestID: "once", ID: id, ExcludeRacks: []string{"r0", "r2"}}
	first := must(c.Move(c.ctx, request))
	check(t, c.RetireHosts(c.ctx, client.CordonRequest{Rack: "r2"}))
	if again := must(c.Move(c.ctx, request)); again.MoveID != first.MoveID {
		t.Errorf("once its rack was retired, the request gave %+v, not %+v", again, first)
	}
	must(c.Move(c.ctx, client.MoveRequest{ID: id, ExcludeRacks: []string{"r2"}, AllowEmptyRacks: true}))
}

func TestStatusNeverRepeatsAStoppedRoutersLastWord(t *testing.T) {
	c := newCluster(t, 1, 0)
	reachable := func() bool {
		routers := must(c.Status(c.ctx, c.configs[0].Listen)).Routers
		return len(routers) == 1 && routers[0].Reachable
	}
	c.eventually(reachable)
	check(t, c.router.Close())
	if reachable() {
		t.Fatal("the router has stopped, and is called reachable")
	}
}

func TestStatusIsAnsweredInTimeThoughARouterHasJustStopped(t *testing.T) {
	c := newCluster(t, 1, 0)
	c.eventually(func() bool {
		routers := must(c.Status(c.ctx, c.configs[0].Listen)).Routers
		return len(routers) == 1 && routers[0].Reachable
	})
	check(t, c.router.Close())
	ctx, cancel := context.WithTimeout(c.ctx, 900*time.Millisecond) // less than it takes to count as unreachable
	defer cancel()
	if s, err := c.Status(ctx, c.configs[0].Listen); err != nil || s.Routers[0].Reachable {
		t.Fatalf("%+v, %v", s.Routers, err)
	}
}
