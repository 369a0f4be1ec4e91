// Package containerd copies containers from one machine's containerd to another's, through its API.
package containerd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/containerd/containerd/api/services/tasks/v1"
	"github.com/containerd/containerd/v2/client"
	"github.com/containerd/containerd/v2/core/containers"
	"github.com/containerd/containerd/v2/defaults"
	"github.com/containerd/containerd/v2/pkg/cio"
	"github.com/containerd/containerd/v2/pkg/namespaces"
	"github.com/containerd/errdefs"
	"github.com/containerd/errdefs/pkg/errgrpc"
	"github.com/opencontainers/runtime-spec/specs-go"
	"golang.org/x/sync/errgroup"

	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/runtime/runc"
	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/internal/runtime/wrapper"
)

const (
	// killPatience is how long a container may take to die.
	killPatience = time.Minute
	// clientPatience is how long a client may take to clear up after its container's exit.
	clientPatience, clientPoll = 5 * time.Second, 50 * time.Millisecond
	// clientGrace is how long one may take to begin.
	clientGrace = 100 * time.Millisecond
	// reapTimeout is how long a starved shim may take to notice that its container has ended.
	reapTimeout = 2 * time.Second
	// shimGrace is how long the start of a shim may go on after its move has aborted.
	shimGrace = 5 * time.Second
	// restartLabel has containerd start a container by itself. While one arrives, or is stopped for a move, it goes by heldRestartLabel.
	restartLabel, heldRestartLabel = "containerd.io/restart.status", "perch.example/restart.status"
)

// An Engine is the machine's containerd.
type Engine struct {
	// LogDir takes the output of a container that wrote to its client, which stays behind.
	LogDir string
}

// connect lends f a client in a note's namespace.
func connect(n *transit.Note, f func(*client.Client) error) error {
	return connectIn(n.Containers[0].Namespace, f)
}

func address() string { return cmp.Or(os.Getenv("CONTAINERD_ADDRESS"), defaults.DefaultAddress) }

func connectIn(namespace string, f func(*client.Client) error) error {
	c, err := client.New(address(), client.WithDefaultNamespace(namespace))
	if err == nil {
		err = errors.Join(f(c), c.Close())
	}
	if err != nil {
		return fmt.Errorf("containerd: %w", err)
	}
	return nil
}

// each visits a note's containers at once. It passes over any that has gone, or is another with that id.
func each(ctx context.Context, n *transit.Note, visit func(client.Container, map[string]string) error) error {
	return connect(n, func(c *client.Client) error {
		var jobs errgroup.Group
		for _, noted := range n.Containers {
			jobs.Go(func() error {
				container, err := c.LoadContainer(ctx, noted.ID)
				if err != nil {
					return ignoreMissing(err)
				}
				info, err := container.Info(ctx, client.WithoutRefreshedMetadata)
				if err != nil || info.Labels[transit.Label] != n.Token {
					return err
				}
				return visit(container, info.Labels)
			})
		}
		return jobs.Wait()
	})
}

func ignoreMissing(err error) error {
	if errdefs.IsNotFound(err) {
		return nil
	}
	return err
}

// Describe implements engine.Engine.
func (Engine) Describe(ctx context.Context, n *transit.Note) (facts transit.Facts, err error) {
	err = connect(n, func(c *client.Client) error {
		for i, noted := range n.Containers {
			info, err := c.ContainerService().Get(ctx, noted.ID)
			if err != nil {
				return err
			} else if keeper := otherKeeper(noted.Namespace, info); keeper != "" {
				return fmt.Errorf("container %s belongs to %s, whose own records cannot be copied", noted.ID, keeper)
			}
			if doomed, err := awaitedByRemover(info); err != nil {
				return err
			} else if doomed {
				facts.Fleeting = info.ID
			}
			n.Containers[i].Layer = info.SnapshotKey != ""
			facts.Need("container", noted.Namespace+"/"+noted.ID, false)
			if strings.HasPrefix(info.Image, "localhost/") {
				facts.Need("image", noted.Namespace+"/"+info.Image, true)
			}
			timeout, err := transit.StopTimeout(info.Labels)
			if err != nil {
				return err
			}
			facts.Labels, facts.StopTimeout = append(facts.Labels, info.Labels), max(facts.StopTimeout, timeout)
		}
		return checkNoneLeft(ctx, c, n)
	})
	return facts, err
}

// Names implements engine.Engine. Each begins with its namespace.
func (Engine) Names(ctx context.Context, kind string) (names []string, err error) {
	err = connectIn(namespaces.Default, func(c *client.Client) error {
		all, failed := c.NamespaceService().List(ctx)
		for _, namespace := range all {
			ctx := namespaces.WithNamespace(ctx, namespace)
			if kind == "image" {
				found, err := c.ImageService().List(ctx)
				for _, image := range found {
					names = append(names, namespace+"/"+image.Name)
				}
				failed = errors.Join(failed, err)
				continue
			}
			found, err := c.ContainerService().List(ctx)
			for _, container := range found {
				names = append(names, namespace+"/"+container.ID)
			}
			failed = errors.Join(failed, err)
		}
		return failed
	})
	return names, err
}

