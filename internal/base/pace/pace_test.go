package pace

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const ms = time.Millisecond

// A workload is a queue of jobs, and something that they share.
type workload struct {
	name     string
	jobs     int
	size     func(*rand.Rand) time.Duration // of a job alone
	capacity float64
	sized    bool // the limiter is told each size, to within a fifth
	// Bounds on the time for all the jobs in the worst seed, and on how much slower than alone they are in the median one.
	took     time.Duration
	slowdown float64
}

func between(least, most time.Duration) func(*rand.Rand) time.Duration {
	return func(r *rand.Rand) time.Duration { return least + time.Duration(r.Int64N(int64(most-least))) }
}

type outcome struct {
	took            time.Duration
	slowdown, worst float64
}

func (w workload) play(seed uint64) (o outcome) {
	type running struct {
		job        *Job
		size, left time.Duration
		began      time.Time
	}
	r, start := rand.New(rand.NewPCG(seed, 0)), time.Unix(1e9, 0)
	l, now := Limiter{Harmless: 10 * ms}, start
	var open []running
	var alone, spent time.Duration
	for begun := 0; begun < w.jobs || len(open) > 0; {
		step, speed := time.Hour, min(1, w.capacity/float64(len(open)))
		if begun < w.jobs {
			step = l.Next(now).Sub(now)
		}
		if step <= 0 {
			size := w.size(r)
			open, begun = append(open, running{l.Begin(now), size, size, now}), begun+1
			continue
		}
		for _, j := range open {
			step = min(step, time.Duration(float64(j.left)/speed)+1)
		}
		now = now.Add(step)
		for i := range open {
			open[i].left -= time.Duration(math.Ceil(float64(step) * speed))
		}
		open = slices.DeleteFunc(open, func(j running) bool {
			if j.left > 0 {
				return false
			}
			var size float64
			if w.sized {
				size = float64(j.size.Microseconds()) * (0.8 + 0.4*r.Float64())
			}
			l.Finish(now, j.job, size)
			alone, spent = alone+j.size, spent+now.Sub(j.began)
			o.worst = max(o.worst, now.Sub(j.began).Seconds()/j.size.Seconds())
			return true
		})
	}
	o.took, o.slowdown = now.Sub(start), spent.Seconds()/alone.Seconds()
	return o
}

var free = math.Inf(1)

var workloads = []workload{
	{"one disk", 40, between(990*ms, 1010*ms), 1, false, 41 * time.Second, 1.4},
	{"one disk, uneven", 40, between(500*ms, 1500*ms), 1, false, 50 * time.Second, 3},
	{"one disk, known sizes", 40, between(50*ms, 2000*ms), 1, true, 55 * time.Second, 2.2},
	{"one slow disk", 20, between(9*time.Second, 11*time.Second), 1, false, 220 * time.Second, 4.5},
	{"one link", 50, between(35*ms, 45*ms), 1, false, 2100 * ms, 1.1},
	{"four cores", 50, between(45*ms, 70*ms), 4, false, 1500 * ms, 1.2},
	{"long sleeps", 50, between(50*ms, 5*time.Second), free, false, 18 * time.Second, 1.01},
	{"short sleeps", 50, between(50*ms, 300*ms), free, false, 2 * time.Second, 1.01},
	{"equal sleeps", 50, between(1990*ms, 2010*ms), free, false, 12 * time.Second, 1.01},
	{"many sleeps", 5000, between(50*ms, 150*ms), free, false, 3 * time.Second, 1.01},
	{"a long queue for one disk", 1000, between(90*ms, 110*ms), 1, false, 101 * time.Second, 1.2},
}

func TestJobsOverlapUnlessTheySlowEachOther(t *testing.T) {
	for _, w := range workloads {
		var took []time.Duration
		var slowdown, worst []float64
		for seed := range uint64(min(100, 10_000/w.jobs)) {
			o := w.play(seed)
			took, slowdown, worst = append(took, o.took), append(slowdown, o.slowdown), append(worst, o.worst)
		}
		slices.Sort(took)
		slices.Sort(slowdown)
		slices.Sort(worst)
		mid, last := len(took)/2, len(took)-1
		t.Logf("%-26s took %6.2f s (worst seed %6.2f); the mean job slowed %5.2f (%5.2f) times, and the worst %5.2f (%5.2f)",
			w.name, took[mid].Seconds(), took[last].Seconds(), slowdown[mid], slowdown[last], worst[mid], worst[last])
		if took[last] > w.took || slowdown[mid] > w.slowdown {
			t.Errorf("%s: want at most %v and %v", w.name, w.took, w.slowdown)
		}
	}
}

