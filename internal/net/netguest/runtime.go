// Package netguest runs tasks that are network namespaces: it carries a TUN device's IPv6 packets through
// an agent, and takes the device through a move. The programs in the namespace are not its business, but
// for calling the mover when a move leaves the machine.
package netguest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/agent"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/node/loop"
	"perch.example/perch/internal/task/agentsock"
	"perch.example/perch/internal/task/records"
	"perch.example/perch/internal/wire"
	"perch.example/perch/mover"
)

// tendEvery is how often the runtime looks at its directory.
const tendEvery = time.Second

// Config describes the runtime of one host.
type Config struct {
	Machine *records.Machine
	Self    addr.Locator
	Host    string
	Cluster string // its id
	// Mover carries a task's processes between machines. Without one, such moves abort.
	Mover mover.Mover
	// MachineAddress gives the agent's own namespace an address.
	MachineAddress bool
	// Enter runs f on the agent's loop and waits for it, or reports false if the loop has stopped.
	Enter func(f func(now time.Time)) bool
	// Watch has a task's lane read a descriptor.
	Watch func(task addr.ID, fd int, turn loop.Turn) (*loop.Watch, error)
	// Keys returns the cluster, with its replicas of today.
	Keys func() *cluster.Cluster
	// Resave writes the agent's saved state again, after the directory has lost it.
	Resave func() error
	Logger *slog.Logger
}

// Runtime implements agent.Runtime and agent.Adopter.
type Runtime struct {
	cfg     Config
	endings records.Notes[ending]
	server  *agentsock.Server
	working sync.WaitGroup
	ctx     context.Context // ends with Close
	stop    context.CancelFunc
	packetPath

	// A restart or a fence owes an ending to every task at once. The Resumes that nothing says are needed come last.
	recovering, unasked, discarding turns

	// These belong to the loop.
	guests         map[addr.ID]*guest
	machineAddress *guest             // the latest of wire.MachineKind, if any
	inherited      map[string]*ending // by name: the last process's, which no task has claimed
	uncheckedAt    time.Time          // when the mover last said that it checks no task

	mu       sync.Mutex
	chores   map[addr.ID]chan struct{} // closed when the task's latest chore is done
	arrivals map[addr.ID]uint32        // the epoch of each arriving copy that has yet to get its ending
}

// NewRuntime returns a runtime without tasks.
func NewRuntime(cfg Config) *Runtime {
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	r := &Runtime{
		cfg: cfg, endings: records.NotesOf[ending](cfg.Machine, cfg.Self, records.EndingNotes),
		guests: map[addr.ID]*guest{}, chores: map[addr.ID]chan struct{}{},
		arrivals:   map[addr.ID]uint32{},
		recovering: make(turns, endingsAtOnce), unasked: make(turns, endingsAtOnce/4), discarding: make(turns, endingsAtOnce),
	}
	if _, parallel := cfg.Mover.(Parallel); parallel {
		r.discarding = nil
	}
	r.ctx, r.stop = context.WithCancel(context.Background())
	return r
}

// Recover reads the steps that the last process left open. It comes before any Adopt.
func (r *Runtime) Recover() (err error) {
	r.inherited, err = r.endings.Load()
	for _, e := range r.inherited {
		e.inherited = true
		e.attach(e.Attachment) // which gives a token to those of release 0.4
		r.noteArrival(e)
	}
	return err
}

// Serve starts to answer the machine's other processes. It comes after every Adopt.
func (r *Runtime) Serve() (err error) {
	if r.server, err = r.cfg.Machine.Serve(r.cfg.Self, r.answer); err != nil {
		return err
	}
	for _, e := range r.inherited {
		r.later(e.Task.ID, func() { r.discard(e) }, nil)
	}
	r.inherited = nil
	r.working.Go(r.keepMachineAddress)
	r.working.Go(func() {
		for wait.For(r.ctx, tendEvery) {
			r.reapAbandoned()
		}
	})
	r.working.Go(func() {
		for wait.For(r.ctx, outlivedEvery) {
			r.removeOutlived()
		}
	})
	r.working.Go(func() {
		for wait.For(r.ctx, tendEvery) {
			r.tend()
		}
		_ = r.server.Close() // nothing is buffered
	})
	return nil
}

