package mover

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"
)

// ErrUnchecked says that a mover cannot tell anything of a task without moving it.
var ErrUnchecked = errors.New("the mover does not check tasks")

// A Checker is a Mover that can tell beforehand what a move would take.
type Checker interface {
	// Check looks at a running task. It neither stops nor changes it, and no other step need follow.
	// What would keep the task from moving is an Obstacle; an error means that the look itself failed.
	Check(ctx context.Context, t Task) (Report, error)
}

// A TargetChecker is a Mover that can tell beforehand whether its machine could take a task.
type TargetChecker interface {
	// CheckTarget is given the Needs of the source's Report. The task has no copy here, and so no Token.
	CheckTarget(ctx context.Context, t Task, needs []byte) ([]Obstacle, error)
}

// Room is an amount of memory and disk, in bytes.
type Room struct {
	Memory uint64 `json:"memory,omitempty"`
	Disk   uint64 `json:"disk,omitempty"`
}

// A ColdPolicy is a task's own word on cold moves. Without one, the drain decides.
type ColdPolicy string

// The policies.
const (
	AllowCold  ColdPolicy = "allow"
	ForbidCold ColdPolicy = "forbid"
)

// MaxNeeds bounds the bytes of a Report's Needs.
const MaxNeeds = 512

// A Report says what moving a task would take now.
type Report struct {
	// Memory and Disk are the bytes that it needs on a target.
	Memory uint64 `json:"memory,omitempty"`
	Disk   uint64 `json:"disk,omitempty"`
	// OtherDisk is the part of Disk that is not on the file system of task-data-dir. The target's mover reserves that itself.
	OtherDisk uint64 `json:"otherDisk,omitempty"`
	// Paths are the absolute ones that it needs to itself on a target. A dry run gives no host two tasks whose paths overlap.
	Paths []string `json:"paths,omitempty"`
	// SourceExtra and TargetExtra are held beyond its size, and only during the move.
	SourceExtra Room `json:"sourceExtra,omitzero"`
	TargetExtra Room `json:"targetExtra,omitzero"`
	// Needs tells a target's [TargetChecker] what the task needs of its machine.
	Needs []byte `json:"needs,omitempty"`
	// Obstacles would each abort a live move.
	Obstacles []Obstacle `json:"obstacles,omitempty"`
	// Cold says that the mover heeds [Task.Cold] for this task. Without it, no cold move begins.
	Cold       bool       `json:"cold,omitempty"`
	ColdPolicy ColdPolicy `json:"coldPolicy,omitempty"`
	// StopTimeout is how long the processes may take to end in a cold move. JSON has it in nanoseconds.
	StopTimeout time.Duration `json:"stopTimeout,omitempty"`
	// Engine says what would carry the task in a live move. It is zero for a mover that has only one.
	Engine Engine `json:"engine,omitzero"`
	// Scheduled says that only the task's scheduler can ready a target for it, so a drain waits for that to move it.
	Scheduled bool `json:"scheduled,omitempty"`
	// Stall forecasts a live move's freeze, and may be zero. MaxStall is the task's own limit on that, or zero. JSON has it in nanoseconds.
	Stall    Stall         `json:"stall,omitzero"`
	MaxStall time.Duration `json:"maxStall,omitempty"`
}

// A Stall is about how long a live move would freeze a task, on hosts that have CPU to spare. A move whose forecast passes
// its limit is refused, so a forecast should follow from the task, and not from how busy its host is just now.
type Stall struct {
	// JSON has Time in nanoseconds.
	Time time.Duration `json:"time"`
	// Cause is what would take most of that time, and Remedy what would shorten it.
	Cause  string `json:"cause,omitempty"`
	Remedy string `json:"remedy,omitempty"`
}

// An Obstacle keeps a task from moving.
type Obstacle struct {
	Reason string `json:"reason"`
	// Remedy says what an operator can do about it.
	Remedy string `json:"remedy,omitempty"`
	// Passing says that it is likely to go by itself, as unread input does.
	Passing bool `json:"passing,omitempty"`
	// EvenCold says that it stops a cold move too.
	EvenCold bool `json:"evenCold,omitempty"`
}

func (o Obstacle) Error() string {
	if o.Remedy == "" {
		return o.Reason
	}
	return o.Reason + "; " + o.Remedy
}

// ColdObstacle returns why the task cannot move cold, or nil if it can.
func (r Report) ColdObstacle() error {
	for _, o := range r.Obstacles {
		if o.EvenCold {
			return o
		}
	}
	if r.ColdPolicy == ForbidCold {
		return errors.New("the task forbids it")
	} else if !r.Cold {
		return errors.New("its mover cannot stop it and start it elsewhere")
	}
	return nil
}

// Check asks any mover about a task. It returns ErrUnchecked for one that is no [Checker].
func Check(ctx context.Context, m Mover, t Task) (Report, error) {
	if c, ok := m.(Checker); ok {
		return c.Check(ctx, t)
	}
	return Report{}, ErrUnchecked
}

// CheckTarget asks any mover about its machine. It returns ErrUnchecked for one that is no [TargetChecker].
func CheckTarget(ctx context.Context, m Mover, t Task, needs []byte) ([]Obstacle, error) {
	if c, ok := m.(TargetChecker); ok {
		return c.CheckTarget(ctx, t, needs)
	}
	return nil, ErrUnchecked
}

// writeReport answers either check. Like a state, a report may be long, and so takes the pipe.
func (r request) writeReport(ctx context.Context, m Mover, out io.Writer) (err error) {
	var report Report
	if r.Step == check {
		report, err = Check(ctx, m, r.Task)
	} else {
		report.Obstacles, err = CheckTarget(ctx, m, r.Task, r.Needs)
	}
	if errors.Is(err, ErrUnchecked) {
		return nil
	} else if err != nil {
		return err
	}
	return json.NewEncoder(out).Encode(report)
}

func parseReport(text []byte) (report Report, err error) {
	if len(text) == 0 {
		return report, ErrUnchecked
	}
	if err := json.Unmarshal(text, &report); err != nil {
		return Report{}, fmt.Errorf("read the mover's report: %w", err)
	} else if len(report.Needs) > MaxNeeds {
		return Report{}, fmt.Errorf("the mover's report has %d bytes of needs, and may have %d", len(report.Needs), MaxNeeds)
	}
	return report, nil
}
