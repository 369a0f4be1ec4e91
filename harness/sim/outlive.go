package sim

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/agent"
	"perch.example/perch/internal/agent/handoff"
	"perch.example/perch/internal/agent/handoff/transfer"
	"perch.example/perch/internal/agent/path"
)

// A keeper makes a host's tasks outlive their agent, as namespaces do. It is the agent's Runtime, Adopter and Journal.
type keeper struct {
	agent.Runtime
	guests       map[addr.ID]*keptGuest
	state, whole []byte // with its changes, and without
	floor        addr.Revision
	version      handoff.VersionNote
}

type keptGuest struct {
	agent.Guest
	keeper  *keeper
	port    *agent.Port
	adopted *agent.Port // of the latest agent, which port is a copy of
	running bool
}

func (k *keeper) SaveState(state []byte) error {
	k.whole = bytes.Clone(state)
	return k.SaveChanges(nil)
}

func (k *keeper) SaveChanges(changes []byte) error {
	k.state = slices.Concat(changes, k.whole)
	return nil
}

func (k *keeper) SaveFloor(floor addr.Revision) error {
	k.floor = floor
	return nil
}

func (k *keeper) SaveVersion(note handoff.VersionNote) error {
	k.version = note
	return nil
}

func (k *keeper) Create(now time.Time, port *agent.Port, kind, args []byte) (agent.Guest, error) {
	g, err := k.Runtime.Create(now, port, kind, args)
	return k.keep(port, g), err
}

func (k *keeper) Expect(now time.Time, port *agent.Port, kind string) (agent.Guest, error) {
	g, err := k.Runtime.Expect(now, port, kind)
	return k.keep(port, g), err
}

func (k *keeper) keep(port *agent.Port, g agent.Guest) agent.Guest {
	if g == nil {
		return nil
	}
	kept := &keptGuest{Guest: g, keeper: k, port: port, adopted: port}
	k.guests[port.ID()] = kept
	return kept
}

func (k *keeper) Adopt(_ time.Time, port *agent.Port, _ string, _ bool) (agent.Guest, error) {
	g := k.guests[port.ID()]
	if g == nil {
		return nil, errors.New("it is gone")
	}
	*g.port, g.adopted = *port, port
	return g, nil
}

func (g *keptGuest) Resume(now time.Time, done agent.Done) {
	g.running = true
	g.Guest.Resume(now, done)
}

func (g *keptGuest) Freeze(ctx context.Context, now time.Time, state agent.StateWriter, done agent.Done) {
	g.running = false
	g.Guest.Freeze(ctx, now, state, done)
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
			g.Freeze(context.Background(), h.now(), transfer.NewSender(func(time.Time) {}), func(time.Time, error) {})
		}
	}
	h.inline = false
	h.newCodec()
	cfg := h.config
	cfg.Floor, cfg.VersionNote = k.floor, k.version
	h.logic = nil
	next, err := agent.Recover(h.now(), cfg, k.state)
	must(err)
	h.run(next)
	h.settle()
}

// Whole implements agent.Revivable.
func (g *keptGuest) Whole() bool { return g.Guest.(agent.Revivable).Whole() }

// Revive implements agent.Revivable.
func (g *keptGuest) Revive(now time.Time) {
	*g.port = *g.adopted
	g.Guest.(agent.Revivable).Revive(now)
}

// Refused implements path.Refusable, which embedding would hide.
func (g *keptGuest) Refused(now time.Time, peer addr.ID, payload []byte) {
	g.Guest.(path.Refusable).Refused(now, peer, payload)
}

// Denied implements path.Deniable.
func (g *keptGuest) Denied(now time.Time, peer addr.ID, payload []byte) {
	g.Guest.(path.Deniable).Denied(now, peer, payload)
}
