package records

import (
	"errors"
	"fmt"
	"os"
	"sync"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/task/agentsock"
)

// PackagedCluster is the cluster's directory on a machine that has the package.
const PackagedCluster = "/etc/perch/cluster"

// ErrNoAgent says that no agent on this machine answers.
var ErrNoAgent = errors.New("no agent on this machine takes namespaces; start `perch host` with --namespaces")

// A Host is one of the machine's running agents.
type Host struct {
	Agent addr.Locator
	agentsock.Reply
}

// Ask calls every agent at once, and returns those that answer.
func (m *Machine) Ask(request agentsock.Request) (hosts []Host, err error) {
	agents, err := m.Agents()
	if len(agents) > 1 { // only the kernel can keep two of them from having one device
		_, request.Device = request.Device.Close(), nil
	}
	all := make([]Host, len(agents))
	var calls sync.WaitGroup
	for i, agent := range agents {
		calls.Go(func() {
			reply, _ := m.Call(agent, request) // one that is down reads the records when it starts
			all[i] = Host{agent, reply}
		})
	}
	calls.Wait()
	for _, h := range all {
		if h.Host != "" {
			hosts = append(hosts, h)
		}
	}
	return hosts, err
}

// Hosts returns the machine's running agents, or the one that is named, or ErrNoAgent.
func (m *Machine) Hosts(name string) ([]Host, error) {
	hosts, err := m.Ask(agentsock.Request{Op: agentsock.OpHello})
	if err != nil {
		return nil, err
	} else if len(hosts) == 0 {
		return nil, fmt.Errorf("%w (looked in %s)", ErrNoAgent, m.dir)
	}
	var names []string
	for _, h := range hosts {
		if names = append(names, h.Host); h.Host == name {
			return []Host{h}, nil
		}
	}
	if name != "" {
		return nil, fmt.Errorf("host %q is not one of those that run on this machine, which are %q", name, names)
	}
	return hosts, nil
}

// Connect tells the agents of an attachment, and reports whether one has opened its device. It offers them device,
// unless that is nil, and closes it.
func (m *Machine) Connect(a netns.Attachment, device *os.File) (connected bool, err error) {
	defer func() { _ = device.Close() }()
	hosts, err := m.Ask(agentsock.Request{Op: agentsock.OpConnect, ID: a.ID, Offer: agentsock.Offer{Token: a.Token, Device: device}})
	for _, h := range hosts {
		if h.Error != "" {
			return false, fmt.Errorf("host %s: %s", h.Host, h.Error)
		}
		connected = connected || h.Attachment != nil && h.Attachment.Token == a.Token
	}
	return connected, err
}

// Attach gives a namespace the address of a task that the caller knows to exist. It does not call the store and
// takes the task from nobody: the namespace is cut off unless the task runs on this machine, or until a move brings it.
func (m *Machine) Attach(a netns.Attachment) (netns.Attachment, error) {
	a = a.Fresh()
	device, err := m.Plug(&a)
	if err != nil {
		return a, err
	}
	if _, err := m.Connect(a, device); err != nil {
		return a, errors.Join(err, m.Remove(a))
	}
	if now, err := m.Find(a.ID); err == nil && now.Token == a.Token { // a move may have taken it
		a.Copy = now.Copy
	}
	return a, nil
}

// Remove has the agents close an attachment's device, and then unplugs it. A disposable one's goes with its namespace.
func (m *Machine) Remove(a netns.Attachment) error {
	if fate, err := m.Fate(a); a.Disposable && err == nil && fate != Attached {
		return nil // the agent has done all that
	}
	// If the namespace's path went first, only an agent's descriptor still leads to it, and keeps it alive.
	_, _ = m.Ask(agentsock.Request{Op: agentsock.OpDetach, ID: a.ID, Offer: agentsock.Offer{Token: a.Token}}) // a directory that has gone has no agents
	if a.Disposable {
		return m.Forget(a)
	}
	return m.Unplug(a)
}

// Keep aborts the move for which a task is frozen here, if it is not too late.
func (m *Machine) Keep(id addr.ID) error {
	_, err := m.Ask(agentsock.Request{Op: agentsock.OpKeep, ID: id})
	return err
}

// End records that the processes of the copy with a token have died, and tells the agents that run.
func (m *Machine) End(id addr.ID, token, cause string) error {
	a, err := m.Find(id)
	if err == nil && (a.Token == token || a.Copy == token) {
		if err = m.Update(a, func(a *netns.Attachment) { a.Ended = cause }); err == nil {
			_, err = m.Ask(agentsock.Request{Op: agentsock.OpConnect, ID: id})
		}
	}
	if errors.Is(err, netns.ErrNotAttached) {
		return nil
	}
	return err
}

// AttachOwn gives this process's namespace the address of a task, unless it has it already. Only the task's agent may
// call it, since the record's path means the reader's namespace.
func (m *Machine) AttachOwn(id addr.ID) error {
	if a, err := m.Find(id); err == nil && a.Exists() {
		return netns.GuardSource(id)
	}
	a, err := netns.PrepareOwn(id)
	if err != nil {
		return err
	}
	device, err := m.Plug(&a)
	if err != nil {
		return err
	}
	return device.Close()
}
