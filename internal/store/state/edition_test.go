package state

import (
	"bytes"
	"slices"
	"testing"
)

// unchecked is an entry that an earlier release, with looser checks, might have written.
func unchecked(op Op) []byte {
	body := codec{edition: latestEdition}
	op.code(&body)
	added(&body, edition2, func() { codeOrigin(&body, &Origin{}) })
	c := codec{out: append(NewBatch(0), byte(op.opcode()), 0)}
	length(&c, len(body.out))
	return append(c.out, body.out...)
}

func TestReplayDoesNotCheckAgain(t *testing.T) {
	m, op := New(0), &RegisterHost{Name: "a\tb", Locator: 1}
	if op.check() == nil {
		t.Fatal("the name passes today's check")
	}
	if result := m.Apply(0, unchecked(op)); m.HostNamed(op.Name) == nil {
		t.Fatalf("a committed entry was dropped: %v", result)
	}
}

func TestAddedFieldsCostNothingWhileZero(t *testing.T) {
	type pair struct{ old, gained int }
	layout := func(c *codec, p *pair) {
		number(c, &p.old)
		added(c, edition2, func() { number(c, &p.gained) })
	}
	for _, test := range []struct {
		edition edition
		value   pair
		want    []byte
	}{
		{edition1, pair{7, 0}, []byte{7}},
		{edition2, pair{7, 0}, []byte{7, 0}},
		{edition2, pair{7, 9}, []byte{7, 1, 9}},
		{bare, pair{7, 0}, []byte{7}},
		{bare, pair{7, 9}, []byte{7, 1, 9}},
	} {
		w := codec{edition: test.edition}
		if layout(&w, &test.value); test.edition != edition1 && !bytes.Equal(w.out, test.want) {
			t.Errorf("%+v was written as %v", test, w.out)
		}
		var got pair
		r := reader(test.want)
		r.edition = test.edition
		if layout(r, &got); got != test.value || r.in.Finish() != nil {
			t.Errorf("%+v was read as %+v (%v)", test, got, r.in.Err())
		}
	}
}

func TestAnUpgradeRunsOnceAtItsPlaceInTheLog(t *testing.T) {
	before, runs := upgrades, 0
	defer func() { upgrades = before }()
	upgrades[edition2] = append(slices.Clip(upgrades[edition2]), func(*Machine) { runs++ })
	m := New(0)
	for i, step := range []struct {
		edition edition
		runs    int
	}{{edition1, 0}, {edition1, 0}, {edition2, 1}, {edition2, 1}} {
		m.Apply(0, map[edition][]byte{edition1: {1, 0}, edition2: {2, 0, 0}}[step.edition])
		if m = restore(t, snapshot(t, m)); runs != step.runs || m.edition != step.edition {
			t.Fatalf("after entry %d: %d runs, in edition %d", i, runs, m.edition)
		}
	}
	if _, refused := m.Apply(0, []byte{byte(edition1), 0}).(error); !refused {
		t.Fatal("converted state took an entry under the old rules")
	}
}

func TestOnlyAMarkedCommandFollowsAnAmendedRule(t *testing.T) {
	w := newWorld(t, 1)
	w.must(&Retire{Selection{Hosts: []string{name(0)}}}, Committed)
	w.must(&SwitchOff{Host: name(0)}, Committed) // as older logs have it
	cmd, _ := NewCommand(KeyOf("marked"), &SwitchOff{Host: name(0)})
	w.Apply(0, w.Amend(cmd).AppendTo(NewBatch(0)))
	if o, _ := w.Recall(cmd); o.Reason != NotFound {
		t.Errorf("it is remembered as %+v", o)
	}
}
