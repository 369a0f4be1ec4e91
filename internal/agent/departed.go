package agent

import (
	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

const maxDeparted = 4096

// departed remembers the newest known place of the last tasks to leave this host. The cache is no place
// for that alone: a full one evicts the entry or never takes it, and while routers are cut off from the
// store, old hosts are all that leads to a task.
type departed struct {
	places map[addr.ID]addr.Mapping
	order  []addr.ID // oldest first
}

// add must come before this host can have heard of a later place, so that versions only rise.
func (d *departed) add(m addr.Mapping) {
	if d.places == nil {
		d.places = map[addr.ID]addr.Mapping{}
	}
	if _, known := d.places[m.ID]; known {
		d.learn(m)
		return
	}
	if len(d.order) == maxDeparted {
		delete(d.places, d.order[0])
		d.order = d.order[1:]
	}
	d.places[m.ID], d.order = m, append(d.order, m.ID)
}

func (d *departed) learn(m addr.Mapping) {
	if old, known := d.places[m.ID]; known && old.Version < m.Version {
		d.places[m.ID] = m
	}
}

// sendAfter sends a packet that has gone to a router after its task too, in case the router is behind.
func (a *Agent) sendAfter(m *wire.Data) {
	if p := a.departed.places[m.Dst]; p.Version > m.Stamp && p.Locator != 0 && p.Locator != a.cfg.Self {
		m.Stamp, m.Epoch = p.Version, p.Epoch
		a.cfg.Sender.Send(p.Locator, m)
	}
}
