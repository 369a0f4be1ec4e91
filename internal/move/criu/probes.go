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

const (
	// slowProbe is a probe's shortest timeout. One that lasts so long may be waiting behind work that the throttle has piled up.
	slowProbe = time.Second
	// probePoll is far below that.
	probePoll = 20 * time.Millisecond
	// slowProbeRest is how long the task then runs freely. It covers the failures for which kubelet by default restarts a pod.
	slowProbeRest = 30 * time.Second
)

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

// sparingProbes returns a throttle that lets the task run freely whenever it is being probed, and for a while after a slow probe.
func sparingProbes(throttle throttleFunc, isProbed func() bool) throttleFunc {
	return func(ctx context.Context, wanted *atomic.Int64) (held time.Duration) {
		var percent atomic.Int64
		var throttling sync.WaitGroup
		throttling.Go(func() { held = throttle(ctx, &percent) })
		unprobedAt := time.Now()
		var freeUntil time.Time
		for {
			began, asked := time.Now(), wanted.Load()
			probed := asked > 0 && isProbed()
			if !probed {
				unprobedAt = began
			}
			if began.Sub(unprobedAt) >= slowProbe {
				freeUntil = began.Add(slowProbeRest)
			}
			if probed || began.Before(freeUntil) {
				asked = 0
			}
			percent.Store(asked)
			if !wait.For(ctx, max(probePoll, 3*time.Since(began))) { // A look at many processes must not take a core.
				throttling.Wait()
				return held
			}
		}
	}
}
