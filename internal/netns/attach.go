package netns

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"perch.example/perch/client"
	"perch.example/perch/internal/wait"
)

// connectPatience is how long a new task's agent may take to hear of it.
const connectPatience = 5 * time.Second

// ErrNoAgent says that no agent on this machine answers.
var ErrNoAgent = errors.New("no agent on this machine takes namespaces; start `perch host` with --namespaces")

// ask calls every agent at once, and returns the replies of those that run.
func (m *Machine) ask(request Request) (replies []Reply) {
	agents, _ := m.Agents()
	all := make([]Reply, len(agents))
	var calls sync.WaitGroup
	for i, agent := range agents {
		calls.Go(func() { all[i], _ = m.Call(agent, request) })
	}
	calls.Wait()
	for _, r := range all {
		if r.Host != "" {
			replies = append(replies, r)
		}
	}
	return replies
}

// Hosts returns the names of the machine's running agents, or ErrNoAgent.
func (m *Machine) Hosts() (names []string, err error) {
	for _, r := range m.ask(Request{Op: OpHello}) {
		names = append(names, r.Host)
	}
	if len(names) == 0 {
		return nil, fmt.Errorf("%w (looked in %s)", ErrNoAgent, m.dir)
	}
	return names, nil
}

// connect tells the agents of an attachment, and reports whether one has opened its device.
func (m *Machine) connect(a Attachment) (connected bool, err error) {
	for _, r := range m.ask(Request{Op: OpConnect, ID: a.ID}) {
		if r.Error != "" {
			return false, fmt.Errorf("host %s: %s", r.Host, r.Error)
		}
		connected = connected || r.Attachment != nil && r.Attachment.Token == a.Token
	}
	return connected, nil
}

// Attach gives a namespace the address of an existing task. It does not call the store and takes the task
// from nobody: the namespace is cut off unless the task runs on this machine, or until a move brings it.
func (m *Machine) Attach(a Attachment) (Attachment, error) {
	a.Token = "perch-" + rand.Text()
	if err := m.plug(a); err != nil {
		return a, err
	}
	if _, err := m.connect(a); err != nil {
		return a, errors.Join(err, m.Unplug(a))
	}
	return a, nil
}

// Allocate creates a task, attaches a namespace to it, and waits until its packets flow. An empty host
// means the first on this machine that takes the task.
func (m *Machine) Allocate(ctx context.Context, store *client.Client, host string, a Attachment) (Attachment, error) {
	hosts, err := m.Hosts()
	if err != nil {
		return a, err
	}
	err = fmt.Errorf("host %q is not one of this machine's, which are %q", host, hosts)
	var created client.Created
	for _, name := range hosts {
		if host == "" || host == name {
			created, err = store.CreateTasks(ctx, client.CreateRequest{Groups: []client.TaskGroup{{Kind: Kind, Host: name}}})
			if client.OutcomeOf(err) != client.Refused || client.ReasonOf(err) == client.NoMajority {
				break
			}
		}
	}
	if err != nil {
		return a, err
	}
	a.ID, a.Allocated, a.Token = created.First, true, "perch-"+rand.Text()
	if err = m.plug(a); err == nil {
		err = m.awaitConnection(ctx, a)
	}
	if err != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), connectPatience)
		defer cancel()
		_, undone := store.DeleteTasks(ctx, client.DeleteRequest{Tasks: []client.TaskRef{{ID: a.ID}}})
		return a, errors.Join(err, undone, m.Unplug(a))
	}
	return a, nil
}

func (m *Machine) awaitConnection(ctx context.Context, a Attachment) error {
	ctx, cancel := context.WithTimeoutCause(ctx, connectPatience, fmt.Errorf("the agent has not started task %v", a.ID))
	defer cancel()
	for {
		if connected, err := m.connect(a); connected || err != nil {
			return err
		}
		if !wait.For(ctx, 10*time.Millisecond) {
			return context.Cause(ctx)
		}
	}
}

// Detach removes an attachment. It deletes the task too if that was created for it, unless the task has
// left the machine or is moving. If that fails, the attachment stays, so that Detach can be repeated.
func (m *Machine) Detach(ctx context.Context, store *client.Client, a Attachment) error {
	if now, err := m.Find(a.ID); err == nil && now.Token == a.Token && a.Allocated {
		if err := m.release(ctx, store, now); err != nil {
			return fmt.Errorf("release %v: %w", a.ID, err)
		}
	}
	err := m.Unplug(a)
	// If the namespace's path went first, only the agent's descriptor still leads to it, and keeps it alive.
	m.ask(Request{Op: OpConnect, ID: a.ID})
	return err
}

func (m *Machine) release(ctx context.Context, store *client.Client, a Attachment) error {
	for {
		task, err := store.GetTask(ctx, a.ID)
		if client.ReasonOf(err) == client.NotFound { // the store was restored from before it
			return nil
		} else if err != nil {
			return err
		}
		here := task.State == client.TaskRunning && m.Has(task.Locator) && task.Epoch == max(a.Epoch, 1)
		if !here {
			return nil // it is a scheduler's now
		}
		_, err = store.DeleteTasks(ctx, client.DeleteRequest{Tasks: []client.TaskRef{{ID: a.ID, Version: task.Version}}})
		if reason := client.ReasonOf(err); reason != client.VersionMismatch && reason != client.Moving {
			return err
		}
	}
}
