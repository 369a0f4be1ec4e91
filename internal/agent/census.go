package agent

import (
	"errors"
	"maps"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/census"
	"perch.example/perch/internal/wire"
)

// count is what this host told a store that had lost part of its history, until that store has decided.
type count struct {
	sheet  *census.Sheet
	epochs map[addr.ID]uint32 // of the copies in it that the store has not dropped
}

func (a *Agent) receiveCensus(now time.Time, from addr.Locator, m *wire.Census) {
	r := &a.reporter
	if least := r.applied + census.Margin; m.Base != r.applied && m.Base < least {
		a.cfg.Sender.Send(from, &wire.Holdings{Base: least})
		return
	}
	if a.count == nil || a.count.sheet.Base != m.Base {
		a.cfg.Logger.Warn("the store has lost part of its history, and asks what runs here", "tasks", len(a.tasks))
		r.applied, r.leader = m.Base, from
		for _, mv := range a.moves {
			if mv.out != nil && mv.word == 0 {
				a.giveUp(now, mv)
			}
		}
		r.failed = nil // the account says as much
		if a.count = a.takeCount(m.Base); !a.save() {
			return
		}
	}
	a.cfg.Sender.Send(from, a.count.sheet.Page(m.Offset))
}

func (a *Agent) takeCount(base uint64) *count {
	h := census.Host{Name: a.cfg.Name, Rack: a.cfg.Rack, Kinds: a.cfg.Kinds, Incarnation: a.cfg.Incarnation}
	h.Revision = max(addr.Revision(a.cfg.Incarnation), a.cache.Floor(), a.bulletins.head)
	for e := range a.cache.All() {
		h.Note(e.Mapping())
	}
	epochs := make(map[addr.ID]uint32, len(a.tasks))
	for _, id := range slices.Sorted(maps.Keys(a.tasks)) {
		t := a.tasks[id]
		c := census.Copy{ID: id, Version: t.mapping.Version, Epoch: t.port.epoch, Kind: t.kind, Stage: census.Running}
		switch t.state {
		case arriving:
			c.Stage = census.Arriving
		case released:
			c.Stage = census.Released
		default:
		}
		if t.move != nil {
			c.Move = t.move.id
		}
		h.Merge(census.Highest{Revision: max(c.Version, c.Move), ID: id, Epoch: c.Epoch})
		h.Copies, epochs[id] = append(h.Copies, c), c.Epoch
	}
	return &count{census.NewSheet(base, h.Append(nil)), epochs}
}

// dropCopy ends a copy that the store has decided against. m is the task's mapping from now on.
func (a *Agent) dropCopy(now time.Time, m addr.Mapping) {
	if t := a.tasks[m.ID]; t != nil {
		a.remove(now, t, StopFenced)
	}
	if a.count != nil {
		delete(a.count.epochs, m.ID)
	}
	a.reporter.failed = slices.DeleteFunc(a.reporter.failed, func(f addr.Mapping) bool { return f.ID == m.ID })
	a.learnCommitted(now, m)
}

var errNeverArrived = errors.New("its state never arrived")

// rebase ends a census. Each copy that was counted and not dropped is mapped here, at this version.
func (a *Agent) rebase(now time.Time, version addr.Revision) {
	epochs := make(map[addr.ID]uint32)
	if a.count != nil { // or the agent has restarted since
		epochs = a.count.epochs
	}
	for _, f := range a.reporter.failed {
		epochs[f.ID] = f.Epoch
	}
	for id, t := range a.tasks {
		epochs[id] = t.port.epoch
	}
	for _, mv := range a.moves {
		if mv.in != nil && mv.word == 0 && mv.in.restored { // its source has released it
			mv.word = wire.Running
			a.run(now, mv.task)
		} else if mv.in != nil && mv.word == 0 {
			a.failed(now, mv.task, errNeverArrived)
		}
		if a.giveUp(now, mv); mv.task != nil {
			mv.task.move = nil
		}
	}
	a.moves, a.count, a.reporter.failed = nil, nil, nil
	for _, id := range slices.Sorted(maps.Keys(epochs)) {
		m := addr.Mapping{ID: id, Locator: a.cfg.Self, Version: version, Epoch: epochs[id]}
		if t := a.tasks[id]; t != nil {
			t.mapping = m
		} else {
			a.reportFailure(m)
		}
		a.learnCommitted(now, m)
	}
	// No router has news from before the leap. Asking for it would end with every host doubting its whole
	// cache at once, where hints correct the few entries that are wrong.
	b := &a.bulletins
	b.place, b.head = max(b.place, version), max(b.head, version)
	if b.place == b.head {
		a.timers.Stop(&b.retry)
	}
}

// Replicas returns the store's members, as last heard.
func (a *Agent) Replicas() []addr.Locator { return a.cfg.Replicas }
