package wire

import (
	"cmp"
	"fmt"
	"strings"
	"time"
)

const (
	// DefaultMaxStall limits the forecast of a live move for which neither its caller nor its task has set a limit.
	DefaultMaxStall = 2 * time.Second
	// NoMaxStall is the greatest limit, which stands for none.
	NoMaxStall = 24 * time.Hour
	// NoMaxStallIfCold stands for none if the task can move cold, and otherwise for the default. A caller's limit is whole
	// milliseconds, so none is this.
	NoMaxStallIfCold = NoMaxStall - 1
	// PerhapsFrozen is the MoveReport.Frozen of a target that was ready for the freeze, and has seen nothing of it.
	PerhapsFrozen = time.Nanosecond
)

// ParseMaxStall reads a limit as people write it.
func ParseMaxStall(text string) (time.Duration, error) {
	if text == "none" {
		return NoMaxStall, nil
	}
	limit, err := time.ParseDuration(text)
	if err != nil || limit < time.Millisecond || limit > NoMaxStall {
		return 0, fmt.Errorf("want a duration from 1ms to 24h, such as 100ms, or none; not %.40q", text)
	}
	return limit, nil
}

// A StallForecast says for how long a live move would freeze a task, on hosts that have CPU to spare. It is zero if the
// task's mover makes none.
type StallForecast struct {
	Time time.Duration
	// Cause is what would take most of that time, and Remedy what would shorten it.
	Cause, Remedy string
}

// A forecast's texts share the room of one detail.
const (
	MaxStallCause  = 200
	MaxStallRemedy = MaxDetail - MaxStallCause
)

// StallLimit returns the lesser of the task's own limit and its caller's. It is zero if neither has set one.
func (a *Assessment) StallLimit(asked time.Duration) time.Duration {
	if asked == NoMaxStallIfCold && !a.Cold.Possible() {
		asked = 0
	}
	return min(cmp.Or(asked, a.MaxStall), cmp.Or(a.MaxStall, asked))
}

// LimitStall gives the task an obstacle if its forecast passes its limit.
func (a *Assessment) LimitStall(asked time.Duration) {
	limit, remedy := a.StallLimit(asked), "raise its max-stall"
	switch {
	case limit == 0 && a.Cold == ColdAllowed: // It would lose its memory, to be spared a stall that it has not objected to.
		return
	case limit == 0:
		limit, remedy = DefaultMaxStall, "allow it with a max-stall"
	case limit == a.MaxStall:
		remedy = "move it cold, since the limit is the task's own"
	}
	if a.Obstacle != "" || a.Stall.Time <= limit {
		return
	}
	a.Obstacle = fmt.Sprintf("it would stall for about %v, and may for %v: %s", RoundStall(a.Stall.Time), limit, a.Stall.Cause)
	if a.Remedy = remedy; a.Stall.Remedy != "" {
		a.Remedy = a.Stall.Remedy + ", or " + remedy
	}
}

// RoundStall keeps the digits that people need.
func RoundStall(d time.Duration) time.Duration {
	switch {
	case d >= time.Second:
		return d.Round(100 * time.Millisecond)
	case d >= 10*time.Millisecond:
		return d.Round(time.Millisecond)
	}
	return d.Round(100 * time.Microsecond)
}

// stallArg begins the Args of an OpMoveOut whose caller has set a limit. It needs cluster version 0.7.
const stallArg = "stall="

// StallArgs returns the Args of a live move's OpMoveOut.
func StallArgs(limit time.Duration) string {
	if limit == 0 {
		return ""
	}
	return stallArg + limit.String()
}

// MaxStall returns the limit that the caller of a move has set, or zero.
func (o *Order) MaxStall() time.Duration {
	text, _ := strings.CutPrefix(string(o.Args), stallArg)
	limit, _ := time.ParseDuration(text) // Other Args give zero.
	return limit
}
