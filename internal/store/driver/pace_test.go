package driver

import (
	"testing"
	"time"

	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

func TestNamespacesLeaveMoreSlowly(t *testing.T) {
	for tasks, span := range map[int]time.Duration{50: 50 * namespaceWidestGap, 4000: namespaceSpread} {
		r := newRig(t, 20, 10)
		for i, h := range r.hosts {
			register := &state.RegisterHost{Name: h.name, Rack: []string{"r0", "r1"}[i/10], Locator: h.locator, Kinds: []string{wire.NamespaceKind}, Previous: h.incarnation}
			h.incarnation, h.applied = r.do(register).Incarnation, 0
		}
		for _, h := range r.hosts[:10] {
			r.do(&state.Create{Groups: []state.Group{{Kind: wire.NamespaceKind, Count: uint32(tasks / 10), Host: h.name}}})
		}
		if took := r.drain(state.StartDrain{}).finish(tasks); took < span || took > span+time.Second {
			t.Errorf("%d took %v, want a little over %v", tasks, took, span)
		}
	}
}
