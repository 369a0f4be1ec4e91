package store

import (
	"context"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/node/rpc"
	"perch.example/perch/internal/version"
)

// oldClusterTimeout bounds the delay that a silent replica adds to the start of one with an old or empty disk.
const oldClusterTimeout = time.Second

// refuseOldCluster keeps the replica out of a cluster that is running at too old a version. As its leader, the replica
// would raise that version, and so shut out nodes that have yet to be upgraded. A stopped store has no leader to say
// so, and opens.
func (s *Store) refuseOldCluster(ctx context.Context) error {
	if !s.core.Machine.Outdated() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, oldClusterTimeout)
	defer cancel()
	asks, ctx := errgroup.WithContext(ctx)
	for _, at := range s.cfg.Cluster.Replicas {
		if at == s.cfg.Listen {
			continue
		}
		asks.Go(func() error {
			// Only a leader counts, since a follower may be catching up from an old disk.
			if status, err := s.statusOf(ctx, at); err == nil && status.GetReplica().GetLeader() == at.String() {
				return version.CheckRunning(version.Number(status.GetVersions().GetCluster()))
			}
			return nil
		})
	}
	return asks.Wait()
}

func (s *Store) statusOf(ctx context.Context, replica addr.Locator) (*perchv1.StatusResponse, error) {
	conn, err := s.dialReplica(replica)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	api := perchv1.NewStoreServiceClient(conn, conn.URL(), rpc.ClientOptions())
	answer, err := api.Status(ctx, connect.NewRequest(new(perchv1.StatusRequest)))
	if err != nil {
		return nil, err
	}
	return answer.Msg, nil
}
