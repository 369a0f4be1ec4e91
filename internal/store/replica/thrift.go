package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	// hedgeAfter is how long a request waits on the quick followers before all are asked.
	hedgeAfter = 4 * time.Millisecond
	// maxHeldBytes of entries wait for one follower at most.
	maxHeldBytes = 64 << 10
	// Past busyRevisions in a beat, nothing is held. A follower that heard of a heavy commit only with the next
	// append would apply it while the leader waited for its answer.
	busyRevisions = 500
)

// thrift holds back the leader's messages that no request waits for, until the next beat: those to followers
// beyond a bare majority, and those that only tell of a commit. What a small commit costs is wake-ups and
// syncs, and held messages merge and share one of each. To Raft this is only a slow network.
type thrift struct {
	followers []*follower // by how far their logs go, and then by who got there first
	revision  uint64      // at the last beat
	busy      bool
}

type follower struct {
	id, match         uint64
	append, heartbeat *pb.Message // held
	bytes             int
}

func (t *thrift) place(id uint64) int {
	i := slices.IndexFunc(t.followers, func(f *follower) bool { return f.id == id })
	if i < 0 {
		i, t.followers = len(t.followers), append(t.followers, &follower{id: id})
	}
	return i
}

// acknowledged moves a follower ahead of those that it has overtaken.
func (t *thrift) acknowledged(id, index uint64) {
	all, i := t.followers, slices.IndexFunc(t.followers, func(f *follower) bool { return f.id == id })
	if i < 0 {
		return
	}
	for all[i].match = max(all[i].match, index); i > 0 && all[i-1].match < all[i].match; i-- {
		all[i-1], all[i] = all[i], all[i-1]
	}
}

// hold takes a heartbeat or an append, which releaseHeld will send.
func (c *Core) hold(m *pb.Message) {
	f := c.thrift.followers[c.thrift.place(m.GetTo())]
	if m.GetType() == pb.MsgHeartbeat {
		f.heartbeat = m // it says all that an earlier one did
		return
	}
	switch held := f.append; {
	case held == nil:
		f.append = m
	case held.GetTerm() == m.GetTerm() && held.GetIndex()+uint64(len(held.Entries)) == m.GetIndex():
		held.Entries, held.Commit = slices.Concat(held.Entries, m.Entries), m.Commit
	default:
		c.sendHeld(f)
		f.append = m
	}
	for _, e := range m.Entries {
		f.bytes += int(entrySize(e))
	}
	if f.bytes > maxHeldBytes {
		c.sendHeld(f)
	}
}

// releaseHeld sends what cannot wait, or else everything.
func (c *Core) releaseHeld(everything bool) {
	hurry := !c.established() || c.roster.Joint() || c.untilHedge() <= 0
	wanted := c.roster.Voters() / 2
	for _, f := range c.thrift.followers {
		m, _ := c.roster.Find(f.id)
		quick := wanted > 0 && m.Voter && c.alive(m)
		if quick {
			wanted--
		}
		if everything || c.thrift.busy || (quick || hurry) && (f.heartbeat != nil || len(f.append.GetEntries()) > 0) {
			c.sendHeld(f)
		}
	}
}

// reviewThrift runs on each beat.
func (c *Core) reviewThrift() {
	t, revision := &c.thrift, c.cfg.Machine.Revision()
	t.busy, t.revision = revision > t.revision+busyRevisions, revision
	t.followers = slices.DeleteFunc(t.followers, func(f *follower) bool {
		_, member := c.roster.Find(f.id)
		gone := !member || c.role != raft.StateLeader
		if gone {
			c.sendHeld(f)
		}
		return gone
	})
}

// untilHedge returns how long it is until the oldest request has waited too long.
func (c *Core) untilHedge() time.Duration {
	left := maxStep
	for _, waiting := range [][]request{c.requests.checking, c.requests.proposed} {
		if len(waiting) > 0 {
			left = min(left, waiting[0].since+hedgeAfter-c.clock)
		}
	}
	return left
}

func (c *Core) sendHeld(f *follower) {
	for _, m := range []*pb.Message{f.append, f.heartbeat} {
		if m != nil {
			c.sendRaft(m)
		}
	}
	f.append, f.heartbeat, f.bytes = nil, nil, 0
}
