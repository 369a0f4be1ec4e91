package state

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"perch.example/perch/internal/mapping/feed"
)

func TestEveryChangeOfAHostHasARevision(t *testing.T) {
	w := newWorld(t, 2)
	h, one := w.host(0), Selection{Hosts: []string{name(0)}}
	for _, step := range []struct {
		op   Op
		want []feed.Kind
	}{
		{&Cordon{Selection: one}, []feed.Kind{feed.HostCordoned}},
		{&Cordon{Selection: one}, nil},
		{&Cordon{Selection: one, Undo: true}, []feed.Kind{feed.HostUncordoned}},
		{&Progress{Host: h.ID, Incarnation: h.Incarnation, Suspect: true}, nil},
		{&Progress{Host: h.ID, Incarnation: h.Incarnation, Unreachable: true}, []feed.Kind{feed.HostUnreachable}},
		{&Progress{Host: h.ID, Incarnation: h.Incarnation}, []feed.Kind{feed.HostReachable}},
		{&SwitchOff{Host: name(0)}, []feed.Kind{feed.HostOff}},
		{&Retire{one}, []feed.Kind{feed.HostRetired}},
	} {
		before := w.Feed().Revision()
		w.must(step.op, Committed)
		changes, _ := w.Log().Read(nil, before, 10)
		var got []feed.Kind
		for _, c := range changes {
			if c.Host() != uint32(h.ID) {
				t.Errorf("%+v does not name the host", c)
			}
			if c.Kind != feed.HostChanged {
				got = append(got, c.Kind)
			}
		}
		if !slices.Equal(got, step.want) {
			t.Errorf("%T%+v gave %v, want %v", step.op, step.op, got, step.want)
		}
	}
}

func TestAnUnreachableHostIsGivenNoTask(t *testing.T) {
	w := newWorld(t, 2)
	task, h := w.createOn(0, 5), w.host(1)
	w.as(Key{}, &Progress{Host: h.ID, Incarnation: h.Incarnation, Unreachable: true})
	w.must(&Create{Groups: []Group{{Kind: kind, Count: 10}}}, Committed)
	w.must(&Create{Groups: []Group{{Kind: kind, Count: 1, Host: h.Name}}}, Refused)
	w.must(&Begin{Task: Ref{ID: task}}, Refused)
	if h.Tasks() != 0 || w.Counts().UnreachableHosts != 1 || restore(t, snapshot(t, w.Machine)).Counts() != w.Counts() {
		t.Fatalf("it has %d tasks, and the counts are %+v", h.Tasks(), w.Counts())
	}
	w.register(1)
	w.createOn(1, 1)
}

// A fleet of two hosts, one of which is replaced under a new name every 30 s, must stay the size that it is.
func TestRetiredHostsAreForgotten(t *testing.T) {
	w := newWorld(t, 1)
	var sizes []int
	for i := range 200 {
		name := fmt.Sprint("passing-", i)
		w.must(&RegisterHost{Name: name, Locator: locator(1), Kinds: []string{kind}}, Committed)
		task := w.must(&Create{Groups: []Group{{Kind: kind, Count: 1, Host: name}}}, Committed).Task.ID
		w.must(&Delete{Tasks: []Ref{{ID: task}}}, Committed)
		w.must(&Retire{Selection{Hosts: []string{name}}}, Committed)
		w.Apply(0, entry(t, maxElapsed, Key{}, &ForgetHosts{}))
		if restored := restore(t, snapshot(t, w.Machine)); restored.Digest() != w.Digest() || restored.lastHost != HostID(i+2) {
			t.Fatalf("after %d hosts, a snapshot gives another state", i)
		}
		sizes = append(sizes, len(w.hosts)+len(w.byName)+len(w.racks[""]))
	}
	if sizes[199] != sizes[50] {
		t.Fatalf("the state grows: %v", sizes)
	}
	for range Retention/maxElapsed + 1 {
		w.Apply(0, entry(t, maxElapsed, Key{}, &ForgetHosts{}))
	}
	w.register(1)
	if len(w.hosts) != 2 || w.RetiredHosts() != 0 || w.host(1).ID != 202 || w.Host(202) != w.host(1) || w.Host(2) != nil {
		t.Fatalf("%d hosts are left, and a new one has number %d", len(w.hosts), w.host(1).ID)
	}
	checkInvariants(t, w.Machine)
}

func TestARetiredHostIsKeptWhileAMoveNamesIt(t *testing.T) {
	w := newWorld(t, 2)
	w.begin(w.createOn(0, 1), 1)
	w.must(&SwitchOff{Host: name(1)}, Committed)
	w.must(&Retire{Selection{Hosts: []string{name(1)}}}, Committed)
	for range time.Hour / maxElapsed {
		w.Apply(0, entry(t, maxElapsed, Key{}, &ForgetHosts{}))
	}
	if restore(t, snapshot(t, w.Machine)).Host(w.Moves()[0].To) == nil {
		t.Fatal("the move's target is forgotten")
	}
}

func TestRetiredHostsDoNotCountAgainstTheLimit(t *testing.T) {
	w := newWorld(t, 1)
	w.hosts, w.retired = slices.Repeat(w.hosts, MaxHosts), 1 // only their number matters
	w.register(1)
	if o := w.do(&RegisterHost{Name: "one too many", Locator: locator(2)}); o.Reason != Overloaded {
		t.Fatalf("past the limit: %+v", o)
	}
}

func TestNewNamesMustBePlain(t *testing.T) {
	w := newWorld(t, 0)
	stored := &RegisterHost{Name: "old ", Rack: " r", Locator: locator(0)}
	w.must(stored, Committed)
	w.must(&Cordon{Selection: Selection{Rack: stored.Rack, Hosts: []string{stored.Name}}}, Committed)
	if err := stored.CheckNames(w.Machine); err != nil {
		t.Errorf("a stored name cannot register again: %v", err)
	}
	for text, plain := range map[string]bool{"h1": true, "rack 1": true, "héte": true, "h1 ": false, " h1": false, " ": false, "a  b": false, "h1\u3164": false} {
		for _, op := range []*RegisterHost{{Name: text}, {Name: "h", Rack: text}} {
			if err := op.CheckNames(w.Machine); (err == nil) != plain {
				t.Errorf("%+v: %v", op, err)
			}
		}
	}
}
