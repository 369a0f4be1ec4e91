package guest

import (
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/gotask/stream"
)

func TestABusyTaskIsPreparedOnceItsSegmentsAreAcknowledgedOrSoonAnyway(t *testing.T) {
	for answered, want := range map[bool]time.Duration{true: settleEvery, false: settleFor} {
		w := newWorld(t)
		p, _ := w.start(1, "probe"), w.start(2, "probe")
		var ids []stream.ID
		for range 500 {
			ids = append(ids, p.dial(2, "open"))
		}
		w.run(time.Second)
		p.do(func(env *Env) {
			for _, id := range ids {
				_ = env.Stream(id).Send([]byte("held"))
			}
		})
		if w.run(0); !answered {
			delete(w.ports, 2)
		}
		began, took := w.now, []time.Duration(nil)
		p.guest.PrepareOut(t.Context(), w.now, nil, func(now time.Time, _ error) { took = append(took, now.Sub(began)) })
		for range 2 * settleFor / settleEvery {
			w.run(settleEvery)
			drain(&w.offLoop)
		}
		if left := p.guest.(*guest).segments(); len(took) != 1 || took[0] != want || answered != (left == 0) {
			t.Errorf("with answers %v, it was prepared after %v, and holds %d segments", answered, took, left)
		}
	}
}

func TestOnAnOverloadedLaneOnlyATaskThatIsBackedUpWaits(t *testing.T) {
	const ticks = 1000
	for _, c := range []struct{ overloaded, answered, held bool }{{true, false, true}, {true, true, false}, {false, false, false}} {
		w := newWorld(t)
		w.runtime.cfg.Overloaded = func(addr.ID, time.Time) bool { return c.overloaded }
		p, _ := w.start(1, "probe"), w.start(2, "probe")
		id, fired := p.dial(2, "open"), 0
		if w.run(time.Second); !c.answered {
			delete(w.ports, 2)
		}
		p.do(func(env *Env) {
			var every *Timer
			at := env.Now()
			every = env.NewTimer(func() {
				_ = env.Stream(id).Send(make([]byte, 1200))
				if fired, at = fired+1, at.Add(time.Millisecond); fired < ticks {
					every.Set(at)
				}
			})
			every.Set(at)
		})
		if w.run(ticks * time.Millisecond); c.held != (fired < ticks/5) || !c.held && fired < ticks || fired < 10*turnSegments {
			t.Errorf("%+v: the timer fired %d times", c, fired)
		}
		c.overloaded = false
		if w.run(heldTurn + time.Millisecond); fired != ticks {
			t.Errorf("once the lane keeps up, the timer has fired %d times", fired)
		}
	}
}

// One of its streams leads to a dead peer, and a neighbour keeps the lane overloaded.
func TestATaskThatIsHeldBackWaitsOnlyASecondAfterALargeMessage(t *testing.T) {
	w := newWorld(t)
	w.runtime.cfg.Overloaded = func(addr.ID, time.Time) bool { return true }
	p, _ := w.start(1, "probe"), w.start(2, "probe")
	id, beats := p.dial(2, "open"), 0
	w.run(time.Second)
	delete(w.ports, 2)
	p.do(func(env *Env) {
		var beat *Timer
		beat = env.NewTimer(func() {
			if beats++; beats == 2 {
				_ = env.Stream(id).Send(make([]byte, stream.MaxMessage))
			}
			beat.Set(env.Now().Add(heldTurn / 10))
		})
		_ = env.Stream(id).Send(make([]byte, 100<<10))
		beat.Set(env.Now())
		env.NewTimer(func() {}).Set(env.Now().Add(heldTurn / 2))
	})
	if w.run(time.Second + 3*heldTurn); beats < 3 {
		t.Errorf("its timer fired %d times", beats)
	}
}
