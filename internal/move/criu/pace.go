package criu

import "time"

const (
	// A round that takes shortRound of the link is as good as any. One that takes longRound is worth a throttle.
	shortRound, longRound = 4 * time.Millisecond, 30 * time.Millisecond
	// A round of fewBytes says little of the link. No link is so slow that one of manyBytes is worth a throttle.
	fewBytes, manyBytes = 512 << 10, 4 << 20
	// copies bounds what is sent in the search for a short round, as a multiple of the largest.
	copies = 5
	// patience bounds the wait for a round that is not early, and the throttling of a task that waits for its turn.
	patience  = 10 * time.Second
	leastRest = 5 * time.Millisecond
	// A drain keeps many tasks waiting for their turns. So rests double while rounds have at most quietBytes, up to longestRest.
	quietBytes  = 1 << 20
	longestRest = time.Second
	// They grow by tinyGrowth while rounds have at most tinyBytes, since such a round is nearly all the search for changes.
	tinyGrowth = 8
	tinyBytes  = quietBytes / (4 * tinyGrowth)
	// After a rest of staleRest, one more round comes before the freeze.
	staleRest = 25 * time.Millisecond
)

// throttles are the percentages of the time for which a task may be held back.
var throttles = [...]int{0, 50, 75, 90}

type round struct {
	bytes uint64
	took  time.Duration
	early bool
	// throttle is the percentage of that time for which the task was held back.
	throttle int
}

// timeFor returns how long some bytes would take at the round's rate.
func (r round) timeFor(bytes uint64) time.Duration {
	return time.Duration(float64(r.took) * float64(bytes) / float64(max(r.bytes, 1)))
}

// restAfter lengthens the rest that came before a quiet round. The next round stays quiet if the task writes at the same rate.
func (r round) restAfter(last time.Duration) time.Duration {
	if r.bytes <= tinyBytes {
		return tinyGrowth * last
	}
	return 2 * last
}

// A pace decides what follows each of a copier's rounds.
type pace struct {
	largest     round
	latest      round // of those with over manyBytes
	last, total uint64
	stuck       int
	level       int // of the throttle
	highest     int // that the level has been
	previous    round
	ready       bool
	early, idle time.Duration // spent in early rounds, and since it was ready
	rest        time.Duration // the last
}

type plan struct {
	ready bool // to freeze
	rest  time.Duration
}

// onLink goes by the better of two rates. The first copy shares the link with others, and a late round is mostly its scan.
func (p *pace) onLink(bytes uint64) time.Duration {
	if p.latest.bytes == 0 {
		return p.largest.timeFor(bytes)
	}
	return min(p.largest.timeFor(bytes), p.latest.timeFor(bytes))
}

func (p *pace) shrinks(bytes uint64) bool { return p.total == 0 || bytes <= p.last*2/3 }

// throttle returns the percentage for a round that is about to send so many bytes.
func (p *pace) throttle(bytes uint64) int {
	if p.idle >= patience {
		return 0
	}
	if !p.shrinks(bytes) && bytes > manyBytes && p.onLink(bytes) > longRound && p.level < len(throttles)-1 {
		p.level, p.stuck = p.level+1, 0
		p.highest = max(p.highest, p.level)
	}
	return throttles[p.level]
}

// ease lowers the throttle after a short round, as far as the task would still write at only half the rate of its link. A task whose
// rounds are short because of its throttle so keeps that.
func (p *pace) ease(r round) {
	// The round's bytes were written since the previous one began, in the part of that time for which the task ran.
	ran := (p.previous.took + p.rest) * time.Duration(100-max(p.previous.throttle, r.throttle)) / 100
	for p.level > 0 && 2*p.onLink(r.bytes)*time.Duration(100-throttles[p.level-1])/100 <= ran {
		p.level--
	}
}

func (p *pace) after(r round) (next plan) {
	if r.bytes > p.largest.bytes {
		p.largest = r
	}
	if r.bytes > manyBytes {
		p.latest = r
	}
	if !p.shrinks(r.bytes) {
		p.stuck++
	}
	p.last, p.total = r.bytes, p.total+r.bytes
	short := r.bytes <= fewBytes || p.onLink(r.bytes) <= shortRound
	if short {
		p.ease(r)
		next.rest = max(leastRest, r.took-p.onLink(r.bytes)) // so that looking for changes takes half a core at most
	}
	if p.ready && next.rest > 0 && r.bytes <= quietBytes {
		next.rest = max(next.rest, min(r.restAfter(p.rest), longestRest))
	}
	p.rest, p.previous = next.rest, r
	if r.early {
		p.early += r.took + next.rest
	}
	if p.ready {
		p.idle += r.took + next.rest
	}
	done := short || p.stuck > 2 || p.total > copies*p.largest.bytes
	p.ready = p.ready || done && (!r.early || p.early > patience)
	next.ready = p.ready
	return next
}