func (r *Runtime) tend() {
	if !r.server.Reachable() {
		if err := r.mendDirectory(); err != nil {
			r.cfg.Logger.Error("the agent's directory has gone, and cannot be made again", "error", err)
		}
	}
	if err := r.cfg.Machine.NoteReplicas(r.cfg.Self, r.cfg.Keys().Replicas); err != nil {
		r.cfg.Logger.Debug("cannot note the store's replicas for `perch run` and the CNI plugin; still trying", "error", err)
	}
	r.connectUnannounced()
	r.cfg.Enter(r.reportDeadCopies)
}

// reportDeadCopies passes over those that can run again without their processes: a cold move's, and at the source one
// that a user's mover may have dumped.
func (r *Runtime) reportDeadCopies(time.Time) {
	_, builtIn := r.cfg.Mover.(Parallel)
	for _, g := range r.guests {
		if g.ended == "" || g.running {
			continue
		}
		var needed bool
		r.later(g.port.ID(), func() { needed = g.ending != nil && !g.ending.Task.Cold && (builtIn || g.ending.Arriving) }, func(now time.Time) {
			if needed && g.ended != "" {
				g.port.CopyEnded(now, errors.New(g.ended))
			}
		})
	}
}

// connectUnannounced finds the namespaces that were attached while the agent took no calls, as when it was starting.
func (r *Runtime) connectUnannounced() {
	without := map[addr.ID]*guest{}
	r.cfg.Enter(func(time.Time) {
		for id, g := range r.guests {
			if g.running && g.device == nil {
				without[id] = g
			}
		}
	})
	if len(without) == 0 {
		return
	}
	found, _ := r.cfg.Machine.AttachmentsBut(func(id addr.ID) bool { return without[id] == nil }) // the next round reads the rest
	r.cfg.Enter(func(time.Time) {
		for _, a := range found {
			if g := without[a.ID]; g.running && g.way != carried && g.attached.Token != a.Token {
				g.wake()
			}
		}
	})
}

// mendDirectory writes everything again, after the directory was removed or covered.
func (r *Runtime) mendDirectory() error {
	if err := r.cfg.Machine.Remake(r.cfg.Self); err != nil {
		return err
	}
	if err := r.cfg.Resave(); err != nil {
		return err
	}
	var guests []*guest
	r.cfg.Enter(func(time.Time) { guests = slices.Collect(maps.Values(r.guests)) })
	for _, g := range guests {
		if _, err := g.connect(); err != nil {
			r.cfg.Logger.Warn("cannot write the task's record again", "task", g.port.ID(), "error", err)
		}
	}
	server, err := r.cfg.Machine.Serve(r.cfg.Self, r.answer)
	if err != nil {
		return err
	}
	r.cfg.Logger.Warn("the agent's directory had gone, and was written again", "directory", r.cfg.Machine.Dir())
	r.server, server = server, r.server
	return server.Close()
}

// Close waits until every step has ended and every device is closed. The agent must have shut down, and its loop stopped.
func (r *Runtime) Close() {
	r.stop()
	r.working.Wait()
}

// Create implements agent.Runtime. The task has no namespace until one is attached.
func (r *Runtime) Create(_ time.Time, port *agent.Port, kind, args []byte) (agent.Guest, error) {
	if port.Epoch() == 1 {
		if err := r.claimNew(port.ID(), string(args)); err != nil {
			return nil, err
		}
	}
	g := r.newGuest(port)
	if string(kind) == wire.MachineKind {
		r.machineAddress, g.isMachine = g, true
	}
	return g, nil
}

