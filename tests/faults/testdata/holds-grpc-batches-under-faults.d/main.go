// The clients. They stop at the file "finish". A panic exits 2.
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	api "perch.example/perch/api/perchv1"
)

var (
	bg       = context.Background()
	replicas []*grpc.ClientConn
	ids      atomic.Int64
)

func want(ok bool, what ...any) {
	if !ok {
		fmt.Println("FAILS:", what)
		os.Exit(1)
	}
}

func send(to int, patience time.Duration, writes []*api.BatchWrite, each func(*api.BatchAnswer)) error {
	ctx, cancel := context.WithTimeout(bg, patience)
	defer cancel()
	stream, err := replicas[to].NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, api.StoreServiceBatchProcedure)
	if err == nil {
		_ = stream.SendMsg(&api.BatchRequest{Writes: writes})
	}
	for err == nil {
		var page api.BatchResponse
		err = stream.RecvMsg(&page)
		for _, a := range page.Answers {
			each(a)
		}
	}
	return err
}

// settle returns the answer to each write, which must have committed or aborted.
func settle(writes []*api.BatchWrite) []*api.BatchAnswer {
	first := make([]*api.BatchAnswer, len(writes))
	for slices.Contains(first, nil) {
		_ = send(rand.N(3), rand.N(time.Millisecond<<rand.N(11)), slices.Concat(writes, writes), func(a *api.BatchAnswer) {
			i, r := int(a.Index)%len(writes), new(api.Result)
			for _, some := range []*api.Result{a.GetCreate().GetResult(), a.GetMove().GetResult(), a.GetDelete().GetResult()} {
				proto.Merge(r, some)
			}
			if a.GetError() != nil || r.Outcome == api.Outcome_OUTCOME_UNKNOWN || r.Reason == api.Reason_REASON_NO_MAJORITY || r.Reason == api.Reason_REASON_OVERLOADED {
				return
			}
			a.Index = 0
			want(r.Outcome == api.Outcome_OUTCOME_COMMITTED || r.Outcome == api.Outcome_OUTCOME_ABORTED, "S9: a sound write fails", writes[i], a)
			want(first[i] == nil || proto.Equal(a, first[i]), "S4: a repeat has another answer", first[i], a)
			first[i] = a
		})
		time.Sleep(5 * time.Millisecond)
	}
	return first
}

func main() {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must(os.ReadFile("cluster/ca.crt")))
	config := &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{must(tls.LoadX509KeyPair("cluster/scheduler.pem", "cluster/scheduler.pem"))}}
	for i := range 3 {
		replicas = append(replicas, must(grpc.NewClient(fmt.Sprintf("198.18.%d.2:7400", i+1), grpc.WithTransportCredentials(credentials.NewTLS(config)), grpc.WithNoProxy())))
	}
	id := func() string { return fmt.Sprint("w", ids.Add(1)) }
	var kept atomic.Int64
	var all sync.WaitGroup
	for range 4 {
		all.Go(func() {
			for _, err := os.Stat("finish"); err != nil; _, err = os.Stat("finish") {
				var creations, moves, deletions []*api.BatchWrite
				for range 20 {
					creations = append(creations, &api.BatchWrite{Request: &api.BatchWrite_Create{Create: &api.CreateTasksRequest{RequestId: id(), Groups: []*api.TaskGroup{{Kind: "echo"}}}}})
				}
				for _, a := range settle(creations) {
					task := a.GetCreate().Tasks[0]
					moves = append(moves, &api.BatchWrite{Request: &api.BatchWrite_Move{Move: &api.MoveRequest{RequestId: id(), Address: task.Address, ExpectedVersion: task.Version}}})
					deletions = append(deletions, &api.BatchWrite{Request: &api.BatchWrite_Delete{Delete: &api.DeleteTasksRequest{RequestId: id(), Ids: []uint64{a.GetCreate().FirstId}}}})
				}
				settle(moves)
				settle(deletions[1:])
				kept.Add(1)
			}
		})
	}
	all.Wait()
	leaders := 0
	for i, r := range replicas {
		var list api.ListTasksResponse
		serving := must(health.NewHealthClient(r).Check(bg, &health.HealthCheckRequest{Service: api.StoreServiceName}, grpc.WaitForReady(true))).Status == health.HealthCheckResponse_SERVING
		err := r.Invoke(bg, api.StoreServiceListTasksProcedure, &api.ListTasksRequest{PageSize: 10000}, &list)
		if want(serving == (err == nil), "S2: health differs from the lead", err); err != nil {
			want(status.Code(err) == codes.Unavailable && len(status.Convert(err).Details()) == 1, "S2: no NotLeader", err)
			continue
		}
		leaders++
		want(len(list.Tasks) == int(kept.Load()), "S4: the tasks that exist, and should", len(list.Tasks), kept.Load())
		err = send(i, 5*time.Second, slices.Repeat([]*api.BatchWrite{{}}, 1025), func(*api.BatchAnswer) {})
		want(status.Code(err) == codes.InvalidArgument, "S25: a batch of 1,025", err)
	}
	want(leaders == 1, "S2: leaders", leaders)
	fmt.Println("HOLDS: each of", ids.Load()-kept.Load(), "writes took effect once, and had one answer")
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
