// Package wrapper is perch-runc, which a container runtime calls in the place of runc.
//
// It keeps a [Record] of each container, and passes nearly every call on, through the gate of gate.go. It refuses to start a container whose task has
// left. For one that is about to arrive, it starts a stand-in: a process that holds the runtime's pipes, and that the
// runtime takes for the container. So the runtime does all its work before the freeze. The stand-in then has runc restore
// the container, stays as its parent, and ends as it does.
package wrapper

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/moby/sys/userns"
	"github.com/opencontainers/runtime-spec/specs-go"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/runtime/pod"
	"perch.example/perch/internal/runtime/runc"
	"perch.example/perch/internal/runtime/transit"
)

// Name is the one by which the perch binary becomes the wrapper.
const Name = "perch-runc"

// arrivalPatience is how long a call waits for the end of a move that has frozen its container.
const arrivalPatience = 30 * time.Second

var errWaiting = errors.New("the container has yet to arrive from another machine")

// Called reports whether this process was started as the wrapper.
func Called() bool { return filepath.Base(os.Args[0]) == Name }

// Main does what the runtime asks, and returns the exit code, unless it becomes runc.
func Main() int {
	c := parse(os.Args[1:])
	err := c.run()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok { // runc has said why
		return exit.ExitCode()
	} else if err == nil {
		return 0
	}
	message := Name + ": " + err.Error()
	fmt.Fprintln(os.Stderr, message)
	if log, err := os.OpenFile(c.flags["log"], os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err == nil { // where containerd looks
		_ = json.NewEncoder(log).Encode(runc.Complaint{Level: "error", Message: message})
	}
	return 1
}

// findRunc looks beside the wrapper first, since Podman gives some calls no PATH.
func findRunc() (string, error) {
	places := []string{"runc", "/usr/local/sbin/runc", "/usr/local/bin/runc", "/usr/sbin/runc", "/usr/bin/runc"}
	if self, err := exec.LookPath(os.Args[0]); err == nil {
		places = slices.Insert(places, 0, filepath.Dir(self)+"/runc")
	}
	for _, place := range places {
		if path, err := exec.LookPath(place); err == nil {
			return filepath.Abs(path)
		}
	}
	return "", errors.New("runc is not installed")
}

func (c call) run() (err error) {
	switch c.verb {
	case standInVerb:
		return standIn(c.operand(0))
	case retimedVerb:
		return execRetimed(c.args[c.verbAt+1:])
	case succeedVerb:
		return nil
	case holdVerb:
		awaitCold(transit.Ref{Engine: transit.Podman, ID: c.operand(0)}, transit.Leaving, transit.Restarting)
		return nil
	}
	asked := c.asked()
	if asked.Runtime.Path, err = findRunc(); err != nil {
		return err
	} else if asked.ID == "" || os.Geteuid() != 0 || userns.RunningInUserNS() { // a rootless container is no task
		return c.passOn(asked)
	}
	known, err := load(asked.Dir())
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case c.verb == "create" || c.verb == "run" || c.verb == "restore":
		return c.create(asked, known)
	case known == nil:
		return c.become(asked)
	case c.verb == "checkpoint": // Podman has written out its record by now, which is all that a move asks of it
		if n, err := transit.Machine.Of(known.Ref); err != nil || n != nil { // even if that move has since aborted
			return cmp.Or(err, errors.New("the container is moving"))
		}
		return c.become(known)
	case c.verb == "exec" && c.asksForHold():
		return known.startHold(c.flags["pid-file"])
	case !c.needsGate(known):
		return c.act(known)
	case c.verb == "kill" && known.Stopping() && known.isHealthAction(os.Getppid()):
		return errStoppingCold
	}
	passing, err := c.passGate(known)
	if err != nil {
		return err
	}
	defer func() { _ = passing.Close() }()
	if err := c.markRequest(known); err != nil {
		return err
	}
	return c.act(known)
}

