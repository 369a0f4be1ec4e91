package trace

import (
	"sync"

	"golang.org/x/sys/unix"
)

// Only its tracer can stop a thread, so a stop takes one processor however many are free. A third of that is the search of stacks
// for handlers. Nearly every thread has stopped in a call, and then need not be traced for that search, so another processor makes it.

// manySleepers is the fewest threads that are worth waking one for.
const manySleepers = 32

type sleeper struct {
	thread Thread
	regs   unix.PtraceRegs
}

// A sleeperSearch runs checkHandlers for threads that have stopped in calls.
type sleeperSearch struct {
	queue    chan sleeper
	searcher sync.WaitGroup
	failure  error
}

// searchSleepers returns nil if so many threads are better searched by their tracer.
func searchSleepers(threads int, c Code) *sleeperSearch {
	if threads < manySleepers || c == (Code{}) {
		return nil
	}
	s := &sleeperSearch{queue: make(chan sleeper, threads)}
	s.searcher.Go(func() {
		var stacks stackReader
		defer stacks.close()
		for next := range s.queue {
			if s.failure == nil {
				s.failure = next.thread.checkHandlers(&next.regs, c, &stacks)
			}
		}
	})
	return s
}

// take reports whether the search has taken a stopped thread on.
func (s *sleeperSearch) take(t Thread, regs *unix.PtraceRegs) bool {
	if s == nil || int64(regs.Orig_rax) < 0 {
		return false
	}
	s.queue <- sleeper{t, *regs}
	return true
}

// finish returns the first failure.
func (s *sleeperSearch) finish() error {
	if s == nil {
		return nil
	}
	close(s.queue)
	s.searcher.Wait()
	return s.failure
}
