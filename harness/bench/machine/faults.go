package machine

import (
	"fmt"
	"syscall"
	"time"

	"perch.example/perch/harness/bench/layout"
	"perch.example/perch/harness/bench/node"
	"perch.example/perch/harness/scenario"
)

// lastCall is how long a host, already silenced, has to give its counters before it is killed.
const lastCall = 20 * time.Millisecond

// Change alters the fault board.
func (m *Machine) Change(c Change, _ *None) error {
	return m.with(nil, func(r *run) error { return r.board.Apply(c) })
}

// A Killing names the nodes to end. It is final if no restart waits for their addresses.
type Killing struct {
	Nodes []scenario.Node
	Final bool
}

// Kill ends nodes that every board already shows as dead, and returns once their addresses are free.
func (m *Machine) Kill(k Killing, _ *None) error {
	return m.strike(k.Nodes, "Discard", func(r *run, p *process) {
		p.doomed.Store(true)
		if p.name.Role == scenario.Host || p.name.Role == scenario.Tasks {
			p.sample(lastCall)
			if !r.Layout.TCP { // closing a device takes a lock that the living need, so it must not wait for a core
				p.giveWay()
			}
			if k.Final {
				p.signal(syscall.SIGSTOP)
				r.teardown.Lock()
				defer r.teardown.Unlock()
			}
		}
		p.measure()
		_ = p.reap() // "signal: killed"
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.processes, p.name)
		r.ended = append(r.ended, p)
	})
}

// Pause stops nodes.
func (m *Machine) Pause(nodes []scenario.Node, _ *None) error {
	return m.strike(nodes, "Halt", func(_ *run, p *process) {
		p.paused.Store(true)
		p.signal(syscall.SIGSTOP)
	})
}

// Continue undoes Pause.
func (m *Machine) Continue(nodes []scenario.Node, _ *None) error {
	return m.strike(nodes, "Continue", func(_ *run, p *process) {
		p.signal(syscall.SIGCONT)
		p.paused.Store(false)
	})
}

// strike acts on the whole process of a node that has one to itself, and calls a method for the others. A host's
// tasks share its fate.
func (m *Machine) strike(nodes []scenario.Node, method string, alone func(*run, *process)) error {
	return m.with(nodes, func(r *run) error {
		return inParallel(r.withTasks(nodes), func(n scenario.Node) error {
			p, err := r.processOf(n)
			if err != nil {
				return err
			}
			if r.Layout.Sharing(n) > 1 {
				return r.call(p, method, n, nil)
			}
			alone(r, p)
			return nil
		})
	})
}

// Damage replaces or removes the directories of killed nodes.
func (m *Machine) Damage(d Damage, _ *None) error {
	return m.with(d.Nodes, func(r *run) error {
		r.damaging.Lock()
		defer r.damaging.Unlock()
		return inParallel(d.Nodes, func(n scenario.Node) error { return r.dirs.reset(n, d.Disk, d.Reboot) })
	})
}

// Restart starts killed nodes that every board already shows as up again.
func (m *Machine) Restart(nodes []scenario.Node, _ *None) error {
	return m.with(nodes, func(r *run) error {
		return inParallel(nodes, func(n scenario.Node) error {
			for _, part := range r.withTasks([]scenario.Node{n}) {
				if err := r.restart(part); err != nil {
					return err
				}
			}
			return nil
		})
	})
}

func (r *run) restart(n scenario.Node) error {
	find := r.spawn
	if r.Layout.Sharing(n) > 1 {
		find = r.processOf
	}
	p, err := find(n)
	if err != nil {
		return err
	}
	r.mu.Lock()
	clock := r.clock
	r.mu.Unlock()
	return r.call(p, "Start", node.Launch{Nodes: []scenario.Node{n}, Clock: clock}, nil)
}

// withTasks puts before each host the node of its tasks, if it has one.
func (r *run) withTasks(nodes []scenario.Node) (all []scenario.Node) {
	for _, n := range nodes {
		if n.Role == scenario.Host && r.Layout.TCP {
			all = append(all, layout.TasksOf(n))
		}
		all = append(all, n)
	}
	return all
}

func (r *run) processOf(n scenario.Node) (*process, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if p := r.processes[r.Layout.Process(n)]; p != nil {
		return p, nil
	}
	return nil, fmt.Errorf("%v is not running", n)
}
