package client

import (
	"context"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/base/wait"
)

// A Volume is the bytes that a task has received and sent: all of them, or those of one peer.
type Volume struct {
	ID                addr.ID
	Name              string
	BytesIn, BytesOut uint64
}

// TaskTraffic counts from when a task came to its host, or the agent started.
type TaskTraffic struct {
	Volume
	Tenant                addr.Tenant
	PacketsIn, PacketsOut uint64
	Drops                 uint64   // packets from or for the task that its agent discarded
	Peers                 []Volume // the five with the most bytes since anyone last asked, the busiest first
}

// Traffic asks a host about each of its tasks. It is refused with NotFound if the host is unknown, off or silent.
// It needs no majority.
func (c *Client) Traffic(ctx context.Context, host string) ([]TaskTraffic, error) {
	answer, err := fromAny(ctx, c, perchv1.StoreServiceClient.GetTraffic, &perchv1.GetTrafficRequest{Host: host})
	return each(answer.GetTasks(), func(t *perchv1.TaskTraffic) TaskTraffic {
		return TaskTraffic{
			Volume: Volume{idFrom(t.Address), t.Name, t.BytesIn, t.BytesOut},
			Tenant: addr.Tenant(t.Tenant), PacketsIn: t.PacketsIn, PacketsOut: t.PacketsOut, Drops: t.Drops,
			Peers: each(t.Peers, func(p *perchv1.PeerTraffic) Volume { return Volume{idFrom(p.Address), p.Name, p.BytesIn, p.BytesOut} }),
		}
	}), err
}

// fromAny asks the leader, and every replica once that fails or is slow. It returns the first answer, or else the leader's error.
func fromAny[Request, Response any](ctx context.Context, c *Client, m method[Request, Response], request *Request) (*Response, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replicas := c.Replicas()
	others := make(chan *Response, len(replicas))
	for _, at := range replicas {
		go func() {
			var answer *Response
			if wait.For(ctx, c.leaders.pace) {
				answer, _ = direct(ctx, c, at, m, request)
			}
			if others <- answer; answer != nil {
				cancel()
			}
		}()
	}
	answer, err := unary(ctx, c.newRead(), m, request)
	for i := 0; i < len(replicas) && err != nil && (ReasonOf(err) == NoMajority || ctx.Err() != nil); i++ {
		if answer = <-others; answer != nil {
			err = nil
		}
	}
	return answer, err
}
