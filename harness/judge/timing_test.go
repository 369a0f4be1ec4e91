package judge

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"perch.example/perch/harness/history"
	"perch.example/perch/harness/scenario"
)

func TestStallWindow(t *testing.T) {
	// The move runs from 5 s to 5.01 s.
	for name, c := range map[string]struct {
		from, until time.Duration
		counts      bool
	}{
		"answered before the start":  {4 * sec, 4990 * ms, false},
		"unanswered at the start":    {4 * sec, 5 * sec, true},
		"due within 2 s of the end":  {6900 * ms, 8 * sec, true},
		"due over 2 s after the end": {7011 * ms, 8 * sec, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, "", "")
			w.move(1, 2, 5*sec, 0)
			w.traffic(current, held(c.from, c.until))
			want := 1.0
			if c.counts {
				want = Millis(c.until + ms - w.due(c.from, c.until)[0])
			}
			if r := w.expect(Violations{}); r.Stall.N != 1 || r.Stall.Max != want || r.Quiet.N != 0 {
				t.Errorf("stall = %+v, want one of %v; quiet = %+v", r.Stall, want, r.Quiet)
			}
		})
	}
}

func TestAnIdleStreamsFirstMessageCountsHoweverLate(t *testing.T) {
	w := newWorld(t, ", active: [0s..1s, 15s..20s]", "")
	w.move(1, 2, 5*sec, 0)
	first := w.due(15*sec, 20*sec)[0]
	w.traffic(current, held(15*sec, first+200*ms))
	if r := w.expect(Violations{}); r.Stall.Max != 201 || r.Resume.Max != 201 {
		t.Errorf("stall = %+v and resume = %+v, want 201 ms", r.Stall, r.Resume)
	}
}

func TestAStreamOpenedLaterCountsAgainstTheLastMove(t *testing.T) {
	w := newWorld(t, ", lifetime: 10s", "")
	w.move(1, 2, 2*sec, 0)
	last := w.move(1, 3, 5*sec, 0).ID
	w.traffic(current, held(10*sec, w.due(10*sec, 20*sec)[0]+200*ms))
	r := w.expect(Violations{})
	if s := r.WorstStalls[0]; r.Stall.N != 3 || s.MS != 201 || s.Move != last || s.Generation != 1 {
		t.Errorf("stall = %+v, and the worst is %+v", r.Stall, s)
	}
}

func TestOnlyTheScenariosFreezeIsTakenOff(t *testing.T) {
	w := newWorld(t, "", "")
	w.move(1, 2, 5*sec, 3*sec) // frozen from 5.001 s to 8.001 s
	w.move(0, 3, 7*sec, 3*sec) // and the other end from 7.001 s to 10.001 s
	w.traffic(current, held(5001*ms, 10020*ms))
	r := w.expect(Violations{})
	if r.Stall.N != 2 || r.Stall.P50 != 20 || r.Stall.Max != 20 || r.Freeze.Max != 3002 {
		t.Errorf("stall = %+v, want two of 20 ms; freeze = %+v", r.Stall, r.Freeze)
	}
}

func TestResumeRunsFromTheCommitAndNotTheAnswer(t *testing.T) {
	w := newWorld(t, "", "")
	w.move(1, 2, 5*sec, 0).Answered = at(5900 * ms) // saved at 5.009 s
	w.traffic(current, held(4900*ms, 6*sec))
	if r := w.expect(Violations{}); r.Resume.Max != 992 || r.Commit.Max != 900 {
		t.Errorf("resume = %+v, commit = %+v", r.Resume, r.Commit)
	}
}

func TestQuietHasOneSampleForEachWindow(t *testing.T) {
	w := newWorld(t, "", "")
	w.move(3, 2, 5*sec, 0)
	w.traffic(current, held(9*sec, w.due(9*sec, 10*sec)[0]+40*ms))
	want := Distribution{N: 10, P50: 1, P99: 41, P999: 41, Max: 41}
	if r := w.expect(Violations{}); r.Quiet != want || r.QuietByGroup["g"] != want || r.Stall.N != 0 {
		t.Errorf("quiet = %+v, stall = %+v", r.Quiet, r.Stall)
	}
}

