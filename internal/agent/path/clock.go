package path

import (
	"sync/atomic"
	"time"
)

// A tick is a reading of a clock, in nanoseconds. Packets' numbers are ticks.
type tick = uint64

func ticks(d time.Duration) tick { return tick(d) }

// clock is a hybrid logical clock. It starts at the machine's time, never goes back, and leaps to any later
// clock that it meets, so the fleet's agree however the machines' are set. No packet is delivered twice if they
// disagree: one may only be refused. Its methods may run in parallel.
type clock struct {
	started time.Time
	offset  atomic.Uint64 // its reading at started
}

func wallTicks(now time.Time) tick { return tick(max(now.UnixNano(), 1)) }

// start sets the clock to the machine's, or past what an earlier process reached.
func (c *clock) start(now time.Time, reached tick) {
	c.started = now
	c.offset.Store(max(wallTicks(now), reached+1))
}

func (c *clock) elapsed(now time.Time) tick { return ticks(max(now.Sub(c.started), 0)) }

func (c *clock) read(now time.Time) tick { return c.offset.Load() + c.elapsed(now) }

// meet takes another host's reading, and returns this clock's. It ignores a small lead, as now is always a little
// old, and the fleet's clocks would otherwise drive each other on.
func (c *clock) meet(now time.Time, theirs tick) tick {
	for elapsed := c.elapsed(now); ; {
		offset := c.offset.Load()
		if theirs <= offset+elapsed+ticks(clockSlack) {
			return offset + elapsed
		}
		c.offset.CompareAndSwap(offset, theirs-elapsed)
	}
}
