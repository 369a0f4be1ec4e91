package judge

import (
	"slices"
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/harness/history"
)

// Each case bends one thing in a history that is otherwise sound: the receiver moves from host 1 to host 2 at 5 s.
func TestEachCheckerFailsOnABrokenHistory(t *testing.T) {
	sender, receiver := hostNode(0), hostNode(1)
	const erased = history.Kind(0)
	cases := []struct {
		name    string
		checker func(*evidence, *Verdict)
		bend    func(w *world)
		want    Violations
	}{
		{"nothing", checkStreamsSurvive, func(*world) {}, Violations{}},
		{"no echo", checkStreamsSurvive, func(w *world) {
			w.record(sender, history.Echoed, 7).Kind = erased
		}, Violations{Lost: 1, Stalled: 1}},
		{"a message that was never even sent", checkStreamsSurvive, func(w *world) {
			w.record(sender, history.Sent, 7).Kind = erased
			w.record(receiver, history.Delivered, 7).Kind = erased
			w.record(sender, history.Echoed, 7).Kind = erased
		}, Violations{Lost: 1, Stalled: 1}},
		{"an echo of what was never delivered", checkStreamsSurvive, func(w *world) {
			w.record(receiver, history.Delivered, 7).Kind = erased
		}, Violations{Lost: 1}},
		{"delivered again on the new host", checkStreamsSurvive, func(w *world) {
			w.add(2, 6*sec, *w.record(receiver, history.Delivered, 7))
		}, Violations{Duplicated: 1}},
		{"echoed twice in one instant", checkStreamsSurvive, func(w *world) {
			w.records[sender] = append(w.records[sender], *w.record(sender, history.Echoed, 7))
		}, Violations{Duplicated: 1}},
		{"deliveries swapped, within the clocks' error", checkStreamsSurvive, func(w *world) {
			w.run.ClockError = sec
			a, b := w.record(receiver, history.Delivered, 7), w.record(receiver, history.Delivered, 8)
			a.Seq, b.Seq = b.Seq, a.Seq
		}, Violations{Reordered: 1}},
		{"an old message delivered on the new host", checkStreamsSurvive, func(w *world) {
			r := w.record(receiver, history.Delivered, 7)
			w.add(2, 6*sec, *r)
			r.Kind = erased
		}, Violations{Reordered: 1}},
		{"a reset", checkStreamsSurvive, func(w *world) { w.mark(0, 19*sec, history.Reset, 0, 0) }, Violations{Reset: 1}},
		{"a reset at shutdown", checkStreamsSurvive, func(w *world) { w.mark(0, 26*sec, history.Reset, 0, 0) }, Violations{}},

		{"foreign bytes", checkRightAddressee, func(w *world) { w.mark(1, 6*sec, history.Garbled, 3, 0) }, Violations{Misdelivered: 1}},
		{"a copy to another task", checkRightAddressee, func(w *world) {
			w.add(3, 6*sec, history.Record{Kind: history.Delivered, Task: id(3), Seq: 7})
		}, Violations{Misdelivered: 1}},
		{"messages outside the plan", checkRightAddressee, func(w *world) {
			w.add(0, 6*sec, history.Record{Kind: history.Echoed, Task: id(0), Slot: 9, Seq: 7})
			w.add(0, 6*sec, history.Record{Kind: history.Echoed, Task: id(0), Seq: 1 << 30})
		}, Violations{Misdelivered: 2}},

		{"an older version after a restart", checkVersionsRise, func(w *world) {
			w.mark(3, 6*sec, history.Mapped, 1, 13)
			w.fault(history.Kill, hosts(3), nil, 6500*ms, 7*sec)
			w.add(3, 7*sec, history.Record{Kind: history.Booted})
			w.mark(3, 8*sec, history.Mapped, 1, 2)
		}, Violations{VersionRegressed: 1}},
		{"an older version on another host", checkVersionsRise, func(w *world) {
			w.mark(0, 6*sec, history.Mapped, 1, 13)
			w.mark(3, 8*sec, history.Mapped, 1, 2)
		}, Violations{}},

		{"one replica saved it twice", checkCommitsDurable, func(w *world) {
			a, b := replicas(0)[0], replicas(1)[0]
			w.records[a], w.records[b] = slices.Concat(w.records[a], w.records[b]), nil
		}, Violations{CommitWithoutMajority: 1}},
		{"saved after the answer", checkCommitsDurable, func(w *world) {
			w.record(replicas(1)[0], history.Saved, 0).At = at(6 * sec)
			w.run.Logs = []history.ReplicaLog{{Replica: 1, Snapshot: 100}}
		}, Violations{CommitWithoutMajority: 1}},
		{"one log and one snapshot", checkCommitsDurable, func(w *world) {
			w.records[replicas(0)[0]], w.records[replicas(1)[0]] = nil, nil
			w.run.Logs = []history.ReplicaLog{{Replica: 0, Commits: []addr.Revision{12}}, {Replica: 2, Snapshot: 13}}
		}, Violations{}},
		{"one log read twice and an old snapshot", checkCommitsDurable, func(w *world) {
			w.records[replicas(0)[0]], w.records[replicas(1)[0]] = nil, nil
			log := history.ReplicaLog{Commits: []addr.Revision{12}}
			w.run.Logs = []history.ReplicaLog{log, log, {Replica: 2, Snapshot: 12}}
		}, Violations{CommitWithoutMajority: 1}},
		{"the table went back", checkCommitsDurable, func(w *world) { w.run.Table[0].Version-- }, Violations{CommitLost: 1}},
		{"the table has another place", checkCommitsDurable, func(w *world) { w.run.Table[0].Locator++ }, Violations{CommitLost: 1, TaskLost: 1}},
		{"the table lacks the task", checkCommitsDurable, func(w *world) { w.run.Table = w.run.Table[1:] }, Violations{CommitLost: 1, TaskLost: 1}},
		{"the table lacks a deleted task", checkCommitsDurable, func(w *world) {
			w.run.Table[0], w.run.Deleted = addr.Mapping{ID: id(1)}, []addr.ID{id(1)}
		}, Violations{}},
		{"a version issued twice", checkCommitsDurable, func(w *world) {
			w.move(3, 0, 8*sec, 0).Mapping.Version = 13
		}, Violations{CommitLost: 1}},

		{"a task frozen with no majority", checkNoMoveWithoutMajority, func(w *world) {
			w.fault(history.Pause, replicas(0, 1), nil, 4*sec, 5*sec+5*ms)
		}, Violations{MovedWithoutMajority: 1}},
		{"a task frozen just as the store wakes", checkNoMoveWithoutMajority, func(w *world) {
			w.fault(history.Pause, replicas(0, 1), nil, 4*sec, 5*sec+5*ms)
			w.run.Faults[0].Healing = at(5*sec + ms/2)
		}, Violations{}},
		{"a task frozen just before the store wakes", checkNoMoveWithoutMajority, func(w *world) {
			w.fault(history.Pause, replicas(0, 1), nil, 4*sec, 5*sec+5*ms)
			w.run.Faults[0].Healing = at(5*sec + 2*ms)
		}, Violations{MovedWithoutMajority: 1}},
		{"a move with a minority cut off", checkNoMoveWithoutMajority, func(w *world) {
			w.fault(history.Cut, replicas(2), nil, 4*sec, 6*sec)
		}, Violations{}},
		{"a move with one replica cut off and one dead", checkNoMoveWithoutMajority, func(w *world) {
			w.fault(history.Cut, replicas(2), nil, 4*sec, 6*sec)
			w.fault(history.Kill, replicas(0), nil, 3*sec, 0)
		}, Violations{MovedWithoutMajority: 1}},

		{"the source ran on", checkOneCopy, func(w *world) {
			w.record(receiver, history.Suspended, 0).At = at(5*sec + 4*ms)
		}, Violations{TwoCopies: 1}},
		{"the source thawed after the target had run and frozen", checkOneCopy, func(w *world) {
			w.record(receiver, history.Stopped, 0).Kind = erased
			w.mark(2, 6*sec, history.Suspended, 1, 1)
			w.mark(1, 7*sec, history.Resumed, 1, 0)
		}, Violations{TwoCopies: 1, TaskLost: 1}},
		{"one state went on in two places, in turn", checkOneCopy, func(w *world) {
			w.mark(2, 6*sec, history.Stopped, 1, 1)
			w.mark(3, 7*sec, history.Resumed, 1, 1)
		}, Violations{TwoCopies: 1, TaskLost: 1}},
		{"a thaw, then a move there and back", checkOneCopy, func(w *world) {
			w.mark(3, 1*sec, history.Suspended, 3, 0)
			w.mark(0, 2*sec, history.Restored, 3, 1)
			w.mark(3, 3*sec, history.Resumed, 3, 0)
			w.mark(0, 3*sec, history.Stopped, 3, 1)
			w.move(3, 0, 7*sec, 0)
			w.move(3, 3, 8*sec, 0)
		}, Violations{}},

		{"damaged state", checkStateIntact, func(w *world) { w.mark(2, 6*sec, history.BadState, 3, 0) }, Violations{BadState: 1}},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(t, "", "")
			w.move(1, 2, 5*sec, 0)
			w.traffic(current, prompt)
			c.bend(w)
			w.expect(c.want)

			e, err := gather(w.plan, w.history())
			if err != nil {
				t.Fatal(err)
			}
			var alone Verdict
			c.checker(e, &alone)
			checkTasksSurvive(e, &alone)
			if alone.Violations != c.want {
				t.Errorf("the checker alone found %+v", alone.Violations)
			}
		})
	}
}

