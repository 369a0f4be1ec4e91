package wrapper

import (
	"context"
	"encoding/json"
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

// listHeld answers containerd's ps for a container that a cold move has signalled. As it starts, containerd deletes and
// unmounts every task that has no process. So once the container's own have ended, this one stands for them.
func listHeld(r *Record) error {
	pids, err := r.Runtime.Client().Ps(context.Background(), r.ID)
	if err != nil || len(pids) == 0 { // older ones take a failure for none
		pids = []int{os.Getpid()}
	}
	return json.NewEncoder(os.Stdout).Encode(pids)
}
