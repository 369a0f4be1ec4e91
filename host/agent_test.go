package host_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/host"
	"perch.example/perch/internal/testkit/testnet"
)

func newCluster(t testing.TB) *testCluster {
	c := startCluster()
	t.Cleanup(c.stop)
	return c
}

func wantErr(t *testing.T, what string, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Errorf("%s: %v, want %v", what, got, want)
	}
}

func second[T any](_ T, err error) error { return err }

func briefly(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	t.Cleanup(cancel)
	return ctx
}

func TestStartRefusesBadConfig(t *testing.T) {
	at := testnet.Locators(2)
	c := must(cluster.Generate(at[:1]))
	for want, cfg := range map[string]host.Config{
		"no cluster":    {Listen: at[1]},
		"no address":    {Cluster: c},
		"-1 entries":    {Cluster: c, Listen: at[1], CacheEntries: -1},
		"built in":      {Cluster: c, Listen: at[1], Kinds: map[string]host.Kind{host.EchoKind: counterKind}},
		"1 to 64 bytes": {Cluster: c, Listen: at[1], Kinds: map[string]host.Kind{"": counterKind}},
		"needs both":    {Cluster: c, Listen: at[1], Kinds: map[string]host.Kind{"half": {New: counterKind.New}}},
	} {
		if _, err := host.Start(briefly(t), cfg); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("error %v, want one that says %q", err, want)
		}
	}
	for range 2 { // the second time shows that the socket was given back
		wantErr(t, "with no store", second(host.Start(briefly(t), host.Config{Cluster: c, Listen: at[1]})), context.DeadlineExceeded)
	}
}

func TestSecondAgentOnAnAddressLeavesTheFirstAlone(t *testing.T) {
	c := newCluster(t)
	a := c.startHost(host.Config{})
	echo := c.create(host.EchoKind, a)
	if _, err := host.Start(c.ctx, host.Config{Cluster: c.Cluster, Listen: a.Locator()}); err == nil {
		t.Fatal("two agents share an address")
	}
	must(a.Dial(c.ctx, echo))
}

func TestStreamSurvivesMovesUnderLoad(t *testing.T) {
	c := newCluster(t)
	hosts := []*host.Agent{c.startHost(host.Config{}), c.startHost(host.Config{}), c.startHost(host.Config{})}
	echo := c.create(host.EchoKind, hosts[0])
	conn := must(hosts[0].Dial(c.ctx, echo))
	message := func(i int) []byte {
		return bytes.Repeat([]byte{byte(i)}, []int{0, 200, 1300, 70_000, 9, host.MaxMessage, 5000}[i%7])
	}

	var wg sync.WaitGroup
	moved, sent := make(chan struct{}), 0
	wg.Go(func() {
		defer close(moved)
		for i := 1; i <= 6; i++ {
			check(c.move(echo, hosts[i%3]))
		}
	})
	wg.Go(func() {
		for {
			select {
			case <-moved:
				check(conn.CloseSend())
				return
			default:
				check(conn.Send(c.ctx, message(sent)))
				sent++
			}
		}
	})
	received := 0
	for ; ; received++ {
		msg, err := conn.Receive(c.ctx)
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil || !bytes.Equal(msg, message(received)) {
			t.Fatalf("message %d has %d bytes and error %v", received, len(msg), err)
		}
	}
	if wg.Wait(); received != sent || sent == 0 {
		t.Errorf("%d of %d messages came back", received, sent)
	}
}

func TestSlowReceiverBlocksSend(t *testing.T) {
	c := newCluster(t)
	a := c.startHost(host.Config{})
	l := must(c.startHost(host.Config{}).Listen(c.ctx))
	out := must(a.Dial(c.ctx, l.ID()))
	in := must(l.Accept(c.ctx))
	if in.Peer() != out.Local() || out.Peer() != in.Local() {
		t.Errorf("the ends disagree on their addresses")
	}
	sent := 0
	for ; out.Send(briefly(t), make([]byte, 100_000)) == nil; sent++ {
		if sent > 100 {
			t.Fatal("10 MB were taken while nothing was read")
		}
	}
	wantErr(t, "oversize", in.Send(c.ctx, make([]byte, host.MaxMessage+1)), host.ErrTooLarge)
	check(out.CloseSend())
	for range sent {
		must(in.Receive(c.ctx))
	}
	wantErr(t, "after the last message", second(in.Receive(c.ctx)), io.EOF)
	wantErr(t, "Send after CloseSend", out.Send(c.ctx, nil), host.ErrStreamClosed)
}

func TestDialFailures(t *testing.T) {
	c := newCluster(t)
	a, b := c.startHost(host.Config{}), c.startHost(host.Config{})
	conn := must(a.Dial(c.ctx, c.create(host.EchoKind, b)))
	wantErr(t, "an unused address", second(a.Dial(briefly(t), 999)), context.DeadlineExceeded)
	wantErr(t, "an address that only dials", second(b.Dial(c.ctx, conn.Local())), host.ErrReset)
}

func TestListenerStaysOnItsHost(t *testing.T) {
	c := newCluster(t)
	a, b := c.startHost(host.Config{}), c.startHost(host.Config{})
	l := must(a.Listen(c.ctx))
	if err := c.move(l.ID(), b); client.OutcomeOf(err) != client.Aborted {
		t.Errorf("move: %v", err)
	}
	conn := must(b.Dial(c.ctx, l.ID()))
	check(l.Close())
	check(l.Close())
	wantErr(t, "the peer of a closed listener", second(conn.Receive(c.ctx)), host.ErrReset)
	wantErr(t, "Accept", second(l.Accept(c.ctx)), host.ErrStopped)
}

