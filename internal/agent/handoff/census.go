package handoff

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/wire"
)

// count is what this host told a store that had lost part of its history, until that store has decided.
type count struct {
	sheet  *census.Sheet
	epochs map[addr.ID]uint32 // of the copies in it that the store has not dropped
	saved  bool
}

func (k *Keeper) receiveCensus(now time.Time, from addr.Locator, m *wire.Census) {
	r := &k.reporter
	if least := max(r.applied, k.token()) + census.Margin; m.Base != r.applied && m.Base < least {
		k.cfg.Sender.Send(from, &wire.Holdings{Base: least})
		return
	}
	if m.Incarnation != k.cfg.Incarnation {
		k.cfg.Sender.Send(from, &wire.Holdings{Base: m.Base, Incarnation: k.cfg.Incarnation, Replicas: k.cfg.Replicas, Routers: k.cfg.Routers, Version: k.followed()})
		return
	}
	if k.count == nil || k.count.sheet.Base != m.Base || m.Final && !k.count.sheet.Final {
		k.cfg.Logger.Warn("the store has lost part of its history, and asks what runs here", "tasks", len(k.tasks))
		r.final = m.Final || r.final && r.counted == m.Base
		r.applied, r.counted, r.leader = m.Base, m.Base, from
		for _, mv := range k.moves {
			if mv.phase.leadsTo(kept) || mv.phase.leadsTo(refused) {
				k.giveUp(now, mv, wire.CauseCancelled, "the store has lost part of its history")
			}
		}
		r.failed = nil // the account says as much
		k.noteReleases()
		k.count = k.takeCount(m.Base)
		k.count.sheet.Final = r.final
	}
	if k.count.saved = k.count.saved || k.save(); k.count.saved {
		k.cfg.Sender.Send(from, k.count.sheet.Page(m.Offset))
	}
}

// maxReleases keeps an account's header within its first page.
const maxReleases = 8192

func (k *Keeper) noteReleases() {
	all := k.reporter.releases
	for _, mv := range k.moves {
		if word, _ := mv.promise(); word == wire.Released && !slices.Contains(all, mv.id) {
			all = append(all, mv.id)
		}
	}
	k.reporter.releases = all[max(len(all)-maxReleases, 0):]
}

// awaitsVerdict reports whether the store is deciding by an account that a release would make untrue.
func (k *Keeper) awaitsVerdict() bool { return k.reporter.final }

func (k *Keeper) takeCount(base uint64) *count {
	h := census.Host{Name: k.cfg.Name, Rack: k.cfg.Rack, Kinds: k.cfg.Kinds, Incarnation: k.cfg.Incarnation}
	h.Revision = addr.Revision(k.cfg.Incarnation)
	h.Merge(k.cfg.Path.Highest())
	h.Releases, h.Peerings = k.reporter.releases, k.peerings
	h.Merge(census.Highest{Revision: k.peerings.Version})
	if k.cfg.Member != nil {
		h.Member, h.Stamp = k.cfg.Member()
	}
	var dialers []addr.ID
	if k.cfg.Dialers != nil {
		dialers = k.cfg.Dialers()
	}
	epochs := make(map[addr.ID]uint32, len(k.tasks))
	for _, id := range slices.Sorted(maps.Keys(k.tasks)) {
		t := k.tasks[id]
		c := census.Copy{ID: id, Version: t.mapping.Version, Epoch: t.port.epoch, Kind: t.kind, Tenant: t.tenant, Stage: census.Running}
		switch t.state {
		case arriving:
			c.Stage, c.Checkpoint = census.Arriving, t.move != nil && t.move.phase == restored && k.canSetAside(t)
		case departed:
			c.Stage, c.Checkpoint = census.Released, k.checkpointOf(t) != nil
		default:
			c.Dials = slices.Contains(dialers, id)
		}
		if t.move != nil {
			c.Move, c.Peer = t.move.id, t.move.peer
		}
		h.Merge(census.Highest{Revision: max(c.Version, c.Move), ID: id, Epoch: c.Epoch})
		h.Copies, epochs[id] = append(h.Copies, c), c.Epoch
	}
	for _, kept := range k.looseCheckpoints() {
		m := kept.task.mapping
		h.Merge(census.Highest{Revision: kept.move, ID: m.ID, Epoch: m.Epoch})
		h.Copies = append(h.Copies, census.Copy{
			ID: m.ID, Version: m.Version, Epoch: m.Epoch, Kind: kept.task.kind, Tenant: kept.task.tenant, Stage: census.Lost, Move: kept.move, Checkpoint: true,
		})
	}
	slices.SortFunc(h.Copies, func(a, b census.Copy) int { return cmp.Compare(a.ID, b.ID) })
	return &count{sheet: census.NewSheet(base, h.Append(nil)), epochs: epochs}
}

// dropCopy ends a copy that the store has decided against. m is the task's mapping from now on.
func (k *Keeper) dropCopy(now time.Time, m addr.Mapping) {
	if t := k.tasks[m.ID]; t != nil {
		k.remove(now, t, StopFenced)
	}
	k.supersede(now, m)
	if k.count != nil {
		delete(k.count.epochs, m.ID)
	}
	k.reporter.failed = slices.DeleteFunc(k.reporter.failed, func(f addr.Mapping) bool { return f.ID == m.ID })
	k.cfg.Path.Learn(now, m)
}

// found takes the mapping of a copy that the store has learnt of late.
func (k *Keeper) found(now time.Time, m addr.Mapping) {
	if t := k.tasks[m.ID]; t != nil {
		t.remap(m)
	}
	k.cfg.Path.Learn(now, m)
}

var errNeverArrived = errors.New("its state never arrived")

// rebase ends a census. Each copy that was counted and not dropped is mapped here, at this version unless it was found later.
func (k *Keeper) rebase(now time.Time, version addr.Revision) {
	epochs := make(map[addr.ID]uint32)
	if k.count != nil { // or the agent has restarted since
		epochs = k.count.epochs
	}
	for _, f := range k.reporter.failed {
		epochs[f.ID] = f.Epoch
	}
	for id, t := range k.tasks {
		epochs[id] = t.port.epoch
	}
	for _, mv := range k.moves {
		if mv.phase == restored { // its source has released it
			k.admit(now, mv)
		} else if mv.phase.leadsTo(refused) {
			k.failed(now, mv.task, errNeverArrived)
		}
		k.forget(now, mv)
	}
	k.moves, k.count, k.reporter.failed = nil, nil, nil
	k.saved.wentBack = k.saved.heard != 0 && k.saved.heard < k.Version()
	k.reporter.counted, k.reporter.final = uint64(version), false
	for _, id := range slices.Sorted(maps.Keys(epochs)) {
		m := addr.Mapping{ID: id, Locator: k.cfg.Self, Version: version, Epoch: epochs[id]}
		if t := k.tasks[id]; t == nil {
			k.reportFailure(m)
		} else if t.mapping.Version < version {
			t.remap(m)
		}
		k.cfg.Path.Learn(now, m)
	}
	k.cfg.Path.Rebase(version)
}

// Replicas returns the store's members, as last heard.
func (k *Keeper) Replicas() []addr.Locator { return k.cfg.Replicas }
