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
	"perch.example/perch/internal/node/trace"
	"perch.example/perch/internal/store"
	"perch.example/perch/internal/testkit/testcluster"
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
	s := &site{T: t, ctx: ctx}
	s.drop(func(addr.Locator, transport.Datagram) bool { return false })
	c := testcluster.Start(ctx, testcluster.Config{Replicas: 3, Routers: 2, Network: network{s}})
	t.Cleanup(c.Close)
	s.Client, s.keys, s.replicas, s.routers = c.Scheduler, c.Keys, c.Replicas, c.RouterLocators
	for _, r := range c.Routers { // each registration is one revision
		s.eventually(func() bool { return r.Stats().Applied >= addr.Revision(len(c.Routers)) })
	}
	for i := range 3 {
		s.hosts = append(s.hosts, c.StartHost(host.Config{Name: fmt.Sprint("h", i), Rack: "r"}))
	}
	s.a, s.b = s.create("h0"), s.create("h1")
	// Any replica may run a trace, and one that has yet to apply a host's registration shows it by address.
	created := must(s.GetTask(ctx, s.b)).Version
	for _, at := range s.keys.Replicas {
		s.eventually(func() bool { return must(s.Status(ctx, at)).Replica.Revision >= created })
	}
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