// The judge searches; this reads the definition of a stall word for word, over every message and move.
func TestStallsMatchTheDefinition(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		w := worldOf(t, `
duration: 20s
fleet: {hosts: 4, tasks: 4}
traffic:
  streams:
    - {name: g, count: 5, rate: 2, active: [0s..6s, 12s..20s]}
    - {name: h, count: 5, rate: 1, lifetime: 3s}`)
		w.plan.Seed = rapid.Int64().Draw(rt, "seed")
		w.plan = scenario.NewPlan(w.plan.Scenario)
		for when := time.Duration(0); when < 18*sec; when += time.Duration(rapid.IntRange(20, 4000).Draw(rt, "gap")) * ms {
			task := rapid.IntRange(0, 3).Draw(rt, "task")
			w.move(task, (w.place(task, when).host+1)%4, when, 0)
		}
		beat := time.Duration(rapid.IntRange(1, 1900).Draw(rt, "beat")) * ms
		echo := func(due time.Duration) time.Duration { return due.Truncate(beat) + beat + ms }
		w.traffic(current, echo)

		var want []float64
		for index := range w.plan.Slots() {
			slot, generations := w.plan.Slot(index), map[int][]time.Duration{}
			for m, more := w.plan.Next(slot, scenario.Message{}); more; m, more = w.plan.Next(slot, m) {
				g := w.plan.Generation(slot, m.At)
				generations[g] = append(generations[g], m.At)
			}
			for g, dues := range generations {
				for i, m := range w.run.Moves {
					if m.Task != id(slot.Sender) && m.Task != id(w.plan.Receiver(slot, g)) {
						continue
					}
					notLast := slices.ContainsFunc(w.run.Moves[i+1:], func(o history.Move) bool { return o.Task == m.Task && o.Asked <= at(dues[0]) })
					longest, afterEnd := unmeasured, g > 0 && notLast
					for _, due := range dues {
						if at(echo(due)) > m.Asked && at(due) <= m.Answered.Add(2*sec) || at(due) > m.Answered && !afterEnd {
							longest = max(longest, echo(due)-due)
						}
						afterEnd = afterEnd || at(due) > m.Answered
					}
					if longest != unmeasured {
						want = append(want, Millis(longest))
					}
				}
			}
		}
		r := w.judge()
		got := slices.Concat(r.StallSamples["g"], r.StallSamples["h"])
		slices.Sort(got)
		slices.Sort(want)
		if !r.OK || !slices.Equal(got, want) {
			rt.Fatalf("stalls = %v\nwant     %v\n%q", got, want, r.Examples)
		}
	})
}

func TestSpansAgreeWithPoints(t *testing.T) {
	draw := rapid.Custom(func(t *rapid.T) span {
		return span{history.Time(rapid.IntRange(0, 40).Draw(t, "from")), history.Time(rapid.IntRange(0, 40).Draw(t, "to"))}
	})
	rapid.Check(t, func(t *rapid.T) {
		all, query := rapid.SliceOf(draw).Draw(t, "all"), draw.Draw(t, "query")
		var want time.Duration
		for point := query.from; point < query.to; point++ {
			if slices.ContainsFunc(all, func(s span) bool { return s.contains(point) }) {
				want++
			}
		}
		if got := union(all).overlap(query); got != want {
			t.Fatalf("overlap = %d, want %d", got, want)
		}
	})
}

func BenchmarkJudge(b *testing.B) {
	w := worldOf(b, `
duration: 60s
fleet: {hosts: 1000, tasks: 200000}
traffic:
  zipf: 1
  streams: [{name: g, count: 50000, to: "rack:1", rate: 2}]`)
	for i, task := range w.plan.Tasks(w.plan.Traffic.Streams[0].To) {
		w.move(task, i%60, 5*sec+time.Duration(i)*ms, 0)
	}
	w.traffic(current, prompt)
	run, records := w.history(), 0
	for _, j := range run.Journals {
		records += len(j.Records)
	}
	for b.Loop() {
		if r, err := Judge(w.plan, run); err != nil || !r.OK {
			b.Fatal(r.Examples, err)
		}
	}
	b.ReportMetric(float64(records), "records")
}

func TestAStallCannotHideBeforeLateNewsOfAMove(t *testing.T) {
	w := newWorld(t, "", "")
	m := w.move(1, 2, 5*sec, 0)
	m.Asked, m.Answered = at(6*sec), at(6*sec+ms)
	w.traffic(current, held(5*sec, w.due(5*sec, 6*sec)[0]+200*ms))
	if r := w.expect(Violations{}); r.Stall.Max != 201 {
		t.Errorf("stall = %+v, want 201 ms", r.Stall)
	}
}
