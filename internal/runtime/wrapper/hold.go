package wrapper

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/opencontainers/runtime-spec/specs-go"

	"perch.example/perch/internal/runtime/transit"
)

// A cold move leaves a container stopped, with the only copy of its files, until the move has ended or the container
// runs again. Podman neither prunes nor unmounts a container that has an exec session. So the move opens one, whose
// process is outside the container and outlasts it.

// HoldCommand is what Podman must be told to execute in the container for that. No container has such a program.
const HoldCommand = "/proc/perch-runc/hold"

const (
	holdVerb = "hold"
	// noteEvery is how often a call that waits for the end of a move looks at its note.
	noteEvery = 20 * time.Millisecond
)

// asksForHold reports whether an exec is that of HoldCommand.
func (c call) asksForHold() bool {
	var process specs.Process
	text, _ := os.ReadFile(c.flags["process"]) // runc reports a failure
	return json.Unmarshal(text, &process) == nil && slices.Equal(process.Args, []string{HoldCommand})
}

func (r *Record) startHold(pidFile string) error {
	cmd := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{Name, holdVerb, r.ID}, Dir: "/", Env: []string{"GOMAXPROCS=1"},
		SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	return os.WriteFile(pidFile, []byte(strconv.Itoa(cmd.Process.Pid)), 0o600)
}

// awaitCold returns once a container is in no cold move at one of some stages.
func awaitCold(ref transit.Ref, stages ...transit.Stage) {
	for inCold(ref, stages...) {
		time.Sleep(noteEvery)
	}
}

func inCold(ref transit.Ref, stages ...transit.Stage) bool {
	n, _ := transit.Machine.Of(ref) // no move uses a note that cannot be read
	return n != nil && n.Cold && n.Moving() && slices.Contains(stages, n.Stage)
}

// awaitDelete holds a delete back until a cold move has ended, or the runtime would go on to unmount or remove the files that
// are being copied. It fails if the container has left, since its owner may have asked for the delete.
func (r *Record) awaitDelete() error {
	waited := inCold(r.Ref, transit.Leaving)
	awaitCold(r.Ref, transit.Leaving)
	// A command of Podman's may have waited too, for the lock of another that was held back here.
	mayHaveQueued := r.Engine == transit.Podman && r.Stopping() && !r.has(deletableName)
	if !waited && !mayHaveQueued {
		return nil
	}
	if n, _ := transit.Machine.Of(r.Ref); n != nil && n.Stage == transit.Gone { // No move uses a note that cannot be read.
		return fmt.Errorf("the container runs on another machine, as task %v, so only its old copy is removed", n.Task)
	}
	return nil
}

// AllowDelete comes just before the agent has Podman remove a copy that has left.
func (r *Record) AllowDelete() error { return os.WriteFile(r.path(deletableName), nil, 0o600) }

// ExpectRestart comes before a cold move stops a container of containerd's. If that move aborts, no client can delete the
// container's task until BeginRestart, since the restart would undo the delete.
func (r *Record) ExpectRestart() error { return os.WriteFile(r.path(restartDueName), nil, 0o600) }

// BeginRestart comes just before the agent deletes that task itself.
func (r *Record) BeginRestart() error { return os.RemoveAll(r.path(restartDueName)) }

var errRestartDue = errors.New("the container was stopped only for a move, which has aborted, and is about to start again")

// awaitsRestart reports whether an abort has yet to start the container.
func (r *Record) awaitsRestart() bool {
	if !r.has(restartDueName) || !r.Stopping() {
		return false
	}
	n, _ := transit.Machine.Of(r.Ref) // No move uses a note that cannot be read.
	return n != nil && n.Moving() && n.Stage == transit.Restarting && !n.Container(r.ID).Spared
}

// listHeld answers containerd's ps for a container that a cold move has signalled. As it starts, containerd deletes and
// unmounts every task that has no process. So once the container's own have ended, this one stands for them.
func listHeld(r *Record) error {
	pids, err := r.Runtime.Client().Ps(context.Background(), r.ID)
	if err != nil || len(pids) == 0 { // older ones take a failure for none
		pids = []int{os.Getpid()}
	}
	return json.NewEncoder(os.Stdout).Encode(pids)
}
