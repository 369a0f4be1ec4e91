package guest

import (
	"testing"
	"time"
)

func TestATaskWhoseTimerIsAlwaysLateStarvesNoOther(t *testing.T) {
	w, fired := newWorld(t), false
	late := w.now.Add(-time.Hour)
	w.start(1, "probe").do(func(env *Env) {
		var again *Timer
		again = env.NewTimer(func() { again.Set(late) })
		again.Set(late)
	})
	w.start(2, "probe").do(func(env *Env) { env.NewTimer(func() { fired = true }).Set(w.now.Add(time.Millisecond)) })
	for range 10 {
		w.now = w.now.Add(time.Millisecond)
		w.timers.Run(w.now)
	}
	if !fired {
		t.Error("the other task's timer has not fired")
	}
}
