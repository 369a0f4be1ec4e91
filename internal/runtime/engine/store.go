package engine

import (
	"context"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/task/ownership"
	"perch.example/perch/internal/task/records"
)

// A Store is what a Mover needs of the cluster's.
type Store interface {
	GetTask(context.Context, addr.ID) (client.Task, error)
	// Detach does what a runtime's DEL would.
	Detach(context.Context, netns.Attachment) error
}

// StoreOf returns the store of the cluster whose keys are in a directory. It reads them for each call, as they may rotate.
func StoreOf(machine *records.Machine, keys string) Store { return store{machine, keys} }

type store struct {
	machine *records.Machine
	keys    string
}

func (s store) GetTask(ctx context.Context, id addr.ID) (task client.Task, err error) {
	keys, err := cluster.Load(s.keys)
	if err != nil {
		return task, err
	}
	err = ownership.On(s.machine).ReadStore(s.machine.WithReplicas(keys), func(c *client.Client) (err error) {
		task, err = c.GetTask(ctx, id)
		return err
	})
	return task, err
}

func (s store) Detach(ctx context.Context, a netns.Attachment) error {
	keys, err := cluster.Load(s.keys)
	if err != nil {
		return err
	}
	return ownership.On(s.machine).Detach(ctx, s.machine.WithReplicas(keys), a)
}
