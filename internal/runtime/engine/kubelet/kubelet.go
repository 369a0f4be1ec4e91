// Package kubelet is the engine of Kubernetes pods. Unlike the others it makes and removes no record: the target's kubelet
// has started the pod's twin before the move begins, and the controller deletes whichever pod loses.
package kubelet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"

	"github.com/moby/sys/mountinfo"

	"perch.example/perch/internal/runtime/pod"
	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/internal/runtime/wrapper"
	"perch.example/perch/internal/task/records"
)

// An Engine is the node's kubelet.
type Engine struct{ Machine *records.Machine }

var (
	errNoTwin = errors.New("no twin waits for the pod on the target; evict it, and its controller will move it")
	errCold   = errors.New("a pod never moves cold")
)

// running returns the records of a sandbox's containers that run or wait, in the order of their starts.
func (e Engine) running(n *transit.Note) ([]*wrapper.Record, error) {
	a, err := e.Machine.Find(n.Task)
	if err != nil {
		return nil, err
	}
	namespace, err := a.OpenNamespace()
	if namespace == nil {
		return nil, errors.Join(err, errors.New("the pod's sandbox has gone"))
	}
	defer func() { _ = namespace.Close() }()
	all, err := wrapper.InNetwork(namespace)
	stranger := func(r *wrapper.Record) bool { return r.Pod == nil || r.Pod.Sandbox != a.Container }
	if err == nil && (len(all) == 0 || slices.ContainsFunc(all, stranger)) {
		err = errors.New("the containers in the task's namespace are not those of one pod")
	}
	return all, err
}

// fill makes a note that of this node's pod.
func fill(n *transit.Note, all []*wrapper.Record) error {
	n.PodUID, n.Attached, n.PodDir, n.Containers = all[0].Pod.UID, all[0].Pod.Sandbox, "", nil
	v := volumes{mounts: sync.OnceValues(func() ([]*mountinfo.Info, error) { return mountinfo.GetMounts(nil) })}
	for _, r := range all {
		c := transit.Container{Ref: r.Ref, Name: r.Pod.Name, Pause: r.Pod.Name == "", Layer: true}
		config, err := r.Config()
		if err != nil {
			return err
		} else if err := v.sort(&c, n.PodUID, config.Mounts); err != nil {
			return fmt.Errorf("container %s %w", c.Name, err)
		}
		n.Containers = append(n.Containers, c)
	}
	n.PodDir, n.Containers[len(all)-1].Shared = v.podDir, v.carried()
	return nil
}

// Describe implements engine.Engine.
func (e Engine) Describe(_ context.Context, n *transit.Note) (transit.Facts, error) {
	facts := transit.Facts{Fleeting: n.Attached}
	all, err := e.running(n)
	if err != nil {
		return facts, err
	} else if err := fill(n, all); err != nil {
		return facts, err
	}
	return facts, errors.Join(checkSystemV(all), checkNodeFilesUnused(n, all), checkClaimRoots(n))
}

// Names implements engine.Engine.
func (Engine) Names(context.Context, string) ([]string, error) { return nil, nil }

// Prepare implements engine.Engine. It makes the note the twin's, and pairs its containers with the source's by name.
func (e Engine) Prepare(_ context.Context, n *transit.Note, _ []byte) error {
	theirs := n.Containers
	all, err := e.running(n)
	if err != nil {
		return errNoTwin
	} else if arrival, err := pod.Machine.Expected(all[0].Pod.Sandbox); arrival == nil {
		return errors.Join(errNoTwin, err)
	} else if err := fill(n, all); err != nil {
		return err
	} else if len(all) != len(theirs) {
		return fmt.Errorf("the pod runs %d containers, and its twin %d", len(theirs)-1, len(all)-1)
	}
	for i, r := range all {
		at := slices.IndexFunc(theirs, func(c transit.Container) bool { return c.Name == r.Pod.Name })
		if at < 0 || r.Pod.Name != "" && !r.Waiting() {
			return fmt.Errorf("the twin's container %s does not wait for one of the pod's", r.Pod.Name)
		}
		n.Containers[i].Was = theirs[at].ID
	}
	return nil
}

// Stop implements engine.Engine.
func (Engine) Stop(context.Context, *transit.Note) error { return errCold }

// Start implements engine.Engine.
func (Engine) Start(context.Context, *transit.Note) error { return errCold }

// Settle implements engine.Engine.
func (Engine) Settle(_ context.Context, n *transit.Note) error {
	return errors.Join(announceVersions(pod.Machine, n.Attached), pod.Machine.OpenGate(n.Attached), pod.Machine.Arrived(n.Attached))
}

// Exists implements engine.Engine. kubelet removes a pod's directory once it will never start the pod again.
func (Engine) Exists(_ context.Context, n *transit.Note) (bool, error) {
	_, err := os.Stat(n.PodDir)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return true, err
}

// Remove implements engine.Engine. The containers have ended, so whoever waits at the gate may go on and fail.
func (Engine) Remove(_ context.Context, n *transit.Note) error {
	return pod.Machine.OpenGate(n.Attached)
}
