package store

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/node/rpc"
)

const (
	// maxBatched bounds the unanswered writes inside batches, which the limit on calls counts as one each.
	maxBatched = 1 << 16
	// A message takes no more answers once it has answerBytes. gRPC's clients accept 4 MiB.
	answerBytes = 1 << 20
)

func (s service) Batch(ctx context.Context, call *connect.Request[perchv1.BatchRequest], stream *connect.ServerStream[perchv1.BatchResponse]) error {
	writes := call.Msg.Writes
	if len(writes) > rpc.MaxBatchWrites {
		return invalid(fmt.Errorf("a batch takes at most %d writes, not %d", rpc.MaxBatchWrites, len(writes)))
	}
	left := len(writes)
	defer func() { s.batched.Add(-int64(left)) }()
	if s.batched.Add(int64(left)) > maxBatched {
		return rpc.Overloaded(fmt.Sprintf("batches already hold %d writes", maxBatched))
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan *perchv1.BatchAnswer, len(writes))
	for i, w := range writes {
		running.Go(func() { answers <- s.batchWrite(ctx, i, w) })
	}
	for left > 0 {
		res := &perchv1.BatchResponse{Answers: gather(answers)}
		if err := stream.Send(res); err != nil {
			return err
		}
		left -= len(res.Answers)
		s.batched.Add(-int64(len(res.Answers)))
	}
	return nil
}

// gather waits for an answer, and returns it with as many others as are ready and fit in a message.
func gather(answers <-chan *perchv1.BatchAnswer) (ready []*perchv1.BatchAnswer) {
	for size := 0; ready == nil || len(answers) > 0 && size < answerBytes; {
		answer := <-answers
		ready, size = append(ready, answer), size+proto.Size(answer)
	}
	return ready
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
