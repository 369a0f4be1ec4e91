// Package pace finds how many jobs can run side by side without slowing each other, from nothing but how long they
// take. It also has a plain token bucket, and is pure.
//
// Jobs that share something with room for c of them each go at c/n of full speed while n > c are open. For each
// candidate c, a Limiter works out how long every recent job would have taken alone. The right c explains the
// differences between them best, and a wrong one adds to them. While no c is clearly better than "no limit", the jobs
// cost each other nothing so far, and more are let in. Jobs that are all alike need no such search, since the quickest
// shows how long each takes alone.
package pace

import (
	"math"
	"slices"
	"time"
)

const (
	// remembered is how many finished jobs count. The evidence for a limit ages out with them, and it is tried again.
	remembered = 64
	// Of a crowd, only about timedAtOnce jobs are timed. So the remembered ones span several generations, whatever
	// their number, and the others cost next to nothing.
	timedAtOnce = 16
	// Alike jobs are timed afresh, from the least at a time, every quickestLasts or, if they are slow, every remembered
	// jobs' time. The way may have grown longer, and only an empty queue tells that from waiting.
	quickestLasts = 10 * time.Second
	// In a crowd their limit rises by small steps unless none has waited, since those that meet a queue are the last to say so.
	alikeGrowth = 1.125
	// An Alike job that takes under this many times the quickest has not waited.
	unqueued = 1.25
	// evidence is the log-likelihood by which a limit must beat having none.
	evidence = 4.0
	// firstPatience is how long a job runs alone before any has been timed.
	firstPatience = 250 * time.Millisecond
	// hung is longer than any job should take under an imposed limit.
	hung = 2 * time.Second
	// A job that is given up after this long may have been slowed past a deadline by the others.
	tooLong = 5 * time.Second
)

// capacities are the candidates. The last stands for no limit.
var capacities = [...]float64{1, 1.5, 2, 3, 4, 6, 8, 12, 16, 24, 32, 64, 128, 256, 512, 1024, math.Inf(1)}

const unlimited = len(capacities) - 1

// work is a time at full speed, in seconds, under each candidate.
type work [len(capacities)]float64

// A Limiter admits jobs. The zero Limiter starts with one at a time.
type Limiter struct {
	// Harmless is a time that no job minds taking. As many are let in as would all finish in it, one after another.
	Harmless time.Duration
	// Alike says that every job is the same work. As many are then let in as wait for about Harmless.
	Alike bool
	// Least are let in whatever has been measured.
	Least int
	// Imposed, unless it is zero, is the limit whatever has been measured. It may change at any time.
	Imposed int

	open    int
	timed   []*Job // of those
	untimed int    // begun since the last that was
	// clock is the work of a job that had always been open, and load the integral of the open jobs, up to at.
	clock work
	load  float64
	at    time.Time

	samples     []sample // oldest first
	quickest    float64  // since firstAt
	firstAt     time.Time
	limit       int // zero when it must be worked out again
	since       time.Time
	extra       int           // jobs let in past the limit since one last ended
	failedAfter time.Duration // how long the last job that ended took, if it was too long
}

// A Job is one admitted piece of work.
type Job struct {
	clock work
	load  float64
	place int // how many were open once it had begun
	// before is the Limiter's since until it began.
	before, began time.Time
}

// untimed stands for every job that is only counted.
var untimed = new(Job)

type sample struct {
	work    work
	size    float64
	company float64 // the number of open jobs that it shows to have been tried
	last    int     // the number as it finished
}

// Next returns when one more job may begin, unless one ends first. A job that hangs does not hold the rest up: while none
// ends, more are let in one at a time, each after four times the last wait.
func (l *Limiter) Next(now time.Time) time.Time {
	if l.open == 0 || l.open < l.Limit(now) {
		return now
	}
	patience := max(firstPatience, l.failedAfter)
	if l.Imposed > 0 {
		patience = max(patience, hung)
	}
	if len(l.samples) > 0 {
		var sum float64
		for i := range l.samples {
			sum += l.samples[i].work[unlimited]
		}
		patience = max(patience, seconds(sum/float64(len(l.samples))))
	}
	return l.since.Add(patience << (2 * min(l.extra, 8)))
}

