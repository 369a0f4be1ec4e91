package client

import (
	"context"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
)

// A MoveMethod says how a drain would move a task.
type MoveMethod string

// The methods.
const (
	MovesLive   MoveMethod = "live"
	MovesCold   MoveMethod = "cold" // it is stopped, and started afresh under the same address
	MoveBlocked MoveMethod = "blocked"
)

// A DrainForecast is what a drain would do if it began now.
type DrainForecast struct {
	CanFinish bool
	Tasks     []TaskForecast
	Obstacles []string // those that are no single task's
}

// A TaskForecast is what a drain would do with one task.
type TaskForecast struct {
	ID       addr.ID
	Name     string
	From, To string // To is empty if it is blocked. A drain may choose another target, unless its plan names one.
	Method   MoveMethod
	// Memory and Disk are in bytes, and zero if the task's host cannot tell.
	Memory, Disk uint64
	// Obstacle is why it is blocked, or would move cold.
	Obstacle, Remedy string
	// Engine would carry a live move, as far as the source can tell. NotStandby is as in MoveEnded.
	Engine     Engine
	NotStandby string
	// Stall is about how long a live move would freeze it, or zero if its host cannot tell. StallCause would take most of that.
	Stall      time.Duration
	StallCause string
}

// CheckDrain is a dry run: it asks the sources and targets about each task, and freezes, cordons and reserves nothing.
// It is refused if the drain would be, except for the want of a target.
func (c *Client) CheckDrain(ctx context.Context, r DrainRequest) (DrainForecast, error) {
	request, err := r.message()
	if err != nil {
		return DrainForecast{}, err
	}
	answer, err := unary(ctx, c.newRead(), perchv1.StoreServiceClient.CheckDrain, request)
	tasks := each(answer.GetTasks(), func(t *perchv1.TaskForecast) TaskForecast {
		return TaskForecast{
			ID: idFrom(t.Address), Name: t.Name, From: t.From, To: t.To, Method: nameOf[MoveMethod](t.Method, "MOVE_METHOD_"),
			Memory: t.MemoryBytes, Disk: t.DiskBytes, Obstacle: t.Obstacle, Remedy: t.Remedy,
			Engine: engineFrom(t.Engine), NotStandby: t.NotStandby, Stall: microseconds(t.StallUs), StallCause: t.StallCause,
		}
	})
	return DrainForecast{answer.GetCanFinish(), tasks, answer.GetObstacles()}, err
}
