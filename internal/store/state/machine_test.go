package state

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

func TestRefusalsChangeNothing(t *testing.T) {
	w := newWorld(t, 5)
	still := w.createOn(0, 3)
	moving, deleted, lost := still+1, still+2, w.createOn(4, 1)
	w.begin(moving, 1)
	w.must(&Delete{Tasks: []Ref{{ID: deleted}}}, Committed)
	w.must(&Cordon{Selection: Selection{Hosts: []string{"h3"}}}, Committed)
	w.must(&SwitchOff{Host: "h4"}, Committed)
	w.must(&SetRouter{Locator: locator(20)}, Committed)
	good := Group{Kind: kind, Count: 1}
	for what, c := range map[string]struct {
		op   Op
		want Reason
	}{
		"create, unknown kind":    {&Create{[]Group{good, {Kind: "x", Count: 1}}}, NoTarget},
		"create, unknown host":    {&Create{[]Group{good, {Kind: kind, Count: 1, Host: "x"}}}, NotFound},
		"create, unknown rack":    {&Create{[]Group{{Kind: kind, Count: 1, Rack: "x"}}}, NotFound},
		"create, other rack":      {&Create{[]Group{{Kind: kind, Count: 1, Host: "h0", Rack: "r1"}}}, NoTarget},
		"create, cordoned":        {&Create{[]Group{{Kind: kind, Count: 1, Host: "h3"}}}, NoTarget},
		"create, off":             {&Create{[]Group{{Kind: kind, Count: 1, Rack: "r2"}}}, NoTarget},
		"delete, one is moving":   {&Delete{[]Ref{{ID: still}, {ID: moving}}}, Moving},
		"delete, one is deleted":  {&Delete{[]Ref{{ID: still}, {ID: deleted}}}, NotFound},
		"delete, never issued":    {&Delete{[]Ref{{ID: 99}}}, NotFound},
		"delete, other version":   {&Delete{[]Ref{{ID: still, Version: 1}}}, VersionMismatch},
		"move, already moving":    {&Begin{Task: Ref{ID: moving}}, Moving},
		"move, lost":              {&Begin{Task: Ref{ID: lost}}, WrongState},
		"move, to its own host":   {&Begin{Task: Ref{ID: still}, To: "h0"}, NoTarget},
		"move, to off":            {&Begin{Task: Ref{ID: still}, To: "h4"}, NoTarget},
		"move, all excluded":      {&Begin{Task: Ref{ID: still}, ExcludeRacks: []string{"r0", "r1"}}, NoTarget},
		"restart, not lost":       {&Restart{Task: Ref{ID: still}}, WrongState},
		"switch off, incarnation": {&SwitchOff{Host: "h0", Incarnation: 99}, VersionMismatch},
		"cordon, one unknown":     {&Cordon{Selection: Selection{Hosts: []string{"h0", "x"}}}, NotFound},
		"router at a host":        {&SetRouter{Locator: locator(0)}, Conflict},
		"host at a router":        {&RegisterHost{Name: "x", Locator: locator(20)}, Conflict},
		"remove unknown router":   {&SetRouter{Locator: locator(21), Remove: true}, NotFound},
		"drain, nowhere to go":    {&StartDrain{Selection: Selection{Rack: "r0"}, Targets: []string{"h1", "h3"}}, NoTarget},
		"drain, unknown target":   {&StartDrain{Selection: Selection{Rack: "r0"}, Targets: []string{"x"}}, NotFound},
	} {
		revision, counts := w.Revision(), w.Counts()
		if o := w.do(c.op); o.Status != Refused || o.Reason != c.want || o.Detail == "" || o.Revision == 0 {
			t.Errorf("%s: ended as %+v, want reason %d", what, o, c.want)
		}
		if w.Revision() != revision || w.Counts() != counts {
			t.Errorf("%s: changed the state", what)
		}
	}
}

func TestMalformedRequests(t *testing.T) {
	for what, op := range map[string]Op{
		"no groups":      &Create{},
		"too many":       &Create{[]Group{{Kind: kind, Count: MaxBulk}, {Kind: kind, Count: 1}}},
		"long arguments": &Create{[]Group{{Kind: kind, Count: 1, Args: strings.Repeat("x", wire.MaxArgs+1)}}},
		"too many bytes": &Create{slices.Repeat([]Group{{Kind: kind, Count: 1, Args: strings.Repeat("x", wire.MaxArgs)}}, 9000)},
		"long kind":      &Create{[]Group{{Kind: strings.Repeat("x", wire.MaxKind+1), Count: 1}}},
		"escape in name": &RegisterHost{Name: "a\x1b[2J", Locator: 1},
		"no locator":     &RegisterHost{Name: "a"},
		"no tasks":       &Delete{},
		"no hosts":       &Cordon{},
		"endless drain":  &StartDrain{Selection: Selection{Rack: "r"}, Over: MaxOver + 1},
	} {
		if _, err := NewCommand(KeyOf("x"), op); err == nil {
			t.Errorf("%s: accepted", what)
		}
	}
}