// act carries out a call for a container that has a record.
func (c call) act(r *Record) error {
	switch {
	case c.verb == "delete":
		return c.delete(r)
	case c.verb == "exec" && r.Pod != nil:
		return c.execInPod(r)
	case r.Waiting():
		return c.answerForStandIn(r)
	case c.verb == "ps" && r.Engine == transit.Containerd && r.Stopping() && (inCold(r.Ref, transit.Leaving) || r.awaitsRestart()):
		return listHeld(r)
	}
	return c.become(r)
}

// asked returns as much of a record as the call tells.
func (c call) asked() *Record {
	return &Record{Ref: transit.Ref{ID: c.operand(0)}, Runtime: runc.Runtime{
		Root: c.flags["root"], Systemd: c.flags["systemd-cgroup"] == "true" || c.flags["cgroup-manager"] == "systemd",
	}}
}

func (c call) become(r *Record) error {
	if c.verb == "exec" {
		if err := c.takeClocks(r); err != nil {
			return fmt.Errorf("take the container's clocks: %w", err)
		}
	}
	return c.passOn(r)
}

func (c call) passOn(r *Record) error {
	return unix.Exec(r.Runtime.Path, append([]string{r.Runtime.Path}, c.args...), os.Environ())
}

// create starts a container or its stand-in. known is the record of an earlier one with the id, if any.
func (c call) create(r, known *Record) (err error) {
	if known != nil && known.Exists(context.Background()) {
		return fmt.Errorf("a container with the id %s already exists", r.ID)
	}
	if r.Bundle, err = filepath.Abs(cmp.Or(c.flags["bundle"], c.flags["b"])); err != nil {
		return err
	}
	if c.flags["pid-file"] == "" {
		c.flags["pid-file"] = r.path(rootName)
		c.args = slices.Insert(c.args, c.verbAt+1, "--pid-file", r.path(rootName))
	}
	if r.PidFile, err = filepath.Abs(c.flags["pid-file"]); err != nil {
		return err
	}
	config, err := runc.ReadConfig(r.Bundle)
	if err != nil {
		return err
	}
	runc.Anchor(config, r.Bundle)
	r.Engine, r.Namespace = EngineOf(config, r.Bundle)
	if r.Pod = pod.MemberOf(config); r.Pod != nil {
		r.Arrived, err = admitToPod(transit.Machine, pod.Machine, r.Pod)
	} else if r.Arrived, err = admit(transit.Machine, r.Ref); err == nil {
		err = admitToNetwork(transit.Machine, r.Ref, config)
	}
	if err == nil && !r.Arrived {
		err = errors.Join(admitToFiles(transit.Agents, config), admitToSealed(transit.Machine, config))
	}
	if err != nil {
		return err
	}
	if r.Engine == transit.Podman {
		if err := dropNoCopy(config, r.Bundle); err != nil {
			return err
		}
	}
	var siblings []*Record
	if r.Engine != "" && !r.Arrived { // One that arrives is given all this by its move.
		if siblings, err = siblingsOf(config); err != nil {
			return err
		}
	}
	if err := rejoinSharedMemory(config, r.Bundle, siblings); err != nil {
		return err
	}
	if r.Pod != nil {
		_ = pod.Machine.NoteGroups(r.Pod, config) // runc reports a mount that has gone, and a full /run fails the next step.
	}
	r.prepareSalvage(config)
	if err := errors.Join(bypassStandIn(config, r.Bundle), r.save(config)); err != nil {
		return err
	} else if r.Arrived {
		return r.startStandIn(config, c.flags["console-socket"])
	}
	return c.createAmong(siblings, r, config)
}

// EngineOf tells whose a bundle is. containerd's is RUNTIME/NAMESPACE/ID in its state.
func EngineOf(config *specs.Spec, bundle string) (engine transit.Engine, namespace string) {
	switch parent := filepath.Dir(bundle); {
	case filepath.Base(filepath.Dir(parent)) == "io.containerd.runtime.v2.task":
		return transit.Containerd, filepath.Base(parent)
	case config.Annotations["io.container.manager"] == "libpod" || filepath.Base(bundle) == "userdata" && config.Annotations["io.container.manager"] == "":
		return transit.Podman, ""
	}
	return "", ""
}

