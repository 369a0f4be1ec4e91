package store

import (
	"context"
	"slices"
	"time"

	"perch.example/perch/internal/replica"
	"perch.example/perch/internal/store/driver"
)

// Health is what a replica sees of itself and the cluster at one moment.
type Health struct {
	replica.Status
	Serving bool
	// Rewound: the store was restored or vouched for, and has yet to be reconciled with the hosts.
	Rewound bool
	// Voters have a seat. Those in reach are heard from and can vote now, this one included.
	Voters, VotersInReach int
	Routers               []driver.RouterInfo
	OldestMove            time.Duration
}

// Margin returns how many more voters can be lost. It is negative once the majority is.
func (h *Health) Margin() int { return h.VotersInReach - (h.Voters/2 + 1) }

var votingRoles = []string{replica.RoleLeader.String(), replica.RoleFollower.String(), replica.RoleCandidate.String()}

// Health waits for the log's thread, so an answer also shows that the replica is alive.
func (s *Store) Health(ctx context.Context) (h Health, err error) {
	err = service{s}.inspect(ctx, func(now time.Time) error {
		h = Health{Status: s.core.Replica.Status(), Serving: s.core.Replica.State().Serving, Routers: s.core.Routers(now)}
		h.Rewound = s.core.Machine.Rewound()
		if moves := s.core.Machine.Moves(); len(moves) > 0 {
			h.OldestMove = s.core.Age(now, moves[0])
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
