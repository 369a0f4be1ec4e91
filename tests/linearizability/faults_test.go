// Package linearizability checks histories of API calls, made on real processes
// under faults, against a sequential model of a task.
//
//	go test ./tests/linearizability -v -args -seed 7 -rounds 10
//
// The seed fixes the faults and each caller's choices, but not their timing.
package linearizability

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/cli/local"
	"perch.example/perch/tests/internal/binary"
)

var (
	seed   = flag.Uint64("seed", 1, "the seed of the faults and the calls")
	rounds = flag.Int("rounds", 1, "how many times to play every fault")
)

// hung is how long anything may take before the test gives up on it.
const hung = 2 * time.Minute

func TestMain(m *testing.M) { os.Exit(binary.Main(m)) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type action int

const (
	pause  action = iota
	kill          // the process alone
	reboot        // and its runtime directory
	wipe          // and its disk
)

// A fault strikes some nodes, and ends a second later.
type fault struct {
	name    string
	action  action
	victims func(c *local.Cluster, replicas []*local.Node) []*local.Node // the leader is first
}

func replicas(from, to int) func(*local.Cluster, []*local.Node) []*local.Node {
	return func(_ *local.Cluster, replicas []*local.Node) []*local.Node { return replicas[from:to] }
}

var faults = []fault{
	{"kill the leader", kill, replicas(0, 1)},
	// Thrice, because a leader that wakes has only a moment in which to give a stale answer.
	{"pause the leader", pause, replicas(0, 1)},
	{"pause the leader", pause, replicas(0, 1)},
	{"pause the leader", pause, replicas(0, 1)},
	{"wipe the leader and a follower", wipe, replicas(0, 2)},
	{"kill a majority", kill, replicas(0, 3)},
	{"pause all followers but one", pause, replicas(1, 4)},
	{"reboot every replica", reboot, replicas(0, 5)},
	{"pause a host", pause, func(c *local.Cluster, _ []*local.Node) []*local.Node { return c.Hosts[:1] }},
	{"kill the routers", kill, func(c *local.Cluster, _ []*local.Node) []*local.Node { return c.Routers }},
}

func (f fault) play(t *testing.T, home local.Home, victims []*local.Node) {
	check := func(err error) {
		if err != nil {
			t.Fatalf("%s: %v", f.name, err)
		}
	}
	for _, n := range victims {
		if f.action == pause {
			check(n.Signal(syscall.SIGSTOP))
			defer func() { check(n.Signal(syscall.SIGCONT)) }()
			continue
		}
		n.Kill()
		defer func() { check(n.Start()) }()
	}
	for _, n := range victims {
		for _, dir := range map[action][]string{reboot: {"run"}, wipe: {"run", "data"}}[f.action] {
			check(os.RemoveAll(filepath.Join(string(home), "nodes", n.Name, dir)))
		}
	}
	time.Sleep(time.Second)
}

func await(t *testing.T, what string, check func() bool) {
	t.Helper()
	for deadline := time.Now().Add(hung); !check(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// settled waits until every replica votes and moves commit, and returns the
// replicas with the leader first.
func settled(t *testing.T, c *local.Cluster, tr *traffic, random *rand.Rand) []*local.Node {
	t.Helper()
	target := tr.count("begin committed") + 20
	order := slices.Clone(c.Replicas)
	random.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	await(t, "the store is whole and moves commit", func() bool {
		led := false
		for i, n := range order {
			status, _ := tr.patient.Status(t.Context(), n.Locator)
			if status.Replica.Role == client.Leader {
				order[0], order[i], led = n, order[0], true
			} else if status.Replica.Role != client.Follower {
				return false
			}
		}
		return led && tr.count("begin committed") >= target
	})
	return order
}

// watch follows every change, and returns a function that stops at a revision.
func watch(t *testing.T, c *client.Client) (until func(addr.Revision) map[addr.Revision]client.Event) {
	var mu sync.Mutex
	events := make(map[addr.Revision]client.Event)
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	t.Cleanup(func() { <-done })
	go func() {
		defer close(done)
		for e, err := range c.Watch(ctx, client.WatchRequest{After: new(addr.Revision(0))}) {
			mu.Lock()
			if ctx.Err() == nil && (err != nil || int(e.Revision) != len(events)+1) {
				t.Errorf("after %d changes, the watch gave %+v, %v", len(events), e, err)
				cancel()
			}
			events[e.Revision] = e
			mu.Unlock()
		}
	}()
	return func(last addr.Revision) map[addr.Revision]client.Event {
		await(t, "the watch has caught up", func() bool {
			mu.Lock()
			defer mu.Unlock()
			return len(events) >= int(last) || ctx.Err() != nil
		})
		cancel()
		<-done
		return events
	}
}

func TestHistoriesUnderFaults(t *testing.T) {
	dir := must(os.MkdirTemp("", "perch-linearizability"))
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("seed %d; the nodes' logs are in %s", *seed, dir)
		} else {
			_ = os.RemoveAll(dir)
		}
	})
	home := local.Home(dir)
	c := must(local.Start(t.Context(), local.Config{
		Shape: local.Shape{Replicas: 5, Routers: 2, Racks: 1, HostsPerRack: hosts}, Home: home, Binary: binary.Path,
		Exited: func(err error) { t.Error(err) },
	}))
	t.Cleanup(func() { c.Close() })
	tr := &traffic{history: newHistory(), keys: c.Keys, all: make(map[addr.ID]bool), patient: must(client.New(client.Config{Cluster: c.Keys, Patience: client.Forever}))}
	t.Cleanup(tr.patient.Close)
	watchUntil := watch(t, tr.patient)
	for slot := range contended {
		if err := tr.create(t.Context(), slot); err != nil {
			t.Fatal(err)
		}
	}

	playFaults(t, c, home, tr)

	// A last read of every task shows any write that was confirmed and then lost.
	var last addr.Revision
	for id := range tr.all {
		await(t, fmt.Sprint("the last move of ", id, " has ended"), func() bool {
			task, err := tr.get(t.Context(), tr.patient, id)
			last = max(last, task.Version)
			return err == nil && task.State != client.TaskMoving
		})
	}
	for _, op := range tr.operations {
		last = max(last, op.Input.(step).version)
	}
	t.Logf("%d calls on %d tasks: %v", tr.calls, len(tr.all), tr.tally)
	for _, kind := range []string{"begin unknown", "begin refused", "refused unproposed", "delete committed"} {
		if tr.count(kind) == 0 {
			t.Errorf("the history has no %q, so it proves too little", kind)
		}
	}
	if err := tr.checkVersions(watchUntil(last)); err != nil {
		t.Error(err)
	}
	for _, history := range model.Partition(tr.operations) {
		if verdict, info := porcupine.CheckOperationsVerbose(model, history, hung); verdict != porcupine.Ok {
			page := filepath.Join(dir, "history.html")
			_ = porcupine.VisualizePath(model, info, page)
			t.Fatalf("the history of %v is %s; see %s", history[0].Input.(step).task, verdict, page)
		}
	}
}

func playFaults(t *testing.T, c *local.Cluster, home local.Home, tr *traffic) {
	var callers sync.WaitGroup
	defer callers.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for i := range uint64(8) {
		callers.Go(func() { tr.call(ctx, rand.New(rand.NewPCG(*seed, 1+i))) })
	}
	for _, n := range c.Replicas {
		callers.Go(func() { tr.pester(ctx, n.Locator) })
	}
	random := rand.New(rand.NewPCG(*seed, 0))
	for range *rounds {
		for _, i := range random.Perm(len(faults)) {
			victims := faults[i].victims(c, settled(t, c, tr, random))
			t.Logf("%6.2fs %s", time.Since(tr.start).Seconds(), faults[i].name)
			faults[i].play(t, home, victims)
		}
	}
	settled(t, c, tr, random)
}