// SetLeast changes Least while jobs may be open.
func (l *Limiter) SetLeast(n int) {
	if n != l.Least {
		l.Least, l.limit = n, 0
	}
}

// Open returns how many jobs are.
func (l *Limiter) Open() int { return l.open }

// Begin opens a job.
func (l *Limiter) Begin(now time.Time) *Job {
	if l.open > 0 && l.open >= l.Limit(now) {
		l.extra++
	}
	l.advance(now)
	before := l.since
	l.open, l.since = l.open+1, now
	if l.untimed++; l.untimed < l.open/timedAtOnce {
		return untimed
	}
	j := &Job{l.clock, l.load, l.open, before, now}
	l.timed, l.untimed = append(l.timed, j), 0
	return j
}

// Finish closes a job that did all its work. size is any measure of that work, such as bytes, or else zero.
func (l *Limiter) Finish(now time.Time, j *Job, size float64) {
	l.advance(now)
	defer l.close(now, j)
	if l.Alike && len(l.samples) > 0 && now.Sub(l.firstAt) >= max(quickestLasts, seconds(remembered*l.quickest)) {
		l.samples, l.timed, l.limit = nil, nil, 0
	}
	if !slices.Contains(l.timed, j) {
		return
	}
	s := sample{work: l.worked(j), size: max(size, 1), last: l.open}
	// A job that began in a small crowd says little of the large one that joined it.
	s.company = min((l.load-j.load)/s.work[unlimited], float64(j.place))
	if len(l.samples) == 0 {
		l.firstAt = now
	}
	if len(l.samples) == remembered {
		l.samples = slices.Delete(l.samples, 0, 1)
	}
	l.samples, l.limit, l.failedAfter = append(l.samples, s), 0, 0
	l.noteQuickest()
}

// noteQuickest takes the mean of half the least crowd. One lucky job would make the jitter of an idle way pass for a queue.
func (l *Limiter) noteQuickest() {
	group := min(max(l.Least/2, 1), remembered/2)
	last, mean := l.samples[max(len(l.samples)-group, 0):], 0.0
	for i := range last {
		mean += last[i].work[unlimited] / float64(len(last))
	}
	if len(l.samples) <= group || mean < l.quickest {
		l.quickest = mean
	}
}

// Drop closes a job that was given up. If it had taken long, the next ones get as long alone.
func (l *Limiter) Drop(now time.Time, j *Job) {
	l.advance(now)
	if took := seconds(l.worked(j)[unlimited]); j != untimed && took >= tooLong {
		l.samples, l.limit, l.failedAfter = nil, 0, took
	}
	l.close(now, j)
}

// Undo closes a job as if it had not begun. Unlike an end, that does not restart the wait behind a job that hangs.
func (l *Limiter) Undo(now time.Time, j *Job) {
	l.advance(now)
	since, extra := l.since, max(l.extra-1, 0)
	if since.Equal(j.began) {
		since = j.before
	}
	l.close(now, j)
	l.since, l.extra = since, extra
}

