package client

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/node/rpc"
)

const (
	// Once more than crowd writes that can be batched are open, further ones wait up to gatherTime to share
	// a call. An HTTP/2 call costs several times what the store spends on a small write.
	crowd      = 16
	gatherTime = time.Millisecond
	// A write over maxShared bytes goes alone.
	maxShared = 8 << 10
	// entryBytes is the most that a batch adds around one write.
	entryBytes = 4
)

var errUnanswered = errors.New("the leader ended a batch without answering this write")

// A coalescer sends concurrent creations, deletions and moves to one replica in batches. Each is answered as it
// would have been alone, and as soon as it ends, so a slow one holds up no other.
type coalescer struct {
	perchv1.StoreServiceClient
	open atomic.Int64

	mu        sync.Mutex
	gathering *batch
}

type batch struct {
	request perchv1.BatchRequest
	bytes   int
	replies []chan reply
	// The call ends early if the last to wait for it gives up. The sender counts as waiting until it starts.
	waiting atomic.Int64
	ctx     context.Context
	cancel  context.CancelFunc
}

type reply struct {
	answer *perchv1.BatchAnswer
	err    error
}

func (c *coalescer) CreateTasks(ctx context.Context, r *connect.Request[perchv1.CreateTasksRequest]) (*connect.Response[perchv1.CreateTasksResponse], error) {
	return coalesce(ctx, c, r, c.StoreServiceClient.CreateTasks,
		&perchv1.BatchWrite{Request: &perchv1.BatchWrite_Create{Create: r.Msg}}, (*perchv1.BatchAnswer).GetCreate)
}

func (c *coalescer) DeleteTasks(ctx context.Context, r *connect.Request[perchv1.DeleteTasksRequest]) (*connect.Response[perchv1.DeleteTasksResponse], error) {
	return coalesce(ctx, c, r, c.StoreServiceClient.DeleteTasks,
		&perchv1.BatchWrite{Request: &perchv1.BatchWrite_Delete{Delete: r.Msg}}, (*perchv1.BatchAnswer).GetDelete)
}

func (c *coalescer) Move(ctx context.Context, r *connect.Request[perchv1.MoveRequest]) (*connect.Response[perchv1.MoveResponse], error) {
	return coalesce(ctx, c, r, c.StoreServiceClient.Move,
		&perchv1.BatchWrite{Request: &perchv1.BatchWrite_Move{Move: r.Msg}}, (*perchv1.BatchAnswer).GetMove)
}

func coalesce[Request, Response any](ctx context.Context, c *coalescer, r *connect.Request[Request],
	alone func(context.Context, *connect.Request[Request]) (*connect.Response[Response], error),
	write *perchv1.BatchWrite, pick func(*perchv1.BatchAnswer) *Response,
) (*connect.Response[Response], error) {
	defer c.open.Add(-1)
	if c.open.Add(1) <= crowd {
		return alone(ctx, r)
	}
	// Encoding it here keeps one that cannot be encoded from failing a whole batch, and leaves the batch
	// with no reference to the caller's memory.
	encoded, err := proto.Marshal(write)
	if err != nil || len(encoded) > maxShared {
		return alone(ctx, r)
	}
	b, replied := c.join(encoded)
	select {
	case got := <-replied:
		b.waiting.Add(-1) // the stream is left to end by itself, which is cheaper than a reset
		if failure := got.answer.GetError(); failure != nil {
			return nil, rpc.FromBatchError(failure)
		}
		if response := pick(got.answer); response != nil {
			return connect.NewResponse(response), nil
		}
		return nil, cmp.Or(got.err, errUnanswered)
	case <-ctx.Done():
		b.leave()
		return nil, ctx.Err()
	}
}

func (c *coalescer) join(encoded []byte) (*batch, <-chan reply) {
	c.mu.Lock()
	defer c.mu.Unlock()
	b := c.gathering
	if b == nil || len(b.replies) == rpc.MaxBatchWrites || b.bytes+entryBytes+len(encoded) > rpc.MaxBatchBytes {
		b = new(batch)
		b.ctx, b.cancel = context.WithCancel(context.Background())
		b.waiting.Store(1)
		c.gathering = b
		time.AfterFunc(gatherTime, func() { c.send(b) })
	}
	write := new(perchv1.BatchWrite)
	write.ProtoReflect().SetUnknown(encoded) // goes out as it is
	replied := make(chan reply, 1)
	b.request.Writes, b.replies = append(b.request.Writes, write), append(b.replies, replied)
	b.bytes += entryBytes + len(encoded)
	b.waiting.Add(1)
	return b, replied
}

func (b *batch) leave() {
	if b.waiting.Add(-1) == 0 {
		b.cancel()
	}
}

func (c *coalescer) send(b *batch) {
	c.mu.Lock()
	if c.gathering == b {
		c.gathering = nil
	}
	c.mu.Unlock()
	defer b.cancel()
	b.leave()
	err := c.receive(b)
	for _, replied := range b.replies {
		if replied != nil {
			replied <- reply{err: err}
		}
	}
}

func (c *coalescer) receive(b *batch) error {
	stream, err := c.Batch(b.ctx, connect.NewRequest(&b.request))
	if err != nil {
		return err
	}
	defer func() { _ = stream.Close() }()
	for stream.Receive() {
		for _, answer := range stream.Msg().Answers {
			if i := int(answer.Index); i < len(b.replies) && b.replies[i] != nil {
				b.replies[i] <- reply{answer: answer}
				b.replies[i] = nil
			}
		}
	}
	return stream.Err()
}
