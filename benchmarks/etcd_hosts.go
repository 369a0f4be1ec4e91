package main

import (
	"context"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// A WatchOrder says how hosts watch etcd.
type WatchOrder struct {
	Members []string
	EachKey bool
}

// Watch gives each host a connection and a stream of its own, spread evenly over the members. These hosts
// keep no cache and run no tasks.
func (w *Worker) Watch(order WatchOrder, _ *int) error {
	return w.eachHost(func(_ context.Context, h int) error {
		conn, err := dialEtcd(w.Dir, order.Members[h%len(order.Members)])
		if err != nil {
			return err
		}
		stream, err := pb.NewWatchClient(conn).Watch(context.Background()) // lasts as long as the process
		if err != nil {
			return err
		}
		watches := []*pb.WatchCreateRequest{{Key: []byte(tableStart), RangeEnd: []byte(tableEnd)}}
		if order.EachKey {
			watches = nil
			for k := range w.Workload.Peers {
				watches = append(watches, &pb.WatchCreateRequest{Key: etcdKey(w.Workload.peer(h, k))})
			}
		}
		ready := make(chan error, 2)
		go w.listen(h, stream, len(watches), ready)
		for _, watch := range watches {
			if err := stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: watch}}); err != nil {
				return err
			}
		}
		return <-ready
	})
}

func (w *Worker) listen(h int, stream pb.Watch_WatchClient, unconfirmed int, ready chan<- error) {
	for {
		m, err := stream.Recv()
		if err == nil && m.Canceled {
			err = fmt.Errorf("a watch was cancelled: %s", m.CancelReason)
		}
		if err != nil {
			w.fail(err)
			ready <- err
			return
		}
		if m.Created {
			w.watches.Add(1)
			if unconfirmed--; unconfirmed == 0 {
				ready <- nil
			}
		}
		for _, event := range m.Events {
			id, at := etcdEntry(event.Kv.Key, event.Kv.Value)
			w.hear(h, id, at, uint64(event.Kv.ModRevision))
		}
	}
}

// CountWatches counts those that etcd has confirmed.
func (w *Worker) CountWatches(_ int, n *int) error {
	*n = int(w.watches.Load())
	return nil
}
