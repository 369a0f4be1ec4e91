// Package ownership makes the store's calls for a machine's namespaces: it creates a task with its namespace, checks an
// address that is borrowed, deletes a task with its owner, and ends the copies that the store has given up.
package ownership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/task/agentsock"
	"perch.example/perch/internal/task/records"
	"perch.example/perch/internal/wire"
)

// Tasks are those of one machine, as the store has them.
type Tasks struct{ *records.Machine }

// On returns a machine's tasks.
func On(m *records.Machine) Tasks { return Tasks{m} }

// connectPatience is how long a new task's agent may take to hear of it.
const connectPatience = 5 * time.Second

// CallStore lends f a connection over which it may act as a host at an agent's IP address.
func CallStore(keys *cluster.Cluster, agent addr.Locator, f func(*client.Client) error) error {
	store, err := client.New(client.Config{Cluster: keys, Role: cluster.Host, From: agent})
	if err != nil {
		return err
	}
	defer store.Close()
	return f(store)
}

// ReadStore is CallStore from the address of any agent here, since after a revocation the shared certificate works at no other.
func (m Tasks) ReadStore(keys *cluster.Cluster, f func(*client.Client) error) error {
	return CallStore(keys, m.Caller(), f)
}

// Caller returns an agent whose address the machine still has, and rather one that runs. It is zero if there is none.
func (m Tasks) Caller() (caller addr.Locator) {
	agents, _ := m.Agents() // the route then picks an address, as it does with no agent
	for _, agent := range agents {
		if runs, _ := m.Runs(agent); hasAddress(agent) && (runs || caller == 0) {
			caller = agent
		}
	}
	return caller
}

func hasAddress(l addr.Locator) bool {
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: l.AddrPort().Addr().AsSlice()})
	return err == nil && conn.Close() == nil
}

// Claim is Attach for an address that a user gave. It must know which copy is meant, since an agent here may have yet to
// hear that its own was given up. The caller may say so, by LeastEpoch or by the token of an open move, and a move
// that awaits a namespace says so too. Otherwise only the store can.
func (m Tasks) Claim(ctx context.Context, keys *cluster.Cluster, a netns.Attachment) (netns.Attachment, error) {
	if a.Copy != "" && !netns.IsToken(a.Copy) {
		return a, fmt.Errorf("%s is %q, which is no step's token", netns.TokenVariable, a.Copy)
	}
	hosts, err := m.Ask(agentsock.Request{Op: agentsock.OpHello, ID: a.ID})
	if err == nil && !slices.ContainsFunc(hosts, func(h records.Host) bool { return vouches(h, a) }) {
		a.LeastEpoch, err = m.currentEpoch(ctx, keys, a.ID, a.LeastEpoch, a.Tenant)
	}
	if err != nil {
		return a, fmt.Errorf("check the address %v: %w", a.ID, err)
	}
	return m.AttachAgain(a)
}

// vouches reports whether an agent's word shows that an attachment is for its copy, and of the right tenant.
func vouches(h records.Host, a netns.Attachment) bool {
	if a.Tenant != "" && a.Tenant.String() != h.Tenant {
		return false
	} else if a.LeastEpoch != 0 {
		return h.Epoch == a.LeastEpoch
	}
	return (h.Awaited && a.Tenant == "") || (a.Copy != "" && h.Moving == a.Copy)
}

// currentEpoch asks the store, and fails if the answer is not want, unless that is zero. It refuses an address that no
// task has, since the namespace would later answer for whichever task got it.
func (m Tasks) currentEpoch(ctx context.Context, keys *cluster.Cluster, id addr.ID, want uint32, tenant addr.Tenant) (uint32, error) {
	var task client.Task
	err := m.ReadStore(keys, func(store *client.Client) (err error) {
		task, err = store.GetTask(ctx, id)
		return err
	})
	switch {
	case err != nil:
		return 0, err
	case task.State == client.TaskDeleted:
		return 0, errors.New("its task has been deleted")
	case !slices.Contains([]string{netns.Kind, wire.MachineKind, "unknown", ""}, task.Kind): // a restore may leave it unknown
		return 0, fmt.Errorf("its task is of the kind %q, and only one of the kind %q takes a namespace", task.Kind, netns.Kind)
	case tenant != "" && tenant.String() != task.Tenant.String():
		return 0, fmt.Errorf("its task is not of the tenant %q", tenant)
	case want != 0 && want != task.Epoch:
		return 0, fmt.Errorf("its task has epoch %d, not %d", task.Epoch, want)
	}
	return task.Epoch, nil
}

