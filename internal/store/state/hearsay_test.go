package state

import (
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/mapping/feed"
)

// These make findings as a leader of release 0.4 did, for the tests of their replay.

// hearsay returns what a state has on some hosts, as Findings.Uncounted. Hosts has the other party to each of their
// open moves, with just those copies.
func hearsay(s *feed.State, hosts []addr.Locator) *census.Findings {
	f := &census.Findings{Hosts: make(map[addr.Locator]*census.Host), Uncounted: make(map[addr.Locator]*census.Host, len(hosts))}
	for _, at := range hosts {
		if _, listed := slices.BinarySearch(s.Hosts(), at); listed {
			f.Uncounted[at] = new(census.Host)
		}
	}
	add := func(at addr.Locator, c census.Copy) {
		h := f.Uncounted[at]
		if h == nil {
			if f.Hosts[at] == nil {
				f.Hosts[at] = new(census.Host)
			}
			h = f.Hosts[at]
		}
		h.Merge(census.Highest{Revision: max(c.Version, c.Move), ID: c.ID, Epoch: c.Epoch})
		h.Copies = append(h.Copies, c)
	}
	for t := range s.Table().From(1) {
		move, moving := s.Move(t.ID)
		if i := slices.IndexFunc(s.BlindSpot().Unsettled, func(u feed.Move) bool { return u.Task == t.ID }); !moving && i >= 0 {
			move, moving = s.BlindSpot().Unsettled[i], true
		}
		if f.Uncounted[t.Locator] == nil && (!moving || f.Uncounted[move.Target] == nil) {
			continue
		}
		c := census.Copy{ID: t.ID, Version: t.Version, Epoch: t.Epoch, Stage: census.Running, Move: move.ID}
		if add(t.Locator, c); moving && move.Target != t.Locator {
			c.Stage = census.Arriving
			add(move.Target, c)
		}
	}
	return f
}

// settleHearsay ends the moves in what hearsay returned, by the word of the other parties; one with no account has lost its
// copies. It returns the silent hosts with the tasks that may go on there. A copy keeps its Move if only a silent
// host knows how that ended.
func settleHearsay(f *census.Findings, counted func(addr.Locator) *census.Host) map[addr.Locator]*census.Host {
	words := make(map[addr.ID]census.Stage) // of the other party, which is 0 if it has no copy
	for at, party := range f.Hosts {
		stages := make(map[addr.ID]census.Stage)
		if account := counted(at); account != nil {
			for c := range account.All() {
				stages[c.ID] = c.Stage
			}
		}
		for c := range party.All() {
			words[c.ID] = stages[c.ID]
		}
	}
	settled := make(map[addr.Locator]*census.Host, len(f.Uncounted))
	for at, h := range f.Uncounted {
		kept := &census.Host{Highest: h.Highest}
		for c := range h.All() {
			switch word, heard := words[c.ID]; {
			case !heard, word == census.Arriving:
			case word == census.Running:
				continue
			case c.Stage == census.Arriving && word == 0: // it is here if anywhere
				c.Stage = census.Running
			default:
				c.Stage, c.Move = census.Running, 0
			}
			kept.Copies = append(kept.Copies, c)
		}
		settled[at] = kept
	}
	return settled
}
