package wrapper

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/moby/sys/signal"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/runtime/transit"
)

// Two kinds of call outlast their passage through the gate. A stop goes on in the runtime, which sends SIGKILL later, and
// an update changes a record that the target was given as the move began. Each leaves a mark, which aborts the move.

const stopAskedName, updatedName = "stop-asked", "updated"

// stoppersName is a directory with an entry for each process that has begun a stop. Unlike a mark, it outlasts ResetGate.
const stoppersName = "stoppers"

// stopSignalKey is the annotation in which Podman names the signal of its stop.
const stopSignalKey = "org.opencontainers.image.stopSignal"

// signal returns that of a kill. It is negative for a name that runc will refuse.
func (c call) signal() unix.Signal {
	if c.operand(1) == "0" {
		return 0
	}
	parsed, _ := signal.ParseSignal(cmp.Or(c.operand(1), "TERM"))
	return parsed
}

// asksForStop reports whether a call sends SIGKILL, or the signal with which the container's runtime begins a stop.
func (c call) asksForStop(r *Record) bool {
	if c.verb != "kill" {
		return false
	}
	first := unix.SIGTERM
	if config, err := r.Config(); err == nil && config.Annotations[stopSignalKey] != "" {
		first, _ = signal.ParseSignal(config.Annotations[stopSignalKey])
	}
	return c.signal() == first || c.signal() == unix.SIGKILL
}

// markRequest follows the gate. kubelet's requests need no mark, since it makes them of the pod's twin too.
func (c call) markRequest(r *Record) error {
	var name string
	switch {
	case r.Pod != nil || !r.lives(): // Runtimes also send SIGKILL as they clear up after an exit.
		return nil
	case c.asksForStop(r):
		name = stopAskedName
		r.noteStopper(os.Getppid()) // before the mark, which a move that begins now erases
	case c.verb == "update":
		name = updatedName
	default:
		return nil
	}
	unmarked := os.WriteFile(r.path(name), nil, 0o600)
	if unmarked == nil {
		return nil
	}
	if n, err := transit.Machine.Of(r.Ref); err == nil && (n == nil || !n.Moving()) { // A full /run must not prevent a stop.
		return nil
	}
	return unmarked
}

func (r *Record) noteStopper(pid int) {
	if started, err := startTime(pid); err == nil {
		_ = os.MkdirAll(r.path(fmt.Sprintf("%s/%d/%d", stoppersName, pid, started)), 0o700) // A full /run must not prevent a stop.
	}
}

// HasStopper reports whether a process that has begun to stop the container still runs, and so may yet send SIGKILL.
func (r *Record) HasStopper() bool {
	stoppers, _ := os.ReadDir(r.path(stoppersName)) // Most containers have had none.
	return slices.ContainsFunc(stoppers, func(stopper os.DirEntry) bool {
		pid, _ := strconv.Atoi(stopper.Name())
		stat, err := statOf(pid)
		return err == nil && stat.State != "Z" && r.has(fmt.Sprintf("%s/%d/%d", stoppersName, pid, stat.Starttime))
	})
}

// IsToldToStop reports whether the container's runtime has begun a stop since ResetGate.
func (r *Record) IsToldToStop() bool { return r.has(stopAskedName) }

// CheckNoRequest fails if the container's runtime has begun a stop, or made an update, since ResetGate.
func (r *Record) CheckNoRequest() error {
	if r.IsToldToStop() {
		return fmt.Errorf("container %s was told to stop during the move", r.ID)
	}
	if r.has(updatedName) {
		return errors.New("the container's limits changed during the move")
	}
	return nil
}

// signalStandIn answers a kill for a container that has yet to arrive. A stop ends the stand-in, and so aborts the move.
// Nothing could pass any other signal on.
func (c call) signalStandIn(r *Record) error {
	if c.signal() == 0 {
		return nil
	}
	if r.Pod != nil || c.signal() == unix.SIGKILL { // kubelet signals a twin only to end it.
		r.killStandIn()
		return nil
	}
	if c.asksForStop(r) {
		r.killStandInAndWait()
	}
	return errWaiting
}

// killStandInAndWait gives the runtime a moment to collect the stand-in. Podman goes on with a stop whose signal has failed
// only if the process has gone.
func (r *Record) killStandInAndWait() {
	const timeout = 5 * time.Second
	pid := r.StandIn()
	r.killStandIn()
	for began := time.Now(); pid > 0 && unix.Kill(pid, 0) == nil && time.Since(began) < timeout; {
		time.Sleep(gatePoll)
	}
}
