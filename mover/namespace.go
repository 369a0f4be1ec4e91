package mover

import (
	"errors"
	"fmt"
	"os"
	"sync"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/task/records"
)

// A Namespace is a network namespace that a mover has made for a task. It costs one descriptor and no thread.
type Namespace struct {
	file       *os.File
	machine    *records.Machine
	attachment netns.Attachment
}

// making is held while a namespace is made. The kernel takes one lock for the whole machine at most steps of that, so
// more at once are no faster. They would all finish late and together, and keep the agents from that lock meanwhile.
var making sync.Mutex

// NewNamespace makes a namespace with the address of an existing task, on the machine whose directory is dir.
// It is cut off until the task runs there. It needs root.
func NewNamespace(dir string, id addr.ID) (*Namespace, error) {
	return NewNamespaceWithDevice(dir, id, netns.DefaultDevice)
}

// NewNamespaceWithDevice is NewNamespace for a task that knows its interface by another name than perch0.
func NewNamespaceWithDevice(dir string, id addr.ID, device string) (*Namespace, error) {
	machine, err := records.Open(dir)
	if err != nil {
		return nil, err
	}
	making.Lock()
	defer making.Unlock()
	file, err := netns.Create()
	if err != nil {
		return nil, err
	}
	a, err := machine.Attach(netns.Attachment{ID: id, Namespace: netns.PathOf(file), Device: device, Disposable: true})
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Namespace{file, machine, a}, nil
}

// Path names the namespace to other processes.
func (n *Namespace) Path() string { return n.attachment.Namespace }

// Do runs f on a thread in the namespace. The sockets and processes that it makes stay there.
func (n *Namespace) Do(f func() error) error { return netns.Inside(n.file, f) }

// HandTo makes a process in the namespace its keeper, so that the task outlives the mover. It is in the place of Close.
func (n *Namespace) HandTo(pid int) error {
	path := fmt.Sprintf("/proc/%d/ns/net", pid)
	if err := n.machine.Update(n.attachment, func(a *netns.Attachment) { a.Namespace = path }); err != nil {
		return err
	}
	n.attachment.Namespace = path
	return n.file.Close()
}

// Close cuts the namespace off from its task, and lets go of it. The kernel removes it with its last socket.
func (n *Namespace) Close() error {
	return errors.Join(n.machine.Remove(n.attachment), n.file.Close())
}

// Enter runs f on a thread in the network namespace that a path names.
func Enter(namespace string, f func() error) error { return netns.InsidePath(namespace, f) }

// Tasks lists the copies that have a namespace on a machine, for a mover that has restarted. None has its NetNS, and
// each Namespace is the path by which it was attached.
func Tasks(dir string) (tasks []Task, err error) {
	machine, err := records.Open(dir)
	if err != nil {
		return nil, err
	}
	all, err := machine.Attachments()
	for _, a := range all {
		if a.Machine {
			continue
		}
		tasks = append(tasks, Task{ID: a.ID, Token: a.CopyToken(), Epoch: a.Epoch, Dir: machine.Dir(), Agent: a.Agent, Namespace: a.Namespace, Container: a.Container})
	}
	return tasks, err
}

// Ended reports that the processes of the copy with t's Token have died, so that the task is listed as lost. An agent that
// is down hears of it when it starts. It does nothing if that copy is no longer the task's.
func Ended(t Task, cause string) error {
	if t.Token == "" {
		return errors.New("the task has no Token; pass one that a step or Tasks gave")
	}
	machine, err := records.Open(t.Dir)
	if err != nil {
		return err
	}
	return machine.End(t.ID, t.Token, fmt.Sprintf("its program ended: %.*s", maxComplaint, cause))
}
