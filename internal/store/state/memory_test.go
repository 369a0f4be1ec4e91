package state

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"testing"
	"time"

	"perch.example/perch/internal/node/heap"
)

// peakHeap runs f, and returns the most MiB that the heap held, garbage included.
func peakHeap(f func()) (peak float64) {
	var sampling sync.WaitGroup
	done := make(chan struct{})
	sampling.Go(func() {
		for sample := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}; ; {
			metrics.Read(sample)
			peak = max(peak, float64(sample[0].Value.Uint64())/(1<<20))
			select {
			case <-done:
				return
			case <-time.After(5 * time.Millisecond):
			}
		}
	})
	f()
	close(done)
	sampling.Wait()
	return peak
}

// BenchmarkCensusMemory follows one replica's state through the end of a census of 10 million tasks.
func BenchmarkCensusMemory(b *testing.B) {
	heap.Govern()
	for range b.N {
		w := newWorld(b, fleetHosts)
		for range 5 * fleetTasks / MaxBulk {
			w.must(bulk, Committed)
		}
		w.confirmAll()
		f := w.find()
		w.Rewind()
		op := w.stage(someBase, f)
		runtime.GC()
		began := time.Now()
		b.ReportMetric(peakHeap(func() { w.as(Key{}, op) }), "peak-MiB")
		b.ReportMetric(time.Since(began).Seconds(), "s-to-apply")
		runtime.GC()
		if b.ReportMetric(peakHeap(func() {}), "steady-MiB"); w.Rewound() {
			b.Fatal("the census did not end")
		}
	}
}