// pipe plays alike jobs for some time. They pass a server in turn, and then travel. It returns the jobs a second, and
// their mean wait for the server, in the last second.
func pipe(l *Limiter, now *time.Time, each, travel, d time.Duration) (rate int, wait time.Duration) {
	type running struct {
		job *Job
		end time.Time
	}
	var open []running
	free, stop := *now, now.Add(d)
	for now.Before(stop) || len(open) > 0 {
		for now.Before(stop) && len(open) < l.Limit(*now) {
			queue := max(free.Sub(*now), 0)
			free = now.Add(queue + each)
			open = append(open, running{l.Begin(*now), free.Add(travel)})
			if stop.Sub(*now) <= time.Second {
				rate, wait = rate+1, wait+queue
			}
		}
		*now = open[0].end
		l.Finish(*now, open[0].job, 0)
		open = open[1:]
	}
	return rate, wait / time.Duration(rate)
}

func TestAlikeJobsFillTheWayAndWaitHarmlessly(t *testing.T) {
	for _, capacity := range []int{500, 20_000} {
		l, now := Limiter{Harmless: 20 * ms, Alike: true, Least: 8}, time.Unix(1e9, 0)
		// Neither a standing queue may come to pass for the way's length, nor a longer way for a queue.
		for _, travel := range []time.Duration{ms, 50 * ms, 5 * ms} {
			each := time.Second / time.Duration(capacity)
			rate, wait := pipe(&l, &now, each, travel, 39*time.Second)
			if rate < capacity*95/100 || wait > l.Harmless+time.Duration(l.Least+1)*each {
				t.Errorf("with room for %d a second, %v away: %d a second, after %v", capacity, travel, rate, wait)
			}
		}
	}
}

// rounds plays jobs that begin and end together, and returns how many ran in the last round.
func rounds(l *Limiter, count int, took func(round int) time.Duration) (open int) {
	now := time.Unix(1e9, 0)
	for round := range count {
		var jobs []*Job
		for len(jobs) < 50 && !l.Next(now).After(now) {
			jobs = append(jobs, l.Begin(now))
		}
		now, open = now.Add(took(round)), len(jobs)
		for _, j := range jobs {
			l.Finish(now, j, 0)
		}
	}
	return open
}

func TestAlikeJobsOverlapHoweverSlowTheyAre(t *testing.T) {
	if open := rounds(&Limiter{Alike: true, Harmless: 10 * ms}, 8, func(int) time.Duration { return 15 * time.Second }); open < 16 {
		t.Errorf("%d run at once", open)
	}
}

func TestAlikeJobsBehindAQueueOfOthersGoOneAtATime(t *testing.T) {
	took := func(round int) time.Duration { return 20*ms + time.Duration(min(round, 1))*400*ms }
	if open := rounds(&Limiter{Alike: true, Harmless: 10 * ms}, 20, took); open > 1 {
		t.Errorf("%d wait at once", open)
	}
}

func TestAJobThatHangsHoldsUpNoOther(t *testing.T) {
	var l Limiter
	start := time.Unix(1e9, 0)
	l.Begin(start)
	now := start
	for range 50 {
		now = l.Next(now)
		j := l.Begin(now)
		now = now.Add(20 * ms)
		l.Finish(now, j, 0)
	}
	if took := now.Sub(start); took > 2*time.Second {
		t.Errorf("fifty jobs of 20 ms took %v", took)
	}
}

func TestAfterJobsTimeOutTogetherTheNextRunsAlone(t *testing.T) {
	var l Limiter
	now := time.Unix(1e9, 0)
	a, b := l.Begin(now), l.Begin(now)
	now = now.Add(30 * time.Second)
	l.Drop(now, a)
	l.Drop(now, b)
	l.Begin(now)
	if alone := l.Next(now).Sub(now); alone < 30*time.Second {
		t.Errorf("it gets %v", alone)
	}
}