// RemoveOutlived removes the attachments that wait for a task which has been deleted, of which only its own host is told.
// It passes over the tasks for which busy is true.
func (m Tasks) RemoveOutlived(ctx context.Context, keys *cluster.Cluster, busy func(addr.ID) bool) error {
	all, err := m.AttachmentsBut(busy)
	all = slices.DeleteFunc(all, func(a netns.Attachment) bool { return a.Epoch != 0 || a.Allocated || a.Disposable || a.Machine })
	if len(all) == 0 {
		return err
	}
	return errors.Join(err, m.ReadStore(keys, func(store *client.Client) (failed error) {
		for _, a := range all {
			task, err := store.GetTask(ctx, a.ID)
			if err == nil && task.State == client.TaskDeleted {
				err = m.Remove(a)
			}
			failed = cmp.Or(failed, err)
		}
		return failed
	}))
}

// Allocate creates a task, attaches a namespace to it, and waits until its packets flow. An empty host
// means the first on this machine that takes the task.
func (m Tasks) Allocate(ctx context.Context, keys *cluster.Cluster, host string, a netns.Attachment) (netns.Attachment, error) {
	hosts, err := m.awaitHosts(ctx, host, startingAgent)
	if err != nil {
		return a, err
	}
	if err := m.detachAbandoned(ctx, keys, a.Owner()); err != nil {
		return a, err
	}
	if err := m.clearDismissed(ctx, keys, hosts, a.Owner()); err != nil {
		return a, err
	}
	a = a.Fresh()
	a.Allocated = true
	if err := m.Intend(a); err != nil {
		return a, err
	}
	for _, h := range hosts {
		err = CallStore(keys, h.Agent, func(store *client.Client) error {
			if err := m.releaseLost(ctx, store, a.Owner()); err != nil {
				return err
			}
			group := client.TaskGroup{Kind: netns.Kind, Host: h.Host, Args: []byte(a.Token), Owner: uint64(a.Owner()), Name: a.Name, Tenant: a.Tenant, SpreadGroup: a.SpreadGroup}
			created, err := store.CreateTasks(ctx, client.CreateRequest{Groups: []client.TaskGroup{group}})
			a.ID = created.First
			return err
		})
		if client.OutcomeOf(err) != client.Refused || client.ReasonOf(err) == client.NoMajority {
			break
		}
	}
	var device *os.File
	if err == nil {
		device, err = m.Plug(&a)
	}
	if err == nil {
		err = m.awaitConnection(ctx, a, device)
	}
	if err != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), connectPatience)
		defer cancel()
		return a, errors.Join(err, m.Detach(ctx, keys, a))
	}
	return a, m.ForgetIntent(a)
}

// startingAgent is the directory that systemd keeps for as long as the packaged agent runs, or is about to.
const startingAgent = "/run/perch-host"

// startPatience leaves most of a CNI call's time for the rest of it.
const startPatience = 20 * time.Second

// awaitHosts is Hosts, but waits for an agent while a directory says that one is starting. At a boot, runtimes try only once.
func (m Tasks) awaitHosts(ctx context.Context, host, starting string) ([]records.Host, error) {
	for giveUp := time.Now().Add(startPatience); ; {
		hosts, err := m.Hosts(host)
		if !errors.Is(err, records.ErrNoAgent) || time.Now().After(giveUp) {
			return hosts, err
		}
		if _, absent := os.Stat(starting); absent != nil || !wait.For(ctx, 50*time.Millisecond) {
			return nil, err
		}
	}
}

