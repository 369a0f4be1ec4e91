package ownership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/node/rpc"
	"perch.example/perch/internal/task/records"
)

const (
	// watchEvery is how often the store is asked about each stray.
	watchEvery = 2 * time.Second
	// watchMisses is how many looks in a row must miss a stray, since one does if the process that it follows ends.
	watchMisses = 3
)

// A Newcomer is a host that is about to register afresh.
type Newcomer struct {
	Cluster, Name string
	At            addr.Locator
	Machine       *records.Machine // nil if it takes no namespaces
	// Discard, unless it is nil, ends a copy with the mover's help. own says that Machine records it as this host's.
	Discard   func(a netns.Attachment, own bool)
	CallStore func(func(*client.Client) error) error
	// Failed is told why each attempt at the store has failed.
	Failed func(error)
}

// An occupant is a copy of a task that has processes on this machine. It may be any agent's.
type occupant struct {
	netns.Attachment        // its record, or else what its device shows; Epoch is zero if neither says
	recorded         bool   // in the newcomer's directory
	own              bool   // recorded as this host's, at its new address or its last
	served           bool   // an agent has its device open, and will hear of its fate
	path             string // of a process's namespace
}

// Settle deals with the copies that have processes on this machine, as when an agent is started without the name, address
// or directory that it had. It fails if registering would lose one. Otherwise it ends those that the store has given up for
// good, since no fence would reach them. It tries the store until ctx ends.
//
// It returns the strays, for Watch: the other copies that no agent serves. Their agent may be a neighbour that will be
// back, or this one as it was, and then no fence will reach them either.
func (n Newcomer) Settle(ctx context.Context) (strays []netns.Attachment, err error) {
	all, err := n.occupants()
	if err != nil {
		return nil, fmt.Errorf("look for live tasks: %w", err)
	}
	var givenUp []occupant
	if err := n.CallStore(func(store *client.Client) error {
		for _, o := range all {
			task, found, err := n.ask(ctx, store, &o)
			for err != nil {
				if err := n.awaitRetry(ctx, o, err); err != nil {
					return err
				}
				task, found, err = n.ask(ctx, store, &o)
			}
			if !o.givenUp(task) {
				if err := n.checkSpared(o, task, found); err != nil {
					return err
				} else if o.stray() {
					strays = append(strays, o.Attachment)
				}
			} else if !o.served && (o.recorded || o.Epoch != 0) { // or else the device may be a live task's, which borrows the address
				givenUp = append(givenUp, o)
			}
		}
		return nil
	}); err != nil {
		return nil, err
	}
	return strays, n.endAll(givenUp)
}

// givenUp reports whether the store will never take the copy back. Being lost or unknown is not enough: a task that a
// census missed reads so, and may come back under its epoch.
func (o occupant) givenUp(task client.Task) bool {
	return task.State == client.TaskDeleted || o.Epoch != 0 && task.Epoch > o.Epoch
}

func (o occupant) stray() bool { return !o.served && o.Epoch != 0 }

func (o occupant) is(a netns.Attachment) bool {
	return o.ID == a.ID && o.Token == a.Token && o.Identity == a.Identity
}

// Watch ends each of Settle's strays once the store has given it up for good. It leaves one alone from when it sees an
// agent serve it, and returns when none is left or ctx ends. It does not call Failed.
func (n Newcomer) Watch(ctx context.Context, strays []netns.Attachment, log *slog.Logger) {
	misses := map[netns.Attachment]int{}
	for _, a := range strays {
		misses[a] = 0
	}
	for len(misses) > 0 && wait.For(ctx, watchEvery) {
		tasks := map[addr.ID]client.Task{}
		if err := n.CallStore(func(store *client.Client) (err error) {
			for a := range misses {
				if tasks[a.ID], err = store.GetTask(ctx, a.ID); err != nil && client.ReasonOf(err) != client.NotFound {
					return err
				}
			}
			return nil
		}); err != nil {
			log.Debug("cannot ask the store about the copies that no agent serves; still trying", "error", err)
		}
		// The look comes second, since it can go out of date, and the store's word cannot.
		all, err := n.occupants()
		if err != nil {
			log.Warn("cannot look for the copies that no agent serves; still trying", "error", err)
			continue
		}
		var givenUp []occupant
		for a := range misses {
			at := slices.IndexFunc(all, func(o occupant) bool { return o.is(a) })
			if at < 0 {
				if misses[a]++; misses[a] == watchMisses {
					delete(misses, a)
				}
			} else if misses[a] = 0; !all[at].stray() {
				delete(misses, a)
			} else if all[at].givenUp(tasks[a.ID]) {
				log.Warn("ending a copy that was given up, and that no agent serves", "task", a.ID, "namespace", all[at].path)
				givenUp = append(givenUp, all[at])
			}
		}
		if err := n.endAll(givenUp); err != nil {
			log.Warn("cannot end a copy that was given up; still trying", "error", err)
		}
	}
}

