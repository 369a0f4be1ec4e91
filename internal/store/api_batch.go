package store

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"connectrpc.com/connect"

	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/node/rpc"
)

// maxBatched bounds the writes that are open inside batches, which the limit on calls counts as one each.
const maxBatched = 1 << 16

func (s service) Batch(ctx context.Context, call *connect.Request[perchv1.BatchRequest], stream *connect.ServerStream[perchv1.BatchResponse]) error {
	writes := call.Msg.Writes
	if len(writes) > rpc.MaxBatchWrites {
		return invalid(fmt.Errorf("a batch takes at most %d writes, not %d", rpc.MaxBatchWrites, len(writes)))
	}
	defer s.batched.Add(-int64(len(writes)))
	if s.batched.Add(int64(len(writes))) > maxBatched {
		return connect.NewError(connect.CodeUnavailable, fmt.Errorf("batches already hold %d writes", maxBatched))
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan *perchv1.BatchAnswer, len(writes))
	for i, w := range writes {
		running.Go(func() { answers <- s.batchWrite(ctx, i, w) })
	}
	for left := len(writes); left > 0; {
		res := &perchv1.BatchResponse{Answers: []*perchv1.BatchAnswer{<-answers}}
		for range len(answers) {
			res.Answers = append(res.Answers, <-answers)
		}
		if err := stream.Send(res); err != nil {
			return err
		}
		left -= len(res.Answers)
	}
	return nil
}

func (s service) batchWrite(ctx context.Context, index int, w *perchv1.BatchWrite) *perchv1.BatchAnswer {
	answer := &perchv1.BatchAnswer{Index: uint32(index)}
	var err error
	switch r := w.Request.(type) {
	case *perchv1.BatchWrite_Create:
		var res *connect.Response[perchv1.CreateTasksResponse]
		if res, err = s.CreateTasks(ctx, connect.NewRequest(r.Create)); err == nil {
			answer.Response = &perchv1.BatchAnswer_Create{Create: res.Msg}
		}
	case *perchv1.BatchWrite_Delete:
		var res *connect.Response[perchv1.DeleteTasksResponse]
		if res, err = s.DeleteTasks(ctx, connect.NewRequest(r.Delete)); err == nil {
			answer.Response = &perchv1.BatchAnswer_Delete{Delete: res.Msg}
		}
	case *perchv1.BatchWrite_Move:
		var res *connect.Response[perchv1.MoveResponse]
		if res, err = s.Move(ctx, connect.NewRequest(r.Move)); err == nil {
			answer.Response = &perchv1.BatchAnswer_Move{Move: res.Msg}
		}
	default:
		err = invalid(errors.New("the write is not a creation, a deletion or a move"))
	}
	if err != nil {
		answer.Response = &perchv1.BatchAnswer_Error{Error: rpc.ToBatchError(err)}
	}
	return answer
}