// otherKeeper names a client of containerd that keeps more about a container than containerd does.
func otherKeeper(namespace string, info containers.Container) string {
	switch {
	case info.Labels["io.cri-containerd.kind"] != "" || info.SandboxID != "":
		return "Kubernetes"
	case info.Labels["nerdctl/state-dir"] != "":
		return "nerdctl"
	case namespace == "moby":
		return "Docker"
	}
	return ""
}

// Settle implements engine.Engine.
func (Engine) Settle(ctx context.Context, n *transit.Note) error {
	if err := ifSheltered(ctx, n, shelter.leave); err != nil {
		return err
	}
	return each(ctx, n, func(c client.Container, labels map[string]string) error { return releasePolicy(ctx, c, labels) })
}

func holdPolicy(labels map[string]string) {
	if status := labels[restartLabel]; status != "" {
		labels[heldRestartLabel] = status
		delete(labels, restartLabel)
	}
}

// releasePolicy keeps any that the owner has set since.
func releasePolicy(ctx context.Context, c client.Container, labels map[string]string) (err error) {
	if held := labels[heldRestartLabel]; held != "" {
		_, err = c.SetLabels(ctx, map[string]string{restartLabel: cmp.Or(labels[restartLabel], held), heldRestartLabel: ""})
	}
	return err
}

// Exists implements engine.Engine. If their move was cut short, it first hands them back to their owner.
func (Engine) Exists(ctx context.Context, n *transit.Note) (bool, error) {
	if !n.Moving() {
		if err := ifSheltered(ctx, n, shelter.revive, shelter.leave); err != nil {
			return false, err
		}
	} else if s, err := loadShelter(n); s != nil || err != nil {
		return s != nil, err
	}
	found := errors.New("found")
	err := each(ctx, n, func(client.Container, map[string]string) error { return found })
	if errors.Is(err, found) {
		return true, nil
	} else if err != nil || n.Stage != transit.Resident {
		return false, err
	}
	var later string
	err = connect(n, func(c *client.Client) (err error) {
		later, err = joiner(ctx, c, n.Namespace, nil)
		return err
	})
	return later != "", err
}

// Remove implements engine.Engine.
func (Engine) Remove(ctx context.Context, n *transit.Note) error {
	if err := deleteAll(ctx, n); err != nil {
		return err
	}
	return ifSheltered(ctx, n, shelter.leave)
}

func deleteAll(ctx context.Context, n *transit.Note) error {
	return each(ctx, n, func(c client.Container, _ map[string]string) error {
		task, err := c.Task(ctx, nil)
		if err == nil {
			err = deleteEnded(ctx, task)
		}
		if errdefs.IsNotFound(err) { // a call that was cut short may have left a shim with no task, which keeps the id taken
			err = connect(n, func(daemon *client.Client) error {
				_, err := daemon.TaskService().Delete(ctx, &tasks.DeleteTaskRequest{ContainerID: c.ID()})
				return errgrpc.ToNative(err)
			})
		}
		if ignoreMissing(err) != nil {
			return err
		}
		return errors.Join(os.RemoveAll(terminalDir(n, c.ID())), ignoreMissing(c.Delete(ctx, client.WithSnapshotCleanup)))
	})
}

// deleteEnded deletes a task whose processes should have been killed already. It first gives the shim time to collect them.
// Another kill would start perch-runc and runc, and the gate would refuse it for as long as the first process is a zombie.
func deleteEnded(ctx context.Context, task client.Task) error {
	waiting, cancel := context.WithTimeout(ctx, reapTimeout)
	defer cancel()
	exited, err := task.Wait(waiting)
	if err != nil {
		return err
	}
	if status := <-exited; status.Error() == nil {
		if _, err := task.Delete(ctx); !errdefs.IsFailedPrecondition(err) {
			return err
		}
	}
	_, err = task.Delete(ctx, client.WithProcessKill)
	return err
}

