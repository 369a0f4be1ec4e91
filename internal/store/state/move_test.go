package state

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

const source, target, other = 0, 1, 2

func openMove(t *testing.T) (w *world, task addr.ID, move addr.Revision, key Key) {
	w = newWorld(t, 3)
	task = w.createOn(source, 1)
	move = w.begin(task, target)
	return w, task, move, w.lastKey()
}

// Every word of every host, after every way for either host to be gone.
func TestWhatClosesAMove(t *testing.T) {
	type situation struct {
		sourceGone, targetGone bool
		speaker                int
		word                   wire.MoveState
	}
	closes := map[situation]Status{
		{false, false, source, wire.Kept}:    Aborted,
		{false, false, target, wire.Running}: Committed,
		{false, false, target, wire.Refused}: Aborted,
		{true, false, target, wire.Running}:  Committed,
		{true, false, target, wire.Refused}:  Lost,
		{false, true, source, wire.Kept}:     Aborted,
		{false, true, source, wire.Released}: Lost,
	}
	fates := map[string]func(*world, int){
		"up":        func(*world, int) {},
		"restarted": (*world).register,
		"off":       func(w *world, i int) { w.must(&SwitchOff{Host: name(i)}, Committed) },
	}
	for sourceFate, hitSource := range fates {
		for targetFate, hitTarget := range fates {
			for speaker := range 3 {
				for word := wire.Kept; word <= wire.Refused; word++ {
					t.Run(fmt.Sprintf("source %s, target %s, host %d says %d", sourceFate, targetFate, speaker, word), func(t *testing.T) {
						w, task, move, key := openMove(t)
						before := w.task(task)
						hitSource(w, source)
						hitTarget(w, target)
						w.say(speaker, move, word)

						s := situation{sourceFate != "up", targetFate != "up", speaker, word}
						want := closes[s]
						if s.sourceGone && s.targetGone {
							want = Lost
						}
						if o, _ := w.Outcome(key); o.Status != want || (w.Move(move) == nil) != (want != 0) {
							t.Fatalf("outcome %+v, want status %d", o, want)
						}
						after := w.task(task)
						switch {
						case want == Committed && (after.Locator != locator(target) || after.Epoch != 1 || after.Version <= move),
							want == Lost && (after.Locator != 0 || after.Epoch != 2),
							want != Committed && want != Lost && after != before:
							t.Fatalf("the mapping went from %+v to %+v", before, after)
						}
						checkInvariants(t, w.Machine)
					})
				}
			}
		}
	}
}

func TestTrapSameIncarnation(t *testing.T) {
	w, task, move, _ := openMove(t)
	old := *w.host(source)
	w.register(source) // it had released the task, and restarts empty
	w.say(source, move, wire.Kept)
	w.as(Key{}, &MoveReport{Move: move, Host: old.ID, Incarnation: old.Incarnation, State: wire.Kept})
	if w.Move(move) == nil {
		t.Fatal("the move closed on the word of a source that is gone")
	}
	if o := w.do(&Restart{Task: Ref{ID: task}}); o.Reason != Moving {
		t.Fatalf("a restart while the target may run the task ended as %+v", o)
	}
	if orders := w.orders(target); orders[len(orders)-1].Op != wire.OpPeerGone {
		t.Fatalf("the target was not told: %+v", orders)
	}
	w.say(target, move, wire.Running)
	if got := w.task(task); got.Locator != locator(target) || got.Epoch != 1 {
		t.Fatalf("the task is %+v", got)
	}
}

func TestTrapOutcomeLost(t *testing.T) {
	w, task, move, key := openMove(t)
	w.register(source)
	w.register(target)
	if o, _ := w.Outcome(key); o.Status != Lost || o.Move != move {
		t.Fatalf("with both hosts empty the move ended as %+v", o)
	}
	o := w.must(&Restart{Task: Ref{ID: task}, Host: name(other)}, Committed)
	if o.Task.Epoch != 2 || o.Task.Locator != locator(other) || w.Counts().LostTasks != 0 {
		t.Fatalf("restarted as %+v, with counts %+v", o.Task, w.Counts())
	}
}

func TestReleasedCountsOnlyOnceTheSourceKnowsTheTargetIsGone(t *testing.T) {
	w, task, move, _ := openMove(t)
	h := w.host(source)
	early := &MoveReport{Move: move, Host: h.ID, Incarnation: h.Incarnation, State: wire.Released, Applied: h.LastOrder()}
	w.register(target)
	w.as(Key{}, early) // delayed; the source has since thawed on the target's refusal
	w.say(source, move, wire.Kept)
	if got := w.task(task); got.Locator != locator(source) || w.Move(move) != nil {
		t.Fatalf("a task that still runs is now %+v", got)
	}
}

