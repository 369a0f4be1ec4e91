package judge

import (
	"testing"
	"time"

	"perch.example/perch/harness/history"
)

// In every case the stream from host 0 to host 1 is silent from 5 s to 10 s.
func TestExcusesFromTiming(t *testing.T) {
	const noEntry = 0
	cases := []struct {
		name    string
		version uint64
		play    func(w *world)
		excused bool
	}{
		{"no fault", current, func(*world) {}, false},
		{"the sender's host paused", current, func(w *world) { w.fault(history.Pause, hosts(0), nil, 5*sec, 10*sec) }, true},
		{"the receiver's host cut off", current, func(w *world) { w.fault(history.Cut, hosts(1), nil, 5*sec, 10*sec) }, true},
		{"the two cut from each other", current, func(w *world) { w.fault(history.Cut, hosts(1), hosts(0, 1, 2, 3), 5*sec, 10*sec) }, true},
		{"another host paused", current, func(w *world) { w.fault(history.Pause, hosts(2), nil, 5*sec, 10*sec) }, false},
		{"another host cut from all hosts", current, func(w *world) { w.fault(history.Cut, hosts(2), hosts(0, 1, 2, 3), 5*sec, 10*sec) }, false},
		{"a cut from a host not involved", current, func(w *world) { w.fault(history.Cut, hosts(1), hosts(3), 5*sec, 10*sec) }, false},
		{"a cut from the store", current, func(w *world) { w.fault(history.Cut, hosts(0, 1), replicas(0, 1, 2), 5*sec, 10*sec) }, false},
		{"all hosts cut from all else", current, func(w *world) { w.fault(history.Cut, hosts(0, 1, 2, 3), nil, 5*sec, 10*sec) }, false},
		{"no majority", noEntry, func(w *world) { w.fault(history.Kill, replicas(0, 1, 2), nil, 5*sec, 10*sec) }, false},

		{"the old host paused after the move", current, func(w *world) {
			w.move(1, 2, 2*sec, 0)
			w.fault(history.Pause, hosts(1), nil, 5*sec, 10*sec)
		}, false},
		{"the old host killed after the commit", current, func(w *world) {
			w.move(1, 2, 2*sec, 0)
			w.fault(history.Kill, hosts(1), nil, 5*sec, 0)
		}, false},
		{"the new host paused", current, func(w *world) {
			w.move(1, 2, 2*sec, 0)
			w.fault(history.Pause, hosts(2), nil, 5*sec, 10*sec)
		}, true},
		{"the target paused in mid-move", current, func(w *world) {
			w.ask(1, 2, 4*sec, 10*sec, history.Aborted)
			w.fault(history.Pause, hosts(2), nil, 5*sec, 10*sec)
		}, true},
		{"the target of a refused move paused", current, func(w *world) {
			w.ask(1, 2, 4*sec, 10*sec, history.Refused)
			w.fault(history.Pause, hosts(2), nil, 5*sec, 10*sec)
		}, false},

		{"no entry and no router", noEntry, func(w *world) { w.fault(history.Kill, routers(0, 1), nil, 5*sec, 10*sec) }, true},
		{"no entry, one router dead and one cut off", noEntry, func(w *world) {
			w.fault(history.Kill, routers(0), nil, 1*sec, 0)
			w.fault(history.Cut, routers(1), hosts(0), 5*sec, 10*sec)
		}, true},
		{"no entry but one router", noEntry, func(w *world) { w.fault(history.Kill, routers(0), nil, 5*sec, 10*sec) }, false},
		{"no router but a current entry", 13, func(w *world) {
			w.move(1, 2, 2*sec, 0)
			w.fault(history.Pause, routers(0, 1), nil, 5*sec, 10*sec)
		}, false},
		{"no router and an old entry", 12, func(w *world) {
			w.move(1, 2, 2*sec, 0)
			w.fault(history.Pause, routers(0, 1), nil, 5*sec, 10*sec)
		}, true},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(t, "", "")
			c.play(w)
			w.traffic(c.version, held(5*sec, 10*sec))
			want := Violations{Stalled: len(w.due(5*sec, 8001*ms))}
			if c.excused {
				want = Violations{}
			}
			if r := w.expect(want); (r.Streams.Excused == 1) != c.excused {
				t.Errorf("%d streams excused", r.Streams.Excused)
			}
		})
	}
}

