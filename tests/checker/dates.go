package main

import (
	"context"
	"encoding/json"
	"fmt"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	pb "perch.example/perch/api/perchv1"
)

// idDate ends all request ids, once a restored store has turned one away.
var idDate atomic.Value

func newID() string {
	date, _ := idDate.Load().(string)
	return fmt.Sprint("q", ids.Add(1), date)
}

func dateIDs() {
	if date := askDate(); date != "" {
		idDate.Store(date)
	}
}

func askDate() string {
	ctx, cancel := context.WithTimeout(background, time.Second)
	defer cancel()
	r, err := stub(somewhere()).GetLeader(ctx, connect.NewRequest(&pb.GetLeaderRequest{Date: true}))
	if err != nil {
		return ""
	}
	return r.Msg.RequestDate
}

// dater creates one task at a time under a dated request id, and repeats old requests at any time, across restores too.
// The task writes the id in its journal, so the judge sees each time that the request takes effect.
func dater(d dice) {
	var old []*pb.CreateTasksRequest
	for ; !calm.Load(); d.nap(50, 500) {
		date := askDate()
		if date == "" {
			continue
		}
		id := fmt.Sprint("q", ids.Add(1), date)
		q := &pb.CreateTasksRequest{RequestId: id, Groups: []*pb.TaskGroup{{Kind: "w", Args: must(json.Marshal(M{"Core": *core, "Tag": id}))}}}
		put("dated", M{"id": id})
		if made := settle(q).(*pb.CreateTasksResponse).FirstId; made != 0 {
			d.nap(0, 500)
			write(&pb.DeleteTasksRequest{Ids: []uint64{made}})
		}
		old = append(old, q)
		for range 3 {
			attempt(pick(d, old), time.Second)
		}
	}
}