func TestLateResume(t *testing.T) {
	w := newWorld(t, "", "")
	w.move(1, 2, 5*sec, 0)
	w.traffic(current, held(5*sec, 7500*ms))
	w.expect(Violations{LateResume: 1, Stalled: len(w.due(5*sec, 5501*ms))})
}

func TestUnfinished(t *testing.T) {
	const (
		drain  = `events: [{at: 5s, drain: {rack: 3}}]`
		hop    = `events: [{at: 5s, hop: {tasks: "rack:3", count: 1, hops: 2}}]`
		single = `events: [{at: 5s, migrate: {per_second: 1}}]`
	)
	aborted := func(w *world) { w.ask(3, 2, 5*sec, 6*sec, history.Aborted) }
	for name, c := range map[string]struct {
		events string
		play   func(w *world)
		want   int
	}{
		"a drain that asked for nothing": {drain, func(*world) {}, 1},
		"a drain that was aborted":       {drain, aborted, 1},
		"a drain that asked again":       {drain, func(w *world) { aborted(w); w.move(3, 2, 7*sec, 0) }, 0},
		"a task that died":               {drain, func(w *world) { aborted(w); w.fault(history.Kill, hosts(3), nil, 7*sec, 0) }, 0},
		"a task that was deleted":        {drain, func(w *world) { w.run.Deleted = []addr.ID{id(3)} }, 0},
		"no majority near the end":       {drain, func(w *world) { w.fault(history.Kill, replicas(0, 1), nil, 4*sec, 16*sec) }, 0},
		"a majority for the last 5 s":    {drain, func(w *world) { w.fault(history.Kill, replicas(0, 1), nil, 4*sec, 15*sec) }, 1},
		"a hop that asked for nothing":   {hop, func(*world) {}, 2},
		"singles that all failed":        {single, aborted, 1},
		"singles of which one committed": {single, func(w *world) { aborted(w); w.move(3, 2, 7*sec, 0) }, 0},
		"singles of a task that died":    {single, func(w *world) { aborted(w); w.fault(history.Kill, hosts(3), nil, 7*sec, 0) }, 0},
		"one hop of two":                 {hop, func(w *world) { w.move(3, 2, 5*sec, 0) }, 1},
		"both hops":                      {hop, func(w *world) { w.move(3, 2, 5*sec, 0); w.move(3, 1, 6*sec, 0).Hop = 1 }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, "", c.events)
			c.play(w)
			w.traffic(current, prompt)
			w.expect(Violations{Unfinished: c.want})
		})
	}
}

