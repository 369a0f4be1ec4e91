package criu

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/runtime/pod"
)

// A throttle can make a task's answer ten times slower, and a health check or a liveness probe that times out has the task
// killed. Nothing tells such a probe from any other exec. So no throttle holds a task while an exec runs in one of its containers,
// nor while kubelet probes its pod over the network.

// probePoll is far below a probe's shortest timeout, which is a second.
const probePoll = 20 * time.Millisecond

type throttleFunc = func(ctx context.Context, percent *atomic.Int64) (held time.Duration)

// isProbed reports whether a runtime has started a process in one of the task's containers, or kubelet is probing its pod.
func (p *Pipeline) isProbed() bool {
	return slices.ContainsFunc(p.trees, func(tree Tree) bool {
		if tree.record == nil {
			return false
		}
		if member := tree.record.Pod; member != nil && pod.Machine.IsProbed(member.Sandbox) {
			return true
		}
		found, _ := tree.record.FindExec() // A container that cannot be read has ended, which the rounds report.
		return found != nil
	})
}

// sparingProbes returns a throttle that lets the task run freely whenever it is being probed.
func sparingProbes(throttle throttleFunc, isProbed func() bool) throttleFunc {
	return func(ctx context.Context, wanted *atomic.Int64) (held time.Duration) {
		var percent atomic.Int64
		var throttling sync.WaitGroup
		throttling.Go(func() { held = throttle(ctx, &percent) })
		for {
			began := time.Now()
			if wanted.Load() == 0 || isProbed() {
				percent.Store(0)
			} else {
				percent.Store(wanted.Load())
			}
			if !wait.For(ctx, max(probePoll, 3*time.Since(began))) { // A look at many processes must not take a core.
				throttling.Wait()
				return held
			}
		}
	}
}