func TestAnExcuseCoversOnlyItsOwnTime(t *testing.T) {
	t.Run("the clock starts again at the heal", func(t *testing.T) {
		w := newWorld(t, "", "")
		w.fault(history.Pause, hosts(1), nil, 5*sec, 7*sec)
		w.traffic(current, held(5*sec, 10*sec))
		if r := w.expect(Violations{Stalled: len(w.due(5*sec, 8001*ms))}); r.Quiet.Max != 3001 {
			t.Errorf("the longest delay is %v ms, want 3001", r.Quiet.Max)
		}
	})
	t.Run("a wait before it still counts", func(t *testing.T) {
		w := newWorld(t, "", "")
		w.fault(history.Pause, hosts(1), nil, 8*sec, 10*sec)
		w.traffic(current, held(5*sec, 10*sec))
		w.expect(Violations{Stalled: len(w.due(5*sec, 6*sec))})
	})
	t.Run("it does not excuse a loss", func(t *testing.T) {
		w := newWorld(t, "", "")
		w.fault(history.Cut, hosts(1), nil, 5*sec, 0)
		w.traffic(current, silentFrom(5*sec))
		w.expect(Violations{Lost: len(w.due(5*sec, 20*sec))})
	})
	t.Run("a wholly excused message is no sample", func(t *testing.T) {
		w := newWorld(t, "", "")
		w.fault(history.Cut, hosts(1), nil, 4*sec, 11*sec)
		w.traffic(current, prompt)
		if r := w.expect(Violations{}); r.Quiet.N != 7 {
			t.Errorf("%d windows have a sample, want 7 of 10", r.Quiet.N)
		}
	})
}

func TestADeadSourceExcusesNothingOnceTheTargetRunsTheTask(t *testing.T) {
	w := newWorld(t, "", "")
	w.mark(1, 5*sec, history.Suspended, 1, 0)
	w.mark(2, 5*sec+ms, history.Restored, 1, 1)
	w.mark(2, 5*sec+3*ms, history.Resumed, 1, 1)
	w.commit(1, 2, 5*sec-ms, 10*sec+5*ms)
	w.places[1] = append(w.places[1], placement{5*sec + 3*ms, 2, 1})
	w.fault(history.Kill, replicas(1, 2), nil, 5*sec, 10*sec)
	w.fault(history.Kill, hosts(1), nil, 5*sec+2*ms, 0)
	w.traffic(current, held(5*sec, 10*sec))
	if r := w.judge(); r.Violations.Stalled == 0 {
		t.Errorf("a stall of 5 s was excused: %+v", r.Violations)
	}
}

func TestASourceThatDiesInMidMoveExcusesOnlyUntilAMajority(t *testing.T) {
	for _, majorityAt := range []time.Duration{7 * sec, 10 * sec} {
		w := newWorld(t, "", "")
		w.mark(1, 5*sec, history.Suspended, 1, 0)
		w.mark(2, 5*sec+ms, history.Restored, 1, 1)
		w.mark(2, 10*sec, history.Resumed, 1, 1)
		w.commit(1, 2, 5*sec-ms, 10*sec+5*ms)
		w.places[1] = append(w.places[1], placement{10 * sec, 2, 1})
		w.fault(history.Kill, replicas(1, 2), nil, 5*sec, majorityAt)
		w.fault(history.Kill, hosts(1), nil, 5*sec+2*ms, 0)
		w.traffic(current, held(5*sec, 10*sec))
		if r := w.judge(); r.OK != (majorityAt == 10*sec) {
			t.Errorf("with a majority from %v: %+v", majorityAt, r.Violations)
		}
	}
}

