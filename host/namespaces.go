package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/agent"
	"perch.example/perch/internal/agent/handoff"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/net/netguest"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/task/ownership"
	"perch.example/perch/internal/task/records"
	"perch.example/perch/internal/wire"
	"perch.example/perch/mover"
)

// NamespaceKind names the built-in kind whose tasks are network namespaces.
const NamespaceKind = netns.Kind

// MachineKind names the built-in kind of the task that [Namespaces.MachineAddress] makes.
const MachineKind = wire.MachineKind

func isNamespace(kind string) bool { return kind == NamespaceKind || kind == MachineKind }

// Namespaces makes a host run tasks of NamespaceKind, which needs root. Those tasks outlive the agent: the
// next one to start on the same address and under the same name carries on with them, without the store.
type Namespaces struct {
	// Dir is shared by the cluster's agents on this machine. It should outlive processes but not the boot.
	// The default is /run/perch/ and the cluster's id.
	Dir string
	// Mover carries a task's processes between machines, such as a [mover.Socket]. Without one, such moves abort.
	Mover mover.Mover
	// MoveProgram stands for a Mover that is a [mover.Program].
	MoveProgram string
	// MachineAddress gives this process's network namespace an address, by which its programs and tasks reach each
	// other. It is off by default, since it opens the machine's IPv6 listeners to every task. Kubernetes needs it for
	// probes; see journal/kubernetes.md.
	MachineAddress bool
}

// Check reports what is wrong with the settings.
func (n Namespaces) Check() error {
	_, err := n.mover()
	return err
}

func (n Namespaces) mover() (mover.Mover, error) {
	switch {
	case n.MoveProgram == "":
		return n.Mover, nil
	case n.Mover != nil:
		return nil, errors.New("a host has a mover or a move program, not both")
	}
	return mover.Program(n.MoveProgram)
}

// namespaces joins the two runtimes of an agent, and is its journal.
type namespaces struct {
	*netguest.Runtime
	others  agent.Runtime
	machine *records.Machine
	saved   *records.Saved
	failed  func(error)

	registered    records.Notes[string] // what the store was told
	rackUnchecked bool
	versions      records.Notes[handoff.VersionNote]
	strays        records.Notes[[]netns.Attachment] // what the last fresh start found
}

const rackNote, rackPatience = "rack", time.Second

const straysNote, versionNote = "all", "cluster"

// openNamespaces needs the agent's socket to be bound, which keeps a second agent out of its directory.
func (a *Agent) openNamespaces() error {
	cfg := *a.cfg.Namespaces
	machine, err := records.Open(a.machineDir())
	if err != nil {
		return err
	}
	carrier, err := cfg.mover()
	if err != nil {
		return err
	}
	saved, err := machine.OpenSaved(a.cfg.Listen, a.cfg.Cluster.ID()+" "+a.cfg.Name)
	if err != nil {
		return err
	}
	a.namespaces = &namespaces{others: a.runtime, machine: machine, saved: saved, failed: a.halt, Runtime: netguest.NewRuntime(netguest.Config{
		Machine: machine, Self: a.cfg.Listen, Host: a.cfg.Name, Cluster: a.cfg.Cluster.ID(), Mover: carrier, Keys: a.currentCluster,
		MachineAddress: cfg.MachineAddress,
		Resave: func() (err error) {
			a.loop.Do(func(time.Time) { err = saved.Resave() }) // no lane may write a mark meanwhile
			return err
		},
		Enter: a.loop.Do, Watch: a.loop.Watch, Logger: a.cfg.Logger,
	}), registered: records.NotesOf[string](machine, a.cfg.Listen, "registered"), strays: records.NotesOf[[]netns.Attachment](machine, a.cfg.Listen, "strays")}
	a.namespaces.versions = records.NotesOf[handoff.VersionNote](machine, a.cfg.Listen, "versions")
	return nil
}

// startWithNamespaces carries on from the saved state if it can, and otherwise registers.
func (a *Agent) startWithNamespaces(ctx context.Context, core agent.Config, kinds []string) error {
	if err := a.openNamespaces(); err != nil {
		return err
	}
	n := a.namespaces
	core.Runtime, core.Journal, core.Kinds = n, n, append(kinds, NamespaceKind)
	if err := n.Recover(); err != nil {
		return err
	}
	marks, err := n.saved.Marks(len(core.Marks))
	if err != nil {
		return err
	}
	ledger, err := n.saved.Ledger()
	if err != nil {
		return err
	}
	core.Marks, core.Ledger = (*agent.Marks)(marks), ledger
	state, floor, err := n.saved.Load()
	if err == nil && state != nil {
		err = a.checkRack(ctx)
	}
	if err == nil && state != nil {
		err = n.loadVersion(&core)
	}
	switch {
	case err == nil && state != nil:
		core.Floor = floor
		a.loop.Do(func(now time.Time) { a.core, err = agent.Recover(now, core, state) })
	case err == nil || errors.Is(err, records.ErrUnusable):
		err = a.startAfresh(ctx, core, err)
	}
	if err != nil {
		return err
	}
	return n.Serve()
}

// checkRack returns records.ErrUnusable if the saved state is that of a host in another rack, since only registering
// tells the store of a rack.
func (a *Agent) checkRack(ctx context.Context) error {
	notes, err := a.namespaces.registered.Load()
	if err != nil {
		return err
	}
	rack := notes[rackNote]
	if rack == nil { // release 0.3 kept none, and a directory that was written again has none
		rack = a.askRack(ctx)
	}
	a.namespaces.rackUnchecked = rack == nil // a restart needs no store
	return a.sameRack(rack)
}