// admit fails if a container may not start, and reports whether it must wait for a move.
func admit(notes transit.Notes, ref transit.Ref) (awaited bool, err error) {
	if ref.Engine == "" {
		return false, nil
	}
	n, err := notes.Admit(ref)
	if n == nil {
		return false, err
	}
	return n.Awaited() && !slices.ContainsFunc(n.Containers, func(c transit.Container) bool { return c.Ref == ref && c.Pause }), nil
}

// admitToNetwork fails if a container would join a task in mid-move, which would go on without it.
func admitToNetwork(notes transit.Notes, ref transit.Ref, config *specs.Spec) error {
	joined := runc.Namespace(config, specs.NetworkNamespace)
	if joined == nil || joined.Path == "" || ref.Engine == "" {
		return nil
	}
	all, err := notes.All()
	if all = slices.DeleteFunc(all, func(n *transit.Note) bool { return !n.Moving() || n.Governs(ref) }); len(all) == 0 {
		return err
	}
	members, err := InNetworkAt(joined.Path)
	for _, n := range all {
		if slices.ContainsFunc(members, func(r *Record) bool { return n.Governs(r.Ref) }) {
			return fmt.Errorf("the container would join task %v, which is moving", n.Task)
		}
	}
	return err
}

// bypassStandIn mends the configuration of a container that is to join a moved one's PID namespace. The runtime names
// that by the stand-in, whose own is the machine's.
func bypassStandIn(config *specs.Spec, bundle string) error {
	joined := runc.Namespace(config, specs.PIDNamespace)
	if joined == nil || joined.Path == "" {
		return nil
	}
	all, err := Records()
	at := slices.IndexFunc(all, func(r *Record) bool { return joined.Path == fmt.Sprintf("/proc/%d/ns/pid", r.StandIn()) })
	if at < 0 {
		return err
	} else if all[at].Waiting() {
		return errWaiting
	}
	wrong := joined.Path
	joined.Path = fmt.Sprintf("/proc/%d/ns/pid", all[at].Root())
	return replaceInConfig(bundle, wrong, joined.Path)
}

func (c call) answerForStandIn(r *Record) error {
	if r.Root() != 0 && !r.has(standbyName) { // it has been restored, so runc knows it
		for began := time.Now(); c.verb == "exec" && r.Waiting(); time.Sleep(5 * time.Millisecond) {
			if time.Since(began) > arrivalPatience {
				return errWaiting
			}
		}
		return c.become(r)
	}
	switch pid := r.StandIn(); c.verb {
	case "start":
		if err := r.Withdraw(); err != nil || !r.finished() {
			return err
		}
		_, err := r.Tell(Order{Finish: true})
		return err
	case "exec":
		if c.excused(r) {
			return succeed(c.flags["pid-file"])
		}
	case "kill":
		return c.signalStandIn(r)
	case "ps":
		return json.NewEncoder(os.Stdout).Encode([]int{pid}) // containerd removes a task that has none
	case "state":
		state := specs.State{Version: specs.Version, ID: r.ID, Pid: pid, Status: specs.StateRunning, Bundle: r.Bundle}
		if pid == 0 {
			state.Status = specs.StateStopped
		}
		return json.NewEncoder(os.Stdout).Encode(state)
	}
	return errWaiting
}

func (c call) delete(r *Record) error {
	_ = os.WriteFile(r.path(deletingName), nil, 0o600) // a full /run must not prevent a delete
	if err := r.awaitDelete(); err != nil {
		return err
	}
	if c.flags["force"] == "" && r.awaitsRestart() { // containerd forces only its clearing up after a shim that has died.
		return errRestartDue
	}
	// Without its stand-in, a container has exited for all that its runtime knows.
	if r.Arrived && (r.Waiting() || r.StandIn() == 0) {
		if err := r.End(context.Background()); err != nil {
			return err
		}
		return r.Forget()
	}
	cmd := exec.Command(r.Runtime.Path, c.args...)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	if err := cmd.Run(); err != nil {
		return err
	}
	r.salvageFiles()
	return r.remove()
}

// Forget removes the record of a container that has ended, and any cgroups that runc did not know to be its own.
func (r *Record) Forget() error {
	if config, err := r.Config(); err == nil && r.Arrived {
		r.Runtime.RemoveCgroups(config)
	}
	return r.remove()
}
