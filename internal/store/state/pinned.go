package state

import (
	"fmt"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// A pinned task stands for its host's machine, as its address or as a gateway, and holds no work. So it is no part of the host's load, a host
// with nothing else is empty, and when the host is gone the task is deleted and not lost.

func pinnedKind(kind string) bool { return wire.MostPinned(kind) > 0 }

// Pins reports whether a task is pinned to the host.
func (h *Host) Pins(id addr.ID) bool { return slices.Contains(h.pinned, id) }

// IsGateway reports whether the host registered as a gateway.
func (h *Host) IsGateway() bool { return h.runs(wire.GatewayKind) }

func (g Group) checkPinned(groups int) error {
	if pinnedKind(g.Kind) && (int(g.Count) > wire.MostPinned(g.Kind) || g.Host == "" || g.Rack != "" || groups > 1) {
		return fmt.Errorf("a request for kind %q must name one host, and at most %d tasks", g.Kind, wire.MostPinned(g.Kind))
	}
	return nil
}

// placePinned is place for a pinned task. A cordon does not keep it away: a machine that boots under one needs its address.
func (m *Machine) placePinned(g Group) (*Host, Outcome) {
	name, offered := g.Host, g.Kind
	if g.Kind == wire.MachineKind { // an agent can gain this by a restart, in which it does not register
		offered = wire.NamespaceKind
	}
	switch h := m.byName[name]; {
	case h == nil:
		return nil, noHost(name)
	case h.Off:
		return nil, Refusal(NoTarget, "host %q is switched off", name)
	case h.Uncounted != 0:
		return nil, uncounted(h)
	case !h.runs(offered):
		return nil, Refusal(NoTarget, "host %q does not run tasks of kind %q", name, offered)
	case m.countPinned(h, g.Kind)+int(g.Count) > wire.MostPinned(g.Kind):
		return nil, Refusal(Conflict, "host %q already has %d of kind %q, and may have %d", name, m.countPinned(h, g.Kind), g.Kind, wire.MostPinned(g.Kind))
	case h.backlogged():
		return nil, busy(h)
	default:
		return h, Outcome{}
	}
}

func (m *Machine) countPinned(h *Host, kind string) (n int) {
	for _, id := range h.pinned {
		if m.Kind(id) == kind {
			n++
		}
	}
	return n
}

// refuseMove returns a refusal if a task is pinned.
func (m *Machine) refuseMove(id addr.ID) (refusal Outcome, pinned bool) {
	if t, _ := m.feed.Table().Get(id); t.Locator != 0 {
		if h := m.byLocator[t.Locator]; h != nil && h.Pins(id) {
			return Refusal(WrongState, "task %v is of kind %q, and cannot leave host %q", id, m.Kind(id), h.Name), true
		}
	}
	return Outcome{}, false
}

// findPinned works out every host's pinned tasks from the kinds, which is quicker than asking for each task's.
func (m *Machine) findPinned() {
	for i, run := range m.kinds.runs {
		if !pinnedKind(run.kind) {
			continue
		}
		for t := range m.feed.Table().From(run.first) {
			if i+1 < len(m.kinds.runs) && t.ID >= m.kinds.runs[i+1].first {
				break
			}
			if h := m.byLocator[t.Locator]; h != nil && !h.Pins(t.ID) {
				h.pinned = append(h.pinned, t.ID)
				h.reseat()
			}
		}
	}
}
