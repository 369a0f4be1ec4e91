package wrapper

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"slices"
	"strconv"

	"github.com/opencontainers/runtime-spec/specs-go"

	"perch.example/perch/internal/runtime/pod"
	"perch.example/perch/internal/runtime/transit"
)

// This file has what differs for the containers of a Kubernetes pod.

// admitToPod is admit for those. Their ids are new at each start, so the pod is what may or may not run.
func admitToPod(notes transit.Notes, sandboxes pod.Sandboxes, m *pod.Member) (awaited bool, err error) {
	if stays, err := notes.AdmitPod(m.UID); stays || err != nil || m.Name == "" {
		return false, err
	}
	arrival, err := sandboxes.Expected(m.Sandbox) // second, since it goes before the note does
	return arrival != nil, err
}

// finished reports whether a waiting container is an init container that has run on another node.
func (r *Record) finished() bool {
	arrival := r.arrival()
	return arrival != nil && slices.Contains(arrival.Finished, r.Pod.Name)
}

// excused reports whether an exec in a waiting container is to succeed unrun.
func (c call) excused(r *Record) bool {
	var process specs.Process
	text, err := os.ReadFile(c.flags["process"])
	arrival := r.arrival()
	return arrival != nil && err == nil && json.Unmarshal(text, &process) == nil && arrival.Excuses(r.Pod.Name, process.Args)
}

// succeedVerb has the wrapper do nothing.
const succeedVerb = "succeed"

// succeed leaves the runtime a process to wait for, which exits 0.
func succeed(pidFile string) error {
	cmd := &exec.Cmd{Path: "/proc/self/exe", Args: []string{Name, succeedVerb}}
	if err := cmd.Start(); err != nil {
		return err
	}
	return os.WriteFile(pidFile, []byte(strconv.Itoa(cmd.Process.Pid)), 0o600)
}

func (r *Record) arrival() *pod.Arrival {
	if r.Pod == nil {
		return nil
	}
	arrival, _ := pod.Machine.Expected(r.Pod.Sandbox) // without it the twin never gets ready
	return arrival
}

// execInPod has an exec wait while its pod is frozen, or about to be.
func (c call) execInPod(r *Record) error {
	if err := pod.Bundle(r.Dir()).MendExec(c.flags["process"]); err != nil {
		return err
	} else if r.Waiting() {
		return c.answerForStandIn(r)
	}
	ctx, cancel := context.WithTimeoutCause(context.Background(), arrivalPatience, errors.New("the pod is moving"))
	defer cancel()
	passing, err := pod.Machine.Pass(ctx, r.Pod.Sandbox)
	if err != nil {
		return err
	}
	defer func() { _ = passing.Close() }()
	return c.become(r)
}
