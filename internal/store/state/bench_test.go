package state

import (
	"io"
	"runtime"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

const fleetHosts, fleetTasks = 40_000, 2_000_000

var bulk = &Create{[]Group{{Kind: kind, Count: MaxBulk}}}

func (w *world) confirmAll() {
	for _, h := range w.hosts {
		w.as(Key{}, &Progress{Host: h.ID, Incarnation: h.Incarnation, Applied: h.LastOrder()})
	}
}

func fleet(b *testing.B) *world {
	w := newWorld(b, fleetHosts)
	for range fleetTasks / MaxBulk {
		w.must(bulk, Committed)
	}
	w.confirmAll()
	return w
}

func perSecond(b *testing.B, each int) {
	b.ReportMetric(float64(each*b.N)/b.Elapsed().Seconds(), "tasks/s")
}

func BenchmarkBulkCreate(b *testing.B) {
	w := newWorld(b, fleetHosts)
	for b.Loop() {
		w.must(bulk, Committed)
	}
	perSecond(b, MaxBulk)
}

func BenchmarkBulkDelete(b *testing.B) {
	w, op := fleet(b), &Delete{make([]Ref, MaxBulk)}
	for b.Loop() {
		b.StopTimer()
		first := w.must(bulk, Committed).Task.ID
		for i := range op.Tasks {
			op.Tasks[i].ID = first + addr.ID(i)
		}
		w.confirmAll()
		b.StartTimer()
		w.must(op, Committed)
	}
	perSecond(b, MaxBulk)
}

func BenchmarkMove(b *testing.B) {
	w := fleet(b)
	for i := 0; b.Loop(); i++ {
		mv := w.Move(w.must(&Begin{Task: Ref{ID: addr.ID(i*7919%fleetTasks + 1)}}, Open).Move)
		to := w.Host(mv.To)
		w.as(Key{}, &MoveReport{Move: mv.ID, Host: to.ID, Incarnation: to.Incarnation, State: wire.Running})
	}
}

func BenchmarkSnapshot(b *testing.B) {
	w := fleet(b)
	image := snapshot(b, w.Machine)
	b.Run("freeze", func(b *testing.B) {
		for b.Loop() {
			w.Snapshot()
		}
	})
	b.Run("write", func(b *testing.B) {
		for b.Loop() {
			_ = w.Snapshot()(io.Discard)
		}
		b.ReportMetric(float64(len(image))/(1<<20), "MiB")
	})
	b.Run("restore", func(b *testing.B) {
		for b.Loop() {
			restore(b, image)
		}
	})
}

func BenchmarkMemory(b *testing.B) {
	for b.Loop() {
		var before, after runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&before)
		w := fleet(b)
		runtime.GC()
		runtime.ReadMemStats(&after)
		b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/(1<<20), "MiB")
		runtime.KeepAlive(w)
	}
}
