package client

import (
	"context"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
)

// taskText is how the API takes a task. With both given, it is something that the store rejects.
func taskText(id addr.ID, name string) string {
	switch {
	case name == "":
		return id.String()
	case id == 0:
		return name
	}
	return id.String() + " and " + name
}

// A NameRequest gives a task a name, or removes the one that it has.
type NameRequest struct {
	RequestID       string // see MoveRequest
	ID              addr.ID
	Name            string        // in place of ID
	ExpectedVersion addr.Revision // zero matches any
	NewName         string        // empty removes the name
	// Take moves the name from a task that has it, in one step. Without it that is refused with Conflict.
	Take bool
}

// NameTask sets a task's name, and returns the task's identifier.
func (c *Client) NameTask(ctx context.Context, r NameRequest) (addr.ID, error) {
	k := c.newWrite(r.RequestID)
	answer, err := unary(ctx, k, perchv1.StoreServiceClient.NameTask, &perchv1.NameTaskRequest{
		RequestId: k.requestID, Address: taskText(r.ID, r.Name), ExpectedVersion: uint64(r.ExpectedVersion), Name: r.NewName, Take: r.Take,
	})
	return idFrom(answer.GetAddress()), err
}

// FindTask is GetTask for a name, or for an address as text. It is refused with NotFound if no task has the name.
func (c *Client) FindTask(ctx context.Context, task string) (Task, error) {
	answer, err := unary(ctx, c.newRead(), perchv1.StoreServiceClient.GetTask, &perchv1.GetTaskRequest{Address: task})
	return taskFrom(answer.GetTask()), err
}
