package trace

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/node/rpc"
)

// longest is more than a trace can take with every node silent in every round.
const longest = 30 * time.Second

// A Request is a trace as a command asks for it.
type Request struct {
	Cluster  *cluster.Cluster
	Role     cluster.Role
	From, To addr.ID
	// FromName and ToName, if set, stand for those, and are looked up by the node that traces.
	FromName, ToName string
	// Outside, if set, is an address beyond a gateway, and stands for To.
	Outside netip.Addr
	// Via is the replica or router to run it. Zero means a replica that can.
	Via addr.Locator
	// Patience is how long to wait for a connection.
	Patience time.Duration
}

// Run has a node run a trace, and returns that node too. A replica that is cut off finds healthy hosts
// silent, so such a report stands only if a second replica does no better.
func Run(ctx context.Context, r Request) (best *perchv1.TraceResponse, via addr.Locator, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	nodes := r.Cluster.Replicas
	if r.Via != 0 {
		nodes = []addr.Locator{r.Via}
	}
	type connection struct {
		node addr.Locator
		*rpc.Client
		err error
	}
	connected := make(chan connection, len(nodes))
	for _, node := range nodes {
		role := cluster.Router
		if slices.Contains(r.Cluster.Replicas, node) {
			role = cluster.Replica
		}
		c, err := rpc.NewClient(rpc.ClientConfig{Cluster: r.Cluster, As: r.Role, To: role, Server: node})
		if err != nil {
			return nil, 0, err
		}
		defer c.Close()
		go func() {
			ctx, cancel := context.WithTimeout(ctx, r.Patience)
			defer cancel()
			connected <- connection{node, c, c.Connect(ctx)}
		}()
	}
	var failures []error
	reports := 0
	for range nodes {
		c := <-connected
		var report *perchv1.TraceResponse
		if c.err == nil {
			report, c.err = r.call(ctx, c.Client)
		}
		if connect.CodeOf(c.err) == connect.CodeAborted && best == nil { // any other node would find the same
			return nil, 0, c.err
		} else if c.err != nil {
			failures = append(failures, c.err)
			continue
		}
		if best == nil || best.Revision == 0 || report.Revision > 0 && report.SilentHosts < best.SilentHosts {
			best, via = report, c.node
		}
		if reports++; best.Revision > 0 && (best.SilentHosts == 0 || reports > 1) {
			break
		}
	}
	if best == nil {
		return nil, 0, fmt.Errorf("no node could run the trace; with every replica down, name a router with --via\n%w", errors.Join(failures...))
	}
	return best, via, nil
}

func (r *Request) call(ctx context.Context, c *rpc.Client) (*perchv1.TraceResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, longest)
	defer cancel()
	to := cmp.Or(r.ToName, r.To.String())
	if r.Outside.IsValid() {
		to = r.Outside.String()
	}
	res, err := perchv1.NewTraceServiceClient(c, c.URL(), rpc.ClientOptions()).
		Trace(ctx, connect.NewRequest(&perchv1.TraceRequest{From: cmp.Or(r.FromName, r.From.String()), To: to}))
	if err != nil {
		return nil, err
	}
	return res.Msg, nil
}
