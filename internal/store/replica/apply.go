package replica

import (
	"fmt"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"perch.example/perch/internal/store/replica/roster"
)

// One Tick stops applying once the state machine has gone through this many
// revisions. A command's size says little of its cost, and a leader that applied a
// long run of bulk commands at once would be taken for dead.
const revisionsPerTick = 20_000

// applyCommitted applies what Raft has handed over, while the revision is below a limit.
func (c *Core) applyCommitted(limit uint64) {
	node, entries, n := c.node, c.committed, 0
	for ; n < len(entries) && c.canApply(entries[n]) && c.cfg.Machine.Revision() < limit; n++ {
		if c.prepare(entries[n]) {
			break
		}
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

// prepare reports whether it has begun work for an entry off the thread, so that heartbeats go on meanwhile.
func (c *Core) prepare(e *pb.Entry) bool {
	if preparer, ok := c.cfg.Machine.(Preparer); ok && isCommand(e) {
		if work := preparer.Prepare(e.GetData()); work != nil {
			c.preparing = true
			c.background(func() error { work(); return nil }, func(error) { c.preparing = false })
		}
	}
	return c.preparing
}

// mayApply keeps a change of members waiting until the disk says that it is committed. So a replica that has
// applied one still counts the new members after a restart.
func (c *Core) mayApply(e *pb.Entry) bool { return !changesRoster(e) || e.GetIndex() <= c.disk.commit }

// canApply reports whether nothing holds the next entry up.
func (c *Core) canApply(next *pb.Entry) bool { return !c.preparing && c.mayApply(next) }

func isCommand(e *pb.Entry) bool { return e.GetType() == pb.EntryNormal && len(e.GetData()) > 0 }

func changesRoster(e *pb.Entry) bool { return e.GetType() == pb.EntryConfChangeV2 }

// apply executes the next entry.
func (c *Core) apply(e *pb.Entry) {
	command := isCommand(e)
	var result any
	if command {
		result = c.cfg.Machine.Apply(e.GetIndex(), e.GetData())
	}
	if err, unreadable := result.(error); unreadable {
		c.fail(fmt.Errorf("cannot apply log entry %d of term %d: %w", e.GetIndex(), e.GetTerm(), err))
		return
	}
	c.applied, c.appliedTerm = e.GetIndex(), e.GetTerm()
	c.snapshots.growth += entrySize(e)
	c.digests.record(c.applied, c.cfg.Machine.Digest())
	switch {
	case command:
		c.commandApplied(result)
	case changesPin(e):
		c.applyPin(e)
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
	default: // Raft puts an empty entry in the place of a change that it will not make
		c.change.proposing = false
	}
}
