package state

import (
	"slices"
	"testing"

	"perch.example/perch/internal/wire"
)

func TestAReleaseIsPassedOnBeforeTheSourceGoes(t *testing.T) {
	w, task, move, _ := openMove(t)
	w.say(source, move, wire.Released)
	w.say(source, move, wire.Released)
	w.must(&SwitchOff{Host: name(source)}, Committed)
	var ops []wire.Op
	for _, o := range w.orders(target) {
		ops = append(ops, o.Op)
	}
	if !slices.Equal(ops, []wire.Op{wire.OpMoveIn, wire.OpRun, wire.OpPeerGone}) {
		t.Fatalf("the target's orders are %v", ops)
	}
	if w.say(target, move, wire.Running); w.task(task).Locator != locator(target) {
		t.Fatalf("the task is %+v", w.task(task))
	}
}

// "Aborted" says that the task runs on its source, which only the source knows once the target has restored it.
func TestADiscardedMoveEndsOnTheSourcesWord(t *testing.T) {
	for word, want := range map[wire.MoveState]Status{wire.Kept: Aborted, wire.Released: Lost} {
		w, _, move, key := openMove(t)
		if w.say(target, move, wire.Discarded); w.Move(move) == nil {
			t.Fatal("the move closed on the target's word")
		}
		w.say(source, move, word)
		if o, _ := w.Outcome(key); o.Status != want {
			t.Errorf("after word %d it ended as %+v", word, o)
		}
	}
}

func TestAMoveOfATaskThatHasEndedIsLost(t *testing.T) {
	w, task, move, key := openMove(t)
	h := w.host(source)
	w.as(Key{}, &MoveReport{Move: move, Host: h.ID, Incarnation: h.Incarnation, State: wire.Kept, Cause: TaskFailed})
	if o, _ := w.Outcome(key); o.Status != Lost || o.Cause != TaskFailed || w.task(task).Locator != 0 {
		t.Fatalf("it ended as %+v", o)
	}
}

func TestAMoveIsBegunAgainForAnotherEngine(t *testing.T) {
	w, task, _, key := openMove(t)
	say := func(host int, word MoveReport) {
		word.Move, word.Host, word.Incarnation = w.MoveOf(task).ID, w.host(host).ID, w.host(host).Incarnation
		w.as(Key{}, &word)
	}
	say(target, MoveReport{State: wire.Refused, Cause: Fallback})
	if o, _ := w.Outcome(key); o.Status != 0 || w.MoveOf(task) == nil {
		t.Fatalf("after the refusal the request is %+v", o)
	}
	engine := wire.Engine{Name: wire.CRIU, NotStandby: "it has a child"}
	say(target, MoveReport{State: wire.Running, Engine: engine})
	if o, _ := w.Outcome(key); o.Status != Committed || w.Why(o.Task.Version).Engine != engine {
		t.Fatalf("it ended as %+v, by %+v", o, w.Why(o.Task.Version).Engine)
	}

	w, task, _, key = openMove(t)
	for range maxFallbacks + 1 {
		say(source, MoveReport{State: wire.Kept, Cause: Fallback})
	}
	if o, _ := w.Outcome(key); o.Status != Aborted || o.Cause != Fallback || w.MoveOf(task) != nil {
		t.Fatalf("a move that no engine takes ended as %+v", o)
	}
}
