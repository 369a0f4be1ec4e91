package store

import (
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/api/perchv1"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/store/driver"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/version"
)

// The nodes have releasePatience to say which release they run.
const releasePatience, releasePoll = 5 * time.Second, 50 * time.Millisecond

func (s service) FinishUpgrade(ctx context.Context, call *connect.Request[perchv1.FinishUpgradeRequest]) (*connect.Response[perchv1.FinishUpgradeResponse], error) {
	to := cmp.Or(call.Msg.To, uint32(version.Latest))
	versions, err := s.askReleases(ctx)
	if err != nil {
		return nil, err
	}
	o := state.Outcome{Status: state.Committed}
	switch {
	case to <= versions.Cluster:
		err = s.inspect(ctx, func(time.Time) error {
			if refusal, stale := s.core.Machine.Stale(call.Msg.Term); stale {
				o = refusal
			}
			return nil
		})
	case to > versions.Release:
		o = state.Refusal(state.WrongState, "the leader %v runs release %v; upgrade it first", s.cfg.Listen, version.Latest)
	case versions.LaggardCount > 0:
		o = state.Refusal(state.WrongState, "not every node is known to run release %v", version.Latest)
	default:
		o, err = s.submitOnce(ctx, call.Msg.Term, &state.RaiseVersion{To: version.Number(to)}, func(m *state.Machine, _ state.Outcome) {
			versions.Cluster = uint32(m.Version())
		})
	}
	return respond(&perchv1.FinishUpgradeResponse{Result: result(o), Versions: versions}, err)
}

// askReleases hears every node afresh, since any may have gone back since it last spoke.
func (s service) askReleases(ctx context.Context) (versions *perchv1.Versions, err error) {
	for called := time.Now(); ; {
		var awaited bool
		err := s.read(ctx, func(now time.Time, _ *state.Machine) error {
			laggards := s.core.Laggards(called)
			versions, awaited = s.versions(laggards), s.core.AskReleases(now, laggards)
			return nil
		})
		if err != nil || !awaited || time.Since(called) > releasePatience {
			return versions, err
		}
		if !wait.For(ctx, releasePoll) {
			return nil, ctx.Err()
		}
	}
}

func (s service) versions(laggards []driver.Laggard) *perchv1.Versions {
	v := &perchv1.Versions{Cluster: uint32(s.core.Machine.Version()), Release: uint32(version.Latest), LaggardCount: uint32(len(laggards))}
	for _, node := range laggards[:min(len(laggards), listedHosts)] {
		role := cluster.Router
		if node.Replica {
			role = cluster.Replica
		} else if node.Host != "" {
			role = cluster.Host
		}
		v.Laggards = append(v.Laggards, &perchv1.Laggard{Role: string(role), Locator: node.Locator.String(), Name: node.Host, Release: uint32(node.Release)})
	}
	return v
}
