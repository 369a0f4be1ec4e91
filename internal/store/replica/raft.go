package replica

import (
	"fmt"
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"perch.example/perch/addr"
)

const (
	maxAppendBytes   = 512 << 10 // in one message
	maxProbeBytes    = 4 << 10
	maxApplyBytes    = 256 << 10 // in one round of Tick
	maxInflight      = 1024      // unacknowledged appends to one follower
	maxInflightBytes = 8 << 20
)

// startRaft enters the running phase. All that is in memory must be on the disk.
func (c *Core) startRaft() {
	c.phase = running
	if c.base.ID == 0 || c.recovery.overrun {
		return
	}
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        c.saved.ID,
		ElectionTick:              quorumBeats,
		HeartbeatTick:             1,
		Storage:                   storage{&c.log, c},
		Applied:                   c.applied,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxCommittedSizePerReady:  maxApplyBytes,
		MaxInflightMsgs:           maxInflight,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger{c.logger},
	})
	if err != nil {
		c.fail(fmt.Errorf("start raft: %w", err))
		return
	}
	c.node = node
	c.election = election{}
	c.postponeCampaign(0)
}

// stopRaft drops the node, which to the others is like a crash.
func (c *Core) stopRaft() {
	c.abandonRequests(ErrNotLeader)
	c.thrift = thrift{}
	c.node, c.role, c.lead, c.committed = nil, raft.StateFollower, raft.None, nil
}

func (c *Core) receiveRaft(from addr.Locator, m *raftMessage) {
	if c.node == nil || m.era != c.base.Era || m.GetTo() != c.saved.ID {
		c.counters.Misdirected++
		return
	}
	if lost := c.hearUptimes(m.uptimes); lost > uptimeSlack {
		c.rejoinStopped(lost)
		return
	}
	if p := c.peer(from); p != nil && p.verdict == forked {
		return // Raft would look for a common entry for ever, or replace this log with a snapshot
	} else if p != nil {
		p.raftID = m.GetFrom()
	}
	if raft.IsResponseMsg(m.GetType()) && !c.mayCount(from) {
		return
	}
	switch m.GetType() {
	case pb.MsgSnap:
		c.heardLeader(m.GetTerm())
		at := m.GetSnapshot().GetMetadata()
		if !c.holds(at.GetIndex(), at.GetTerm()) {
			c.startFetch(from)
			return
		}
		// Raft need not know about the snapshot, only say that the log matches it.
		c.step(&pb.Message{Type: pb.MsgApp.Enum(), From: m.From, To: m.To, Term: m.Term,
			Index: at.Index, LogTerm: at.Term, Commit: at.Index})
		return
	case pb.MsgApp, pb.MsgHeartbeat:
		if c.wentBack(m.Message) {
			c.rejoinReverted()
			return
		}
		c.heardLeader(m.GetTerm())
	case pb.MsgAppResp:
		if last, _ := c.log.last(); !m.GetReject() && m.GetIndex() > last && m.GetTerm() == c.saved.Term {
			return // it has commits that this log lacks; see forked
		}
		if !m.GetReject() && m.GetTerm() == c.saved.Term {
			c.thrift.acknowledged(m.GetFrom(), m.GetIndex())
		}
	}
	c.step(m.Message)
	if m.GetType() != pb.MsgVote {
		return
	}
	// The vote is sent only after a sync. A campaign that began before then could depose the winner.
	if s := c.node.BasicStatus(); s.GetTerm() == m.GetTerm() && s.GetVote() == m.GetFrom() {
		c.postponeCampaign(electionTimeout)
	}
}

// wentBack reports whether a message shows that this id has saved more than the log has. A heartbeat's commit index
// goes only as far as its receiver has acknowledged, in the leader's term.
func (c *Core) wentBack(m *pb.Message) bool {
	if m.GetType() != pb.MsgHeartbeat || m.GetCommit() == 0 {
		return false
	}
	last, _ := c.log.last()
	return m.GetTerm() > c.saved.Term || m.GetTerm() == c.saved.Term && m.GetCommit() > last
}

// holds reports whether the log has an entry, or a snapshot of it.
func (c *Core) holds(index, term uint64) bool {
	return index <= c.saved.Commit || c.log.has(index, term)
}

func (c *Core) step(m *pb.Message) {
	// The only errors are for messages that Raft ignores, such as a former member's.
	_ = c.node.Step(m)
}

