package queue

import (
	"math"
	"time"
)

// A Job is one command, and what it needs of the machine.
type Job struct {
	Name    string
	Command []string
	Dir     string
	// Env is added to the queue's own environment. The queue sets TMPDIR to a directory of the job's own.
	Env       []string
	Need      Need
	Isolation Isolation
	// Estimate orders the queue, so that no long job is left for the end.
	Estimate time.Duration
	// Limit is how long the job may run before it is killed. Zero means for ever.
	Limit time.Duration

	// Stage keeps the job waiting until every job of a lower stage has ended.
	Stage int
	// After holds jobs that must have ended first, whatever their outcomes.
	After []*Job
	// Judge reads the command's exit code and output. Without one, the job passes if the code is 0.
	Judge func(code int, output string) Verdict
	// Then returns jobs that can only be known once this job has passed, such as the tests that it has built.
	Then func() ([]*Job, error)

	ended bool
}

// A Need says on how many cores a job runs, and how much of them it leaves to others.
type Need struct {
	// Cores is rounded up to whole sets, and down to what the machine has.
	Cores int
	// Slots is how many of each set's slots the job fills.
	Slots int
}

var (
	// Light suits a job that mostly waits, and Medium one of which nothing is known.
	Light  = Share(1)
	Medium = Share(2)
	// Background suits a job that reads no clock, such as a build. It may run on every core, but only while no other
	// job wants that core.
	Background = Need{}
)

// Share returns the need of a job that runs on one set, and counts for so many of its cores. It counts for at least one,
// since even a job that mostly waits must run as soon as it wakes.
func Share(cores float64) Need {
	slots := math.Ceil(min(max(cores, 1), CoresPerSet) * slotsPerCore)
	return Need{Cores: CoresPerSet, Slots: int(slots)}
}

// Alone returns the need of a job that shares its cores with no other, except those in the background.
func Alone(cores int) Need { return Need{Cores: cores, Slots: CoresPerSet * slotsPerCore} }

// An Isolation says what a job has to itself. Any but Shared needs root.
type Isolation int

const (
	// Shared gives the job only a temporary directory.
	Shared Isolation = iota
	// OwnDisk gives it PID and mount namespaces, so that its processes and mounts end with it. Its temporary directory
	// is an ext4 file system in memory, so that its syncs and those of other jobs do not wait for each other.
	OwnDisk
	// OwnDiskAndRun also gives it an empty tmpfs at /run.
	OwnDiskAndRun
)

// An Outcome is how a job ended.
type Outcome string

const (
	Passed  Outcome = "ok"
	Skipped Outcome = "skipped"
	Failed  Outcome = "FAILED"
)

// A Verdict is an outcome, and one line about it.
type Verdict struct {
	Outcome Outcome
	Note    string
}

// A Result is a job that has ended.
type Result struct {
	Job *Job
	Verdict
	Output string
	Start  time.Time
	Took   time.Duration
	// Cores lists those that the job could use.
	Cores []int
	// Used is the mean number of cores that it kept busy. It leaves out processes that nobody waited for.
	Used float64
	// Stolen is the share of those cores' time that the hypervisor gave to others meanwhile, from 0 to 1.
	Stolen float64
}
