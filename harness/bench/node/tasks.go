package node

import (
	"context"
	"fmt"
	"os"
	"runtime/debug"

	"perch.example/perch/harness/history"
	"perch.example/perch/harness/scenario"
	"perch.example/perch/harness/tcpload"
	"perch.example/perch/host"
	"perch.example/perch/mover"
)

// tasksMember is one life of a host's tasks on TCP, and of their mover.
type tasksMember struct {
	*tcpload.Host
	index  int
	starts bool // with tasks, as a spare does not
}

// namespaces returns a host's settings for those tasks, or nil if the run has none.
func (p *Process) namespaces(n scenario.Node) *host.Namespaces {
	if !p.config.Layout.TCP {
		return nil
	}
	return &host.Namespaces{Dir: p.config.Dirs.Namespaces(n.Index), Mover: mover.Socket(p.config.Dirs.Mover(n.Index))}
}

func (p *Process) startTasks(n scenario.Node) error {
	debug.SetGCPercent(400) // the heap is so small that a large checkpoint would start a collection inside its freeze
	dirs := p.config.Dirs
	journal, err := history.Open(dirs.Journals(), n)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(dirs.Namespaces(n.Index), 0o700); err != nil {
		return err
	}
	tasks, err := tcpload.NewHost(p.script, journal, dirs.Namespaces(n.Index))
	if err != nil {
		return err
	}
	listener, err := mover.Listen(dirs.Mover(n.Index))
	if err != nil {
		return err
	}
	p.add(n, tasksMember{tasks, n.Index, n.Index < p.plan.Fleet.Hosts})
	go mover.Serve(context.Background(), listener, tasks)
	go func() { p.failed <- fmt.Errorf("%v: %w", n, tasks.Run()) }()
	return nil
}

func (t tasksMember) warm(context.Context, Warmup) error {
	if !t.starts {
		return nil
	}
	return t.Create(t.index)
}

func (t tasksMember) open(ctx context.Context) error { return t.Open(ctx, t.index) }

func (t tasksMember) start() error {
	t.Start()
	return nil
}

func (t tasksMember) sample() Sample {
	outstanding, retransmitted := t.Counts()
	return Sample{Pending: outstanding, Counters: Counters{Retransmitted: retransmitted}}
}
