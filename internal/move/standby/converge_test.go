//go:build amd64

package standby

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// This file stands in for the pipeline's pace of rounds.

const (
	// shortRound is a round after which a freeze is worth making, and smallRound one that no throttle could much shorten.
	shortRound, smallRound = 5 * time.Millisecond, 512 << 10
	// fewestRounds lets the first rounds' backlog drain from the link, since the target cannot say that it has.
	fewestRounds, mostRounds   = 4, 20
	throttleStep, mostThrottle = 15, 95
)

// Converge makes rounds until the next would be short. It slows a process whose rounds do not shrink. On crowded processors
// even that may not help, and the freeze is then only longer. Freeze should follow at once.
func (s *SourceTree) Converge(ctx context.Context) error {
	var percent atomic.Int64
	var throttle sync.WaitGroup
	throttling, stop := context.WithCancel(ctx)
	throttle.Go(func() { s.Throttle(throttling, &percent) })
	defer throttle.Wait()
	defer stop()
	var previous uint64
	for round := 1; round <= mostRounds; round++ {
		if err := ctx.Err(); err != nil {
			return err
		}
		began := time.Now()
		sent, err := s.Round()
		if err != nil {
			return err
		}
		short := sent <= smallRound || time.Since(began) <= shortRound
		if short && round >= fewestRounds {
			return nil
		}
		if !short && round > 1 && sent > previous*3/4 {
			percent.Store(min(percent.Load()+throttleStep, mostThrottle))
		}
		previous = sent
	}
	return nil
}
