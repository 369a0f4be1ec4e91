package replica

import (
	"fmt"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"perch.example/perch/internal/replica/roster"
)

// One Tick stops applying once the state machine has gone through this many
// revisions. A command's size says little of its cost, and a leader that applied a
// long run of bulk commands at once would be taken for dead.
const revisionsPerTick = 20_000

// applyCommitted applies what Raft has handed over, while the revision is below a limit.
func (c *Core) applyCommitted(limit uint64) {
	node, entries, n := c.node, c.committed, 0
	for ; n < len(entries) && c.mayApply(entries[n]) && c.cfg.Machine.Revision() < limit; n++ {
		if c.apply(entries[n]); c.node != node {
			return
		}
	}
	if n == 0 {
		return
	}
	if c.committed = entries[n:]; n == len(entries) {
		c.committed = nil
	}
	c.step(&pb.Message{Type: pb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), To: new(c.saved.ID), Entries: entries[:n]})
}

// mayApply keeps a change of members waiting until the disk says that it is committed. So a replica that has
// applied one still counts the new members after a restart.
func (c *Core) mayApply(e *pb.Entry) bool { return !changesRoster(e) || e.GetIndex() <= c.disk.commit }

func changesRoster(e *pb.Entry) bool { return e.GetType() == pb.EntryConfChangeV2 }

// apply executes the next entry.
func (c *Core) apply(e *pb.Entry) {
	command := e.GetType() == pb.EntryNormal && len(e.GetData()) > 0
	var result any
	if command {
		result = c.cfg.Machine.Apply(e.GetIndex(), e.GetData())
	}
	c.applied, c.appliedTerm = e.GetIndex(), e.GetTerm()
	c.snapshots.growth += entrySize(e)
	c.digests.record(c.applied, c.cfg.Machine.Digest())
	switch {
	case command:
		c.commandApplied(result)
	case changesRoster(e):
		change, next, err := roster.ParseChange(e.GetData())
		if err != nil {
			c.fail(fmt.Errorf("entry %d: %w", e.GetIndex(), err))
			return
		}
		if c.node != nil {
			c.node.ApplyConfChange(change)
		}
		c.rosterApplied(next)
	}
}
