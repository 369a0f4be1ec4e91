package state

// A Placer chooses targets for a Preview's tasks by the rules of the drain itself. It has a fleet of its own, so it may be
// used off the log's thread.
type Placer struct {
	fleet     *Machine
	crowds    map[string]crowd
	crowdedAt int
}

// Placer returns one that has placed no task. It takes over the preview's counts, so a preview gives only one.
func (p *Preview) Placer() *Placer {
	fleet := New(1)
	for _, t := range p.Targets {
		h := &Host{ID: t.ID, Name: t.Name, Rack: t.Rack, Zone: t.Zone, Kinds: t.Kinds, Suspect: t.Suspect, count: t.Load}
		fleet.byName[h.Name] = h
		fleet.seat(h)
	}
	return &Placer{fleet, p.crowds, max(p.crowdedAt, crowdedAbove)}
}

// Choose returns the name of the best target that takes a task, or "". It asks about better ones first.
func (p *Placer) Choose(t PreviewTask, takes func(target string) bool) string {
	if t.To != "" {
		if h := p.fleet.byName[t.To]; h == nil || !h.runs(t.Kind) || !takes(t.To) {
			return ""
		}
		return t.To
	}
	best, _ := p.crowds[t.SpreadGroup].keepApart(func(apart func(*Host) bool) (*Host, Outcome) {
		unfit := func(h *Host) bool { return !apart(h) || !takes(h.Name) }
		return p.fleet.choose(wish{kind: t.Kind, zone: t.From.Zone, crowdedAt: p.crowdedAt, except: unfit}), Outcome{}
	})
	if best == nil {
		return ""
	}
	return best.Name
}

// Place counts a task on a target that Choose has given.
func (p *Placer) Place(t PreviewTask, target string) {
	h := p.fleet.byName[target]
	h.count++
	h.reseat()
	if c, grouped := p.crowds[t.SpreadGroup]; grouped {
		c.add(h)
	}
}
