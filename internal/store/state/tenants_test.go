package state

import (
	"slices"
	"strings"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

func createIn(tenant addr.Tenant, taskName string) *Create {
	return &Create{Groups: []Group{{Kind: kind, Count: 1, Host: name(0), Tenant: tenant, Name: tenant.Qualify(taskName)}}}
}

func TestTenantsWithOneHashAreRefused(t *testing.T) {
	const first, twin = "t26821", "t49091"
	w := newWorld(t, 1)
	w.must(&Create{Groups: slices.Concat(createIn(first, "").Groups, createIn(twin, "").Groups)}, Refused)
	w.must(createIn(first, ""), Committed)
	w.must(createIn(twin, ""), Refused)
	w.must(&SetPeering{A: twin, Peered: true}, Refused)
}

func TestANameStaysInItsTenant(t *testing.T) {
	w := newWorld(t, 1)
	plain, red, other := w.must(createIn("", "db"), Committed).Task.ID, w.must(createIn("red", "db"), Committed).Task.ID, w.must(createIn("red", ""), Committed).Task.ID
	w.must(&SetName{Task: Ref{ID: other}, Name: "db"}, Refused)
	w.must(&SetName{Task: Ref{ID: other}, Name: "web", Tenant: "blue"}, Refused)
	w.must(&SetName{Task: Ref{ID: other}, Name: strings.Repeat(strings.Repeat("x", 49)+".", 4)[:addr.MaxName-1]}, Refused)
	w.notify(plain, red)
	w.must(&SetName{Task: Ref{ID: plain}, Name: "db", Tenant: "red", Take: true}, Refused)
	w.must(&SetName{Task: Ref{ID: other}, Name: "db", Take: true}, Committed)
	if got := []string{w.Name(plain), w.Name(red), w.Name(other)}; !slices.Equal(got, []string{"db", "", "db@red"}) {
		t.Errorf("the names are %q", got)
	}
	if _, err := NewCommand(Key{}, createIn("blue", "web@red")); err == nil {
		t.Error("a task may be created under another tenant's name")
	}
}

func TestTenantsAndPeeringsLastThroughASnapshot(t *testing.T) {
	w := newWorld(t, 1)
	id := w.must(createIn("red", ""), Committed).Task.ID
	w.must(&SetPeering{A: "red", B: "blue", Peered: true}, Committed)
	digest := w.Digest()
	if w.Machine = restore(t, snapshot(t, w.Machine)); w.Digest() != digest {
		t.Error("the digest has changed")
	}
	w.register(1)
	w.begin(id, 1)
	if o := w.orders(1); len(o) != 2 || o[0].Op != wire.OpPeerings || o[1].Tenant != "red" {
		t.Errorf("a new host is given %+v", o)
	}
}

func TestTenantsNeedTheLatestClusterVersion(t *testing.T) {
	for _, op := range []Op{createIn("red", ""), &SetPeering{A: "red"}, &SetName{Name: "db", Tenant: "red"}, &Restart{Tenant: "red"}} {
		if cmd, err := NewCommand(Key{}, op); err != nil || cmd.Needs() != version.V5 {
			t.Errorf("%T needs %v (%v)", op, cmd.Needs(), err)
		}
	}
}
