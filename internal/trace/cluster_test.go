package trace_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/host"
	"perch.example/perch/internal/router"
	"perch.example/perch/internal/store"
	"perch.example/perch/internal/testnet"
	"perch.example/perch/internal/trace"
	"perch.example/perch/transport"
)

// A site is three replicas, two routers and the hosts h0 to h2 in this process, with the tasks a on h0 and
// b on h1.
type site struct {
	*testing.T
	*client.Client
	ctx      context.Context
	keys     *cluster.Cluster
	replicas []*store.Store
	routers  []addr.Locator
	hosts    []*host.Agent
	a, b     addr.ID

	lose atomic.Pointer[func(from addr.Locator, d transport.Datagram) bool]
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func newSite(t *testing.T) *site {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	at := testnet.Locators(8)
	s := &site{T: t, ctx: ctx, keys: must(cluster.Generate(at[:3])), routers: at[3:5]}
	s.drop(func(addr.Locator, transport.Datagram) bool { return false })
	for _, l := range at[:3] {
		cfg := store.Config{Cluster: s.keys, Listen: l, Network: network{s}, DataDir: t.TempDir(), RuntimeDir: t.TempDir()}
		check(store.Init(cfg))
		replica := must(store.Start(ctx, cfg))
		t.Cleanup(func() { _ = replica.Close() })
		s.replicas = append(s.replicas, replica)
	}
	for _, l := range s.routers {
		r := must(router.Start(ctx, router.Config{Cluster: s.keys, Listen: l, Network: network{s}}))
		t.Cleanup(func() { _ = r.Close() })
		check(r.WaitReady(ctx))
		s.eventually(func() bool { return r.Stats().Applied > addr.Revision(slices.Index(s.routers, l)) })
	}
	for i, l := range at[5:] {
		h := must(host.Start(ctx, host.Config{Cluster: s.keys, Listen: l, Network: network{s}, Name: fmt.Sprint("h", i), Rack: "r"}))
		t.Cleanup(func() { _ = h.Close() })
		s.hosts = append(s.hosts, h)
	}
	s.Client = must(client.New(client.Config{Cluster: s.keys, Patience: client.Forever}))
	t.Cleanup(s.Close)
	s.a, s.b = s.create("h0"), s.create("h1")
	s.expect(true, "")
	return s
}

func (s *site) create(on string) addr.ID {
	return must(s.CreateTasks(s.ctx, client.CreateRequest{Groups: []client.TaskGroup{{Kind: host.EchoKind, Host: on}}})).First
}

func (s *site) drop(lose func(from addr.Locator, d transport.Datagram) bool) { s.lose.Store(&lose) }

func (s *site) eventually(ok func() bool) {
	s.Helper()
	for ; !ok(); time.Sleep(20 * time.Millisecond) {
		if s.ctx.Err() != nil {
			s.Fatal("gave up waiting")
		}
	}
}

func (s *site) trace(from, to addr.ID, via addr.Locator) *perchv1.TraceResponse {
	report, _, err := trace.Run(s.ctx, trace.Request{Cluster: s.keys, Role: cluster.Reader, From: from, To: to, Via: via, Patience: time.Minute})
	return must(report, err)
}

func firstKind(r *perchv1.TraceResponse) string {
	if len(r.Findings) == 0 {
		return ""
	}
	return r.Findings[0].Kind
}

// expect waits for a lasting state to show as the first finding of a trace from a to b.
func (s *site) expect(reachable bool, kind string) (r *perchv1.TraceResponse) {
	s.Helper()
	s.eventually(func() bool {
		r = s.trace(s.a, s.b, 0)
		s.Logf("reachable %v: %v", r.Reachable, r.Findings)
		return r.Reachable == reachable && firstKind(r) == kind
	})
	return r
}

// A network loses the datagrams that its site says to.
type network struct{ *site }

func (network) Listen(l addr.Locator) (net.Listener, error) { return transport.OS.Listen(l) }

func (network) Dial(ctx context.Context, l addr.Locator) (net.Conn, error) {
	return transport.OS.Dial(ctx, l)
}

func (n network) ListenPacket(l addr.Locator) (transport.PacketConn, error) {
	conn, err := transport.OS.ListenPacket(l)
	return lossyConn{conn, n.site, l}, err
}

type lossyConn struct {
	transport.PacketConn
	site *site
	self addr.Locator
}

func (c lossyConn) Send(batch []transport.Datagram) int {
	lose := *c.site.lose.Load()
	return c.PacketConn.Send(slices.DeleteFunc(slices.Clone(batch), func(d transport.Datagram) bool { return lose(c.self, d) }))
}
