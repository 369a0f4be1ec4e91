package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/agent"
	"perch.example/perch/internal/netguest"
	"perch.example/perch/internal/netns"
)

// NamespaceKind names the built-in kind whose tasks are network namespaces.
const NamespaceKind = netns.Kind

// Namespaces makes a host run tasks of NamespaceKind, which needs root. Those tasks outlive the agent: the
// next one to start on the same address and under the same name carries on with them, without the store.
type Namespaces struct {
	// Dir is shared by the cluster's agents on this machine. It should outlive processes but not the boot.
	// The default is /run/perch/ and the cluster's id.
	Dir string
	// MoveProgram is called to carry a task's processes between machines. Without one, such moves abort.
	MoveProgram string
}

// namespaces joins the two runtimes of an agent, and is its journal.
type namespaces struct {
	*netguest.Runtime
	others agent.Runtime
	saved  *netns.Saved
	failed func(error)
}

// openNamespaces needs the agent's socket to be bound, which keeps a second agent out of its directory.
func (a *Agent) openNamespaces() error {
	cfg := *a.cfg.Namespaces
	machine, err := netns.Open(cmp.Or(cfg.Dir, netns.DefaultDir(a.cfg.Cluster.ID())))
	if err != nil {
		return err
	}
	if cfg.MoveProgram != "" {
		if cfg.MoveProgram, err = exec.LookPath(cfg.MoveProgram); err != nil {
			return fmt.Errorf("the move program: %w", err)
		}
	}
	saved, err := machine.OpenSaved(a.cfg.Listen, a.cfg.Cluster.ID()+" "+a.cfg.Name)
	if err != nil {
		return err
	}
	a.namespaces = &namespaces{others: a.runtime, saved: saved, failed: a.halt, Runtime: netguest.NewRuntime(netguest.Config{
		Machine: machine, Self: a.cfg.Listen, Host: a.cfg.Name, MoveProgram: cfg.MoveProgram, Enter: a.loop.Do, Logger: a.cfg.Logger,
	})}
	return nil
}

// startWithNamespaces carries on from the saved state if it can, and otherwise registers.
func (a *Agent) startWithNamespaces(ctx context.Context, core agent.Config, kinds []string) error {
	if err := a.openNamespaces(); err != nil {
		return err
	}
	n := a.namespaces
	core.Runtime, core.Journal, core.Kinds = n, n, append(kinds, NamespaceKind)
	state, floor, err := n.saved.Load()
	switch {
	case err == nil && state != nil:
		core.Floor = floor
		a.loop.Do(func(now time.Time) { a.core, err = agent.Recover(now, core, state) })
	case err == nil || errors.Is(err, netns.ErrUnusable):
		if err != nil && core.Logger != nil {
			core.Logger.Warn("starting afresh, so the host's tasks are lost", "reason", err)
		}
		if err = n.saved.Erase(); err == nil {
			err = a.register(ctx, &core, core.Kinds)
		}
		if err == nil {
			a.core, err = agent.New(time.Now(), core), n.saved.SaveFloor(core.Floor)
		}
	}
	if err != nil {
		return err
	}
	return n.Serve()
}

func (n *namespaces) runtime(kind string) agent.Runtime {
	if kind == NamespaceKind {
		return n.Runtime
	}
	return n.others
}

func (n *namespaces) Create(now time.Time, port *agent.Port, kind, args []byte) (agent.Guest, error) {
	return n.runtime(string(kind)).Create(now, port, kind, args)
}

func (n *namespaces) Restore(now time.Time, port *agent.Port, kind string, state []byte, done func(time.Time, agent.Guest, error)) {
	n.runtime(kind).Restore(now, port, kind, state, done)
}

func (n *namespaces) Adopt(now time.Time, port *agent.Port, kind string, arriving bool) (agent.Guest, error) {
	if kind != NamespaceKind {
		return nil, errors.New("it ended with the agent")
	}
	return n.Runtime.Adopt(now, port, kind, arriving)
}

func (n *namespaces) SaveState(state []byte) error { return n.check(n.saved.SaveState(state)) }

func (n *namespaces) SaveFloor(floor addr.Revision) error { return n.check(n.saved.SaveFloor(floor)) }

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
	err := n.Close()
	if replaced {
		err = errors.Join(err, n.saved.Erase())
	}
	return errors.Join(err, n.saved.Close())
}
