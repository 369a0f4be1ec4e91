package bench

import (
	"context"
	"slices"
	"sync"

	"perch.example/perch/harness/bench/machine"
	"perch.example/perch/harness/scenario"
)

// nodeState lets faults overlap: a node is down until every kill has been undone, and likewise paused.
type nodeState struct {
	sync.Mutex    // held while a fault is applied or undone
	kills, pauses int
}

// hold locks nodes, which are in order, calls step for each, and calls act with those for which it was true.
func (f *fleet) hold(nodes []scenario.Node, step func(*nodeState) bool, act func([]scenario.Node) error) error {
	var changed []scenario.Node
	for _, n := range nodes {
		s := f.state(n)
		s.Lock()
		defer s.Unlock()
		if step(s) {
			changed = append(changed, n)
		}
	}
	if len(changed) == 0 {
		return nil
	}
	return act(changed)
}

func (f *fleet) state(n scenario.Node) *nodeState { return &f.nodes[f.layout.Number(n)] }

// change returns once every board shows c.
func (f *fleet) change(ctx context.Context, c machine.Change) error {
	if err := f.board.Apply(c); err != nil {
		return err
	}
	return f.all(ctx, "Change", c)
}

// owners calls a method on each machine that runs some of nodes, with the arguments made from its share.
func (f *fleet) owners(ctx context.Context, method string, nodes []scenario.Node, args func([]scenario.Node) any) error {
	shares := make([][]scenario.Node, len(f.machines))
	for _, n := range nodes {
		i := f.layout.Machine(n)
		shares[i] = append(shares[i], n)
	}
	return f.each(ctx, func(ctx context.Context, i int, m *machine.Client) error {
		if len(shares[i]) == 0 {
			return nil
		}
		return m.Call(ctx, method, args(shares[i]), nil)
	})
}

func plain(nodes []scenario.Node) any { return nodes }

// kill silences nodes everywhere before it ends them, so that no peer sees their sockets close.
func (f *fleet) kill(ctx context.Context, nodes []scenario.Node, final bool) error {
	return f.hold(nodes, func(s *nodeState) bool { s.kills++; return s.kills == 1 }, func(nodes []scenario.Node) error {
		if err := f.change(ctx, machine.Change{Kill: nodes}); err != nil {
			return err
		}
		return f.owners(ctx, "Kill", nodes, func(share []scenario.Node) any { return machine.Killing{Nodes: share, Final: final} })
	})
}

// restart undoes one kill. The damage is done even to a node that another kill keeps down.
func (f *fleet) restart(ctx context.Context, nodes []scenario.Node, disk scenario.Disk, reboot bool) error {
	err := f.owners(ctx, "Damage", nodes, func(share []scenario.Node) any {
		return machine.Damage{Nodes: share, Disk: disk, Reboot: reboot}
	})
	if err != nil {
		return err
	}
	return f.hold(nodes, func(s *nodeState) bool { s.kills--; return s.kills == 0 }, func(nodes []scenario.Node) error {
		if err := f.change(ctx, machine.Change{Revive: nodes}); err != nil {
			return err
		}
		if err := f.owners(ctx, "Restart", nodes, plain); err != nil {
			return err
		}
		paused := slices.DeleteFunc(nodes, func(n scenario.Node) bool { return f.state(n).pauses == 0 })
		return f.owners(ctx, "Pause", paused, plain)
	})
}

func (f *fleet) pause(ctx context.Context, nodes []scenario.Node) error {
	return f.hold(nodes, func(s *nodeState) bool { s.pauses++; return s.pauses == 1 && s.kills == 0 },
		func(nodes []scenario.Node) error { return f.owners(ctx, "Pause", nodes, plain) })
}

func (f *fleet) resume(ctx context.Context, nodes []scenario.Node) error {
	return f.hold(nodes, func(s *nodeState) bool { s.pauses--; return s.pauses == 0 && s.kills == 0 },
		func(nodes []scenario.Node) error { return f.owners(ctx, "Continue", nodes, plain) })
}
