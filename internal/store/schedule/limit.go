package schedule

import (
	"fmt"
	"strings"
	"time"
)

// A Limit is a kind of thing that holds moves back.
type Limit uint8

// The limits, in the order in which a start meets them.
const (
	None Limit = iota
	Parallel
	Over
	Rest
	Routers
	Network
	Source
	Group
	// Handoffs binds a drain that has begun all the moves that it can.
	Handoffs

	Limits // how many there are
)

var limitNames = [Limits]string{"", "parallel", "over", "rest", "routers", "network", "source", "group", "handoffs"}

func (l Limit) String() string { return limitNames[l] }

// Times says for how long each limit has bound.
type Times [Limits]time.Duration

func (t Times) String() string {
	var parts []string
	for l := None + 1; l < Limits; l++ {
		if d := t[l].Round(time.Millisecond); d > 0 {
			parts = append(parts, fmt.Sprint(l, ":", d))
		}
	}
	return strings.Join(parts, ",")
}

// A Gate is one limit on some starts.
type Gate struct {
	limit   Limit
	room    func(now time.Time) int // for more moves, but for those that are logging
	logging int                     // starts on their way through the log
	// waiting holds the candidates that found it shut, so that finding the next never means passing over them again.
	waiting line
}

func (g *Gate) shut(now time.Time) bool { return g.logging >= g.room(now) }

// firstShut returns nil if all are open. A nil gate is.
func firstShut(now time.Time, gates ...*Gate) *Gate {
	for _, g := range gates {
		if g != nil && g.shut(now) {
			return g
		}
	}
	return nil
}
