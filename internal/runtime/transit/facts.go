package transit

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"perch.example/perch/internal/wire"
	"perch.example/perch/mover"
)

// The labels by which a container speaks of its moves.
const (
	coldLabel        = "perch.example/cold"
	stopTimeoutLabel = "perch.example/stop-timeout" // for a runtime that keeps none
	maxStallLabel    = "perch.example/max-stall"
)

// Facts are what a runtime says of a task, besides its note.
type Facts struct {
	// Labels are those of all its containers but a pause container.
	Labels []map[string]string
	// StopTimeout is the longest that stopping them can take.
	StopTimeout time.Duration
	// Fleeting names a container that the runtime removes when it stops, if there is one.
	Fleeting string
	// Needs are for a dry run.
	Needs []Need
}

// NeedsRoom is what the rest of a report leaves for Needs, in bytes.
const NeedsRoom = 64

// A Need is a name that the target's runtime must have, or must not.
type Need struct {
	Kind, Name string
	Present    bool
}

// Need adds one.
func (f *Facts) Need(kind, name string, present bool) {
	if need := (Need{kind, name, present}); !slices.Contains(f.Needs, need) {
		f.Needs = append(f.Needs, need)
	}
}

// AddPolicies gives a report what the containers say of their moves. A limit that cannot be read stops live moves, since
// nobody knows how long a stall the task can bear.
func (f Facts) AddPolicies(report *mover.Report) {
	// Stopping a fleeting container would remove it, files and all.
	report.Cold, report.ColdPolicy, report.StopTimeout = f.Fleeting == "", mover.ColdPolicy(f.ColdPolicy()), f.StopTimeout
	for _, labels := range f.Labels {
		text, set := labels[maxStallLabel]
		if !set {
			continue
		}
		limit, err := wire.ParseMaxStall(text)
		if err != nil {
			report.Obstacles = append(report.Obstacles, mover.Obstacle{Reason: "its label " + maxStallLabel + " is wrong: " + err.Error(), Remedy: "correct the label"})
			return
		}
		report.MaxStall = min(cmp.Or(report.MaxStall, limit), limit)
	}
}

// ColdPolicy is "allow" if every container says so, and "forbid" if any says anything else. So a slip of the pen stops nothing.
func (f Facts) ColdPolicy() string {
	if len(f.Labels) == 0 {
		return ""
	}
	policy := "allow"
	for _, labels := range f.Labels {
		if word := labels[coldLabel]; word == "" {
			policy = ""
		} else if word != "allow" {
			return "forbid"
		}
	}
	return policy
}

// StopTimeout returns the time that a container has between its signal and SIGKILL.
func StopTimeout(labels map[string]string) (time.Duration, error) {
	timeout, err := time.ParseDuration(cmp.Or(labels[stopTimeoutLabel], "10s"))
	if err != nil {
		return 0, fmt.Errorf("%s: %w", stopTimeoutLabel, err)
	}
	return timeout, nil
}