func TestAnIncompleteHistoryIsNotJudged(t *testing.T) {
	for want, bend := range map[string]func(w *world){
		"host 3 left no journal": func(w *world) { delete(w.records, hostNode(3)) },
		"never started":          func(w *world) { w.run.Start = 0 },
		"ended before":           func(w *world) { w.run.End = at(19 * sec) },
		"names 3 tasks":          func(w *world) { w.run.Tasks = w.run.Tasks[1:] },
	} {
		w := newWorld(t, "", "")
		bend(w)
		if _, err := Judge(w.plan, w.history()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("error = %v, want %q", err, want)
		}
	}
}

func TestAnUnreadTable(t *testing.T) {
	for _, c := range []struct {
		name      string
		back      time.Duration
		want      Violations
		unchecked int
	}{
		{"the replicas never return", 0, Violations{}, 2},
		{"they return and the store does not", 10 * sec, Violations{CommitLost: 1}, 1},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(t, "", "")
			w.move(1, 2, 5*sec, 0)
			w.fault(history.Kill, replicas(0, 1, 2), nil, 8*sec, c.back)
			w.traffic(current, prompt)
			w.run.Table = nil
			if r := w.expect(c.want); len(r.Unchecked) != c.unchecked {
				t.Errorf("unchecked = %q", r.Unchecked)
			}
		})
	}
}

