package state

import (
	"maps"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/mapping/table"
	"perch.example/perch/internal/wire"
)

// Releases up to 0.4 made a restored store whole by one census of the fleet. Nothing proposes those commands now. The files
// named replay hold their rules, which may never change, for the logs that have them.

// BeginCensus starts a census, or starts it again under a higher base. The base is committed before any
// host hears it, so that a deposed leader cannot renumber a host's orders after its successor has.
type BeginCensus struct{ Base uint64 }

func (*BeginCensus) opcode() opcode { return opBeginCensus }

func (op *BeginCensus) code(c *codec) { number(c, &op.Base) }

func (*BeginCensus) check() error { return nil }

func (op *BeginCensus) apply(m *Machine, _ request) Outcome {
	if !m.Rewound() || op.Base <= m.recovery.base || op.Base > maxBase {
		return outdated
	}
	r := m.recovery.afresh(Rewound)
	r.base = op.Base
	m.setRecovery(r)
	return Outcome{Status: Committed}
}

const maxBase = 1 << 61

// Halt ends a census that found that the fleet has another store, or with no Rival, a fleet of another history. It is
// committed so that a store which was restored only as a drill does not take the fleet at the other's next outage.
type Halt struct {
	Base  uint64
	Rival addr.Locator
}

func (*Halt) opcode() opcode { return opHalt }

func (*Halt) check() error { return nil }

func (op *Halt) code(c *codec) {
	number(c, &op.Base)
	number(c, &op.Rival)
}

func (op *Halt) apply(m *Machine, _ request) Outcome {
	if m.recovery.base == 0 || op.Base != m.recovery.base {
		return outdated
	}
	r := m.recovery.afresh(Doubted)
	r.rival, r.foreign = op.Rival, op.Rival == 0
	m.setRecovery(r)
	return Outcome{Status: Committed}
}

// StageFindings carries one piece of a census's findings, which are too large for one command. Piece 0
// starts them afresh.
type StageFindings struct {
	Base  uint64
	Piece int
	Bytes string
}

func (*StageFindings) opcode() opcode { return opStageFindings }

func (*StageFindings) check() error { return nil }

func (op *StageFindings) code(c *codec) {
	number(c, &op.Base)
	number(c, &op.Piece)
	text(c, &op.Bytes)
}

func (op *StageFindings) apply(m *Machine, _ request) Outcome {
	r := m.recovery
	if r.base == 0 || op.Base != r.base || op.Piece > len(r.staged) {
		return outdated
	}
	r.staged = append(slices.Clip(r.staged[:op.Piece]), op.Bytes)
	m.setRecovery(r)
	return Outcome{Status: Committed}
}

// RestoredReason is that of the cordons which a census leaves.
const RestoredReason = "restored"

// cordonAfterCensus cordons the empty hosts that the lost history may have cordoned, and so called safe to switch
// off. Routers keep no cordons of racks, so it also cordons each rack whose hosts may all have been cordoned with it.
// The drains that were open are gone, and their cordons stand by themselves.
func (m *Machine) cordonAfterCensus(rules census.Rules, perhapsCordoned, seenCordoned func(*Host) bool, formerRacks map[string][]HostID) {
	drained := func(h *Host) bool { return h.empty() && !h.Retired && perhapsCordoned(h) }
	closed := func(h *Host) bool {
		return drained(h) || rules >= census.BusyRacksClose && h.takesWork() && seenCordoned(h) && slices.Contains(h.CordonReasons(), RestoredReason)
	}
	standing := func(all []CordonEntry, restored bool) (kept []CordonEntry) {
		for _, reason := range reasons(all) {
			kept = append(kept, CordonEntry{Reason: reason})
		}
		if restored { // even beside other reasons, which the lost history may have replaced
			return withEntries(kept, CordonEntry{Reason: RestoredReason})
		}
		return kept
	}
	for _, h := range m.hosts {
		m.setCordons(h, standing(h.Cordons, drained(h)))
	}
	racks := maps.Clone(m.racks)
	for rack, ids := range formerRacks { // of hosts that may still be there
		for _, id := range ids {
			if h := m.Host(id); closed(h) { // any other may have left, and so says nothing of the rack
				racks[rack] = append(slices.Clip(racks[rack]), h)
			}
		}
	}
	for rack, hosts := range racks {
		// Hosts that are merely off say nothing of their rack: short-lived programs leave nothing else in theirs.
		shut := rack != "" && slices.ContainsFunc(hosts, func(h *Host) bool { return !h.Off || seenCordoned(h) }) && !slices.ContainsFunc(hosts, func(h *Host) bool { return !closed(h) })
		m.setRackCordons(rack, standing(m.rackCordons[rack], shut))
	}
}

// ownerships returns those of a host of the backup that still hold, as far as a census can tell.
func (r *reconciler) ownerships(old *Host, im *image) (kept []ownership) {
	for _, o := range old.owned {
		was, _ := r.old.feed.Table().Get(o.ID)
		is, status := im.feed.Table().Get(o.ID)
		// A container that is lost now may have moved first, and be a scheduler's. A listener never moves.
		stayed := was.Version <= r.committed && was.Locator != 0 && is.Locator == was.Locator && is.Epoch == was.Epoch
		if was.Version == o.Version && (stayed || o.owner == wire.ListenerOwner && status == table.Present && is.Locator == 0) {
			kept = append(kept, ownership{Ref{o.ID, is.Version}, o.owner})
		}
	}
	return kept
}
