package criu

import (
	"bytes"
	"cmp"
	"slices"
	"testing"
)

func TestOnlyWhatATargetOf05WouldLoseIsDemanded(t *testing.T) {
	for want, o := range map[string]omitted{
		"": {Inventory: inventory{{Trait: "locks"}}, Peers: []unixPeer{{}}},
		demandPrefix + "locks, open SQLite databases": {
			Inventory: slices.Repeat(inventory{{Trait: "locks", demanding: true}}, 2), Databases: databases{changeable: true},
		},
	} {
		var state bytes.Buffer
		out := newSender(&state)
		if err := cmp.Or(out.demand(o.demands()), out.close()); err != nil {
			t.Fatal(err)
		}
		if bytes.Contains(state.Bytes(), []byte(cmp.Or(want, demandPrefix))) != (want != "") {
			t.Errorf("%q were demanded, and not %q", o.demands(), want)
		}
		if err := new(sorter).receive(&state); err != nil {
			t.Error("this release refused them:", err)
		}
	}
}
