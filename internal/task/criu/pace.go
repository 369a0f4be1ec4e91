package criu

import "time"

const (
	// A round that takes shortRound of the link is as good as any. One that takes longRound is worth a throttle.
	shortRound, longRound = 4 * time.Millisecond, 15 * time.Millisecond
	// A round of fewBytes says little of the link. No link is so slow that one of manyBytes is worth a throttle.
	fewBytes, manyBytes = 512 << 10, 4 << 20
	// copies bounds what is sent in the search for a short round, as a multiple of the largest.
	copies = 4
	// patience bounds the wait for a round that is not early, and the throttling of a task that waits for its turn.
	patience  = 10 * time.Second
	leastRest = 5 * time.Millisecond
)

// throttles are the percentages of the time for which a task may be held back.
var throttles = [...]int{0, 50, 75, 90}

type round struct {
	bytes uint64
	took  time.Duration
	early bool
}

// A pace decides what follows each of a copier's rounds.
type pace struct {
	largest      round
	last, total  uint64
	stuck, level int
	ready        bool
	early, idle  time.Duration // spent in early rounds, and since it was ready
}

type plan struct {
	ready    bool // to freeze
	throttle int
	rest     time.Duration
}

func (p *pace) after(r round) (next plan) {
	if r.bytes > p.largest.bytes {
		p.largest = r
	}
	onLink := time.Duration(float64(p.largest.took) * float64(r.bytes) / float64(max(p.largest.bytes, 1)))
	shrinking := p.total == 0 || r.bytes <= p.last/2
	p.last, p.total = r.bytes, p.total+r.bytes
	done := p.total > copies*p.largest.bytes
	switch {
	case r.bytes <= fewBytes || onLink <= shortRound:
		done, next.rest = true, max(leastRest, r.took-onLink) // so that looking for changes takes half a core at most
	case shrinking:
	case r.bytes > manyBytes && onLink > longRound && p.level < len(throttles)-1:
		p.level++
	default:
		p.stuck++
		done = done || p.stuck >= 2
	}
	if r.early {
		p.early += r.took + next.rest
	}
	if p.ready {
		p.idle += r.took + next.rest
	}
	p.ready = p.ready || done && (!r.early || p.early > patience)
	if next.ready = p.ready; p.idle < patience {
		next.throttle = throttles[p.level]
	}
	return next
}
