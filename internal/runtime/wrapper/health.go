package wrapper

import (
	"encoding/json"
	"errors"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
)

// Podman does not know of a cold move's stop, so it goes on checking a server that has stopped listening, and then carries out
// --health-on-failure. That signal would cut the stop short, and pass for the owner's wish that the container stay stopped.
// This file tells the two apart.

const (
	// healthWatchName has a HealthWatch.
	healthWatchName = "health-watch"
	// healthActionsName is a directory with an entry for each failed check whose signal has been refused.
	healthActionsName = "health-actions"
)

var errStoppingCold = errors.New("a cold move is stopping the container, so its failed health check has no effect")

// A HealthWatch says which of a container's health checks will make Podman signal it.
type HealthWatch struct {
	// Log is Podman's file of the latest checks.
	Log string `json:"log"`
	// Retries is how many must fail in a row.
	Retries int `json:"retries"`
	// Since excludes the checks that ended before the stop.
	Since time.Time `json:"since"`
}

// WatchHealth comes before a cold move stops a container that has an action for failed checks.
func (r *Record) WatchHealth(w HealthWatch) error {
	text, err := json.Marshal(w)
	if err != nil {
		return err
	}
	return r.replace(healthWatchName, text)
}

// isHealthAction reports whether a process sends a signal because a check has failed. Podman's API service runs both checks and
// owners' commands, so each failed check accounts for one of its signals. If an owner's comes first, the two only change places.
func (r *Record) isHealthAction(pid int) bool {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return false
	}
	args, _ := process.CmdLine() // A process that has ended has none.
	if namesCommand(args, "healthcheck", "run") {
		r.claimFailedCheck()
		return true
	}
	return namesCommand(args, "system", "service") && r.claimFailedCheck()
}

// namesCommand reports whether a command line of Podman's has a command of two words.
func namesCommand(args []string, group, verb string) bool {
	at := slices.Index(args, group)
	if at < 0 || !slices.Contains(args[at:], verb) {
		return false
	}
	// After an owner's verb, those two words are the names of containers.
	return !slices.ContainsFunc(args[:at], func(arg string) bool { return slices.Contains([]string{"kill", "stop", "restart", "rm"}, arg) })
}

// claimFailedCheck reports whether a check that calls for the action has yet to account for a signal, and notes that it now has.
func (r *Record) claimFailedCheck() bool {
	var watch HealthWatch
	var health struct {
		FailingStreak int
		Log           []struct{ End time.Time }
	}
	if !readJSON(r.path(healthWatchName), &watch) || !readJSON(watch.Log, &health) {
		return false
	}
	_ = os.Mkdir(r.path(healthActionsName), 0o700) // It may exist, and any other failure shows below.
	beyondRetries := min(max(0, health.FailingStreak-watch.Retries+1), len(health.Log))
	for _, check := range health.Log[len(health.Log)-beyondRetries:] {
		if check.End.Before(watch.Since) {
			continue
		}
		claim := r.path(healthActionsName + "/" + strconv.FormatInt(check.End.UnixNano(), 10))
		if err := os.Mkdir(claim, 0o700); err == nil {
			return true
		}
	}
	return false
}

func readJSON(path string, into any) (ok bool) {
	text, err := os.ReadFile(path)
	return err == nil && json.Unmarshal(text, into) == nil
}
