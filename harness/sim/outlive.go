package sim

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/agent"
)

// A keeper makes a host's tasks outlive their agent, as namespaces do. It is the agent's Runtime, Adopter and Journal.
type keeper struct {
	agent.Runtime
	guests map[addr.ID]*keptGuest
	state  []byte
	floor  addr.Revision
}

type keptGuest struct {
	agent.Guest
	keeper  *keeper
	port    *agent.Port
	running bool
}

func (k *keeper) SaveState(state []byte) error {
	k.state = bytes.Clone(state)
	return nil
}

func (k *keeper) SaveFloor(floor addr.Revision) error {
	k.floor = floor
	return nil
}

func (k *keeper) Create(now time.Time, port *agent.Port, kind, args []byte) (agent.Guest, error) {
	g, err := k.Runtime.Create(now, port, kind, args)
	return k.keep(port, g), err
}

func (k *keeper) Restore(now time.Time, port *agent.Port, kind string, state []byte, done func(time.Time, agent.Guest, error)) {
	k.Runtime.Restore(now, port, kind, state, func(now time.Time, g agent.Guest, err error) { done(now, k.keep(port, g), err) })
}

func (k *keeper) keep(port *agent.Port, g agent.Guest) agent.Guest {
	if g == nil {
		return nil
	}
	kept := &keptGuest{Guest: g, keeper: k, port: port}
	if k.guests[port.ID()] == nil { // otherwise it was restored for a move that has ended, and is about to be stopped
		k.guests[port.ID()] = kept
	}
	return kept
}

func (k *keeper) Adopt(_ time.Time, port *agent.Port, _ string, _ bool) (agent.Guest, error) {
	g := k.guests[port.ID()]
	if g == nil {
		return nil, errors.New("it is gone")
	}
	*g.port = *port
	return g, nil
}

func (g *keptGuest) Resume(now time.Time) {
	g.running, g.keeper.guests[g.port.ID()] = true, g
	g.Guest.Resume(now)
}

func (g *keptGuest) Freeze(now time.Time, done func(time.Time, []byte, error)) {
	g.running = false
	g.Guest.Freeze(now, done)
}

func (g *keptGuest) Stop(now time.Time, why agent.StopReason) {
	if g.keeper.guests[g.port.ID()] == g {
		delete(g.keeper.guests, g.port.ID())
	}
	g.Guest.Stop(now, why)
}

// restartAgent replaces the agent of a host that has a keeper by one that knows only what the last had saved.
func (h *hostNode) restartAgent() {
	k := h.keeper
	if k == nil || !h.working() || h.agent == nil || h.disowned {
		return
	}
	if h.settle(); h.offloaded > 0 || k.state == nil { // a Go task cannot be taken over in mid-checkpoint
		return
	}
	h.w.note(h.node, "AGENT RESTARTS")
	h.w.stats.Recoveries++
	// A host with no agent is as good as paused, and the next starts with an empty cache.
	h.w.auditFlows()
	h.paused = true
	h.w.auditFlows()
	h.paused = false
	// A freeze takes a task's timers out of the old agent.
	h.inline = true
	for _, id := range slices.Sorted(maps.Keys(k.guests)) {
		if g := k.guests[id]; g.running {
			g.Freeze(h.now(), func(time.Time, []byte, error) {})
		}
	}
	h.inline = false
	h.newCodec()
	cfg := h.config
	cfg.Floor = k.floor
	var err error
	h.agent, err = agent.Recover(h.now(), cfg, k.state)
	must(err)
	h.logic = h.agent
	h.settle()
}
