package precopy

import (
	"bytes"
	"context"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"perch.example/perch/internal/base/spare"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/internal/move/priority"
)

const throttlePeriod = 10 * time.Millisecond

// Throttle is [Throttle] for the processes that are followed.
func (s *Source) Throttle(ctx context.Context, percent *atomic.Int64) {
	Throttle(ctx, percent, &s.writers)
}

// Throttle keeps some processes from running for a percentage of every 10 ms, until ctx ends. It stops
// them as their tracer, since a signal, a freezer or a cgroup's quota would outlast a caller that is killed.
func Throttle(ctx context.Context, percent *atomic.Int64, pids *atomic.Pointer[[]int]) {
	defer priority.Hurry()() // or a hold would last for as long as this process waits for a core
	for ctx.Err() == nil {
		_ = spare.Thread(func() (err error) { // whose end frees a thread that was slow to stop
			for err == nil && ctx.Err() == nil {
				held := throttlePeriod * time.Duration(percent.Load()) / 100
				if wait.For(ctx, throttlePeriod-held) && held > 0 {
					err = trace.Hold(runningThreads(pids), time.Now().Add(held))
				}
			}
			return err
		})
	}
}

// runningThreads leaves out those that sleep, whose waits a stop might cut short.
func runningThreads(pids *atomic.Pointer[[]int]) (tids []int) {
	if writers := pids.Load(); writers != nil {
		for _, pid := range *writers {
			threads, _ := os.ReadDir(procPath(pid, "task")) // it may have ended
			for _, t := range threads {
				stat, _ := os.ReadFile(procPath(pid, "task/"+t.Name()+"/stat"))
				if tid, err := strconv.Atoi(t.Name()); err == nil && bytes.HasPrefix(stat[bytes.LastIndexByte(stat, ')')+1:], []byte(" R")) {
					tids = append(tids, tid)
				}
			}
		}
	}
	return tids
}