func (c *Core) handleReady() {
	if c.node == nil || !c.node.HasReady() {
		return
	}
	ready := c.node.Ready()
	wasLeader, term := c.role == raft.StateLeader, c.saved.Term
	if hard := ready.HardState; !raft.IsEmptyHardState(hard) {
		// A new commit index alone is not worth a sync. It goes with the next write.
		c.disk.dirty = c.disk.dirty || hard.GetTerm() != c.saved.Term || hard.GetVote() != c.saved.Vote
		c.saved.Term, c.saved.Vote, c.saved.Commit = hard.GetTerm(), hard.GetVote(), hard.GetCommit()
	}
	if soft := ready.SoftState; soft != nil {
		c.role, c.lead = soft.RaftState, soft.Lead
	}
	if wasLeader && (c.role != raft.StateLeader || c.saved.Term != term) {
		c.steppedDown(c.saved.Term == term && c.roster.Seated(c.saved.ID))
	}
	if len(ready.Entries) > 0 {
		c.log.append(ready.Entries)
		c.pinning.pending = c.pinning.pending || slices.ContainsFunc(ready.Entries, changesPin)
		c.disk.dirty, c.disk.entries = true, append(c.disk.entries, ready.Entries...)
	}
	for _, m := range ready.Messages {
		switch m.GetType() {
		case pb.MsgStorageAppend:
			c.deliverWhenSaved(m.GetResponses()...)
		case pb.MsgVote:
			// Or a candidate could win, crash, and win the same term again.
			c.deliverWhenSaved(m)
		case pb.MsgStorageApply:
			c.committed = append(c.committed, m.GetEntries()...)
			c.disk.dirty = c.disk.dirty || slices.ContainsFunc(m.GetEntries(), func(e *pb.Entry) bool { return !c.mayApply(e) })
		default:
			c.deliver(m)
		}
	}
	c.majorityAnswered(ready.ReadStates)
}

func (c *Core) deliverWhenSaved(messages ...*pb.Message) {
	if len(messages) == 0 {
		return
	}
	node := c.node
	c.whenSaved(func() {
		for _, m := range messages {
			if c.node == node {
				c.deliver(m)
			}
		}
	})
}

func (c *Core) deliver(m *pb.Message) {
	if m.GetTo() == c.saved.ID {
		c.step(m)
		return
	}
	switch m.GetType() {
	case pb.MsgApp, pb.MsgHeartbeat:
		if c.probesHeavily(m) {
			m.Entries = nil
		}
		c.hold(m)
		return
	case pb.MsgSnap:
		// So that Raft goes on offering it until the follower says that it has it.
		c.node.ReportSnapshot(m.GetTo(), raft.SnapshotFailure)
	case pb.MsgVote: // the candidate's own sync may have used up its wait
		c.postponeCampaign(electionRetry << c.election.failures)
	case pb.MsgVoteResp:
		if !m.GetReject() { // again, since a slow sync may have used up the wait that receiveRaft began
			c.postponeCampaign(electionTimeout)
		}
	}
	c.sendRaft(m)
}

// probesHeavily reports whether an append is large and only looks for where a follower's log ends. Raft repeats
// that at every heartbeat until it is answered, and an empty one finds the place as well.
func (c *Core) probesHeavily(m *pb.Message) (probing bool) {
	var size int64
	for _, e := range m.GetEntries() {
		size += entrySize(e)
	}
	if size > maxProbeBytes {
		c.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
			probing = probing || id == m.GetTo() && p.State == tracker.StateProbe
		})
	}
	return probing
}

func (c *Core) sendRaft(m *pb.Message) {
	if to := c.addressOf(m.GetTo()); to != 0 && to != c.cfg.Self {
		c.tellUptimes(m)
		c.send(to, &raftMessage{era: c.base.Era, Message: m})
	}
}

func (c *Core) send(to addr.Locator, m message) { c.env.Send(to, encodeMessage(m)) }

// addressOf returns where a member id is, or 0. A replica that is behind hears
// from ids that its roster does not have yet.
func (c *Core) addressOf(id uint64) addr.Locator {
	if id == raft.None {
		return 0
	}
	if m, ok := c.roster.Find(id); ok {
		return m.Address
	}
	for _, p := range c.gossip.peers {
		if p.raftID == id {
			return p.address
		}
	}
	return 0
}

// raftLogger keeps Raft's narration at the debug level.
type raftLogger struct{ log *slog.Logger }

func (raftLogger) Debug(...any)                  {}
func (raftLogger) Debugf(string, ...any)         {}
func (l raftLogger) Info(v ...any)               { l.log.Debug("raft", "says", fmt.Sprint(v...)) }
func (l raftLogger) Infof(f string, v ...any)    { l.Info(fmt.Sprintf(f, v...)) }
func (l raftLogger) Warning(v ...any)            { l.log.Warn("raft", "says", fmt.Sprint(v...)) }
func (l raftLogger) Warningf(f string, v ...any) { l.Warning(fmt.Sprintf(f, v...)) }
func (l raftLogger) Error(v ...any)              { l.log.Error("raft", "says", fmt.Sprint(v...)) }
func (l raftLogger) Errorf(f string, v ...any)   { l.Error(fmt.Sprintf(f, v...)) }
func (l raftLogger) Fatal(v ...any)              { l.Panic(v...) }
func (l raftLogger) Fatalf(f string, v ...any)   { l.Panicf(f, v...) }
func (raftLogger) Panic(v ...any)                { panic(fmt.Sprint(v...)) }
func (raftLogger) Panicf(f string, v ...any)     { panic(fmt.Sprintf(f, v...)) }