// A move off a draining host is reported to its caller, and by the drain.
func TestAMoveReportedTwice(t *testing.T) {
	const drain, migrate = 0, 1
	for _, c := range []struct {
		name  string
		bend  func(first, second *history.Move)
		want  Violations
		moves int
	}{
		{"is one move", func(_, _ *history.Move) {}, Violations{}, 1},
		{"unless both are the drain's", func(first, _ *history.Move) { first.Event = drain }, Violations{CommitLost: 1, Unfinished: 1}, 2},
		{"or both are callers'", func(_, second *history.Move) { second.Event = migrate }, Violations{CommitLost: 1}, 2},
		{"or they disagree", func(_, second *history.Move) { second.Mapping.Locator++ }, Violations{CommitLost: 1}, 2},
		{"and the earlier answer needs a majority", func(_, second *history.Move) { second.Answered = at(5*sec + 5*ms) },
			Violations{CommitWithoutMajority: 1}, 1},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(t, "", `events:
  - {at: 4s, drain: {rack: 1}}
  - {at: 4s, migrate: {tasks: any, per_second: 1, for: 1s}}`)
			second := *w.move(1, 2, 5*sec, 0)
			second.Asked += history.Time(ms / 2)
			w.run.Moves = append(w.run.Moves, second)
			w.run.Moves[0].Event, w.run.Moves[1].Event = migrate, drain
			c.bend(&w.run.Moves[0], &w.run.Moves[1])
			w.traffic(current, prompt)
			if r := w.expect(c.want); r.Moves.Committed != c.moves || r.Stall.N != c.moves {
				t.Errorf("%d moves committed, with %d stalls; want %d", r.Moves.Committed, r.Stall.N, c.moves)
			}
		})
	}
}

