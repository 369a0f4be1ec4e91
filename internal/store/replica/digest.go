package replica

import (
	"fmt"
	"slices"

	"perch.example/perch/internal/store/replica/roster"
)

// digestHistory is how many applied entries back a digest can be compared.
const digestHistory = 1 << 14

// digests holds the state machine's digest after each of the last entries.
type digests struct {
	first uint64 // the index that the ring began with
	ring  []uint64
}

func (d *digests) reset(index, digest uint64) { *d = digests{index, []uint64{digest}} }

func (d *digests) record(index, digest uint64) {
	if len(d.ring) < digestHistory {
		d.ring = append(d.ring, digest)
	} else {
		d.ring[(index-d.first)%digestHistory] = digest
	}
}

// at returns the digest at an index no higher than the last, if it is still known.
func (d *digests) at(index, last uint64) (uint64, bool) {
	if index < d.first || last-index >= digestHistory {
		return 0, false
	}
	return d.ring[(index-d.first)%digestHistory], true
}

type verdict uint8

const (
	unknown verdict = iota
	same
	differs
	// forked: the two have committed different entries, so one majority was made with a disk that had gone back in
	// time. Both sides may have confirmed commits, and no count says which is right.
	forked
)

// comparison is how a peer's state compares with this replica's.
type comparison struct {
	verdict verdict
	at      uint64 // the last index found to be the same, or the first found to differ
	// The peer's digest at an index that this replica has yet to reach.
	index, digest uint64
}

// compareDigests stops the replica if a majority's state differs from its own.
func (c *Core) compareDigests() {
	if c.recovery.overrun {
		return
	}
	for _, p := range c.gossip.peers {
		if r := p.report; r != nil && r.era == c.base.Era && r.applied > 0 {
			if p.verdict == forked || c.forkedFrom(p, r) {
				continue
			}
			c.compare(p, p.index, p.digest)
			c.compare(p, r.applied, r.digest)
			if p.index <= c.applied {
				p.index, p.digest = r.applied, r.digest
			}
		}
	}
	if c.majorityIs(differs) {
		c.fail(fmt.Errorf("%w: %v has digest %016x at index %d; empty its data directory and start it again",
			ErrDiverged, c.cfg.Self, c.cfg.Machine.Digest(), c.applied))
	}
}

func (c *Core) compare(p *peer, index, digest uint64) {
	if index == 0 || index > c.applied {
		return
	}
	own, known := c.digests.at(index, c.applied)
	switch {
	case known && own == digest:
		p.verdict, p.at = same, max(p.at, index)
	case known && p.verdict != differs:
		c.logger.Error("replicas' digests differ", "peer", p.address, "index", index)
		p.verdict, p.at = differs, index
	}
}

// forkedFrom notes a fork, which only the replica that has applied more can see.
func (c *Core) forkedFrom(p *peer, r *report) bool {
	term, err := c.log.Term(r.applied)
	if err == nil && r.applied <= c.applied && term != r.appliedTerm || slices.Contains(r.forks, c.cfg.Self) {
		c.logger.Error("another replica has committed other entries than this one", "peer", p.address)
		p.verdict = forked
	}
	return p.verdict == forked
}

// disputer returns a member whose state differs from this one's, with no majority for this one since, or nil.
func (c *Core) disputer() *peer {
	for _, p := range c.gossip.peers {
		if p.verdict < differs || !slices.Contains(c.roster.Seats(), p.address) {
			continue
		}
		if p.verdict == forked || !c.majoritySince(same, p.at) {
			return p
		}
	}
	return nil
}

// majorityIs reports whether a majority compares with this replica in one way.
func (c *Core) majorityIs(v verdict) bool { return c.majoritySince(v, 0) }

func (c *Core) majoritySince(v verdict, index uint64) bool {
	return c.roster.Majority(func(m roster.Member) bool {
		if m.Address == c.cfg.Self {
			return v == same
		}
		i, known := c.findPeer(m.Address)
		return known && c.gossip.peers[i].verdict == v && c.gossip.peers[i].at >= index
	})
}