func TestARefusalIsRememberedForTheRetention(t *testing.T) {
	w := newWorld(t, 0)
	create, key := &Create{[]Group{{Kind: kind, Count: 1}}}, KeyOf("late")
	w.as(key, create)
	w.register(0)
	w.Apply(0, NewBatch(1000*time.Hour)) // a clock that jumps expires nothing
	for w.Clock() < Retention {
		if o := w.as(key, create); o.Status != Refused {
			t.Fatalf("after %v a delayed copy ended as %+v", w.Clock(), o)
		}
		w.Apply(0, NewBatch(10*time.Second))
	}
	w.Apply(0, NewBatch(maxElapsed))
	if len(w.recorded) != 0 || w.recordBytes != 0 {
		t.Fatalf("%d outcomes in %d bytes are left", len(w.recorded), w.recordBytes)
	}
}

func TestAFloodOfCreationsLeavesRoomForMoves(t *testing.T) {
	w := newWorld(t, 2)
	id := w.createOn(0, 2)
	outcomes := func(remembered int, ops ...Op) (all []Outcome) {
		extra := remembered - w.recordBytes
		w.recordBytes += extra
		defer func() { w.recordBytes -= extra }()
		for i, op := range ops {
			all = append(all, w.as(KeyOf(fmt.Sprint(remembered, i)), op))
		}
		return all
	}
	o := outcomes(MaxChurnBytes+1, &Create{[]Group{{Kind: kind, Count: 1}}}, &Delete{Tasks: []Ref{{ID: id}}}, &Begin{Task: Ref{ID: id}})
	if o[0].Reason != Overloaded || o[1].Reason != Overloaded || o[2].Status != Open {
		t.Fatalf("a creation, a deletion and a move ended as %+v", o)
	}
	if o = outcomes(MaxOutcomeBytes+1, &Begin{Task: Ref{ID: id + 1}}); o[0].Reason != Overloaded {
		t.Fatalf("past the limit, a move ended as %+v", o)
	}
}

func TestCreationLevelsLoadsAndOrdersEachTask(t *testing.T) {
	w := newWorld(t, 4)
	w.createOn(0, 50)
	w.createOn(1, 4)
	h := w.host(3)
	w.as(Key{}, &Progress{Host: h.ID, Incarnation: h.Incarnation, Suspect: true})
	w.must(&Create{[]Group{{Kind: kind, Count: 16, Args: "a"}}}, Committed)
	for i, want := range []int{50, 10, 10, 0} {
		if got := w.host(i).Tasks(); got != want {
			t.Errorf("host %d has %d tasks, want %d", i, got, want)
		}
	}
	h = w.host(2)
	w.as(Key{}, &Progress{Host: h.ID, Incarnation: h.Incarnation, Applied: 3})
	orders := w.orders(2)
	if len(orders) != 7 {
		t.Fatalf("%d orders are left", len(orders))
	}
	for i, o := range orders {
		if o.Op != wire.OpStart || o.Task != w.task(w.TasksOn(h)[3+i]) || string(o.Args) != "a" {
			t.Errorf("order %d is %+v", i, o)
		}
	}
}

func TestOpenMovesOfOneHostAreBounded(t *testing.T) {
	w := newWorld(t, 2)
	first := w.createOn(0, MaxHostMoves+1)
	var move addr.Revision
	for i := range addr.ID(MaxHostMoves) {
		move = w.begin(first+i, 1)
	}
	last := &Begin{Task: Ref{ID: first + MaxHostMoves}}
	if o := w.do(last); o.Reason != Overloaded || o.Revision != 0 {
		t.Fatalf("over the limit: %+v", o)
	}
	w.say(1, move, wire.Running)
	if o := w.as(w.lastKey(), last); o.Status != Open {
		t.Fatalf("asked again with room: %+v", o)
	}
}

func TestKindsOfDeletedTasksAreForgotten(t *testing.T) {
	w := newWorld(t, 0)
	kinds := []string{"a", "b"}
	w.must(&RegisterHost{Name: "h", Locator: 1, Kinds: kinds}, Committed)
	for i := range 5000 {
		id := w.must(&Create{[]Group{{Kind: kinds[i%2], Count: 1}}}, Committed).Task.ID
		if i%501 != 0 {
			w.must(&Delete{[]Ref{{ID: id}}}, Committed)
		}
	}
	for task := range w.Feed().Table().From(1) {
		if got := w.Kind(task.ID); got != kinds[(task.ID-1)%2] {
			t.Errorf("task %d is of kind %q", task.ID, got)
		}
	}
	if len(w.kinds.runs) > 100 || w.HostNamed("h").tasks.len > 40 {
		t.Errorf("10 tasks take %d runs and %d places", len(w.kinds.runs), w.HostNamed("h").tasks.len)
	}
}

func TestUncordonDuringADrain(t *testing.T) {
	w := newWorld(t, 4)
	w.createOn(0, 1)
	w.must(&StartDrain{Selection: Selection{Rack: "r0"}}, Open)
	key := w.lastKey()
	w.register(1)
	if !w.host(1).Cordoned {
		t.Fatal("registering again lifted the cordon")
	}
	w.must(&Cordon{Selection: Selection{Hosts: []string{"h1"}}, Undo: true}, Committed)
	if d := w.Drain(key); d.Ended || d.Events[len(d.Events)-1].Type != HostWithdrawn {
		t.Fatalf("after an empty host left: %+v", d)
	}
	w.must(&Cordon{Selection: Selection{Hosts: []string{"h0"}}, Undo: true}, Committed)
	if o, _ := w.Outcome(key); o.Status != Aborted {
		t.Fatalf("after a host with a task left: %+v", o)
	}
}