// After an outage a drain's events can arrive later than the answer to the task's next move. The drain takes task 1
// from host 1 to 2 at 5 s. A caller, who has waited since 4.5 s, takes it on to host 3 at 6 s.
func TestADrainsMoveHeardOfLate(t *testing.T) {
	const drain, migrate = 0, 1
	savedAt := func(w *world, id addr.Revision, when time.Duration) {
		for _, replica := range replicas(0, 1) {
			for i, r := range w.records[replica] {
				if r.Value == uint64(id) {
					w.records[replica][i].At = at(when)
				}
			}
		}
	}
	// again has a store that went back in time commit another drain move, under the id and version of its choice.
	again := func(w *world, from, to int, id, version addr.Revision) {
		m := w.run.Moves[0]
		m.From, m.To, m.ID, m.Mapping.Version, m.Asked, m.Answered = from, to, id, version, at(8*sec), at(8*sec+ms)
		w.run.Moves = append(w.run.Moves, m)
	}
	for _, c := range []struct {
		name string
		bend func(w *world, drained, called *history.Move)
		lost int
	}{
		{"undoes nothing", func(*world, *history.Move, *history.Move) {}, 0},
		{"even if an aborted try took its freeze", func(w *world, _, _ *history.Move) {
			w.ask(1, 0, 4*sec, 7*sec, history.Aborted)
		}, 0},
		{"unless it was saved after the next move", func(w *world, d, _ *history.Move) { savedAt(w, d.ID, 6500*ms) }, 1},
		{"or after the next move's freeze", func(w *world, d, _ *history.Move) { savedAt(w, d.ID, 6*sec+5*ms) }, 1},
		{"or the task never went to that host", func(_ *world, d, _ *history.Move) { d.To = 0 }, 1},
		{"or never came from that one", func(_ *world, d, _ *history.Move) { d.From = 0 }, 1},
		{"or a caller really asked that late", func(_ *world, d, _ *history.Move) { d.Event = migrate }, 1},
		{"or the next move began before its commit", func(w *world, d, c *history.Move) {
			d.Mapping.Version, c.Mapping.Version, w.run.Table[0].Version = c.ID+1, c.ID+2, c.ID+2
		}, 1},
		{"a second commit of the same trip undoes both", func(w *world, d, _ *history.Move) { again(w, 1, 2, d.ID, d.ID) }, 2},
		{"so does one of the caller's trip", func(w *world, d, _ *history.Move) { again(w, 2, 3, d.ID, d.ID) }, 2},
		{"and one that the task never made", func(w *world, d, _ *history.Move) { again(w, 1, 0, d.ID, d.ID) }, 2},
		{"and one that it made afterwards", func(w *world, d, _ *history.Move) {
			id := d.ID
			m := w.move(1, 0, 8*sec, 0)
			m.ID, m.Mapping.Version, m.Asked, m.Answered = id, id, at(9*sec), at(9*sec+ms)
		}, 2},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(t, "", `events:
  - {at: 4s, drain: {rack: 1}}
  - {at: 4s, migrate: {tasks: any, per_second: 1, for: 1s}}`)
			w.move(1, 2, 5*sec, 0)
			w.move(1, 3, 6*sec, 0)
			drained, called := &w.run.Moves[0], &w.run.Moves[1]
			drained.Event, drained.Asked, drained.Answered = drain, at(7*sec), at(7*sec+ms)
			called.Event, called.Asked = migrate, at(4500*ms)
			c.bend(w, drained, called)
			// The final table agrees with the highest version, so that only the moves can give a loss away.
			for _, m := range w.run.Moves {
				if m.Mapping.Version > w.run.Table[0].Version {
					w.run.Table[0] = m.Mapping
				}
			}
			w.traffic(current, prompt)
			r := w.judge()
			if got := r.Violations.CommitLost; got != c.lost || r.OK != (c.lost == 0) {
				t.Errorf("ok = %v with %d commits lost, want %d: %q", r.OK, got, c.lost, r.Examples)
			}
		})
	}
}
