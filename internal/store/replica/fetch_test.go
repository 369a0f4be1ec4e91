package replica

import (
	"testing"
	"time"
)

const tenMegabits = 1_250_000

func TestAFetchRunsAtTheLinksSpeedAndResumesAfterACut(t *testing.T) {
	t.Parallel()
	for name, link := range map[string]struct {
		rate       int
		delay, cut time.Duration
	}{
		"slow":         {rate: tenMegabits, delay: time.Millisecond},
		"slow and cut": {rate: tenMegabits, delay: time.Millisecond, cut: 6 * time.Second},
		"far":          {rate: 10 * tenMegabits, delay: 30 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, 3)
			w.ballast = 12 << 20
			start(w.nodes...)
			w.commit()
			w.settle()
			n, ideal := w.addNode(), time.Duration(w.ballast)*time.Second/time.Duration(link.rate)
			n.rate, w.delay = link.rate, link.delay
			began := w.now
			start(n)
			w.after(ideal/2, func() { n.cut = link.cut > 0 })
			w.after(ideal/2+link.cut, func() { n.cut = false })
			w.await("the snapshot", func() bool { return n.counters.Fetches > 0 })
			if took := w.now.Sub(began) - link.cut; took > ideal*5/4+400*time.Millisecond || n.received > w.ballast*9/8 {
				t.Errorf("it took %v and %d bytes, where %v and %d would do", took, n.received, ideal, w.ballast)
			}
		})
	}
}

// A leader that does not know where a follower's log ends tries again at every heartbeat.
func TestALargeEntryCrossesASlowLinkOnce(t *testing.T) {
	w, leader, followers := runningWorld(t, 3)
	slow := followers[0]
	slow.cut = true
	large := append(command(1<<40), make([]byte, 2<<20)...)
	leader.do(0, func() { leader.Propose(w.now, large, nil) })
	w.run(time.Second)
	crash(leader)
	start(leader)
	w.commit()
	slow.cut, slow.rate, slow.received = false, tenMegabits, 0
	if w.settle(); slow.received > len(large)*9/8 {
		t.Errorf("%d bytes were sent for %d", slow.received, len(large))
	}
}

func TestAFollowerThatIsBeingSentTheLogIsNotMadeToStartOver(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3)
	w.ballast = 20 << 20
	start(w.nodes...)
	w.commit()
	w.settle()
	leader := w.leader()
	slow := w.except(leader)[0]
	slow.rate, slow.received = tenMegabits, 0
	for i := range uint64(4) {
		leader.do(0, func() { leader.Propose(w.now, append(command(1<<40+i), make([]byte, 5<<20)...), nil) })
	}
	w.commit()
	if w.settle(); leader.counters.Snapshots == 0 || slow.received > 22<<20 {
		t.Errorf("%d bytes were sent for 20 MiB, around %d snapshots", slow.received, leader.counters.Snapshots)
	}
}
