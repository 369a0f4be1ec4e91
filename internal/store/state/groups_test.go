package state

import (
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

func (w *world) drainBy(host int, op StartDrain) Key {
	w.t.Helper()
	op.Hosts = []string{name(host)}
	w.must(&op, Open)
	return w.lastKey()
}

// inBothVersions plays a script whose rule release 0.5 changed, since older logs must replay as they did.
func inBothVersions(t *testing.T, play func(w *world, latest bool)) {
	for _, v := range []version.Number{version.V4, version.V5} {
		w := &world{Machine: New(0), t: t, layouts: v}
		for i := range 6 {
			w.register(i)
		}
		play(w, v == version.V5)
	}
}

func TestAGroupSpansDrains(t *testing.T) {
	inBothVersions(t, func(w *world, latest bool) {
		plan := func(task addr.ID, most uint32) StartDrain {
			return StartDrain{Plan: Plan{Steps: []Step{{Task: task, To: "h5", Group: "db"}}, Groups: []GroupLimit{{"db", most}}}}
		}
		x, y := w.createOn(0, 1), w.createOn(1, 1)
		strict, lax := w.drainBy(0, plan(x, 1)), w.drainBy(1, plan(y, 5))
		first := w.as(Key{}, &Evict{Drain: strict, Task: x})
		w.Machine = restore(t, snapshot(t, w.Machine))
		if o := w.as(Key{}, &Evict{Drain: lax, Task: y}); (o.Status == Refused) != latest {
			t.Fatalf("at %v the second move gave %+v", w.Version(), o)
		}
		w.say(5, first.Move, wire.Running)
		if w.as(Key{}, &Evict{Drain: lax, Task: y}); w.MoveOf(y) == nil {
			t.Error("the second move does not follow the first")
		}
	})
}

func TestAPlanMayNameATaskThatHasJustGone(t *testing.T) {
	inBothVersions(t, func(w *world, latest bool) {
		gone := w.must(&Create{Groups: []Group{{Kind: kind, Count: 1, Host: "h0", Name: "gone"}, {Kind: kind, Count: 1, Host: "h0", Name: "web"}}}, Committed).Task.ID
		w.must(&Delete{Tasks: []Ref{{ID: gone}}}, Committed)
		if name := w.Unheard([]string{"gone", "web", "wbe"}); name != "wbe" {
			t.Errorf("it has not heard of %q", name)
		}
		o := w.do(&StartDrain{Selection: Selection{Hosts: []string{"h0"}}, Plan: Plan{Steps: []Step{{To: "h2"}, {To: "h3"}}}}, "gone", "web")
		if (o.Status == Open) != latest {
			t.Fatalf("at %v the drain gave %+v", w.Version(), o)
		}
		if latest && w.Drain(w.lastKey()).Task(gone+1).To != "h3" {
			t.Error("the other step is lost")
		}
	})
}

func TestAPlannedTargetThatEntersAnExcludedRackGetsNoTask(t *testing.T) {
	inBothVersions(t, func(w *world, latest bool) {
		task := w.createOn(0, 1)
		drain := w.drainBy(0, StartDrain{ExcludeRacks: []string{"r2"}, Plan: Plan{Steps: []Step{{Task: task, To: "h2"}}}})
		w.must(&RegisterHost{Previous: w.host(2).Incarnation, Name: "h2", Rack: "r2", Locator: locator(2), Kinds: []string{kind}}, Committed)
		if o := w.as(Key{}, &Evict{Drain: drain, Task: task}); (o.Reason == NoTarget) != latest {
			t.Errorf("at %v the move gave %+v", w.Version(), o)
		}
	})
}

func TestNewCausesWaitForTheClusterVersion(t *testing.T) {
	inBothVersions(t, func(w *world, latest bool) {
		for _, cause := range []wire.Cause{wire.CauseObstacle, wire.CauseNoRoom} {
			if got := w.NewWord(w.host(0), new(wire.Report), wire.MoveReport{Cause: cause}).Cause; got == 0 || (got > TaskFailed) != latest {
				t.Errorf("at %v, %q is logged as %d", w.Version(), cause, got)
			}
		}
	})
}

func TestATaskThatFailsToMoveColdIsSoonLeftInPeace(t *testing.T) {
	w := newWorld(t, 6)
	task := w.createOn(0, 1)
	drain := w.drainBy(0, StartDrain{AllowCold: true})
	tries := func(cold bool, cause Cause) (n int) {
		for ; w.as(Key{}, &Evict{Drain: drain, Task: task, Cold: cold}).Status == Open && n < 20; n++ {
			w.Machine = restore(t, snapshot(t, w.Machine))
			h, orders := w.host(0), w.orders(0)
			if orders[len(orders)-1].Cold() != cold {
				t.Fatalf("the source is ordered %+v", orders)
			}
			w.as(Key{}, &MoveReport{Move: w.MoveOf(task).ID, Host: h.ID, Incarnation: h.Incarnation, State: wire.Kept, Cause: cause})
		}
		return n
	}
	if live, cold := tries(false, Obstacle), tries(true, RestoreFailed); live != 1 || cold != coldTries {
		t.Errorf("it was tried %d times live, and %d cold", live, cold)
	}
}

func TestAMoveThatFailsAnOutdatedLimitIsTriedAgain(t *testing.T) {
	for _, cause := range []Cause{Obstacle, Stalled} {
		w := newWorld(t, 6)
		task := w.createOn(0, 1)
		drain := w.drainBy(0, StartDrain{MaxStall: 100 * time.Millisecond})
		w.as(Key{}, &Evict{Drain: drain, Task: task})
		w.must(&UpdateDrain{ID: w.Drain(drain).ID(), MaxStall: new(time.Second)}, Committed)
		h := w.host(0)
		w.as(Key{}, &MoveReport{Move: w.MoveOf(task).ID, Host: h.ID, Incarnation: h.Incarnation, State: wire.Kept, Cause: cause})
		if got := w.Drain(drain).Task(task); w.MoveOf(task) != nil || got.Unmovable || got.Failures() > 0 {
			t.Errorf("after %v the task is %+v", cause, got)
		}
	}
}
