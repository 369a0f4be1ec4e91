package client

import (
	"context"
	"errors"
	"testing"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
)

// Batch answers deletions of task 1 at once. It never answers the others, and waits for the caller to leave.
// Like release 0.1, it takes no moves.
func (r fakeReplica) Batch(ctx context.Context, request *connect.Request[perchv1.BatchRequest], out *connect.ServerStream[perchv1.BatchResponse]) error {
	slow := false
	for i, w := range request.Msg.Writes {
		answer := &perchv1.BatchAnswer{Index: uint32(i), Response: &perchv1.BatchAnswer_Delete{Delete: &perchv1.DeleteTasksResponse{Result: committed, Count: 1}}}
		if w.GetDelete() == nil {
			answer.Response = &perchv1.BatchAnswer_Error{Error: &perchv1.BatchError{Code: uint32(connect.CodeInvalidArgument)}}
		} else if w.GetDelete().Ids[0] != 1 {
			slow = true
			r.batches <- ctx
			continue
		}
		if err := out.Send(&perchv1.BatchResponse{Answers: []*perchv1.BatchAnswer{answer}}); err != nil {
			return err
		}
	}
	if slow {
		<-ctx.Done()
	}
	return nil
}

func TestASlowWriteHoldsUpNoOtherAndItsCallerCanLeave(t *testing.T) {
	t.Parallel()
	f := newFakeStore(t)
	c := f.acquainted(patient)
	c.leaders.current().leader.StoreServiceClient.(*coalescer).open.Add(crowd)

	ctx, leave := context.WithCancel(t.Context())
	slow := make(chan error)
	go func() {
		_, err := c.DeleteTasks(ctx, DeleteRequest{IDs: []addr.ID{2}})
		slow <- err
	}()
	for range 3 {
		if n, err := c.DeleteTasks(t.Context(), DeleteRequest{IDs: []addr.ID{1}}); n != 1 || err != nil {
			t.Fatalf("deleted %d: %v", n, err)
		}
	}
	call := <-f.batches
	leave()
	if err := <-slow; OutcomeOf(err) != Unknown || !errors.Is(err, context.Canceled) {
		t.Fatalf("the write that was left ended as %v", err)
	}
	<-call.Done()
}
