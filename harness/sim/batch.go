package sim

import (
	"iter"
	"sync"
	"sync/atomic"
)

// RunMany plays count seeds from first, several at a time, and yields their results as they end.
func RunMany(first uint64, count, parallel int) iter.Seq[Result] {
	return func(yield func(Result) bool) {
		var taken atomic.Int64
		var workers sync.WaitGroup
		results := make(chan Result, parallel)
		for range parallel {
			workers.Go(func() {
				for i := taken.Add(1) - 1; i < int64(count); i = taken.Add(1) - 1 {
					results <- Run(first+uint64(i), nil)
				}
			})
		}
		go func() {
			workers.Wait()
			close(results)
		}()
		wanted := true
		for r := range results {
			if wanted = wanted && yield(r); !wanted {
				taken.Store(int64(count))
			}
		}
	}
}
