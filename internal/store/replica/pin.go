package replica

import (
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/replica/roster"
)

// A leader that hears only a bare majority pins it, and from then on counts only those members' answers. Each of their
// disks then has every commit, so they can found an era without the rest. To Raft a pin only loses messages.
// See "Pins" in the package's overview, and journal/pinned-majority.md.

type pinning struct {
	applied roster.Pin
	// pending says that the log may have a later pin than that.
	pending bool
	// broken binds no longer, by the witnesses' record or an operator's vouch.
	broken roster.Pin
}

func changesPin(e *pb.Entry) bool { return e.GetType() == pb.EntryConfChange }

// lastPin returns the pin at the end of the log, committed or not.
func (c *Core) lastPin() roster.Pin {
	if c.pinning.pending {
		for _, e := range slices.Backward(c.log.after(c.applied)) {
			if changesPin(e) {
				last, _ := roster.ParsePin(e.GetData()) // apply reports the error
				return last
			}
		}
		c.pinning.pending = false
	}
	return c.pinning.applied
}

// bindingPin is lastPin, unless that is broken.
func (c *Core) bindingPin() roster.Pin {
	if last := c.lastPin(); !last.Is(c.pinning.broken) {
		return last
	}
	return roster.Pin{}
}

// mayCount reports whether another replica's votes and acknowledgements may count here. Raft always counts a replica's
// own, so one that is outside the pin counts nobody else's. Voters need no rule, as every later leader has a committed pin.
func (c *Core) mayCount(from addr.Locator) bool {
	pin := c.bindingPin()
	return pin.Phase == roster.Unpinned || pin.Has(from) && pin.Has(c.cfg.Self)
}

// reviewPin has the pin broken when a replica that is outside it can help to make a majority.
func (c *Core) reviewPin() {
	pin := c.bindingPin()
	if pin.Phase == roster.Unpinned {
		return
	}
	members := c.lastRoster()
	_, returned := members.First(func(m roster.Member) bool { return m.Seated() && !pin.Has(m.Address) && c.alive(m) })
	v := c.survey()
	vouched := v.vouched && v.leader == nil
	if returned && members.Majority(c.alive) || vouched || pin.Phase == roster.Ending {
		c.witnesses.breaking = max(c.witnesses.breaking, pin.Number)
	}
	if vouched || c.witnesses.haveBroken(pin) {
		c.logger.Info("commits no longer need all of the pinned replicas", "pinned", list(pin.Members), "vouched", vouched)
		c.pinning.broken = pin
	}
}

// managePin proposes the next phase of a pin, if one is called for. It reports whether the roster may change meanwhile.
func (c *Core) managePin() (unpinned bool) {
	pin, wanted := c.lastPin(), c.wantedPin()
	justStarted := c.clock < freshFor // so it may have yet to hear a replica or a router that runs
	var next roster.Pin
	switch {
	case c.pinning.pending:
		return false
	case pin.Phase == roster.Unpinned && (wanted.Phase == roster.Unpinned || justStarted):
		return true
	case pin.Phase == roster.Unpinned:
		next = wanted
	case pin.Phase == roster.Ending || pin.Is(c.pinning.broken):
	case slices.ContainsFunc(c.roster, func(m roster.Member) bool { return m.Voter && pin.Has(m.Address) && !c.alive(m) }):
		return false // nothing would commit, and the pin may be needed as it is
	case justStarted && c.bareMajority() != nil:
		return false
	case !pin.Names(wanted):
		next = pin.In(roster.Ending)
	case pin.Phase == roster.Proposed:
		next = pin.In(roster.Sealed)
	default:
		return false
	}
	_ = c.node.ProposeConfChange(next.Change()) // it fails only while the lead is handed over
	return false
}

// wantedPin returns the proposal that suits those who are in reach now, or the zero Pin.
func (c *Core) wantedPin() roster.Pin {
	members := c.bareMajority()
	if members == nil {
		return roster.Pin{}
	}
	witnesses, broken := c.chooseWitnesses(members)
	if witnesses == nil {
		return roster.Pin{}
	}
	return roster.Pin{Number: broken + 1, Phase: roster.Proposed, Members: members, Witnesses: witnesses}
}

// bareMajority returns a leader's voters that are alive, if it can spare none of them, and no other is about to join.
func (c *Core) bareMajority() (members []addr.Locator) {
	if !c.established() || c.roster.Joint() || c.change.done != nil {
		return nil
	}
	for _, m := range c.roster {
		if m.Voter && c.alive(m) {
			members = append(members, m.Address)
		} else if r := c.fresh(m.Address); r != nil && r.phase != failed {
			return nil
		}
	}
	if voters := c.roster.Voters(); len(members) != voters/2+1 || len(members) == voters {
		return nil
	}
	slices.Sort(members)
	return members
}

func (c *Core) applyPin(e *pb.Entry) {
	pin, err := roster.ParsePin(e.GetData())
	if err != nil {
		c.fail(fmt.Errorf("entry %d: %w", e.GetIndex(), err))
		return
	}
	if pin.Phase == roster.Sealed {
		c.logger.Info("pinned a bare majority, which can now reboot without the other replicas", "pinned", list(pin.Members))
	}
	c.pinning.applied, c.gossip.heard = pin, true
}

// pinned reports whether the best log is known to have every commit, though some replicas are absent.
func (v *survey) pinned() bool {
	pin := v.best.pin
	return pin.Phase == roster.Sealed && v.best.pinIsWhole && !slices.ContainsFunc(v.absent, pin.Has)
}

// heldBack returns the pin's members that cannot vote, and without which a majority would otherwise elect a leader.
func (v *survey) heldBack() (lacking []addr.Locator) {
	if !v.viable() {
		return nil
	}
	for _, m := range v.newest() {
		if m.Seated() && v.best.pin.Has(m.Address) && !v.inUse(m) {
			lacking = append(lacking, m.Address)
		}
	}
	return lacking
}
