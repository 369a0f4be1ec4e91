package store_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/store/state"
)

// The benchmarks go through the public API, with TLS and fsync. Three replicas, a router, the hosts
// and the clients share one process.

// churn has each client create and then delete size tasks at a time, b.N times in all.
func churn(b *testing.B, clients, size int) {
	c := newCluster(b, 3, 32)
	connections := make([]*client.Client, min(clients, 16))
	for i := range connections {
		connections[i] = c.newClient(client.Forever)
	}
	firsts := make([]addr.ID, b.N)
	phase := func(unit string, call func(*client.Client, int)) {
		var next atomic.Int64
		var running sync.WaitGroup
		start := time.Now()
		for i := range clients {
			running.Go(func() {
				for n := int(next.Add(1)); n <= b.N; n = int(next.Add(1)) {
					call(connections[i%len(connections)], n-1)
				}
			})
		}
		running.Wait()
		b.ReportMetric(float64(b.N*size)/time.Since(start).Seconds(), unit)
	}
	b.ResetTimer()
	phase("creates/s", func(cl *client.Client, n int) { firsts[n] = must(cl.CreateTasks(c.ctx, echoes(size, ""))).First })
	phase("deletes/s", func(cl *client.Client, n int) {
		ids := make([]addr.ID, size)
		for i := range ids {
			ids[i] = firsts[n] + addr.ID(i)
		}
		must(cl.DeleteTasks(c.ctx, client.DeleteRequest{IDs: ids}))
	})
}

func BenchmarkSingly(b *testing.B)  { churn(b, 1000, 1) }
func BenchmarkBatches(b *testing.B) { churn(b, 16, 1000) }

func BenchmarkList(b *testing.B) {
	const tasks = 2_000_000
	c := newCluster(b, 3, 32)
	for range tasks / state.MaxBulk {
		c.create(state.MaxBulk, "")
	}
	b.Run("mappings", func(b *testing.B) {
		for b.Loop() {
			for _, err := range c.ListMappings(c.ctx, client.TaskFilter{}) {
				must(0, err)
			}
		}
	})
	b.Run("tasks", func(b *testing.B) {
		for b.Loop() {
			for _, err := range c.ListTasks(c.ctx, client.TaskFilter{}) {
				must(0, err)
			}
		}
	})
}
