package sim

import (
	"io"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

// The rules for tenants.
const (
	Isolation Rule = "a task gets packets only from its own tenant and that one's peers"
	Admission Rule = "no host denies what is allowed"
)

// Red is peered with blue throughout, and with green by turns. No other two ever are.
const red, blue, green addr.Tenant = "red", "blue", "green"

// tenancy is what the scheduler and the operator have asked for, and been told. It takes nothing from packets or agents.
type tenancy struct {
	of        map[addr.ID]addr.Tenant
	firstSent map[content]time.Duration

	turn   *call // the latest about green
	turns  int
	told   map[*hostNode]confirmation
	forgot bool // a restore found no host that had the peerings, so they may be as in any backup
}

// A confirmation is the store's word that a life of a host has had so many turns.
type confirmation struct {
	life, turns int
	at          time.Duration
}

// RunTenants is Run or, for an odd seed, RunOperations with restores, for tasks of several tenants.
func RunTenants(seed uint64, trace io.Writer) Result {
	w := newWorld(seed, trace)
	w.addTenants()
	w.play([]func(){w.explore, w.exploreRestore}[seed%2])
	return Result{Seed: seed, Violation: w.failure, Fingerprint: w.fingerprint, Stats: w.stats}
}

func (w *world) addTenants() {
	w.tenancy = &tenancy{of: map[addr.ID]addr.Tenant{}, firstSent: map[content]time.Duration{}, told: map[*hostNode]confirmation{}}
	w.watchers = append(w.watchers, w.checkReopening)
	w.filters = append(w.filters, func(p *packet, m wire.Message) bool {
		if m, ok := m.(*wire.Data); ok && m.Denied {
			if w.stats.Denials++; w.mustReach(m.Dst, m.Src.ID) {
				w.fail(Admission, "%v denies task %d a way to task %d", p.from, uint64(m.Dst), uint64(m.Src.ID))
			}
		}
		return true
	})
}

// peerTenants follows the boot.
func (w *world) peerTenants() {
	t := w.tenancy
	if t == nil {
		return
	}
	w.await(w.ask(w.scheduler, &state.SetPeering{A: red, B: blue, Peered: true}, forever))
	w.setGreen(false)
	w.every(10*ms, w.noteConfirmations)
	w.keepDoing(time.Second, []func(*world){func(*world) {
		if t.turn.ended() {
			w.setGreen(w.chance(0.5))
		}
	}})
}

func (w *world) setGreen(peered bool) {
	t := w.tenancy
	t.turn, t.turns = w.ask(w.scheduler, &state.SetPeering{A: red, B: green, Peered: peered}, forever), t.turns+1
}

// noteConfirmations reads, as the API does, which hosts lack the last turn.
func (w *world) noteConfirmations() {
	t, s := w.tenancy, w.leader()
	if t.turn.Status != state.Committed || s == nil || s.core.Machine.Feed().Revision() != w.truth.Revision() {
		return
	}
	lacking := s.core.LackPeerings()
	for _, h := range w.hosts {
		if h.agent != nil && !h.disowned && !h.rejoining && !t.current(h) && !slices.Contains(lacking, h.name) {
			t.told[h] = confirmation{h.life, t.turns, w.now}
		}
	}
}

func (t *tenancy) current(h *hostNode) bool {
	return t.told[h].life == h.life && t.told[h].turns == t.turns
}

func (w *world) checkReopening(c feed.Change) {
	if c.Kind != feed.StoreReopened {
		return
	}
	t := w.tenancy
	var witnesses []*hostNode
	for _, h := range w.hosts {
		if told, ok := t.told[h]; ok && told.life == h.life && !h.rejoining && !h.disowned {
			witnesses = append(witnesses, h)
		}
	}
	if t.forgot = t.forgot || len(witnesses) == 0; !slices.ContainsFunc(witnesses, t.current) {
		t.turns++
	}
}

// giveTenants completes a scheduler's request. A task's arguments repeat its tenant, for the record.
func (w *world) giveTenants(op state.Op) {
	if w.tenancy == nil {
		return
	}
	switch op := op.(type) {
	case *state.Create:
		var groups []state.Group
		for _, g := range op.Groups {
			for range g.Count {
				g.Count, g.Tenant = 1, pick(w, addr.DefaultTenant, red, red, blue, green)
				g.Args = g.Tenant.String()
				groups = append(groups, g)
			}
		}
		op.Groups = groups
	case *state.Restart:
		if tenant, known := w.tenancy.of[op.Task.ID]; known {
			op.Tenant = tenant.String()
		}
	}
}

// noteTenant takes a task's arguments as it starts. One that was lost before it ever ran has none, and so the store's word must do.
func (w *world) noteTenant(id addr.ID, args []byte) {
	if w.tenancy == nil {
		return
	}
	if _, known := w.tenancy.of[id]; known {
		return
	}
	tenant, err := addr.ParseTenant(string(args))
	for _, s := range w.stores {
		if err != nil && s.core != nil && s.core.Machine.Feed().Table().Last() >= id {
			tenant = s.core.Machine.Tenant(id)
		}
	}
	w.tenancy.of[id] = tenant
}

func (w *world) between(x, y addr.ID, a, b addr.Tenant) bool {
	t := w.tenancy
	return t != nil && (t.of[x] == a && t.of[y] == b || t.of[x] == b && t.of[y] == a)
}

func (w *world) mustReach(x, y addr.ID) bool {
	t := w.tenancy
	return t == nil || t.of[x] == t.of[y] || w.between(x, y, red, blue) && !t.forgot
}

func (w *world) noteSent(c content) {
	if t := w.tenancy; t != nil && t.firstSent[c] == 0 {
		t.firstSent[c] = w.now
	}
}

// checkIsolation takes each packet that a task is given. One that was sent before a peering ended may have been held since.
func (w *world) checkIsolation(h *hostNode, c content) {
	switch t := w.tenancy; {
	case t == nil, t.of[c.from] == t.of[c.to]:
	case w.between(c.from, c.to, red, blue):
		w.stats.Peered++
	case !w.between(c.from, c.to, red, green):
		w.fail(Isolation, "task %d of %v gets a packet from task %d of %v", uint64(c.to), t.of[c.to], uint64(c.from), t.of[c.from])
	case t.current(h) && !t.turn.op.(*state.SetPeering).Peered && t.firstSent[c] > t.told[h].at:
		w.fail(Isolation, "task %d gets a packet from task %d, though %v had ended their peering at %v", uint64(c.to), uint64(c.from), h, t.told[h].at)
	}
}
