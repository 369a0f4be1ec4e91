package machine

import (
	"context"
	"math"
	"time"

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

// CompareClocks measures each machine's offset, one at a time so that the round trips do not queue.
func CompareClocks(ctx context.Context, machines []*Client) (*Clocks, error) {
	c := &Clocks{machines: machines}
	for _, m := range machines {
		offset, margin, err := m.offset(ctx)
		if err != nil {
			return nil, err
		}
		c.Offsets, c.margins = append(c.Offsets, offset), append(c.margins, margin)
	}
	return c, nil
}

// Check measures again, and returns the most by which two machines' corrected clocks can differ.
func (c *Clocks) Check(ctx context.Context) (infos []ClockInfo, between time.Duration, err error) {
	var worst, second time.Duration
	for i, m := range c.machines {
		offset, margin, err := m.offset(ctx)
		if err != nil {
			return nil, 0, err
		}
		e := max(c.margins[i], margin+offset.Sub(c.Offsets[i]).Abs())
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
