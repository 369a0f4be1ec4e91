package machine

import (
	"context"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"perch.example/perch/harness/history"
	"perch.example/perch/harness/judge"
)

// ClockInfo describes a worker's clock.
type ClockInfo struct {
	Address string `json:"address"`
	// OffsetMs is how far it was ahead of the coordinator's. ErrorMs is what may remain once that is taken
	// off: half the quickest round trip, and the drift over the run.
	OffsetMs float64 `json:"clock_offset_ms"`
	ErrorMs  float64 `json:"clock_error_ms"`
}

// Clocks relates some machines' clocks to this one's.
type Clocks struct {
	// Offsets has how far each is ahead.
	Offsets []history.Time

	machines []*Client
	margins  []time.Duration
}

// clocksAtOnce are measured side by side. More round trips would queue, and one at a time takes 20 s for 135 machines.
const clocksAtOnce = 8

// CompareClocks measures each machine's offset.
func CompareClocks(ctx context.Context, machines []*Client) (*Clocks, error) {
	c := &Clocks{machines: machines, Offsets: make([]history.Time, len(machines)), margins: make([]time.Duration, len(machines))}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(clocksAtOnce)
	for i, m := range machines {
		group.Go(func() (err error) {
			c.Offsets[i], c.margins[i], err = m.offset(ctx)
			return err
		})
	}
	return c, group.Wait()
}

// Check measures again, and returns the most by which two machines' corrected clocks can differ.
func (c *Clocks) Check(ctx context.Context) (infos []ClockInfo, between time.Duration, err error) {
	again, err := CompareClocks(ctx, c.machines)
	if err != nil {
		return nil, 0, err
	}
	var worst, second time.Duration
	for i, m := range c.machines {
		e := max(c.margins[i], again.margins[i]+again.Offsets[i].Sub(c.Offsets[i]).Abs())
		worst, second = max(worst, e), max(second, min(worst, e))
		if m.Name != "" {
			infos = append(infos, ClockInfo{m.Name, judge.Millis(time.Duration(c.Offsets[i])), judge.Millis(e)})
		}
	}
	return infos, worst + second, nil
}

// offset returns how far the machine's clock is ahead of this one's, give or take margin. It trusts the
// quickest of many round trips, and assumes nothing about how that divides between the two directions.
func (c *Client) offset(ctx context.Context) (offset history.Time, margin time.Duration, err error) {
	if c.Name == "" {
		return 0, 0, nil
	}
	margin = math.MaxInt64
	for range 64 {
		var g Greeting
		sent := history.Now()
		if err := c.Call(ctx, "Hello", None{}, &g); err != nil {
			return 0, 0, err
		}
		if half := history.Now().Sub(sent) / 2; half < margin {
			offset, margin = g.Now-sent.Add(half), half
		}
	}
	return offset, margin, nil
}