// Adopt implements agent.Adopter.
func (r *Runtime) Adopt(now time.Time, port *agent.Port, kind string, arriving bool) (agent.Guest, error) {
	g, id := r.newGuest(port), port.ID()
	if kind == wire.MachineKind {
		r.machineAddress, g.isMachine = g, true
		return g, nil
	}
	g.peer, g.unclaimed = port.Peer(), arriving
	if e := r.inheritEnding(id, port.Epoch()); e != nil {
		g.left, g.revived = e.Moved, e.Epoch != port.Epoch()
		g.setEnding(e)
		g.recallFreeze(now)
		g.peer, g.way, g.unclaimed = e.Task.Peer, carried, false
		return g, nil
	}
	if g.peer != 0 {
		if local, err := r.cfg.Machine.Has(g.peer); local || err != nil { // in doubt, nothing is destroyed
			g.way = lent
		}
	}
	if r.cfg.Mover != nil && g.peer != 0 && !arriving {
		r.later(id, func() { r.recovering.do(g.resumeUnasked) }, nil)
	} else if r.cfg.Mover != nil && !arriving {
		// It waits outside its chores, so that a move need not wait for every other task's call.
		r.working.Go(func() {
			r.unasked.do(func() {
				if r.ctx.Err() == nil {
					<-r.later(id, g.resumeUnasked, nil)
				}
			})
		})
	}
	return g, nil
}

// resumeUnasked covers a step whose record was lost, or never kept. Nothing says that there was one, so a failure
// loses nothing.
func (g *guest) resumeUnasked() {
	r := g.runtime
	e := ending{Task: r.taskFor(g.port.ID(), 0), Epoch: g.port.Epoch()}
	a, _ := g.connect() // wake tries again
	running := false
	r.cfg.Enter(func(time.Time) { running, e.Task.Peer = g.running, g.peer })
	if e.attach(a); running && g.ending == nil && r.cfg.Mover != nil {
		if err := e.give(r.cfg.Mover.Resume); err != nil {
			r.cfg.Logger.Warn("the mover did not resume the task", "task", e.Task.ID, "error", err)
		} else {
			g.recordStuck(a, false)
		}
	}
}

// later runs work off the loop and then done on it, after the task's earlier chores. Those of an earlier
// copy count too, so a task that comes straight back never meets its own teardown.
func (r *Runtime) later(id addr.ID, work func(), done func(now time.Time)) <-chan struct{} {
	finished := make(chan struct{})
	r.mu.Lock()
	before := r.chores[id]
	r.chores[id] = finished
	r.mu.Unlock()
	r.working.Go(func() {
		if before != nil {
			<-before
		}
		if work(); done != nil {
			r.cfg.Enter(done)
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		if close(finished); r.chores[id] == finished {
			delete(r.chores, id)
		}
	})
	return finished
}

func (r *Runtime) answer(request agentsock.Request) agentsock.Reply {
	reply := agentsock.Reply{Host: r.cfg.Host}
	var g *guest
	if !r.cfg.Enter(func(now time.Time) {
		if g = r.guests[request.ID]; g != nil && request.Op == agentsock.OpKeep {
			g.port.Keep(now, "its program was signalled as it was leaving")
		} else if g != nil && request.Op == agentsock.OpRelease {
			g.released = request.Token
		}
		reply.Awaited = g != nil && g.newcomer && !g.running && g.device == nil
		if g != nil {
			reply.Epoch, reply.Moving, reply.Parked = g.port.Epoch(), g.movingToken(), g.running && g.port.Parked()
			reply.Tenant = g.port.Tenant().String()
		}
	}) {
		return agentsock.Reply{Error: "the agent has stopped"}
	}
	var err error
	switch reply.HasTask = g != nil; {
	case request.Op == agentsock.OpHello || request.Op == agentsock.OpKeep || request.Op == agentsock.OpRelease:
	case request.Op == agentsock.OpLend && g == nil:
		err = fmt.Errorf("%v is not on this host", request.ID)
	case request.Op == agentsock.OpLend:
		reply.Attachment, reply.Device, err = g.lend(request)
	case request.Op != agentsock.OpConnect && request.Op != agentsock.OpDetach && request.Op != agentsock.OpReturn:
		err = errors.New("unknown request")
	case g == nil:
	case request.Op == agentsock.OpReturn:
		err = g.giveBack(request.From)
	case request.Op == agentsock.OpConnect:
		reply.Attachment, err = g.connectWith(request.Offer)
	default:
		err = g.detach(request.Token)
	}
	if err != nil {
		reply.Error = err.Error()
	}
	return reply
}