func (l *Limiter) close(now time.Time, j *Job) {
	l.timed = slices.DeleteFunc(l.timed, func(other *Job) bool { return other == j })
	l.open, l.since, l.extra = l.open-1, now, 0
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func (l *Limiter) advance(now time.Time) {
	if n := float64(l.open); n > 0 {
		elapsed := max(now.Sub(l.at), 0).Seconds()
		for i, c := range capacities {
			l.clock[i] += elapsed * min(1, c/n)
		}
		l.load += elapsed * n
	}
	l.at = now
}

func (l *Limiter) worked(j *Job) (w work) {
	for i := range w {
		w[i] = max(l.clock[i]-j.clock[i], 1e-9)
	}
	return w
}

// Quickest returns how long alike jobs take when they do not wait, or zero before any has been timed.
func (l *Limiter) Quickest() time.Duration { return seconds(l.quickest) }

// Limit returns how many jobs may be open.
func (l *Limiter) Limit(now time.Time) int {
	if l.Imposed > 0 {
		return l.Imposed
	}
	if l.limit == 0 {
		l.advance(now)
		l.limit = max(l.estimate(), l.Least, 1)
	}
	return l.limit
}

func (l *Limiter) estimate() int {
	if len(l.samples) == 0 {
		return 1
	}
	tried, serial, slowest := 1.0, 0.0, 0.0
	for i := range l.samples {
		tried, slowest = max(tried, l.samples[i].company), max(slowest, l.samples[i].work[unlimited])
		serial += l.samples[i].work[0] / float64(len(l.samples))
	}
	within := func(d float64) float64 { return min(d/serial+0.5, math.MaxInt16) }
	if l.Alike {
		limit := within((l.quickest+l.Harmless.Seconds())*l.evenness()) + 0.5
		if slowest < unqueued*l.quickest { // or jobs far longer than Harmless would hardly ever gain company
			return int(min(max(limit, 2*tried+0.5), max(remembered, 2*tried)))
		}
		return int(min(limit, max(remembered, alikeGrowth*tried)))
	}
	best, bar := unlimited, l.likelihood(unlimited)+evidence
	for i := 0; capacities[i] < 2*tried && i < unlimited; i++ {
		if fit := l.likelihood(i); fit > bar {
			best, bar = i, fit
		}
	}
	return int(max(min(capacities[best], 2*tried+0.5), within(l.Harmless.Seconds())))
}

// evenness is the mean length of a job, over that of the jobs that are open at a given moment. It is 1 if all take as
// long, and falls when some wait much longer than the rest. A mean alone would let a queue that one job in five
// passes grow five times as long.
func (l *Limiter) evenness() float64 {
	var sum, squares float64
	for i := range l.samples {
		took := l.samples[i].work[unlimited]
		sum, squares = sum+took, squares+took*took
	}
	return sum * sum / squares / float64(len(l.samples))
}

// likelihood is the logarithm, less a constant, of the chance of what has been seen if one candidate is right. Jobs'
// sizes may or may not say how much work they are.
func (l *Limiter) likelihood(candidate int) float64 {
	var logSpeeds float64
	for i := range l.samples {
		logSpeeds += math.Log(min(1, capacities[candidate]/float64(l.samples[i].last)))
	}
	return logSpeeds + max(l.fit(candidate, func(*sample) float64 { return 1 }), l.fit(candidate, func(s *sample) float64 { return s.size }))
}

// fit takes the work for each unit to follow the Weibull distribution that suits it best, from widely spread to all but
// equal. A job that is still open counts as at least as long as it has been, or the quick ones would speak for all.
func (l *Limiter) fit(candidate int, units func(*sample) float64) float64 {
	var powers [5]float64 // sums, for the shapes 1, 2, 4, 8 and 16
	add := func(work float64) {
		for i := range powers {
			powers[i] += work
			work *= work
		}
	}
	var logWork, logUnits, most float64
	for i := range l.samples {
		s := &l.samples[i]
		add(s.work[candidate] / units(s))
		logWork += math.Log(s.work[candidate] / units(s))
		logUnits += math.Log(units(s))
		most = max(most, units(s))
	}
	for _, j := range l.timed {
		add((l.clock[candidate] - j.clock[candidate]) / most)
	}
	n, best := float64(len(l.samples)), math.Inf(-1)
	for i, sum := range powers {
		shape := float64(int(1) << i)
		best = max(best, n*(math.Log(shape)-math.Log(max(sum, math.SmallestNonzeroFloat64)))+(shape-1)*logWork)
	}
	return best - logUnits
}
