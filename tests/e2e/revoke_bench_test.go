package e2e

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/host"
	"perch.example/perch/internal/testkit/testcluster"
	"perch.example/perch/internal/testkit/testnet"
)

// BenchmarkRevocation times a revocation until every host has dropped the old key. All nodes share this process.
func BenchmarkRevocation(b *testing.B) {
	for _, hosts := range []int{10, 1000, 4000} {
		b.Run(fmt.Sprint(hosts), func(b *testing.B) {
			c, dir := testcluster.Start(b.Context(), testcluster.Config{Replicas: 3}), b.TempDir()
			defer c.Close()
			must(0, c.Keys.Write(dir))
			var starting errgroup.Group
			starting.SetLimit(32)
			agents := make([]*host.Agent, hosts)
			for i := range agents {
				starting.Go(func() (err error) {
					agents[i], err = host.Start(b.Context(), host.Config{Cluster: must(cluster.Load(dir)), Listen: testnet.Locators(1)[0], Transient: true})
					return err
				})
			}
			must(0, starting.Wait())
			defer func() {
				for _, a := range agents {
					starting.Go(a.Close)
				}
				must(0, starting.Wait())
			}()
			api := must(client.New(client.Config{Cluster: c.Keys, Role: cluster.Admin, Patience: client.Forever}))
			defer api.Close()
			must(api.CreateJoinToken(b.Context(), "stolen", 0))
			for b.Loop() {
				must(api.RevokeHost(b.Context(), client.RevokeRequest{Name: "stolen"}))
				r := must(api.KeyRotation(b.Context()))
				for ; !r.Done; r = must(api.KeyRotation(b.Context())) {
					time.Sleep(20 * time.Millisecond)
				}
				if r.BehindCount > 0 {
					b.Fatalf("%d hosts were left behind", r.BehindCount)
				}
			}
		})
	}
}