func (n Newcomer) endAll(givenUp []occupant) error {
	failures := make([]error, len(givenUp))
	var ending sync.WaitGroup
	for i, o := range givenUp {
		ending.Go(func() {
			if err := n.end(o); err != nil {
				failures[i] = fmt.Errorf("stop the old copy of task %v, in %s: %w", o.ID, o.path, err)
			}
		})
	}
	ending.Wait()
	return errors.Join(failures...)
}

// ask returns what the store has of a copy's task, and sets o.own.
func (n Newcomer) ask(ctx context.Context, store *client.Client, o *occupant) (task client.Task, found bool, err error) {
	if o.own = o.recorded && o.Agent == n.At; o.recorded && !o.own {
		for h, err := range store.ListHosts(ctx, client.HostFilter{Name: n.Name}) {
			if err != nil && client.ReasonOf(err) != client.NotFound {
				return task, false, err
			}
			o.own = o.own || err == nil && h.Locator == o.Agent
		}
	}
	if task, err = store.GetTask(ctx, o.ID); client.ReasonOf(err) == client.NotFound {
		return task, false, nil
	}
	return task, err == nil, err
}

// awaitRetry pauses after a failed question, or says why not to ask again. It does not wait for the machine to be counted
// if no agent serves the copy, since that would take the agent which this one has replaced.
func (n Newcomer) awaitRetry(ctx context.Context, o occupant, failure error) error {
	if refusal, ok := errors.AsType[*client.Error](failure); ok && refusal.Detail == rpc.MachineUncounted && !o.served {
		return fmt.Errorf("task %v still has processes here, in %s, and a restored store has not heard from their agent: "+
			"start that with --namespaces, the settings and the saved state as before, or else stop those processes", o.ID, o.path)
	}
	if n.Failed(failure); !wait.For(ctx, 100*time.Millisecond) {
		return failure
	}
	return nil
}

// checkSpared fails if registering would lose a copy that the store has not given up.
func (n Newcomer) checkSpared(o occupant, task client.Task, found bool) error {
	const refusal = "task %v still has processes here, in %s, and starting afresh would lose it: start with --namespaces, "
	const missed = "the settings and the saved state as before, in case a restored store has missed this host, or else "
	switch {
	case task.Kind == netns.Kind && (task.Host == n.Name || task.Locator == n.At || task.Move != nil && task.Move.To == n.Name):
		return fmt.Errorf(refusal+"the name %q, the address %v, the rack and the directory as before, or give the host's tasks up with `perch host off`",
			o.ID, o.path, task.Host, task.Locator)
	case o.own && !found:
		return fmt.Errorf(refusal+missed+"stop those processes", o.ID, o.path)
	case o.own && task.State == client.TaskLost:
		return fmt.Errorf(refusal+missed+"give the task up with `perch task restart` or `perch task delete`, since `perch host off` does not", o.ID, o.path)
	}
	return nil
}

// occupants returns the copies whose devices one of the cluster's agents has opened. None has if a container was
// started since the boot, and waits for its task to be restarted.
func (n Newcomer) occupants() (all []occupant, err error) {
	occupied, err := netns.Occupied()
	for id, paths := range occupied {
		var record netns.Attachment
		if n.Machine != nil {
			record, _ = n.Machine.Find(id) // the device stands in for one that cannot be read
		}
		for _, path := range paths {
			seen, err := netns.Inspect(path, n.Cluster, id, record)
			if err != nil {
				return nil, err
			} else if seen != nil {
				all = append(all, occupant{Attachment: seen.Attachment, recorded: seen.Recorded, served: seen.Served, path: path})
			}
		}
	}
	return all, err
}

// end cuts a copy off and ends its processes. Another agent's record stays, so that it calls its own mover if it returns.
func (n Newcomer) end(o occupant) error {
	a := o.Attachment
	a.Namespace = cmp.Or(a.Namespace, o.path)
	namespace, err := a.OpenNamespace()
	if namespace == nil {
		return err
	}
	defer func() { _ = namespace.Close() }()
	o.Namespace = netns.PathOf(namespace)
	if o.own {
		n.Discard(a, true)
		return o.RemoveDevice()
	}
	if err := o.RemoveDevice(); err != nil {
		return err
	}
	if !o.recorded && o.Device == netns.DefaultDevice { // a `perch run` may be stopping it, and a second SIGTERM would hurry it
		if err := netns.AwaitEmpty(namespace, netns.StopGrace+time.Second); err != nil {
			return err
		}
		err = netns.EndProcesses(namespace, 0)
	}
	if n.Discard != nil {
		n.Discard(a, false)
	} else if !a.Attended() {
		err = netns.EndProcesses(namespace, netns.StopGrace)
	}
	return err
}