func TestCloseOfATransientHostLeavesNothing(t *testing.T) {
	c := newCluster(t)
	a := c.startHost(host.Config{Transient: true})
	conn := must(a.Dial(c.ctx, c.create(host.EchoKind, c.startHost(host.Config{}))))
	blocked := make(chan error)
	go func() { blocked <- second(conn.Receive(c.ctx)) }()
	check(a.Close())
	if err := <-blocked; err == nil || errors.Is(err, io.EOF) {
		t.Errorf("Receive: %v", err)
	}
	if task := must(c.scheduler.GetTask(c.ctx, conn.Local())); task.Locator != 0 {
		t.Errorf("the dialing task is %v", task.State)
	}
	for h, err := range c.scheduler.ListHosts(c.ctx, client.HostFilter{Name: a.Name()}) {
		if check(err); h.State != client.HostOff {
			t.Errorf("the host is %v", h.State)
		}
	}
	wantErr(t, "Do", a.Do(func() {}), host.ErrClosed)
	wantErr(t, "Dial", second(a.Dial(c.ctx, 1)), host.ErrClosed)
	wantErr(t, "Resolve", a.Resolve(c.ctx, []addr.ID{1}), host.ErrClosed)
	if s := a.Stats(); a.Err() != nil || s.Streams.Opened != 1 || s.Tasks != 0 {
		t.Errorf("error %v and stats %+v", a.Err(), s)
	}
}

func TestSwitchedOffHostStops(t *testing.T) {
	c := newCluster(t)
	a := c.startHost(host.Config{})
	l := must(a.Listen(c.ctx))
	must(c.scheduler.SwitchOff(c.ctx, client.SwitchOffRequest{Host: a.Name()}))
	select {
	case <-a.Done():
	case <-c.ctx.Done():
		t.Fatal("the agent runs on")
	}
	wantErr(t, "Err", a.Err(), host.ErrReplaced)
	wantErr(t, "Accept", second(l.Accept(c.ctx)), host.ErrFenced)
}

// slow is a task whose checkpoint waits to be let go.
type slow struct {
	host.Base
	saving, release chan struct{}
	stopped         chan error
}

func (*slow) Message(*host.Stream, []byte) {}
func (s *slow) Stop(reason error)          { s.stopped <- reason }

func (s *slow) Checkpoint() ([]byte, error) {
	close(s.saving)
	<-s.release
	return nil, nil
}

func TestBlockedCheckpointHoldsUpNothingElse(t *testing.T) {
	c := newCluster(t)
	task := &slow{saving: make(chan struct{}), release: make(chan struct{}), stopped: make(chan error, 1)}
	build := func(*host.Env, []byte) (host.Task, error) { return task, nil }
	cfg := host.Config{Kinds: map[string]host.Kind{"slow": {New: build, Restore: build}}}
	a, b := c.startHost(cfg), c.startHost(cfg)
	id, neighbour := c.create("slow", a), c.create(host.EchoKind, a)
	go func() { _ = c.move(id, b) }() // it ends with the cluster
	<-task.saving
	must(b.Dial(c.ctx, neighbour))
	check(a.Close())
	if len(task.stopped) > 0 {
		t.Fatal("Stop overlapped Checkpoint")
	}
	close(task.release)
	wantErr(t, "Stop", <-task.stopped, host.ErrClosed)
}

type observer chan addr.Mapping

func (o observer) Installed(m addr.Mapping) { o <- m }

func TestResolveFillsTheCache(t *testing.T) {
	c := newCluster(t)
	seen := make(observer, 10)
	a, b := c.startHost(host.Config{Observer: seen}), c.startHost(host.Config{})
	id := c.create(host.EchoKind, b)
	for len(seen) == 0 || (<-seen).Locator == 0 { // the router may not have heard of the task yet
		check(a.Resolve(c.ctx, []addr.ID{id}))
	}
	if m, ok := a.Lookup(id); !ok || m.Locator != b.Locator() || a.Stats().CacheEntries != 1 {
		t.Errorf("the cache has %+v", m)
	}
}

// sink answers only an empty message.
type sink struct{ host.Base }

func (sink) Message(s *host.Stream, msg []byte) {
	if len(msg) == 0 {
		_ = s.Send(nil)
	}
}

// BenchmarkBulk sends one way on one stream, between two agents' sockets.
func BenchmarkBulk(b *testing.B) {
	c := newCluster(b)
	build := func(*host.Env, []byte) (host.Task, error) { return sink{}, nil }
	to := c.startHost(host.Config{Kinds: map[string]host.Kind{"sink": {New: build, Restore: build}}})
	from := c.startHost(host.Config{})
	for _, size := range []int{200, 64 << 10, host.MaxMessage} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			conn, msg := must(from.Dial(c.ctx, c.create("sink", to))), make([]byte, size)
			before := from.Stats().Streams
			b.SetBytes(int64(size))
			b.ReportAllocs()
			b.ResetTimer()
			for range b.N {
				check(conn.Send(c.ctx, msg))
			}
			check(conn.Send(c.ctx, nil))
			must(conn.Receive(c.ctx))
			after := from.Stats().Streams
			b.ReportMetric(float64(after.Retransmitted-before.Retransmitted), "retransmitted")
			b.ReportMetric(float64(after.Timeouts-before.Timeouts), "timeouts")
		})
	}
}

// BenchmarkRoundTrip waits for the echo of each message.
func BenchmarkRoundTrip(b *testing.B) {
	c := newCluster(b)
	conn := must(c.startHost(host.Config{}).Dial(c.ctx, c.create(host.EchoKind, c.startHost(host.Config{}))))
	msg := make([]byte, 200)
	b.ReportAllocs()
	for b.Loop() {
		check(conn.Send(c.ctx, msg))
		must(conn.Receive(c.ctx))
	}
}
