package state

import (
	"testing"
	"time"

	"perch.example/perch/addr"
)

func TestNamesAndTimesOutliveTheHostAndTheReplica(t *testing.T) {
	w, at := newWorld(t, 1), locator(0)
	dated := func(unix int64, op Op) addr.Revision {
		cmd, err := NewCommand(Key{}, op)
		if err != nil {
			t.Fatal(err)
		}
		w.Apply(0, cmd.AppendTo(NewBatchAt(latestEdition.version(), time.Unix(unix, 0), 0)))
		return w.Feed().Revision()
	}
	create := &Create{Groups: []Group{{Kind: kind, Count: 1}}}
	first := dated(100, create)
	w.must(&SwitchOff{Host: name(0)}, Committed)
	dated(100, &Retire{Selection{Hosts: []string{name(0)}}})
	dated(90, &RegisterHost{Name: "successor", Locator: at, Kinds: []string{kind}}) // the next leader's clock is behind
	second := dated(200, create)

	m := restore(t, snapshot(t, w.Machine))
	occupant := m.Occupants([]addr.Locator{at})
	if occupant(at, first) != name(0) || occupant(at, second) != "successor" || m.Digest() != w.Digest() {
		t.Errorf("the tasks were created on %q and %q", occupant(at, first), occupant(at, second))
	}
	if m.TimeOf(first).Unix() != 100 || m.TimeOf(second-1).Unix() != 90 || m.TimeOf(second).Unix() != 200 || !m.TimeOf(1).IsZero() {
		t.Errorf("the times are %+v", m.annals.seconds)
	}

	for unix := range int64(maxAnnals) {
		dated(1000+unix, create)
	}
	if len(w.annals.seconds) != maxAnnals || !w.TimeOf(first).IsZero() || restore(t, snapshot(t, w.Machine)).Digest() != w.Digest() {
		t.Errorf("%d times are kept, from %+v", len(w.annals.seconds), w.annals.seconds[0])
	}
}
