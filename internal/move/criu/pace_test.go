package criu

import (
	"slices"
	"testing"
	"time"
)

func TestRoundsEndWithinTheirBounds(t *testing.T) {
	const memory, link = 1 << 30, 1 << 30
	for _, c := range []struct {
		dirtied  float64 // as a share of the link
		throttle int
		copies   float64
		last     uint64
	}{
		{0, 0, 1, 0},
		{0.15, 0, 1.2, 5 << 20},
		{0.8, 50, 3, 5 << 20},
		{2, 75, 4.5, 5 << 20},
		{100, 90, 6, memory},
	} {
		var p pace
		var next plan
		bytes, throttle := uint64(memory), 0
		for !next.ready {
			throttle = p.throttle(bytes)
			next = p.after(round{bytes: bytes, took: time.Duration(bytes) * time.Second / link})
			bytes = min(memory, uint64(float64(bytes)*c.dirtied*float64(100-throttle)/100))
		}
		if throttle > c.throttle || float64(p.total) > c.copies*memory || bytes > c.last {
			t.Errorf("%+v: throttled by %d%%, sent %d MiB, and left %d", c, throttle, p.total>>20, bytes>>20)
		}
		if p.after(round{bytes: bytes, took: patience}); p.throttle(bytes) != 0 {
			t.Errorf("%+v: it is throttled through a long wait for its turn", c)
		}
	}
}

func TestAnEarlyFreezeIsPutOffForAWhile(t *testing.T) {
	var p pace
	if p.after(round{took: time.Second, early: true}).ready || !p.after(round{took: patience, early: true}).ready {
		t.Error("it was ready too soon, or never")
	}
}

func TestAQuietTaskThatWaitsRestsLongerUntilItWritesMore(t *testing.T) {
	var p pace
	p.after(round{bytes: 1 << 30, took: time.Second})
	var rests []time.Duration
	for _, bytes := range append(slices.Repeat([]uint64{fewBytes}, 10), 2*quietBytes) {
		rests = append(rests, p.after(round{bytes: bytes, took: time.Millisecond}).rest/time.Millisecond)
	}
	if !slices.Equal(rests, []time.Duration{5, 10, 20, 40, 80, 160, 320, 640, 1000, 1000, 5}) {
		t.Errorf("it rested for %d ms", rests)
	}
}

func TestATaskThatWritesNextToNothingIsSeldomSearched(t *testing.T) {
	var p pace
	var rests []time.Duration
	for _, bytes := range []uint64{0, 0, tinyBytes, fewBytes, 0} {
		rests = append(rests, p.after(round{bytes: bytes, took: time.Millisecond}).rest/time.Millisecond)
	}
	if !slices.Equal(rests, []time.Duration{5, 40, 320, 640, 1000}) {
		t.Errorf("it rested for %d ms", rests)
	}
}

func TestATaskIsNotThrottledForTheSlownessOfItsFirstCopy(t *testing.T) {
	var p pace
	p.after(round{bytes: 9 << 30, took: 70 * time.Second})
	p.after(round{bytes: 10 << 20, took: 20 * time.Millisecond})
	if percent := p.throttle(10 << 20); percent != 0 {
		t.Errorf("it is throttled by %d%% to shorten a round of 20 ms", percent)
	}
}

func TestAThrottleFallsOnceTheTaskWritesLess(t *testing.T) {
	const link = 100 << 20
	for _, c := range []struct {
		dirtied  float64 // as a share of the link, after a burst that has raised the throttle to its top
		throttle int
	}{
		{0, 0},
		{0.1, 0},
		{0.8, 50},
		{3, 90},
	} {
		var p pace
		bytes := uint64(64 << 20)
		for i := range 15 {
			percent, took := p.throttle(bytes), time.Millisecond+time.Duration(bytes)*time.Second/link
			next := p.after(round{bytes: bytes, took: took, throttle: percent})
			if i >= len(throttles) {
				bytes = uint64((took + next.rest).Seconds() * link * c.dirtied * float64(100-throttles[p.level]) / 100)
			}
		}
		if percent := throttles[p.level]; percent != c.throttle {
			t.Errorf("%+v: it is throttled by %d%%, with rounds of %d KiB", c, percent, bytes>>10)
		}
	}
}
