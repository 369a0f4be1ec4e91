package replica

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/base/vfs"
	"perch.example/perch/internal/node/rpc"
	"perch.example/perch/internal/testkit/testnet"
	"perch.example/perch/transport"
)

// A rig is a store on real sockets and disks.
type rig struct {
	t       testing.TB
	cluster *cluster.Cluster
	dir     string
	nodes   []*rigNode
	ballast int
}

type rigNode struct {
	*Replica
	machine *ledger
	server  *rpc.Server
	network *muteNetwork
	state   atomic.Pointer[State]
}

// muteNetwork can lose all that its connections send, and keep them open after
// Close, as a machine that is switched off does.
type muteNetwork struct {
	transport.Network
	muted atomic.Bool
	t     testing.TB
}

type muteConn struct {
	net.Conn
	network *muteNetwork
}

func (c muteConn) Write(p []byte) (int, error) {
	if c.network.muted.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (c muteConn) Close() error {
	if c.network.muted.Load() {
		return c.SetDeadline(time.Now())
	}
	return c.Conn.Close()
}

func (n *muteNetwork) wrap(conn net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	n.t.Cleanup(func() { _ = conn.Close() })
	return muteConn{conn, n}, nil
}

func (n *muteNetwork) Dial(ctx context.Context, to addr.Locator) (net.Conn, error) {
	return n.wrap(n.Network.Dial(ctx, to))
}

type muteListener struct {
	net.Listener
	network *muteNetwork
}

func (l muteListener) Accept() (net.Conn, error) { return l.network.wrap(l.Listener.Accept()) }

func (n *muteNetwork) Listen(at addr.Locator) (net.Listener, error) {
	l, err := n.Network.Listen(at)
	return muteListener{l, n}, err
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newRig(t testing.TB, n, ballast int) *rig {
	members := testnet.Locators(n)
	var err error
	r := &rig{t: t, dir: t.TempDir(), nodes: make([]*rigNode, n), ballast: ballast}
	r.cluster, err = cluster.Generate(members)
	must(t, err)
	for i := range n {
		must(t, Init(InitConfig{Members: members, Data: r.path(i, "data")}))
		r.start(i)
	}
	return r
}

func (r *rig) path(i int, name string) vfs.Dir {
	return vfs.Dir(filepath.Join(r.dir, r.cluster.Replicas[i].String(), name))
}

func (r *rig) start(i int) {
	self := r.cluster.Replicas[i]
	n := &rigNode{machine: &ledger{ballast: r.ballast}, network: &muteNetwork{Network: transport.OS, t: r.t}}
	n.state.Store(&State{})
	var err error
	n.Replica, err = Start(Config{Cluster: r.cluster, Network: n.network, CoreConfig: CoreConfig{
		Self: self, Machine: n.machine, Data: vfs.Volatile(r.path(i, "data")), Runtime: r.path(i, "run"),
		OnChange: func(_ time.Time, s State) { n.state.Store(&s) }}})
	must(r.t, err)
	mux := http.NewServeMux()
	mux.Handle(n.Handler())
	n.server, err = rpc.Serve(rpc.ServerConfig{Cluster: r.cluster, Role: cluster.Replica, Network: n.network, Listen: self, Handler: mux})
	must(r.t, err)
	n.Run()
	r.nodes[i] = n
	r.t.Cleanup(n.stop)
}

func (n *rigNode) stop() {
	_ = n.Close()
	_ = n.server.Close()
}

// kill switches a replica off in silence, and removes some of its directories.
func (r *rig) kill(i int, lose ...string) {
	r.nodes[i].network.muted.Store(true)
	r.nodes[i].stop()
	for _, name := range lose {
		must(r.t, os.RemoveAll(string(r.path(i, name))))
	}
}

func (r *rig) await(what string, done func() bool) {
	r.t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			r.t.Fatalf("gave up waiting for %s", what)
		}
	}
}

func (r *rig) leader() (leader int) {
	r.await("a leader", func() bool {
		leader = slices.IndexFunc(r.nodes, func(n *rigNode) bool { return n.state.Load().Leading })
		return leader >= 0
	})
	return leader
}

func (n *rigNode) propose(value uint64) error {
	result := make(chan error, 1)
	if !n.Do(func(now time.Time, c *Core) {
		c.Propose(now, command(value), func(_ time.Time, _ any, err error) { result <- err })
	}) {
		return ErrClosed
	}
	return <-result
}

func (r *rig) commit(value uint64) {
	r.await("a commit", func() bool { return r.nodes[r.leader()].propose(value) == nil })
}

// awaitAll waits until every replica serves and holds the values.
func (r *rig) awaitAll(values ...uint64) {
	r.t.Helper()
	for _, n := range r.nodes {
		r.await("a replica to catch up", func() bool {
			result := make(chan bool)
			n.Do(func(_ time.Time, c *Core) {
				result <- c.State().Serving && !slices.ContainsFunc(values, func(v uint64) bool { return !slices.Contains(n.machine.values, v) })
			})
			return <-result
		})
	}
}

