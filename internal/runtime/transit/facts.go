package transit

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// The labels by which a container speaks of its cold moves.
const (
	coldLabel        = "perch.example/cold"
	stopTimeoutLabel = "perch.example/stop-timeout" // for a runtime that keeps none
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