func TestTimeNeverClosesAMove(t *testing.T) {
	w, _, move, key := openMove(t)
	for range 3 * Retention / maxElapsed {
		w.Apply(0, NewBatch(time.Hour))
	}
	w.say(target, move, wire.Running)
	if o, _ := w.Outcome(key); o.Status != Committed {
		t.Fatalf("outcome %+v", o)
	}
}

func TestALateWordDoesNotReachTheNextMove(t *testing.T) {
	w, task, first, _ := openMove(t)
	w.say(source, first, wire.Kept)
	second := w.begin(task, target)
	w.say(target, first, wire.Running)
	if w.Move(second) == nil || w.task(task).Locator != locator(source) {
		t.Fatalf("the task is %+v", w.task(task))
	}
}

func TestField03TwoMachinesClaimOneIdentity(t *testing.T) {
	w := newWorld(t, 3)
	task := w.createOn(source, 1)
	old := *w.host(source)
	if o := w.must(&SwitchOff{Host: name(source)}, Committed); o.Count != 1 {
		t.Fatalf("%d tasks were lost", o.Count)
	}
	forced := w.must(&Restart{Task: Ref{ID: task}, Host: name(target)}, Committed).Task

	w.as(Key{}, &Failed{Host: old.ID, Incarnation: old.Incarnation, Task: task, Epoch: 1})
	w.register(source)
	if w.task(task) != forced || w.host(source).Tasks() != 0 || forced.Epoch != 2 {
		t.Fatalf("the old host changed %+v to %+v", forced, w.task(task))
	}
	clone := w.must(&RegisterHost{Name: "clone", Locator: locator(target)}, Refused)
	if clone.Reason != Conflict || clone.Detail != `10.0.0.1:7400 belongs to host "h1"; switch that host off first` {
		t.Fatalf("a second host at one address: %+v", clone)
	}
	// The same name at another address must wait until the first is off, and that one is then to be fenced.
	first := FencedIncarnation{locator(other), w.host(other).Incarnation}
	second := &RegisterHost{Name: name(other), Locator: locator(9), Previous: first.Incarnation}
	w.must(second, Refused)
	w.must(&SwitchOff{Host: name(other)}, Committed)
	w.must(second, Committed)
	if got := w.host(other).Fenced; got != first || slices.Contains(w.Feed().Hosts(), first.Locator) {
		t.Fatalf("ghost %+v, want %+v", got, first)
	}
}

func TestADelayedRegistrationCannotReplaceItsSuccessor(t *testing.T) {
	w := newWorld(t, 1)
	delayed := &RegisterHost{Name: name(0), Locator: locator(0), Previous: w.host(0).Incarnation}
	w.register(0)
	task := w.createOn(0, 1)
	if o := w.do(delayed); o.Reason != VersionMismatch || o.Incarnation != w.host(0).Incarnation || w.task(task).Locator == 0 {
		t.Fatalf("it ended as %+v, and the task is %+v", o, w.task(task))
	}
}

func TestField04TimedOutWriteRunsOnce(t *testing.T) {
	w, task, move, key := openMove(t)
	request := &Begin{Task: Ref{ID: task}, To: name(target)}
	if o := w.as(key, request); o.Status != Open || w.Counts().Moves != 1 {
		t.Fatalf("a retry in mid-move: %+v", o)
	}
	w.say(target, move, wire.Running)
	want, _ := w.Outcome(key)
	w.say(source, w.begin(task, source), wire.Running)

	w.Machine = restore(t, snapshot(t, w.Machine))
	if got := w.as(key, request); !reflect.DeepEqual(got, want) || got.Status != Committed {
		t.Fatalf("the retry ended as %+v, want %+v", got, want)
	}
	if w.task(task).Locator != locator(source) || w.Counts().Moves != 0 {
		t.Fatal("the retry ran again")
	}
	if o := w.as(key, &Begin{Task: Ref{ID: task}, To: name(other)}); o.Reason != Conflict {
		t.Fatalf("the same id for another request: %+v", o)
	}
}

func TestCommitsNamesTheMovesOfAnEntry(t *testing.T) {
	b := NewBatch(0)
	for _, op := range []Op{&MoveReport{Move: 7, State: wire.Running}, &MoveReport{Move: 8, State: wire.Kept}, &Progress{}, &MoveReport{Move: 9, State: wire.Running}} {
		cmd, _ := NewCommand(Key{}, op)
		b = cmd.AppendTo(b)
	}
	if got := Commits(b); !slices.Equal(got, []addr.Revision{7, 9}) {
		t.Fatalf("got %v", got)
	}
	if got := Commits(b[:len(b)-1]); got != nil {
		t.Fatalf("a damaged entry commits %v", got)
	}
}
