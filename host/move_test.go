package host_test

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/host"
)

// stubborn is a task that panics when it is resumed anywhere but where it began.
type stubborn struct {
	host.Base
	moved bool
}

func (*stubborn) Message(*host.Stream, []byte) {}

func (s *stubborn) Resume() {
	if s.moved {
		panic("not here")
	}
}

func TestAFailedResumeReachesTheCallerAndTheTasksState(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	kinds := map[string]host.Kind{"stubborn": {
		New:     func(*host.Env, []byte) (host.Task, error) { return &stubborn{}, nil },
		Restore: func(*host.Env, []byte) (host.Task, error) { return &stubborn{moved: true}, nil },
	}}
	a, b := c.startHost(host.Config{Kinds: kinds}), c.startHost(host.Config{Kinds: kinds})
	id := c.create("stubborn", a)
	if err := c.move(id, b); err == nil || !strings.Contains(err.Error(), "not here") {
		t.Errorf("the move says: %v", err)
	}
	if task := must(c.scheduler.GetTask(c.ctx, id)); task.Host != "" {
		t.Errorf("the store has %+v", task)
	}
}

// heavy is a task that is nothing but its state.
type heavy struct {
	host.Base
	state []byte
}

func (*heavy) Message(*host.Stream, []byte)  {}
func (h *heavy) Checkpoint() ([]byte, error) { return h.state, nil }

// BenchmarkMoveOf32MiB moves one task to and fro between two agents on loopback.
func BenchmarkMoveOf32MiB(b *testing.B) {
	const size = 32 << 20
	c := startCluster()
	defer c.stop()
	kinds := map[string]host.Kind{"heavy": {
		New:     func(*host.Env, []byte) (host.Task, error) { return &heavy{state: make([]byte, size)}, nil },
		Restore: func(_ *host.Env, state []byte) (host.Task, error) { return &heavy{state: state}, nil },
	}}
	here, there := c.startHost(host.Config{Kinds: kinds}), c.startHost(host.Config{Kinds: kinds})
	id := c.create("heavy", here)
	b.SetBytes(size)
	for b.Loop() {
		check(c.move(id, there))
		here, there = there, here
	}
}

// endless is a task whose state is a stream of size bytes, or has no end if size is zero.
type endless struct {
	host.Base
	size    int64
	resumed chan<- int64
}

func (*endless) Message(*host.Stream, []byte) {}
func (e *endless) Resume()                    { e.resumed <- e.size }

func (e *endless) CheckpointTo(_ context.Context, state io.Writer) error {
	_, err := io.CopyN(state, rand.NewChaCha8([32]byte{}), cmp.Or(e.size, math.MaxInt64))
	return err
}

func TestAStreamedStateHasNoLimitAndEndsWithItsMove(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	for _, size := range []int64{257 << 20, 0} {
		resumed := make(chan int64, 2)
		kinds := map[string]host.Kind{"endless": {
			New: func(*host.Env, []byte) (host.Task, error) { return &endless{size: size, resumed: resumed}, nil },
			RestoreFrom: func(_ context.Context, _ *host.Env, state io.Reader) (host.Task, error) {
				n, err := io.CopyN(io.Discard, state, size+1)
				if !errors.Is(err, io.EOF) {
					return nil, errors.New("too much")
				}
				return &endless{size: n, resumed: resumed}, nil
			},
		}}
		a, b := c.startHost(host.Config{Kinds: kinds}), c.startHost(host.Config{Kinds: kinds})
		err := c.move(c.create("endless", a), b)
		if refused := err != nil && strings.Contains(err.Error(), "too much"); refused != (size == 0) || !refused && err != nil {
			t.Fatalf("a move of %d bytes says: %v", size, err)
		}
		if first, second := <-resumed, <-resumed; first != size || second != size {
			t.Errorf("a task of %d bytes ran with %d", first, second)
		}
	}
}

// stuck is a task whose Checkpoint blocks until the test ends.
type stuck struct {
	host.Base
	frozen chan<- struct{}
	until  <-chan struct{}
}

func (*stuck) Message(*host.Stream, []byte) {}

func (s *stuck) Checkpoint() ([]byte, error) {
	s.frozen <- struct{}{}
	<-s.until
	return nil, nil
}

func TestATaskWhoseCheckpointBlocksCanBeLeftAndDeleted(t *testing.T) {
	t.Parallel()
	c, frozen := newCluster(t), make(chan struct{}, 1)
	build := func(*host.Env, []byte) (host.Task, error) {
		return &stuck{frozen: frozen, until: t.Context().Done()}, nil
	}
	cfg := host.Config{Kinds: map[string]host.Kind{"stuck": {New: build, Restore: build}}}
	a, b := c.startHost(cfg), c.startHost(cfg)
	id, moved := c.create("stuck", a), make(chan error, 1)
	go func() { moved <- c.move(id, b) }()
	<-frozen
	check(c.move(c.create(host.EchoKind, a), b))
	check(c.scheduler.CancelMove(c.ctx, client.CancelMoveRequest{ID: id}))
	if err := <-moved; err == nil {
		t.Error("the move committed")
	}
	if n, err := c.scheduler.DeleteTasks(c.ctx, client.DeleteRequest{IDs: []addr.ID{id}}); n != 1 || err != nil {
		t.Errorf("%d tasks were deleted, with error %v", n, err)
	}
}
