//go:build amd64

package standby

import (
	"slices"
	"strings"
	"time"

	"perch.example/perch/internal/linux/kernelstate"
)

// A running task frees and reuses the kernel's structures while a round reads them, so any one reading may be torn. A fault that
// a round finds therefore refuses the move only if every one of many readings finds it. The freeze reads once, and is strict.

const (
	// mostLooks is large, since the kernel's allocators reuse memory in the same order each time. So a task that replaces its
	// descriptors in a loop is read with the very same rubbish again and again, in up to one look of twelve.
	mostLooks = 32
	// lookInterval gives a thread that is in the midst of a change the time to finish it.
	lookInterval = time.Millisecond
)

// lastingFailure returns nil as soon as look does, and otherwise its last failure. What has vanished is not looked for again.
func lastingFailure(frozen bool, look func() error) error {
	for looks := 1; ; looks++ {
		err := look()
		if err == nil || frozen || hasVanished(err) || looks == mostLooks {
			return err
		}
		time.Sleep(lookInterval)
	}
}

// refuseLasting returns the refusal for the obstacles that every look has found, or the first failure of a look.
func refuseLasting(frozen bool, look func() ([]kernelstate.Difference, error)) error {
	lasting, err := findLasting(frozen, look)
	if err != nil {
		return refuse("%v", err)
	}
	return refuseDifferences(lasting)
}

func findLasting(frozen bool, look func() ([]kernelstate.Difference, error)) (lasting []kernelstate.Difference, failure error) {
	_ = lastingFailure(frozen, func() error { // The results say all.
		var found []kernelstate.Difference
		if found, failure = look(); failure != nil {
			return nil
		}
		lasting = slices.DeleteFunc(slices.Clone(found), func(d kernelstate.Difference) bool {
			return !frozen && endsAtStop(d) || lasting != nil && !slices.Contains(lasting, d)
		})
		return refuseDifferences(lasting)
	})
	if failure != nil {
		return nil, failure
	}
	return lasting, nil
}

// LastingObstacles returns some of those that the witness finds in a process, which may be running. It changes nothing.
func (e *Engine) LastingObstacles(pid int, wanted func(kernelstate.Difference) bool) ([]kernelstate.Difference, error) {
	var snapshot kernelstate.Snapshot
	return findLasting(false, func() ([]kernelstate.Difference, error) {
		err := e.states.Take(pid, &snapshot, kernelstate.Options{Contained: true})
		return slices.DeleteFunc(slices.Clone(snapshot.Obstacles()), func(d kernelstate.Difference) bool { return !wanted(d) }), err
	})
}

// endsAtStop is true of an obstacle that only a running process has. A thread that waits for a futex has the members named here.
func endsAtStop(d kernelstate.Difference) bool {
	return d.Kind == kernelstate.Unreadable || strings.HasPrefix(d.Member, "pi_") || strings.HasPrefix(d.Member, "futex.pi_")
}
