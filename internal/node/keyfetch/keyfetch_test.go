package keyfetch

import (
	"context"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/node/rpc"
	"perch.example/perch/internal/testkit/testnet"
	"perch.example/perch/internal/wire"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type replica struct {
	perchv1.UnimplementedStoreServiceHandler
	cluster.Grant
}

func (r replica) FetchKeys(context.Context, *connect.Request[perchv1.FetchKeysRequest]) (*connect.Response[perchv1.FetchKeysResponse], error) {
	return connect.NewResponse(&perchv1.FetchKeysResponse{Step: uint32(r.Step), Secrets: r.Secrets, Receipt: r.Receipt}), nil
}

// newHost returns the fetcher of a host at a step, and the addresses of replicas at others, which it does not know.
func newHost(t *testing.T, own wire.KeyStep, steps ...wire.KeyStep) (*Fetcher, []addr.Locator) {
	at, dir := testnet.Locators(len(steps)), t.TempDir()
	all := must(cluster.Generate(testnet.Locators(1)))
	issuer := must(all.Issuer())
	for i, step := range steps {
		mux := http.NewServeMux()
		mux.Handle(perchv1.NewStoreServiceHandler(replica{Grant: issuer.Grant(step, nil)}))
		server := must(rpc.Serve(rpc.ServerConfig{Cluster: all, Role: cluster.Replica, Listen: at[i], Handler: mux}))
		t.Cleanup(func() { server.Close() })
	}
	must(0, all.Write(dir))
	c := must(cluster.Load(dir))
	must(0, c.Accept(issuer.Grant(own, nil)))
	return New(Config{Cluster: c, Role: cluster.Host, Replicas: func() []addr.Locator { return c.Replicas }}), at
}

func (f *Fetcher) runUntil(t *testing.T, want wire.KeyStep) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	defer f.cfg.Cluster.OnReload(cancel)()
	if f.Run(ctx); f.step() != want {
		t.Fatalf("it is at step %d, not %d", f.step(), want)
	}
}

func TestANodeThatNobodyAsksDropsTheOldKey(t *testing.T) {
	t.Parallel()
	f, replicas := newHost(t, 2, 3)
	f.cfg.Cluster.Replicas = replicas
	f.runUntil(t, 3)
}

func TestAStepThatNoReplicaHasKeepsNoKeyBack(t *testing.T) {
	t.Parallel()
	f, replicas := newHost(t, 0, 3)
	f.cfg.Cluster.Replicas = replicas
	f.Asked(&wire.KeyCheck{Leader: true, Step: 99})
	f.runUntil(t, 3)
}

func TestReplicasThatAreBehindKeepNoKeyBack(t *testing.T) {
	t.Parallel()
	f, replicas := newHost(t, 3, 3, 3, 3, 3, 3, 3, 3, 3, 6)
	f.cfg.Cluster.Replicas = replicas
	f.Unreadable()
	f.runUntil(t, 6)
}

func TestANodeFetchesFromANewlyListedReplica(t *testing.T) {
	t.Parallel()
	f, replicas := newHost(t, 0, 3)
	must(0, cluster.SaveReplicas(f.cfg.Cluster.Dir(), replicas))
	f.Unreadable()
	f.runUntil(t, 3)
}
