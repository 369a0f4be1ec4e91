package heap

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

// Postpone puts the next collection off until the process has allocated some more bytes, or calls resume, which may be repeated.
// The usual pace returns with that collection, so a heap that grows far is only so many bytes larger for it. Calls may not
// overlap, and are not for a process that has called [Govern].
func Postpone(bytes uint64) (resume func()) {
	usual := debug.SetGCPercent(-1) // This waits for a collection that has begun.
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(samples)
	live, used := samples[0].Value.Uint64(), samples[1].Value.Uint64()
	resume = sync.OnceFunc(func() { debug.SetGCPercent(usual) })
	if usual < 0 {
		return resume
	}
	const smallest = 4 << 20 // Go paces a smaller heap as one of this size.
	debug.SetGCPercent(max(usual, int(100*(max(used, live)-live+bytes)/max(live, smallest))))
	runtime.AddCleanup(new(*byte), func(resume func()) { resume() }, resume) // a pointer, so that it shares its block with nothing
	return resume
}
