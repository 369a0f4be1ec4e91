package supervisor

import (
	"context"
	"fmt"
	"sync"
	"time"
)

const (
	// newMoverMemory is the most that a mover takes to start, and to check an ordinary task.
	newMoverMemory = 64 << 20
	// ampleMemory must stay free beside several checks. Each leaves an idle mover, whose memory the moves would then lack.
	ampleMemory = 256 << 20
	// checkRoomPoll is how often a check that waits looks again.
	checkRoomPoll = 10 * time.Millisecond
)

// A checkRoom admits checks by the host's memory. A move reserves room for its mover, but a check comes before any reservation,
// since it finds the task's size, and a dry run has none at all.
type checkRoom struct {
	mu sync.Mutex
	// running counts the checks whose movers have yet to end or become idle.
	running uint64
}

// admit waits until a check may be given a mover, and lets one run at a time while memory is short. free measures that, and
// hasIdle reports whether a mover waits for a task. The caller calls done once the mover has finished.
func (r *checkRoom) admit(ctx context.Context, free func() (uint64, error), hasIdle func() bool) (done func(), _ error) {
	for {
		admitted, err := r.tryAdmit(free, hasIdle)
		if err != nil {
			return nil, err
		}
		if admitted {
			return r.leave, nil
		}
		select {
		case <-time.After(checkRoomPoll):
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

func (r *checkRoom) tryAdmit(measure func() (uint64, error), hasIdle func() bool) (bool, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	free, err := measure()
	switch {
	case err != nil:
		return false, fmt.Errorf("measure the host's memory: %w", err)
	case r.running > 0 && free < (r.running+1)*newMoverMemory+ampleMemory:
		return false, nil
	case free < newMoverMemory && !hasIdle():
		return false, fmt.Errorf("its host has %d MiB of memory free, and a mover needs %d", free>>20, newMoverMemory>>20)
	}
	r.running++
	return true, nil
}

func (r *checkRoom) leave() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.running--
}
