package state

import (
	"errors"
	"fmt"
	"slices"

	"perch.example/perch/addr"
)

// rebuild works out the indexes and the digest afresh, and on the way checks what Apply and the
// driver take for granted.
func (im *image) rebuild(logSize int) (*Machine, error) {
	if im.edition < edition1 || im.edition > latestEdition {
		return nil, fmt.Errorf("there is no edition %d", im.edition)
	}
	m := newMachine(im.feed, logSize)
	m.clock, m.kinds, m.edition = im.clock, im.kinds, im.edition
	m.feed.RaiseVersion(m.layouts().version())
	m.setRecovery(im.recovery)
	for i := range m.kinds.runs {
		m.sum += hash(m, 0, &m.kinds.runs[i], codeKindRun)
	}
	for _, l := range m.feed.Routers() {
		m.sum += hashRouter(l)
	}
	for _, step := range []func(*Machine) error{im.addRecent, im.addHosts, im.addMoves, addTasks, im.addRecords, im.addDrains, im.addSections} {
		if err := step(m); err != nil {
			return nil, err
		}
	}
	return m, nil
}

func (im *image) addRecent(m *Machine) error {
	if len(im.recent) == 0 {
		return nil
	}
	if im.recent[0].Revision == 0 || im.recent[len(im.recent)-1].Revision != m.feed.Revision() {
		return errors.New("the recent changes do not lead up to the feed's revision")
	}
	m.log.Reset(im.recent[0].Revision - 1)
	for _, c := range im.recent {
		m.log.Append(c)
	}
	return nil
}

func (im *image) addHosts(m *Machine) error {
	m.lastHost = im.lastHost
	for i := range im.hosts {
		h := &im.hosts[i]
		if m.byName[h.Name] != nil || h.Locator == 0 || !h.Off && m.byLocator[h.Locator] != nil {
			return fmt.Errorf("host %q has no name or locator of its own", h.Name)
		}
		m.addHost(h)
		if i > 0 && h.ID <= im.hosts[i-1].ID {
			return fmt.Errorf("host %q is out of order", h.Name)
		}
		for j, o := range h.orders {
			if before := o.last - uint64(o.count); o.last <= h.Acked || j == 0 && before > h.Acked || j > 0 && before != h.orders[j-1].last {
				return fmt.Errorf("the orders of host %q have a gap", h.Name)
			}
			m.sum += m.hashOrder(h, j)
		}
	}
	return nil
}

func (im *image) addMoves(m *Machine) error {
	if len(im.moves) != len(m.feed.Moves()) {
		return errors.New("the open moves differ from the feed's")
	}
	for i := range im.moves {
		mv := &im.moves[i]
		from, to := m.Host(mv.From), m.Host(mv.To)
		open, ok := m.feed.Move(mv.Task.ID)
		t, _ := m.feed.Table().Get(mv.Task.ID)
		if !ok || open.ID != mv.ID || m.moves[mv.ID] != nil || t != mv.Task || from == nil || to == nil || from == to ||
			!mv.SourceGone && m.byLocator[t.Locator] != from || !mv.TargetGone && m.byLocator[open.Target] != to {
			return fmt.Errorf("move %d does not fit its task or its hosts", mv.ID)
		}
		if m.addMove(mv); mv.request.key != (Key{}) {
			m.open[mv.request.key] = mv.request
		}
	}
	return nil
}

func addTasks(m *Machine) error {
	orphans := make(map[addr.ID]bool) // tasks in mid-move whose source is gone
	for _, mv := range m.moves {
		if mv.SourceGone {
			orphans[mv.Task.ID] = true
		}
	}
	var h *Host
	for t := range m.feed.Table().From(1) {
		if t.Locator == 0 {
			if m.counts.LostTasks++; !m.Closed() && m.feed.Unclaimed(t) {
				m.counts.UnknownTasks++
			}
			continue
		}
		if orphans[t.ID] {
			continue
		}
		if h == nil || h.Locator != t.Locator {
			if h = m.byLocator[t.Locator]; h == nil {
				return fmt.Errorf("task %v is on no host", t.ID)
			}
		}
		h.tasks.add(t.ID)
	}
	for _, h := range m.hosts {
		h.count, h.tidy = h.tasks.len, true
		h.reseat()
	}
	m.findPinned()
	return nil
}

func (im *image) addRecords(m *Machine) error {
	for i := range im.records.len() {
		r := im.records.at(im.records.first + i)
		o, err := r.decode()
		if _, twice := m.recall(r.request); err != nil || twice || max(o.From, o.To) > m.lastHost ||
			slices.ContainsFunc(o.Placements, func(p Placement) bool { return p.Host == 0 || p.Host > m.lastHost }) {
			return fmt.Errorf("outcome %d is impossible", i)
		}
		m.addRecord(*r)
	}
	return nil
}

func (im *image) addDrains(m *Machine) error {
	hostSet := func(ids []HostID) bool {
		for i, id := range ids {
			if m.Host(id) == nil || i > 0 && id <= ids[i-1] {
				return false
			}
		}
		return true
	}
	for i := range im.drains {
		d := &im.drains[i]
		_, open := m.open[d.Key()]
		_, ended := m.recorded[d.Key()]
		if open || ended != d.Ended || m.drains[d.Key()] != nil || !hostSet(d.Hosts) || !hostSet(d.Targets) || len(d.Stages) != len(d.Hosts) ||
			slices.ContainsFunc(d.Events, func(e Event) bool { return d.stage(e.From) == nil || e.To != 0 && m.Host(e.To) == nil }) {
			return fmt.Errorf("drain %d is impossible", i)
		}
		if m.addDrain(d); !d.Ended {
			m.open[d.Key()] = d.request
		}
	}
	return nil
}