func TestRuntimeSurvivesEachKindOfReturn(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 3<<20)
	values := []uint64{1}
	r.commit(1)
	for _, lose := range [][]string{nil, {"run"}, {"data"}, {"run", "data"}} {
		r.awaitAll(values...)
		leader := r.leader()
		r.kill(leader, lose...)
		values = append(values, uint64(len(values)+1))
		r.commit(uint64(len(values)))
		r.start(leader)
	}
	r.awaitAll(values...)
	for i := range r.nodes {
		r.kill(i, "run")
	}
	for i := range r.nodes {
		r.start(i)
	}
	r.awaitAll(values...)
}

func TestRuntimeRefusesWithoutMajority(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 0)
	r.commit(1)
	r.awaitAll(1)
	leader := r.leader()
	r.kill((leader + 1) % 3)
	r.kill((leader + 2) % 3)
	if err := r.nodes[leader].propose(2); !errors.Is(err, ErrRefused) {
		t.Fatalf("got %v, want a refusal", err)
	}
	r.kill(leader)
	log, err := ReadLog(r.path(leader, "data"))
	must(t, err)
	if len(log.Entries) == 0 || slices.ContainsFunc(log.Entries, func(e Entry) bool { return e.Command[0] != 1 }) {
		t.Fatalf("the log holds %v, want only command 1", log.Entries)
	}
}

func TestRuntimeCloseEndsEveryCall(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 0)
	r.commit(1)
	n := r.nodes[0]
	if _, err := Start(Config{Cluster: r.cluster, CoreConfig: CoreConfig{Self: r.cluster.Replicas[0], Machine: &ledger{},
		Data: r.path(0, "data"), Runtime: r.path(0, "other")}}); err == nil {
		t.Fatal("a second replica opened the same data directory")
	}
	var callers sync.WaitGroup
	var commits atomic.Int64
	for range 16 {
		callers.Go(func() {
			for !errors.Is(n.propose(2), ErrClosed) {
				commits.Add(1)
			}
		})
	}
	r.await("some commits", func() bool { return commits.Load() > 100 })
	must(t, n.Close())
	callers.Wait()
	<-n.Done()
	must(t, n.Err())
}

// BenchmarkCommit has five replicas on one disk.
func BenchmarkCommit(b *testing.B) {
	for _, load := range []struct {
		name    string
		callers int
		ballast int
	}{{"1", 1, 0}, {"1000", 1000, 0}, {"1000-snapshots", 1000, 100 << 20}} {
		b.Run(load.name, func(b *testing.B) {
			r := newRig(b, 5, load.ballast)
			r.commit(1)
			r.awaitAll(1)
			n := r.nodes[r.leader()]
			took := make([]time.Duration, b.N)
			var next atomic.Int64
			var callers sync.WaitGroup
			b.ResetTimer()
			for range load.callers {
				callers.Go(func() {
					for i := next.Add(1); i <= int64(b.N); i = next.Add(1) {
						start := time.Now()
						if err := n.propose(2); err != nil {
							b.Error(err)
							return
						}
						took[i-1] = time.Since(start)
					}
				})
			}
			callers.Wait()
			b.StopTimer()
			reportTimes(b, took)
		})
	}
}

// BenchmarkEveryday gives five replicas 350 commands a second, and reports what each costs them all.
func BenchmarkEveryday(b *testing.B) {
	r := newRig(b, 5, 0)
	r.commit(1)
	r.awaitAll(1)
	n, pace := r.nodes[r.leader()], time.NewTicker(time.Second/350)
	defer pace.Stop()
	cpu := func() time.Duration {
		var usage syscall.Rusage
		must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	var took []time.Duration
	before := cpu()
	for b.Loop() {
		start := <-pace.C
		must(b, n.propose(2))
		took = append(took, time.Since(start))
	}
	b.ReportMetric(float64((cpu()-before).Microseconds())/float64(len(took)), "cpu-µs/op")
	reportTimes(b, took)
}

// BenchmarkFailover times the gap from the leader's silent death to the next commit.
func BenchmarkFailover(b *testing.B) {
	r := newRig(b, 5, 0)
	r.commit(1)
	var took []time.Duration
	for b.Loop() {
		r.awaitAll(1)
		leader, start := r.leader(), time.Now()
		r.kill(leader, "run")
		r.commit(2)
		took = append(took, time.Since(start))
		r.start(leader)
	}
	reportTimes(b, took)
}

func reportTimes(b *testing.B, took []time.Duration) {
	slices.Sort(took)
	b.ReportMetric(took[len(took)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(took[len(took)*99/100].Seconds()*1e3, "p99-ms")
	b.ReportMetric(took[len(took)-1].Seconds()*1e3, "max-ms")
}

func TestCloseDoesNotWaitForADiskThatHangs(t *testing.T) {
	n := newRig(t, 1, 0).nodes[0]
	hung := make(chan struct{})
	defer close(hung)
	n.Do(func(_ time.Time, c *Core) {
		c.background(func() error { <-hung; return nil }, func(error) {})
		c.fail(errDiskHung)
	})
	<-n.Done()
	closed := make(chan error, 1)
	go func() { closed <- n.Close() }()
	select {
	case err := <-closed:
		must(t, err)
	case <-time.After(time.Minute):
		t.Fatal("Close waits")
	}
}