// releaseLost deletes the task that a container had before its machine crashed, for which its runtime may have sent no DEL.
// That task would keep the name which the container now asks for.
func (m Tasks) releaseLost(ctx context.Context, store *client.Client, owner netns.Owner) error {
	if owner == 0 {
		return nil
	}
	return m.releaseOwned(ctx, store, "", func(t client.OwnedTask) bool { return t.Lost && netns.Owner(t.Owner) == owner })
}

// detachAbandoned undoes a container's ADDs that were killed. Their intents would pass for a later container's.
func (m Tasks) detachAbandoned(ctx context.Context, keys *cluster.Cluster, owner netns.Owner) error {
	if owner == 0 {
		return nil
	}
	intents, _ := m.Intents() // another's that cannot be read must not stop this one
	for _, a := range intents {
		if a.Owner() == owner && !a.Detached {
			if err := m.Detach(ctx, keys, a); err != nil {
				return err
			}
		}
	}
	return nil
}

func (m Tasks) awaitConnection(ctx context.Context, a netns.Attachment, device *os.File) error {
	ctx, cancel := context.WithTimeoutCause(ctx, connectPatience, fmt.Errorf("the agent has not started task %v", a.ID))
	defer cancel()
	for ; ; device = nil {
		if connected, err := m.Connect(a, device); connected || err != nil {
			return err
		}
		if !wait.For(ctx, 10*time.Millisecond) {
			return context.Cause(ctx)
		}
	}
}

// Detach removes an attachment, or an intent. It deletes the task too if that was created for it, unless the task
// has left the machine. If that fails, the attachment stays, so that Detach can be repeated. A task that is moving,
// or that a census has missed, is deleted by its agent if it turns out to stay.
func (m Tasks) Detach(ctx context.Context, keys *cluster.Cluster, a netns.Attachment) error {
	intended, err := m.Withdraw(a.Token)
	if a.ID = cmp.Or(a.ID, intended); err != nil || a.ID == 0 {
		return err
	}
	now, err := m.Find(a.ID)
	recorded := err == nil && now.Token == a.Token
	switch {
	case err != nil && !errors.Is(err, netns.ErrNotAttached):
		return err
	case recorded:
		a = now
	}
	owed := false
	if a.Allocated && (recorded || intended != 0) {
		announce := func(token string) {
			if recorded && a.Network != "" {
				_, _ = m.Ask(agentsock.Request{Op: agentsock.OpRelease, ID: a.ID, Offer: agentsock.Offer{Token: token}}) // a directory that has gone has no agents
			}
		}
		announce(a.Token) // the store's order may reach the agent before Remove does
		m.awaitParked(ctx, a.ID)
		if err = m.release(ctx, keys, a, func() (bool, error) { return m.Owns(a) }); errors.Is(err, errUnsettled) {
			owed, err = m.DeleteLater(a)
		}
		if err != nil {
			if client.OutcomeOf(err) == client.Refused { // so the container lives on
				announce("")
			}
			return fmt.Errorf("release %v: %w", a.ID, err)
		}
	}
	if err = m.Remove(a); err == nil && !owed {
		err = m.ForgetIntent(a)
	}
	if err != nil {
		return err
	}
	return m.ForgetMoved(a)
}

// DetachLater is for an attachment that Detach has failed on, and that nobody will come back to. It removes it, and
// leaves its task to the agent to delete.
func (m Tasks) DetachLater(a netns.Attachment) (err error) {
	if now, _ := m.Find(a.ID); now.Token == a.Token { // deleteLater reports a failure
		a = now
	}
	if a.Allocated {
		_, err = m.DeleteLater(a)
	}
	return errors.Join(err, m.Remove(a))
}

// overtaken are the reasons for which a deletion is refused when another caller has come first.
var overtaken = []client.Reason{client.VersionMismatch, client.Moving, client.NotFound, client.Denied}

var errUnsettled = errors.New("the task is moving, or the store has yet to hear that it is here")

