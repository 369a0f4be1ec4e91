package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"

	"perch.example/perch/addr"
)

// Role is a replica's part in the store.
type Role uint8

// The roles.
const (
	RoleUnproven Role = iota // its member id has no place in the roster
	RoleLearner
	RoleFollower
	RoleCandidate
	RoleLeader
	RoleFailed
)

func (r Role) String() string {
	return [...]string{"unproven", "learner", "follower", "candidate", "leader", "failed"}[r]
}

// Status is what a replica knows by itself.
type Status struct {
	Self, Leader addr.Locator
	// Phase is "running", "changing", "stopped", "founding" or "failed".
	Phase string
	// Role is "leader", "follower", "candidate", "learner", "unproven" or "failed".
	Role                       string
	Era, Term, Commit, Applied uint64
	Revision, Digest           uint64
	// Witnessed is the highest revision that any replica in reach was given by Witness.
	Witnessed uint64
	// Waiting says, for people, what keeps the replica or the store from serving, or this disk from taking commits.
	Waiting string
	// Voter: its address has a seat.
	Voter bool
	Peers []PeerStatus
	Counters
}

// PeerStatus is another replica, as last heard.
type PeerStatus struct {
	Address addr.Locator
	// Voter: its address has a seat.
	Voter, Reachable          bool
	Phase, Role               string
	Applied, Revision, Digest uint64
	// Diverged: its digest differs from that of a majority.
	Diverged bool
	Waiting  string
}

// Counters count events since the replica started.
type Counters struct {
	Snapshots, Fetches uint64 // snapshots taken here, and copied from others
	Eras               uint64 // founded here
	Malformed          uint64 // messages that could not be parsed
	Misdirected        uint64 // Raft messages for another era or member id
}

// Status describes the replica and its peers.
func (c *Core) Status() Status {
	v, seats := c.survey(), c.roster.Seats()
	s := Status{Self: c.cfg.Self, Leader: c.addressOf(c.lead), Phase: c.phase.String(), Role: v.self.role.String(),
		Era: c.base.Era, Term: c.saved.Term, Commit: c.saved.Commit, Applied: c.applied,
		Revision: c.cfg.Machine.Revision(), Digest: c.cfg.Machine.Digest(), Witnessed: v.witness,
		Waiting: c.waiting(), Voter: slices.Contains(seats, c.cfg.Self), Counters: c.counters}
	for _, p := range c.gossip.peers {
		peer := PeerStatus{Address: p.address, Voter: slices.Contains(seats, p.address),
			Reachable: c.fresh(p.address) != nil, Diverged: p.verdict == differs && c.majorityIs(same)}
		if r := p.report; r != nil {
			peer.Phase, peer.Role, peer.Waiting = r.phase.String(), r.role.String(), r.waiting
			peer.Applied, peer.Revision, peer.Digest = r.applied, r.revision, r.digest
		}
		if v.isForeign(p.address) { // whatever part it has in its own store
			peer.Role, peer.Waiting = RoleUnproven.String(), "its disk comes from another init or restore"
		}
		s.Peers = append(s.Peers, peer)
	}
	return s
}

func (c *Core) ownRole() Role {
	m, member := c.roster.Find(c.saved.ID)
	switch {
	case c.phase == failed:
		return RoleFailed
	case c.role == raft.StateLeader:
		return RoleLeader
	case !member:
		return RoleUnproven
	case !m.Seated():
		return RoleLearner
	case c.role == raft.StateFollower:
		return RoleFollower
	}
	return RoleCandidate
}

const notMember = "not a member; waiting for an operator to add this replica"

func (c *Core) waiting() string {
	if c.err != nil {
		return c.err.Error()
	}
	if c.disk.unusable != nil && c.fetch == nil {
		return fmt.Sprintf("%v; waiting for other replicas to offer their log in its place", c.disk.unusable)
	}
	if trouble := c.diskTrouble(); trouble != "" {
		return trouble
	}
	if c.shut(c.cfg.Self) {
		return "the other replicas cannot open new connections to this one; check its firewall and the MTU of its links"
	}
	if c.serving && c.lead != raft.None {
		return ""
	}
	if p := c.disputer(); p != nil && p.verdict == forked {
		return fmt.Sprintf("%v has committed other entries than this replica, so a machine was reverted with its memory; "+
			"waiting for the data directories of the side that is not wanted to be emptied", p.address)
	}
	v := c.survey()
	if err := c.snapshots.fetchErr; err != nil && v.best.era > c.base.Era {
		return fmt.Sprintf("could not copy the snapshot: %v", err)
	}
	if v.leader != nil {
		return c.waitingToJoin(v.leader)
	}
	if v.stranger != nil {
		return notMember
	}
	if i := slices.IndexFunc(v.foreign, func(s *sighting) bool { return s.role == RoleLeader }); i >= 0 && v.self.lastIndex > 0 && !v.majorityPresent() {
		return fmt.Sprintf("this disk comes from another init or restore than that of the leader %v; empty it to join", v.foreign[i].address)
	}
	if c.recovery.overrun && c.cfg.Machine.Revision() < v.witness {
		return fmt.Sprintf("a router has seen revision %d, but the best log ends at %d; waiting for a better disk, or for an operator to vouch for these",
			v.witness, c.cfg.Machine.Revision())
	}
	if c.recovery.overrun && c.mayHaveGrown(v) {
		return "this disk may be from before other replicas were added; waiting for those, or for a router that knows of none"
	}
	if c.offering() {
		return fmt.Sprintf("the other replicas are copying the best log, which this disk could not save: %v", c.recovery.offer.err)
	}
	switch obstacle := v.obstacle(); {
	case v.viable() && v.copying():
		return "the replicas are copying the best log"
	case v.heldBack() != nil:
		return fmt.Sprintf("commits were pinned to %s, and the routers that witnessed it are silent or have restarted; "+
			"waiting for them or for %s; vouch only if those routers are gone for good", list(v.best.pin.Members), list(v.heldBack()))
	case v.viable():
		return "electing a leader"
	case obstacle != "":
		return obstacle
	case v.best != v.self && v.best.phase == stopped && v.best.waiting != "":
		return v.best.waiting
	}
	return "starting again from the log of " + v.best.address.String()
}

func (c *Core) waitingToJoin(leader *sighting) string {
	if leader.era < c.base.Era {
		return fmt.Sprintf("this disk is from a later era than the leader %v; empty it to join", leader.address)
	}
	if !leader.roster.Lists(c.cfg.Self) {
		return notMember
	}
	for _, p := range c.gossip.peers {
		if p.verdict == differs {
			return fmt.Sprintf("the digest differs from that of %v; waiting for a majority to agree with either", p.address)
		}
	}
	return "catching up with the leader " + leader.address.String()
}
