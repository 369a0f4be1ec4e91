package store

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"perch.example/perch/addr"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/node/rpc"
	"perch.example/perch/internal/store/state"
)

const (
	// seedPath is where a replica says whether its replica.pem has the seed with a given sum. The machine that is being
	// revoked could forge a datagram.
	seedPath     = "/perch.replica/HasSeed"
	seedPatience = 5 * time.Second
)

func (s service) seedHandler() (string, http.Handler) {
	answer := func(_ context.Context, sum *connect.Request[wrapperspb.UInt64Value]) (*connect.Response[wrapperspb.BoolValue], error) {
		issuer, err := s.cfg.Cluster.Issuer()
		return connect.NewResponse(wrapperspb.Bool(err == nil && issuer.Sum() == sum.Msg.Value)), nil
	}
	return seedPath, rpc.Only(connect.NewUnaryHandler(seedPath, answer, rpc.HandlerOptions()), cluster.Replica)
}

// sharedIssuer is issuer, but refuses unless a majority of the replicas have its seed. After a revocation only those can
// give a node the datagram key, so every majority must include one.
func (s service) sharedIssuer(ctx context.Context) (cluster.Issuer, *state.Outcome, error) {
	issuer, refusal, err := s.issuer()
	if refusal != nil || err != nil {
		return issuer, refusal, err
	}
	var members []addr.Locator
	if err := s.inspect(ctx, func(time.Time) error { members = s.members(); return nil }); err != nil {
		return issuer, nil, err
	}
	switch shared, lacking := s.pollSeed(ctx, members, issuer.Sum()); {
	case shared:
	case len(lacking) > 0:
		refusal = new(state.Refusal(state.WrongState, "too few replicas could give out a new key, since the replica.pem of %s is not the leader's; "+
			"give every replica the file that `perch keys renew` made", strings.Join(locatorTexts(lacking), ", ")))
	default:
		refusal = new(state.Refusal(state.NoMajority, "the leader cannot reach a majority of replicas"))
	}
	return issuer, refusal, nil
}

// pollSeed reports whether a majority of the members have a seed, or else which of them say that they lack it.
func (s service) pollSeed(ctx context.Context, members []addr.Locator, sum uint64) (shared bool, lacking []addr.Locator) {
	ctx, cancel := context.WithTimeout(ctx, seedPatience)
	defer cancel()
	type answer struct {
		from addr.Locator
		has  bool
		err  error
	}
	answers := make(chan answer, len(members))
	for _, at := range members {
		go func() {
			has, err := s.hasSeed(ctx, at, sum)
			answers <- answer{at, has, err}
		}()
	}
	having := 0
	for range members {
		if a := <-answers; a.has {
			having++
		} else if a.err == nil {
			lacking = append(lacking, a.from)
		}
		if having > len(members)/2 {
			return true, nil
		}
	}
	slices.Sort(lacking)
	return false, lacking
}

func (s service) hasSeed(ctx context.Context, at addr.Locator, sum uint64) (bool, error) {
	if at == s.cfg.Listen {
		return true, nil
	}
	conn, err := s.dialReplica(at)
	if err != nil {
		return false, err
	}
	defer conn.Close()
	ask := connect.NewClient[wrapperspb.UInt64Value, wrapperspb.BoolValue](conn, conn.URL()+seedPath, rpc.ClientOptions())
	answer, err := ask.CallUnary(ctx, connect.NewRequest(wrapperspb.UInt64(sum)))
	return err == nil && answer.Msg.Value, err
}

func (s *Store) dialReplica(at addr.Locator) (*rpc.Client, error) {
	return rpc.NewClient(rpc.ClientConfig{Cluster: s.cfg.Cluster, As: cluster.Replica, To: cluster.Replica, Network: s.cfg.Network, From: s.cfg.Listen, Server: at})
}
