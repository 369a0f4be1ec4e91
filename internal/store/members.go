package store

import (
	"context"
	"os"
	"slices"
	"strings"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/replica"
)

// handOverPatience is several times what a handover takes, and about what an election would.
const handOverPatience = 500 * time.Millisecond

// mayListen keeps a mistyped address from starting a replica that would wait for ever to be added.
func (cfg *Config) mayListen() bool {
	if cfg.Join || slices.Contains(cfg.Cluster.Replicas, cfg.Listen) {
		return true
	}
	files, _ := os.ReadDir(cfg.DataDir) // it joined earlier, and its log knows the members
	return len(files) > 0
}

// members returns the replicas by the log, or by the configuration until there is a log. It runs on the
// log's thread.
func (s *Store) members() []addr.Locator {
	if members := s.core.Replica.Members(); len(members) > 0 {
		return members
	}
	return s.cfg.Cluster.Replicas
}

// liveMembers is members for any other goroutine.
func (s service) liveMembers() []addr.Locator {
	members := s.cfg.Cluster.Replicas
	_ = s.inspect(context.Background(), func(time.Time) error { members = s.members(); return nil }) // fails only at the end
	return members
}

// publishMembers keeps the list that every answer carries, by which clients follow a change of members.
func (s *Store) publishMembers() {
	var members []addr.Locator
	if s.core.Replica.State().Serving {
		members = s.core.Replica.Members()
	} else {
		members = s.core.Replica.Successors()
	}
	if !slices.Equal(members, s.published) {
		s.published = members
		s.replicasHeader.Store(new(strings.Join(locatorTexts(members), ",")))
	}
}

// HandOver passes the lead, if this replica has it, so that stopping it costs no election.
func (s *Store) HandOver(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, handOverPatience)
	defer cancel()
	begun := make(chan bool, 1)
	if !s.replica.Do(func(_ time.Time, c *replica.Core) { begun <- c.HandOver() }) || !<-begun {
		return
	}
	for v := s.view.Load(); v.Leader == 0 || v.Leader == s.cfg.Listen; v = s.view.Load() {
		select {
		case <-v.changed:
		case <-ctx.Done():
			return
		}
	}
}
