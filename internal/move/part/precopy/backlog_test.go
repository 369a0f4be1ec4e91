package precopy

import (
	"os"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAThrottleHoldsAServerOnlyWhileItKeepsUp(t *testing.T) {
	const step, hold, ms = 100 * time.Microsecond, 9 * time.Millisecond, time.Millisecond
	for name, c := range map[string]struct {
		before               usage         // in the second before the throttle
		every, work          time.Duration // of each request
		longestWait, minHeld time.Duration // in 5 s
	}{
		"a server that is half busy":   {usage{runnable: 500 * ms, sleeps: 500}, 2 * ms, ms, mostHeld + 2*ms, 700 * ms},
		"one with long requests":       {usage{runnable: 500 * ms, sleeps: 17}, 60 * ms, 30 * ms, mostHeld + 30*ms, 700 * ms},
		"one that is short of cores":   {usage{runnable: 900 * ms, sleeps: 1000}, ms, 900 * time.Microsecond, mostHeld + 2*ms, 0},
		"a thread that computes":       {usage{runnable: time.Second}, time.Hour, time.Hour, time.Hour, 4490 * ms},
		"one that naps between passes": {usage{runnable: 980 * ms, sleeps: 20}, time.Hour, time.Hour, time.Hour, 4490 * ms},
		"one that has just begun to":   {usage{}, time.Hour, time.Hour, time.Hour, 3500 * ms},
	} {
		began := time.Unix(1e9, 0)
		now := c.before
		now.at = began
		b := newBacklog(usage{at: began.Add(-time.Second)}, now)
		var queued, heldUntil, held, longest time.Duration
		for at := time.Duration(0); at < 5*time.Second; at += step {
			if at%c.every == 0 {
				queued += c.work
			}
			now.at = began.Add(at)
			if at%throttlePeriod == 0 && queued > 0 && b.admitHold(now, hold) {
				heldUntil, held, now.sleeps = at+hold, held+hold, now.sleeps+1
			}
			longest = max(longest, queued)
			if at < heldUntil || queued == 0 {
				continue
			}
			queued, now.runnable = queued-step, now.runnable+step
			if queued == 0 {
				now.sleeps++
			}
		}
		if longest > c.longestWait || held < c.minHeld {
			t.Errorf("%s: it was held for %v, and up to %v of work was queued", name, held, longest)
		}
	}
}

func TestAWaitWithinARequestIsNotTakenForCatchingUp(t *testing.T) {
	const step, hold, ms = 100 * time.Microsecond, 9 * time.Millisecond, time.Millisecond
	for _, c := range []struct{ every, work, wait time.Duration }{{10 * ms, 3 * ms, step}, {4 * ms, 3 * ms, step}, {13 * ms, 5 * ms, 5 * ms}, {29 * ms, 2 * ms, 20 * ms}} {
		now := usage{at: time.Unix(1e9, 0)}
		b := newBacklog(usage{at: now.at.Add(-time.Second)}, now)
		var queued, done, heldUntil, longest time.Duration
		for at := time.Duration(0); at < 20*time.Second; at, now.at = at+step, now.at.Add(step) {
			if at%c.every == 0 {
				queued += c.work + c.wait
			}
			isWorking := queued > 0 && done%(c.work+c.wait) < c.work
			if at%throttlePeriod == 0 && isWorking && b.admitHold(now, hold) {
				heldUntil, now.sleeps = at+hold, now.sleeps+1
			}
			longest = max(longest, queued)
			if at < heldUntil || queued == 0 {
				continue
			}
			queued, done = queued-step, done+step
			if isWorking {
				now.runnable += step
			}
			if done%(c.work+c.wait) == c.work {
				now.sleeps++
			}
		}
		if longest > 3*mostHeld+c.work+c.wait {
			t.Errorf("%+v: up to %v of work was queued", c, longest)
		}
	}
}

func TestAThreadsSleepsAndRunningTimeAreRead(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	self := writerThread{os.Getpid(), unix.Gettid()}
	before := self.readUsage()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if after := self.readUsage(); after.sleeps > before.sleeps && after.runnable > before.runnable && self.isRunning() {
			return
		}
	}
	t.Errorf("its usage was %+v, and is %+v", before, self.readUsage())
}
