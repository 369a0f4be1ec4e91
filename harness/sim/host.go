package sim

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/agent"
	"perch.example/perch/internal/agent/cache"
	"perch.example/perch/internal/agent/path"
	"perch.example/perch/internal/gotask/guest"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

// A hostNode runs a host agent and its tasks, as package host does.
type hostNode struct {
	*node
	rack string

	agent       *agent.Agent // nil until the process has registered
	config      agent.Config
	keeper      *keeper // nil unless its tasks outlive the agent
	incarnation uint64
	copies      []*task
	packets     uint64 // that the agent's tasks have sent
	inLane      bool   // a lane is handling a message, beside any others
	restarting  bool
	// libelled is set when the scheduler says that this process is switched off, and disowned once the store
	// has given it up.
	libelled, disowned bool
	rejoining          bool // the present timeline has yet to count it

	// highest is the highest version of each task that the host has used, in any of its lives.
	highest map[addr.ID]addr.Revision
	// busyFor is how long the work that is being taken off the loop will last.
	busyFor   time.Duration
	offloaded int
	inline    bool // work stays on the loop
}

func newHostNode(n *node, rack string) *hostNode {
	h := &hostNode{node: n, rack: rack, highest: map[addr.ID]addr.Revision{}}
	n.settled = h.checkBounds
	return h
}

func (w *world) hostAt(l addr.Locator) *hostNode {
	if i := slices.IndexFunc(w.hosts, func(h *hostNode) bool { return h.locator == l }); i >= 0 {
		return w.hosts[i]
	}
	return nil
}

func (h *hostNode) start() {
	if h.up {
		return
	}
	h.w.note(h.node, "STARTED")
	h.up, h.restarting = true, false
	h.register(0)
}

func (h *hostNode) register(previous uint64) {
	op := &state.RegisterHost{Name: h.name, Rack: h.rack, Locator: h.locator, Kinds: []string{kindName}, Previous: previous, Machine: h.name}
	h.w.ask(h.node, op, forever).then(h.registered)
}

func (h *hostNode) registered(c *call) {
	w := h.w
	if c.Reason == state.VersionMismatch {
		h.register(c.Incarnation)
		return
	}
	if c.Reason == state.Conflict && slices.ContainsFunc(w.hosts, func(o *hostNode) bool { return o != h && o.name == h.name && o.up }) {
		h.crash() // another machine has the name
		return
	}
	if c.Status != state.Committed {
		w.fail(Progress, "%v cannot register: %s", h, c.Detail)
		return
	}
	h.incarnation = c.Incarnation
	h.disowned = slices.ContainsFunc(w.changes[w.place(addr.Revision(h.incarnation)):], h.endedBy)
	h.config = agent.Config{
		Name: h.name, Rack: h.rack, Zone: h.zone(), Kinds: []string{kindName}, Self: h.locator, Incarnation: h.incarnation, Floor: c.Revision,
		Routers: c.routers, Replicas: locatorsOf(w.stores), CacheEntries: w.cacheEntries,
		Sender: h.node, Rand: h.newRand(), Logger: h.logger(), Observe: h.installed,
		Lag: func(int, time.Time) time.Duration { return h.lag },
		Runtime: guest.NewRuntime(guest.Config{
			Kinds:   map[string]guest.Kind{kindName: {New: h.createTask, Restore: h.restoreTask}},
			Offload: h.offload, Enter: func(f func(time.Time)) { f(h.now()) }, Logger: h.logger(),
		}),
		Fenced: func() {
			w.stats.Fenced++
			h.after(0, func(time.Time) { h.restart(w.spread(ms, time.Second)) })
		},
	}
	h.config.Runtime, h.config.Lanes = countingRuntime{h.config.Runtime, h}, slices.Repeat([]wire.Sender{h.node}, w.lanes)
	if w.outlive {
		h.keeper = &keeper{Runtime: h.config.Runtime, guests: map[addr.ID]*keptGuest{}, floor: c.Revision}
		h.config.Runtime, h.config.Journal, h.config.Marks = h.keeper, h.keeper, new(agent.Marks)
	}
	if w.inlets != nil {
		h.config.Conduits = conduits{h}
	}
	h.config.Runtime = h.withAssessor(h.config.Runtime)
	h.run(agent.New(h.now(), h.config))
}

func (h *hostNode) offload(work func(), done func(time.Time)) {
	h.busyFor = 0
	if work(); h.inline {
		done(h.now())
		return
	}
	h.offloaded++
	h.after(h.busyFor, func(now time.Time) {
		h.offloaded--
		done(now)
	})
}

// crash kills the agent and its tasks. A host keeps nothing on disk, so this is a reboot too.
func (h *hostNode) crash() {
	if !h.up {
		return
	}
	h.w.note(h.node, "CRASHED")
	h.w.auditFlows()
	h.halt()
	for _, t := range slices.Clone(h.copies) {
		t.vanish()
	}
	h.agent, h.keeper, h.incarnation, h.offloaded, h.libelled, h.disowned = nil, nil, 0, 0, false, false
}

func (h *hostNode) restart(after time.Duration) {
	h.crash()
	h.restarting = true
	h.w.after(after, h.start)
}

// installed checks each mapping that the cache takes.
func (h *hostNode) installed(m addr.Mapping) {
	if h.w.trace != nil {
		h.w.note(h.node, "installs %s", h.w.mappingText(m))
	}
	if h.inLane {
		h.w.fail(VersionsRise, "a lane of %v writes the cache, which others may be reading", h)
	}
	h.w.checkHint(h.node, m, m.Version)
	if before := h.highest[m.ID]; m.Version < before {
		h.w.fail(VersionsRise, "%v installs %s after version %d", h, h.w.mappingText(m), before)
	}
	h.highest[m.ID] = m.Version
}

func (h *hostNode) checkBounds() {
	s, limit := h.agent.Stats(), h.w.cacheEntries
	if limit == 0 {
		limit = cache.DefaultLimit
	}
	if s.CacheEntries > limit || uint(s.HeldBytes) > path.MaxHeldPerHost || s.OpenMoves == 0 && s.IncomingBytes != 0 {
		h.w.fail(Bounded, "%v is past its limits: %+v", h, s)
	}
}
