package store

import (
	"context"
	"slices"
	"time"

	"perch.example/perch/internal/store/driver"
	"perch.example/perch/internal/store/replica"
)

// Health is what a replica sees of itself and the cluster at one moment.
type Health struct {
	replica.Status
	Serving bool
	// Rewound: the store was restored or vouched for, and has yet to begin a timeline. Closed: it has yet to be reopened.
	Rewound, Closed bool
	// Blocked: others reach the replica over TCP, but none answers its datagrams.
	Blocked bool
	// Voters have a seat. Those in reach are heard from and can vote now, this one included.
	Voters, VotersInReach         int
	Routers                       []driver.RouterInfo
	BlockedDrains, FailingTargets int
	Losses                        uint64 // of tasks, while this replica led
	Laggards                      int
	OldestMove                    time.Duration
}

// Margin returns how many more voters can be lost. It is negative once the majority is.
func (h *Health) Margin() int { return h.VotersInReach - (h.Voters/2 + 1) }

var votingRoles = []string{replica.RoleLeader.String(), replica.RoleFollower.String(), replica.RoleCandidate.String()}

// Health waits for the log's thread, so an answer also shows that the replica is alive.
func (s *Store) Health(ctx context.Context) (h Health, err error) {
	err = service{s}.inspect(ctx, func(now time.Time) error {
		h = Health{Status: s.core.Replica.Status(), Serving: s.core.Replica.State().Serving, Routers: s.core.Routers(now)}
		h.Rewound, h.Blocked, h.Losses = s.core.Machine.Rewound(), s.blocked(), s.core.Machine.Losses()
		h.BlockedDrains, h.FailingTargets = len(s.core.BlockedDrains(now)), len(s.core.FailingTargets(now))
		h.Laggards, h.Closed = len(s.core.Laggards(time.Time{})), s.core.Machine.Closed()
		if moves := s.core.Machine.Moves(); len(moves) > 0 {
			h.OldestMove = s.core.Machine.Since(moves[0].Begun)
		}
		return nil
	})
	self := replica.PeerStatus{Voter: h.Voter, Reachable: true, Role: h.Role}
	for _, p := range append([]replica.PeerStatus{self}, h.Peers...) {
		if p.Voter {
			if h.Voters++; p.Reachable && slices.Contains(votingRoles, p.Role) {
				h.VotersInReach++
			}
		}
	}
	return h, err
}

// yieldEvery keeps replicas that are all blocked from doing nothing but pass the lead round.
const yieldEvery = 5 * time.Second

// blocked tells a replica whose datagrams do not pass from one whose peers are down. It runs on the log's thread.
func (s *Store) blocked() bool {
	return s.core.Isolated() && (s.feed.Stats().Followers > 0 ||
		slices.ContainsFunc(s.core.Replica.Status().Peers, func(p replica.PeerStatus) bool { return p.Reachable }))
}

// yieldIfBlocked passes on the lead of a replica that can give no orders. The log runs over TCP, and would keep it.
func (s *Store) yieldIfBlocked(now time.Time) {
	if s.core.Replica.State().Leading && now.After(s.yieldAt) && s.blocked() {
		s.yieldAt = now.Add(yieldEvery)
		if s.core.Replica.HandOver() && s.cfg.Logger != nil {
			s.cfg.Logger.Warn("passing on the lead, since no node answers this replica's datagrams")
		}
	}
}
