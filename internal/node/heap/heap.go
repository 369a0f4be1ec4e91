// Package heap sets the garbage collector's pace for a process that holds a large table, or must not pause.
//
// By default Go lets the heap grow by its own size between collections. But a table without pointers costs a
// collection nothing, so doubling it buys nothing. Here the heap grows by half of what must be scanned. A small heap
// gets more room than Go gives it, so that a host is not collected each time that a few tasks arrive.
package heap

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"
)

const (
	leastRoom = 24 << 20
	// A busy process gets room for what it allocates in leastGap, and so trades memory for speed while it lasts.
	leastGap = 200 * time.Millisecond
	// Go never collects a heap under 4 MiB for each 100 percent, so this much gives an empty one leastRoom.
	mostPercent = 100 * leastRoom / (4 << 20)
)

// Govern sets the pace from now on, for the whole process, unless the environment has GOGC.
var Govern = sync.OnceFunc(func() {
	if os.Getenv("GOGC") == "" {
		adjust(pace{percent: 100})
	}
})

// A pace is the setting in force, and what had been allocated when it was last reviewed.
type pace struct {
	percent   int
	allocated uint64
	at        time.Time
}

// adjust runs after each collection.
func adjust(last pace) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	live, scanned, stacks := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
	next := pace{last.percent, samples[3].Value.Uint64(), time.Now()}
	busy := float64(next.allocated-last.allocated) * float64(leastGap) / float64(max(next.at.Sub(last.at), leastGap/4))
	room := max(leastRoom, (scanned+stacks)/2, uint64(busy))
	// Setting it stops the world, so small changes are not worth making.
	if percent := int(min(1+100*room/(live+stacks+1), mostPercent)); 8*max(percent-last.percent, last.percent-percent) > last.percent {
		next.percent = percent
		debug.SetGCPercent(percent)
	}
	runtime.AddCleanup(new(*byte), adjust, next) // a pointer, so that it shares its block with nothing
}
