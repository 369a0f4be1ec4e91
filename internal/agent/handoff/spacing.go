package handoff

import (
	"cmp"
	"time"
)

const (
	// A state that takes over slowdown times as long as the best rate would is sharing something with other sources.
	// Its source then rests for restFactor times the excess, so a whole rack backs off without its hosts knowing of each other.
	slowdown   = 2
	restFactor = 16
	// firstBest stands in at the start of a drain, when every source is slowed and none has seen better.
	firstBest = 250e6

	// A rest is at most restPerByte of the state, which is 5 MB/s, and at most maxRest. Small states are slow on a
	// busy host because of its round trips, and resting would not relieve it.
	restPerByte = 200 * time.Nanosecond
	maxRest     = 250 * time.Millisecond
)

// spacing is how far apart a source starts its freezes. A state's size is not known before its task is frozen, so the
// next is taken to need the link for as long as those before it.
type spacing struct {
	gap  time.Duration
	best float64 // bytes a second; it fades, since links and targets change
}

// sent takes a state's size, and how long it waited for the link.
func (s *spacing) sent(bytes uint64, took time.Duration) {
	var rest time.Duration
	if took > 0 {
		s.best = max(cmp.Or(s.best, firstBest)*31/32, float64(bytes)/took.Seconds())
		excess := took - time.Duration(slowdown*float64(bytes)/s.best*float64(time.Second))
		rest = min(restFactor*max(excess, 0), time.Duration(bytes)*restPerByte, maxRest)
	}
	s.gap = max(took+rest, s.gap/2)
}
