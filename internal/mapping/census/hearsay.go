package census

import (
	"maps"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
)

// Hearsay returns what a state has on some hosts, as Findings.Uncounted. Hosts has the other party to each of their
// open moves, with just those copies.
func Hearsay(s *feed.State, hosts []addr.Locator) *Findings {
	f := &Findings{Hosts: make(map[addr.Locator]*Host), Uncounted: make(map[addr.Locator]*Host, len(hosts))}
	for _, at := range hosts {
		if _, listed := slices.BinarySearch(s.Hosts(), at); listed {
			f.Uncounted[at] = new(Host)
		}
	}
	add := func(at addr.Locator, c Copy) {
		h := f.Uncounted[at]
		if h == nil {
			if f.Hosts[at] == nil {
				f.Hosts[at] = new(Host)
			}
			h = f.Hosts[at]
		}
		h.Merge(Highest{max(c.Version, c.Move), c.ID, c.Epoch})
		h.Copies = append(h.Copies, c)
	}
	for t := range s.Table().From(1) {
		move, moving := s.Move(t.ID)
		if !moving {
			move, moving = s.Unsettled(t.ID)
		}
		if f.Uncounted[t.Locator] == nil && (!moving || f.Uncounted[move.Target] == nil) {
			continue
		}
		c := Copy{ID: t.ID, Version: t.Version, Epoch: t.Epoch, Stage: Running, Move: move.ID}
		if add(t.Locator, c); moving && move.Target != t.Locator {
			c.Stage = Arriving
			add(move.Target, c)
		}
	}
	return f
}

// Join adds what Hearsay returned for other hosts.
func (f *Findings) Join(more *Findings) {
	maps.Copy(f.Uncounted, more.Uncounted)
	for at, party := range more.Hosts {
		if known := f.Hosts[at]; known != nil {
			party = &Host{Copies: slices.AppendSeq(slices.Collect(known.All()), party.All())}
		}
		f.Hosts[at] = party
	}
	maps.DeleteFunc(f.Hosts, func(at addr.Locator, _ *Host) bool { return f.Uncounted[at] != nil })
}

// Settle ends the moves in what Hearsay returned, by the word of the other parties; one with no account has lost its
// copies. It returns the silent hosts with the tasks that may go on there. A copy keeps its Move if only a silent
// host knows how that ended.
func (f *Findings) Settle(counted func(addr.Locator) *Host) map[addr.Locator]*Host {
	words := make(map[addr.ID]Stage) // of the other party, which is 0 if it has no copy
	for at, party := range f.Hosts {
		stages := make(map[addr.ID]Stage)
		if account := counted(at); account != nil {
			for c := range account.All() {
				stages[c.ID] = c.Stage
			}
		}
		for c := range party.All() {
			words[c.ID] = stages[c.ID]
		}
	}
	settled := make(map[addr.Locator]*Host, len(f.Uncounted))
	for at, h := range f.Uncounted {
		kept := &Host{Highest: h.Highest}
		for c := range h.All() {
			switch word, heard := words[c.ID]; {
			case !heard, word == Arriving:
			case word == Running:
				continue
			case c.Stage == Arriving && word == 0: // it is here if anywhere
				c.Stage = Running
			default:
				c.Stage, c.Move = Running, 0
			}
			kept.Copies = append(kept.Copies, c)
		}
		settled[at] = kept
	}
	return settled
}