// In every case the stream delivers nothing from 5 s on.
func TestExcusesFromCompleteness(t *testing.T) {
	freeze := func(w *world) { w.mark(1, 5*sec, history.Suspended, 1, 0) }
	kill := func(w *world, host int) { w.fault(history.Kill, hosts(host), nil, 5*sec+50*ms, 0) }
	cases := []struct {
		name    string
		play    func(w *world)
		excused bool
	}{
		{"the receiver's host killed", func(w *world) { kill(w, 1) }, true},
		{"the sender's host killed", func(w *world) { kill(w, 0) }, true},
		{"another host killed", func(w *world) { kill(w, 2) }, false},
		{"a host that crashed by itself", func(w *world) { w.add(1, 6*sec, history.Record{Kind: history.Booted}) }, false},
		{"a task stopped before its host was killed", func(w *world) { w.mark(1, 5*sec, history.Stopped, 1, 0); kill(w, 1) }, false},
		{"the old host killed after the commit", func(w *world) { w.move(1, 2, 5*sec, 0); kill(w, 1) }, false},
		{"the new host killed", func(w *world) { w.move(1, 2, 5*sec, 0); kill(w, 2) }, true},
		{"the new host killed in an earlier life", func(w *world) {
			w.fault(history.Kill, hosts(2), nil, 1*sec, 2*sec)
			w.add(2, 2*sec, history.Record{Kind: history.Booted})
			w.move(1, 2, 5*sec, 0)
		}, false},
		{"the source killed during the copy", func(w *world) { freeze(w); w.ask(1, 2, 5*sec-ms, 9*sec, history.Lost); kill(w, 1) }, true},
		{"a commit of a task that never ran again", func(w *world) { freeze(w); w.commit(1, 2, 5*sec-ms, 5*sec+10*ms); kill(w, 1) }, false},
		{"the target killed after the release", func(w *world) {
			freeze(w)
			w.ask(1, 2, 5*sec-ms, 9*sec, history.Lost)
			w.mark(2, 5*sec+ms, history.Restored, 1, 1)
			w.mark(1, 5*sec+2*ms, history.Stopped, 1, 0)
			kill(w, 2)
		}, true},
		{"the target killed with the state, and a source that neither released nor thawed", func(w *world) {
			freeze(w)
			w.ask(1, 2, 5*sec-ms, 9*sec, history.Lost)
			w.mark(2, 5*sec+ms, history.Restored, 1, 1)
			w.mark(1, 26*sec, history.Stopped, 1, 0)
			kill(w, 2)
		}, false},
		{"the target killed without the state", func(w *world) { freeze(w); w.ask(1, 2, 5*sec-ms, 9*sec, history.Lost); kill(w, 2) }, false},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(t, "", "")
			c.play(w)
			w.traffic(current, silentFrom(5*sec))
			if c.excused {
				w.expect(Violations{})
			} else if r, want := w.judge(), len(w.due(5*sec, 20*sec)); r.Violations.Lost != want || r.Streams.Excused != 0 {
				t.Errorf("%d lost and %d streams excused, want %d and 0", r.Violations.Lost, r.Streams.Excused, want)
			}
		})
	}
}

func TestADeathExcusesNothingBeforeIt(t *testing.T) {
	w := newWorld(t, "", "")
	w.fault(history.Kill, hosts(1), nil, 8*sec, 0)
	w.traffic(current, silentFrom(5*sec))
	w.record(hostNode(1), history.Delivered, 7).Kind = 0
	w.expect(Violations{Lost: 1, Stalled: len(w.due(5*sec, 6*sec))})
}

// The receiver's host cannot answer, so the stream's window closes and later messages are delivered only after the heal.
func TestMessagesBehindAnEchoWithNoRouteAreExcused(t *testing.T) {
	for entry, excused := range map[uint64]bool{0: true, current: false} {
		w := newWorld(t, "", "")
		w.fault(history.Kill, routers(0, 1), nil, 4*sec, 10*sec)
		w.traffic(current, held(5*sec, 10*sec))
		first := w.record(hostNode(1), history.Delivered, uint32(len(w.due(0, 5*sec))+1))
		first.At, first.Value = at(w.due(5*sec, 6*sec)[0]+ms), entry
		if r := w.judge(); r.OK != excused {
			t.Errorf("with an entry of version %d: %+v", entry, r.Violations)
		}
	}
}