// askRack returns the rack in which the store has this host, and notes it. It returns nil if the store does not say.
func (a *Agent) askRack(ctx context.Context) (rack *string) {
	ctx, cancel := context.WithTimeout(ctx, rackPatience)
	defer cancel()
	_ = a.callStore(rackPatience, func(c *client.Client) error {
		for h, err := range c.ListHosts(ctx, client.HostFilter{Name: a.cfg.Name}) {
			if err == nil && h.Locator == a.cfg.Listen {
				rack = &h.Rack
				return a.namespaces.registered.Save(rackNote, h.Rack)
			}
		}
		return nil
	})
	return rack
}

func (a *Agent) sameRack(rack *string) error {
	if rack != nil && *rack != a.cfg.Rack {
		return fmt.Errorf("%w: it is from rack %q, not %q", records.ErrUnusable, *rack, a.cfg.Rack)
	}
	return nil
}

// recheckRack finishes a checkRack that the store did not answer. At a mismatch the agent stops, as it would have at its start.
func (a *Agent) recheckRack() {
	for pause := rackPatience; wait.For(a.life, pause/2+rand.N(pause/2)); pause = min(2*pause, time.Minute) {
		if rack := a.askRack(a.life); rack != nil {
			if err := a.sameRack(rack); err != nil {
				a.halt(err)
			}
			return
		}
	}
}

func (a *Agent) newcomer() ownership.Newcomer {
	return ownership.Newcomer{
		Cluster: a.cfg.Cluster.ID(), Name: a.cfg.Name, At: a.cfg.Listen, Machine: a.namespaces.machine, Discard: a.namespaces.Discard,
		CallStore: func(f func(*client.Client) error) error { return a.callStore(0, f) },
	}
}

// watchStrays carries on from the last fresh start, which may have been an earlier process's.
func (a *Agent) watchStrays() {
	log := cmp.Or(a.cfg.Logger, slog.New(slog.DiscardHandler))
	notes, err := a.namespaces.strays.Load()
	if strays := notes[straysNote]; strays != nil {
		if a.newcomer().Watch(a.life, *strays, log); a.life.Err() == nil {
			err = a.namespaces.strays.Remove(straysNote)
		}
	}
	if err != nil {
		log.Warn("cannot use the note of the copies that no agent serves", "error", err)
	}
}

// startAfresh registers, unless that would lose tasks that live. What was saved stays until the store has agreed.
func (a *Agent) startAfresh(ctx context.Context, core agent.Config, unusable error) error {
	n, newcomer := a.namespaces, a.newcomer()
	newcomer.Failed = a.complainer(ctx)
	strays, err := newcomer.Settle(ctx)
	if err == nil && len(strays) > 0 {
		err = n.strays.Save(straysNote, strays)
	}
	if err != nil {
		return errors.Join(unusable, err)
	}
	if err := a.register(ctx, &core, core.Kinds); err != nil {
		return errors.Join(unusable, err)
	}
	if unusable != nil && core.Logger != nil {
		core.Logger.Warn("started afresh, so the host's tasks are lost", "reason", unusable)
	}
	if err := n.saved.Erase(); err != nil {
		return err
	}
	if err := n.saved.SaveFloor(core.Floor); err != nil {
		return err
	}
	if err := n.registered.Save(rackNote, a.cfg.Rack); err != nil {
		return err
	}
	clear(core.Marks[:]) // they may be of another store's tasks
	a.core = agent.New(time.Now(), core)
	return nil
}

func (n *namespaces) runtime(kind string) agent.Runtime {
	if isNamespace(kind) {
		return n.Runtime
	}
	return n.others
}

func (n *namespaces) Create(now time.Time, port *agent.Port, kind, args []byte) (agent.Guest, error) {
	return n.runtime(string(kind)).Create(now, port, kind, args)
}

func (n *namespaces) Expect(now time.Time, port *agent.Port, kind string) (agent.Guest, error) {
	return n.runtime(kind).Expect(now, port, kind)
}

func (n *namespaces) Adopt(now time.Time, port *agent.Port, kind string, arriving bool) (agent.Guest, error) {
	if !isNamespace(kind) {
		return nil, errors.New("it ended with the agent")
	}
	return n.Runtime.Adopt(now, port, kind, arriving)
}

func (n *namespaces) SaveState(state []byte) error { return n.saved.SaveState(state) }

func (n *namespaces) SaveChanges(changes []byte) error { return n.saved.SaveChanges(changes) }

func (n *namespaces) SaveFloor(floor addr.Revision) error { return n.check(n.saved.SaveFloor(floor)) }

func (n *namespaces) SaveVersion(note handoff.VersionNote) error {
	return n.versions.Save(versionNote, note)
}

func (n *namespaces) loadVersion(core *agent.Config) error {
	notes, err := n.versions.Load()
	if errors.Is(err, records.ErrCorrupt) { // the tasks must not wait for what the store says again
		return nil
	} else if note := notes[versionNote]; note != nil {
		core.VersionNote = *note
	}
	return err
}

func (n *namespaces) check(err error) error {
	if err != nil {
		n.failed(fmt.Errorf("save the host's state: %w", err))
	}
	return err
}

// close is for after the loop has stopped. It does nothing for a host without namespaces.
func (n *namespaces) close(replaced bool) error {
	if n == nil {
		return nil
	}
	n.Close()
	var err error
	if replaced {
		err = n.saved.Erase()
	}
	return errors.Join(err, n.saved.Close())
}

func (a *Agent) machineDir() string {
	return cmp.Or(a.cfg.Namespaces.Dir, records.DefaultDir(a.cfg.Cluster.ID()))
}