// checkAccounted fails if an agent here has a task that the store has no later word of, and yet does not map here. A
// census has missed that agent, or the task is just leaving. The store cannot tell the first, since it knows only which
// machine calls.
func (m Tasks) checkAccounted(a netns.Attachment, task client.Task) error {
	if task.Epoch > max(a.Epoch, 1) || task.State == client.TaskDeleted || task.State == client.TaskMoving {
		return nil
	}
	if here, err := m.Has(task.Locator); here || err != nil {
		return err
	}
	hosts, err := m.Ask(agentsock.Request{Op: agentsock.OpHello, ID: a.ID})
	if slices.ContainsFunc(hosts, func(h records.Host) bool { return h.HasTask && !h.Awaited }) {
		return errUnsettled
	}
	return err
}

// Release deletes a task that never had a namespace, unless it has become a scheduler's by leaving or being lost.
// It fails while the task is moving.
func (m Tasks) Release(ctx context.Context, keys *cluster.Cluster, a netns.Attachment) error {
	return m.release(ctx, keys, a, func() (bool, error) { return true, nil })
}

// release deletes an attachment's task, unless it has left, or is lost with no container to own it. It asks owns after
// reading the version that guards the deletion, so a task that has come back meanwhile is safe.
func (m Tasks) release(ctx context.Context, keys *cluster.Cluster, a netns.Attachment, owns func() (bool, error)) error {
	var tried addr.Mapping
	from := a.Agent
	if from == 0 {
		from = m.Caller()
	}
	for settled := false; !settled; {
		err := CallStore(keys, from, func(store *client.Client) error {
			task, err := store.GetTask(ctx, a.ID)
			notFound := client.ReasonOf(err) == client.NotFound // the store was restored from before it
			if settled = true; err != nil && !notFound {
				return err
			}
			if err := m.checkAccounted(a, task); err != nil || notFound {
				return err
			}
			if task.State == client.TaskLost && a.Owner() != 0 {
				// A container that was restarted under its id has a new task with the same owner.
				return m.releaseOwned(ctx, store, a.Token, func(t client.OwnedTask) bool { return t.ID == a.ID && netns.Owner(t.Owner) == a.Owner() })
			}
			here, err := m.Has(task.Locator)
			if !here || task.Epoch != max(a.Epoch, 1) {
				return err
			}
			// The store may close a move while its checkpoint runs. This comes before owns, which the move's ending settles.
			open, err := m.AwaitsEnding(task.Locator, a.ID, task.Epoch)
			if err != nil {
				return err
			}
			if ours, err := owns(); !ours {
				return err
			} else if task.State == client.TaskMoving || open {
				return errUnsettled
			}
			if task.Locator.AddrPort().Addr() != from.AddrPort().Addr() {
				from, settled = task.Locator, false
				return nil
			}
			_, err = store.DeleteTasks(ctx, client.DeleteRequest{Tasks: []client.TaskRef{{ID: a.ID, Version: task.Version}}})
			if client.ReasonOf(err) == client.Moving {
				return errUnsettled
			} else if slices.Contains(overtaken, client.ReasonOf(err)) && task.Mapping != tried {
				tried = task.Mapping
				settled, err = false, nil
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Disconnect is Detach for a runtime's DEL, which may be the first half of a reload; see records.Machine.MayReload.
func (m Tasks) Disconnect(ctx context.Context, keys *cluster.Cluster, a netns.Attachment) error {
	now, err := m.Find(a.ID)
	if err != nil || now.Token != a.Token || !now.Allocated || !now.Occupied() {
		return m.Detach(ctx, keys, a)
	}
	if _, err := m.DeleteLater(now); err != nil {
		return err
	}
	return m.Remove(now)
}

// parkedPatience is several times what a packet waits for a gateway while some routers are dead.
const parkedPatience = 500 * time.Millisecond

// awaitParked lets a task's last packets for a gateway leave, since its deletion would drop them.
func (m Tasks) awaitParked(ctx context.Context, id addr.ID) {
	ctx, cancel := context.WithTimeout(ctx, parkedPatience)
	defer cancel()
	go func() { // so that a paused agent takes no longer
		defer cancel()
		for {
			hosts, _ := m.Ask(agentsock.Request{Op: agentsock.OpHello, ID: id}) // a directory that has gone has no agents
			if !slices.ContainsFunc(hosts, func(h records.Host) bool { return h.Parked }) || !wait.For(ctx, 10*time.Millisecond) {
				return
			}
		}
	}()
	<-ctx.Done()
}
