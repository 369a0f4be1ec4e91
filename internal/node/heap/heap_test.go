package heap

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"
)

// awaitRoom collects until the heap may grow by between least and most bytes.
func awaitRoom(t *testing.T, least, most uint64) {
	t.Helper()
	runtime.GC() // the first to follow a large allocation takes the process for busy
	samples := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/live:bytes"}}
	var room uint64
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		runtime.GC()
		metrics.Read(samples)
		if room = samples[0].Value.Uint64() - samples[1].Value.Uint64(); least <= room && room <= most {
			return
		}
	}
	t.Fatalf("the heap may grow by %d bytes, want %d to %d", room, least, most)
}

func TestRoomFollowsPointersAndNotSize(t *testing.T) {
	t.Setenv("GOGC", "")
	Govern()
	awaitRoom(t, leastRoom*3/4, leastRoom*5/4)
	table := make([]byte, 8*leastRoom)
	awaitRoom(t, leastRoom*3/4, leastRoom*5/4)
	pointers := make([]*byte, 8*leastRoom/8)
	awaitRoom(t, 3*leastRoom, 5*leastRoom)
	runtime.KeepAlive(table)
	runtime.KeepAlive(pointers)
}
