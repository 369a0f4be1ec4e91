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

func TestANewTimelineTakesAtMostTwiceTheStatesMemory(t *testing.T) {
	measure := func() (m runtime.MemStats) {
		runtime.GC()
		runtime.ReadMemStats(&m)
		return m
	}
	empty, w := measure(), newWorld(t, 1000)
	for range 3 {
		w.must(bulk, Committed)
	}
	w.confirmAll()
	w.Machine = restore(t, snapshot(t, w.Machine))
	w.Rewind()
	op := &Branch{Timeline: firstTimeline}
	before := measure()
	w.as(Key{}, op)
	after := measure()
	steady, peak := after.HeapAlloc-empty.HeapAlloc, before.HeapAlloc-empty.HeapAlloc+after.TotalAlloc-before.TotalAlloc
	if w.Rewound() || peak > 2*steady {
		t.Errorf("it takes %d KiB, and the state %d", peak>>10, steady>>10)
	}
}

// BenchmarkBranchMemory follows one replica's state onto a new timeline, with 10 million tasks.
func BenchmarkBranchMemory(b *testing.B) {
	heap.Govern()
	for range b.N {
		w := newWorld(b, fleetHosts)
		for range 5 * fleetTasks / MaxBulk {
			w.must(bulk, Committed)
		}
		w.confirmAll()
		w.Rewind()
		op := &Branch{Timeline: firstTimeline}
		runtime.GC()
		began := time.Now()
		b.ReportMetric(peakHeap(func() { w.as(Key{}, op) }), "peak-MiB")
		b.ReportMetric(time.Since(began).Seconds(), "s-to-apply")
		runtime.GC()
		if b.ReportMetric(peakHeap(func() {}), "steady-MiB"); w.Rewound() {
			b.Fatal("no timeline began")
		}
	}
}