// Stop implements engine.Engine.
func (Engine) Stop(ctx context.Context, n *transit.Note) error {
	// A call that was cancelled could still take effect, after the abort had undone it.
	uncancelled, cancel := context.WithTimeout(context.WithoutCancel(ctx), killPatience)
	defer cancel()
	if err := connect(n, func(c *client.Client) error { return takeShelter(uncancelled, c, n) }); err != nil {
		return err
	}
	if err := each(ctx, n, func(c client.Container, _ map[string]string) error { return checkRuns(ctx, c) }); err != nil {
		return err
	}
	return each(ctx, n, func(c client.Container, labels map[string]string) error {
		task, err := c.Task(ctx, nil)
		if err != nil {
			return err
		}
		timeout, err := transit.StopTimeout(labels)
		if err != nil {
			return err
		}
		// A container that has had its signal is of no more use, so it is seen to its end even if the move aborts.
		lasting, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout+killPatience)
		defer cancel()
		signal, err := client.GetStopSignal(ctx, c, syscall.SIGTERM)
		if err != nil {
			return err
		}
		exited, err := task.Wait(lasting)
		if err != nil {
			return err
		}
		record, err := wrapper.Find(n.Container(c.ID()).Ref)
		if err != nil {
			return err
		}
		if err := record.ExpectRestart(); err != nil {
			return err
		}
		if err := record.BeginStop(signal, timeout); err != nil {
			return err
		}
		n.Container(c.ID()).Spared = false
		if err := record.FinishStop(lasting); err != nil {
			return err
		}
		status := <-exited
		return status.Error()
	})
}

func checkRuns(ctx context.Context, c client.Container) error {
	task, err := c.Task(ctx, nil)
	if err != nil {
		return err
	}
	status, err := task.Status(ctx)
	if err == nil && status.Status != client.Running {
		return runc.ErrNotRunning
	}
	return err
}

// Start implements engine.Engine.
func (e Engine) Start(ctx context.Context, n *transit.Note) error {
	s, err := loadShelter(n)
	if err != nil {
		return err
	}
	for began := time.Now(); ; {
		if err = ifSheltered(ctx, n, shelter.lease, shelter.revive, shelter.clearBundles); err == nil {
			err = e.start(ctx, n, s)
		}
		if err == nil || s == nil || time.Since(began) > clientPatience || !wait.For(ctx, clientPoll) {
			return err
		}
	}
}

func (e Engine) start(ctx context.Context, n *transit.Note, s shelter) error {
	return each(ctx, n, func(c client.Container, labels map[string]string) error {
		if n.Container(c.ID()).Spared {
			return nil
		}
		if task, err := c.Task(ctx, nil); err == nil {
			if status, err := task.Status(ctx); err != nil || status.Status == client.Running {
				return err
			}
			if err := deleteForRestart(ctx, n.Container(c.ID()).Ref, task); err != nil {
				return err
			}
		}
		if n.Namespace != "" {
			if err := joinNetwork(ctx, c, n.Namespace); err != nil {
				return err
			}
		}
		io, err := e.newStdio(ctx, n, c, labels)
		if err != nil {
			return err
		}
		defer func() { _ = io.Close() }()
		task, err := newTask(ctx, c, io, s[c.ID()].root)
		if err != nil {
			return err
		}
		record, err := wrapper.Find(transit.Ref{Engine: transit.Containerd, Namespace: n.Containers[0].Namespace, ID: c.ID()})
		if err != nil {
			return err
		} else if n.Awaited() && !record.Waiting() { // it would run afresh
			return fmt.Errorf("container %s got no stand-in", c.ID())
		}
		if err := task.Start(ctx); err != nil || labels[inputEndedLabel] == "" {
			return err
		}
		return task.CloseIO(ctx, client.WithStdinCloser)
	})
}

// deleteForRestart deletes a stopped task, which the wrapper has kept from containerd's other clients.
func deleteForRestart(ctx context.Context, ref transit.Ref, task client.Task) error {
	if record, err := wrapper.Find(ref); err == nil { // or else nothing keeps it
		if err := record.BeginRestart(); err != nil {
			return err
		}
	}
	_, err := task.Delete(ctx, client.WithProcessKill)
	return ignoreMissing(err)
}

// joinNetwork has a container's record name the network namespace at a path, as that of an arrival does already.
func joinNetwork(ctx context.Context, c client.Container, path string) error {
	config, err := c.Spec(ctx)
	if err := cmp.Or(err, runc.CheckConfig(config)); err != nil {
		return err
	}
	if joined := runc.Namespace(config, specs.NetworkNamespace); joined == nil || joined.Path == path {
		return nil
	}
	runc.JoinNetwork(config, path)
	return c.Update(ctx, client.UpdateContainerOpts(client.WithSpec(config)))
}

// newTask lets a shim finish starting though ctx ends. One that is cut short can keep its socket and never answer, and
// containerd would give it the next container of that id.
func newTask(ctx context.Context, c client.Container, io cio.IO, option client.NewTaskOpts) (client.Task, error) {
	lasting, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	stop := context.AfterFunc(ctx, func() { time.AfterFunc(shimGrace, cancel) })
	defer stop()
	return c.NewTask(lasting, func(string) (cio.IO, error) { return io, nil }, option)
}
