package linearizability

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/node/rpc"
)

const (
	hosts = 4
	// Callers fight over a few tasks. Each is replaced once it is deleted, which keeps
	// the search short: every unknown write stays concurrent with all that follows it.
	contended = 4
)

// traffic is what the callers share.
type traffic struct {
	*history
	keys    *cluster.Cluster
	patient *client.Client // never gives up

	mu    sync.Mutex
	slots [contended]addr.Mapping // the tasks in play, at the last version seen
	all   map[addr.ID]bool
}

func (tr *traffic) slot(i int) addr.Mapping {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	return tr.slots[i]
}

func (tr *traffic) saw(i int, m addr.Mapping) {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	tr.all[m.ID] = true
	if m.ID >= tr.slots[i].ID {
		tr.slots[i] = m
	}
}

func (tr *traffic) create(ctx context.Context, slot int) error {
	called := tr.now()
	created, err := tr.patient.CreateTasks(ctx, client.CreateRequest{Groups: []client.TaskGroup{{Kind: "echo"}}})
	for t := range created.Tasks() {
		tr.add(step{verb: create, task: t.ID, outcome: client.Committed, host: t.Host, version: t.Version}, called, tr.now())
		tr.saw(slot, t.Mapping)
	}
	return err
}

func (tr *traffic) get(ctx context.Context, c *client.Client, id addr.ID) (client.Task, error) {
	called := tr.now()
	t, err := c.GetTask(ctx, id)
	if err == nil || client.ReasonOf(err) == client.NotFound { // which the model never allows
		tr.add(step{verb: get, task: id, outcome: client.Committed, state: t.State, host: t.Host, version: t.Version}, called, tr.now())
	}
	return t, err
}

// write makes one write. Half of those that end unknown are repeated under their
// request id until they are known; the rest stay unknown.
func (tr *traffic) write(ctx context.Context, c *client.Client, random *rand.Rand, s step) {
	send := func(ctx context.Context, c *client.Client, requestID string) (err error) {
		if s.verb == remove {
			_, err = c.DeleteTasks(ctx, client.DeleteRequest{RequestID: requestID, Tasks: []client.TaskRef{{ID: s.task, Version: s.expect}}})
			return err
		}
		moved, err := c.Move(ctx, client.MoveRequest{RequestID: requestID, ID: s.task, ExpectedVersion: s.expect, To: s.to})
		s.host, s.version = moved.From, moved.Task.Version
		return err
	}
	limit := 500 * time.Millisecond
	if random.IntN(20) == 0 { // a caller that fails in mid-call
		limit = time.Duration(random.Int64N(int64(3 * time.Millisecond)))
	}
	first, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	called := tr.now()
	err := send(first, c, "")
	if e, ok := errors.AsType[*client.Error](err); ok && e.Outcome == client.Unknown && random.IntN(2) == 0 {
		err = send(ctx, tr.patient, e.RequestID)
	}
	s.outcome, s.reason = client.OutcomeOf(err), client.ReasonOf(err)
	tr.add(s, called, tr.now())
}

// call plays one scheduler until ctx ends.
func (tr *traffic) call(ctx context.Context, random *rand.Rand) {
	c := must(client.New(client.Config{Cluster: tr.keys, Patience: 200 * time.Millisecond}))
	defer c.Close()
	for ctx.Err() == nil {
		time.Sleep(time.Duration(random.Int64N(int64(10 * time.Millisecond))))
		slot := random.IntN(contended)
		m := tr.slot(slot)
		s := step{verb: begin, task: m.ID, to: fmt.Sprint("host-", random.IntN(hosts))}
		if random.IntN(2) == 0 {
			s.expect = m.Version
		}
		switch n := random.IntN(100); {
		case n < 45:
			tr.write(ctx, c, random, s)
		case n < 48:
			s.verb, s.to = remove, ""
			tr.write(ctx, c, random, s)
		default:
			if t, err := tr.get(ctx, c, m.ID); t.State == client.TaskDeleted {
				_ = tr.create(ctx, slot) // fails only at the end of the run
			} else if err == nil {
				tr.saw(slot, t.Mapping)
			}
		}
	}
}

// pester keeps asking one replica, without waiting for its answers. The client
// leaves a paused leader, so only this gives that leader, when it wakes, fresh
// reads to answer from its stale table.
func (tr *traffic) pester(ctx context.Context, replica addr.Locator) {
	conn := must(rpc.NewClient(rpc.ClientConfig{Cluster: tr.keys, As: cluster.Reader, To: cluster.Replica, Server: replica}))
	defer conn.Close()
	api := perchv1.NewStoreServiceClient(conn, conn.URL())
	states := map[perchv1.TaskState]client.TaskState{
		perchv1.TaskState_TASK_STATE_RUNNING: client.TaskRunning, perchv1.TaskState_TASK_STATE_MOVING: client.TaskMoving,
		perchv1.TaskState_TASK_STATE_LOST: client.TaskLost, perchv1.TaskState_TASK_STATE_DELETED: client.TaskDeleted,
	}
	var reads sync.WaitGroup
	defer reads.Wait()
	for i := 0; ctx.Err() == nil; i++ {
		time.Sleep(50 * time.Millisecond)
		reads.Go(func() {
			id, called := tr.slot(i%contended).ID, tr.now()
			answer, err := api.GetTask(ctx, connect.NewRequest(&perchv1.GetTaskRequest{Address: id.String()}))
			s := step{verb: get, task: id, outcome: client.Committed}
			if err == nil {
				t := answer.Msg.Task
				s.state, s.host, s.version = states[t.State], t.Host, addr.Revision(t.Version)
			} else if connect.CodeOf(err) != connect.CodeNotFound {
				return
			}
			tr.add(s, called, tr.now())
		})
	}
}
