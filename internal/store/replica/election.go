package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

// Raft draws its election timeouts from a source that cannot be seeded. So only a
// leader's node is ever ticked, and the Core decides when the others campaign.
const (
	// leaderLease is how long a follower that hears nothing refuses to vote. An
	// election takes a majority that has waited this long.
	leaderLease = 10 * beat
	// A follower campaigns after electionTimeout and a random part of electionJitter.
	electionTimeout = leaderLease + beat
	electionJitter  = 80 * time.Millisecond
	// electionRetry is doubled for each vote in a row that chose nobody.
	electionRetry = 50 * time.Millisecond
	maxDoublings  = 5
	// A leader steps down when a majority has been silent for a whole period of quorumBeats.
	quorumBeats = 12
)

type election struct {
	heard, due time.Duration
	jitter     time.Duration // the random part of due
	term       uint64        // of the last leader heard
	failures   int
	prompted   bool // the leader has been heard since the last Tick
}

func (c *Core) postponeCampaign(wait time.Duration) {
	c.election.jitter = time.Duration(c.cfg.Rand.Int64N(int64(electionJitter)))
	c.election.due = c.clock + wait + c.election.jitter
}

// campaignAt returns when to campaign. Votes are synced before they are sent, so an election that has begun is given
// the time of two to three writes, or on slow disks each would be cut short by the next.
func (c *Core) campaignAt() time.Duration {
	e := &c.election
	if c.saved.Term == e.term {
		return e.due
	}
	return e.due + time.Duration(float64(c.majorityPace())*(2+float64(e.jitter)/float64(electionJitter)))
}

func (c *Core) heardLeader(term uint64) {
	if term >= c.saved.Term {
		c.election.heard, c.election.term, c.election.failures, c.election.prompted = c.clock, term, 0, true
		c.postponeCampaign(electionTimeout)
	}
}

func (c *Core) untilCampaign() time.Duration {
	if c.node == nil || c.role == raft.StateLeader {
		return beat
	}
	return max(c.campaignAt()-c.clock, 0)
}

func (c *Core) campaign() {
	if c.node == nil || c.role == raft.StateLeader {
		return
	}
	if c.lead != raft.None && c.clock-c.election.heard >= leaderLease {
		_ = c.node.ForgetLeader() // never fails
	}
	if c.clock < c.campaignAt() {
		return
	}
	if c.disk.busy || !c.roster.Seated(c.saved.ID) {
		c.postponeCampaign(beat)
		return
	}
	if c.role == raft.StateCandidate {
		c.election.failures = min(c.election.failures+1, maxDoublings)
	}
	c.postponeCampaign(electionRetry << c.election.failures)
	_ = c.node.Campaign() // never fails
}

// learnCommit lets a replica without a leader hear from the others' reports that a change of members has committed.
// Raft hears that only from a leader. Until then, the one whose log would win the election may take itself for a
// learner, or wait for the votes of members that are gone. Such a log has every entry that another has applied.
func (c *Core) learnCommit() {
	if c.node == nil || c.lead != raft.None || c.node.HasReady() || c.disk.busy || c.disk.ready() {
		return
	}
	commit := c.saved.Commit
	for _, p := range c.gossip.peers {
		if r := c.joinable(p.address); r != nil && r.applied > commit {
			commit = max(commit, c.log.shared(r.applied, r.appliedTerm))
		}
	}
	if slices.ContainsFunc(c.log.after(c.saved.Commit)[:commit-c.saved.Commit], changesRoster) {
		c.logger.Info("heard from another replica that a change of members has committed", "commit", commit)
		c.stopRaft() // only a new node can be given a commit index
		c.saved.Commit = commit
		c.startRaft()
	}
}

// stillLeads asks the node, because c.role does not show what messages have done since the last Tick.
func (c *Core) stillLeads() bool {
	return c.node != nil && c.node.BasicStatus().RaftState == raft.StateLeader
}

func (c *Core) heartbeat() {
	if !c.stillLeads() {
		return
	}
	c.node.Tick()
	c.yieldToFitter()
}

func (c *Core) steppedDown(noMajority bool) {
	if noMajority {
		c.abandonRequests(ErrNoMajority)
	} else {
		c.abandonRequests(ErrNotLeader)
	}
	c.election.heard, c.election.failures = c.clock, 0
	c.postponeCampaign(electionTimeout)
}
