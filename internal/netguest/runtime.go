// Package netguest runs tasks that are network namespaces: it carries a TUN device's IPv6 packets through
// an agent, and takes the device through a move. The programs in the namespace are not its business, but
// for calling the operator's program when a move leaves the machine.
package netguest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/agent"
	"perch.example/perch/internal/netns"
	"perch.example/perch/internal/stage"
	"perch.example/perch/internal/timer"
)

// Config describes the runtime of one host.
type Config struct {
	Machine *netns.Machine
	Self    addr.Locator
	Host    string
	// MoveProgram carries a task's processes between machines. Without one, such moves abort.
	MoveProgram string
	// Enter runs f on the agent's loop and waits for it, or reports false if the loop has stopped.
	Enter  func(f func(now time.Time)) bool
	Logger *slog.Logger
}

// Runtime implements agent.Runtime and agent.Adopter.
type Runtime struct {
	cfg      Config
	server   *netns.Server
	working  sync.WaitGroup
	ctx      context.Context // ends with Close
	stop     context.CancelFunc
	failures atomic.Uint64 // the count of DropDevice

	// These belong to the loop.
	guests  map[addr.ID]*guest
	chores  map[addr.ID]chan struct{} // closed when the task's latest chore is done
	batch   *writeBatch
	flush   timer.Timer
	writing *stage.Stage[writeBatch]
	drops   [dropEnd]uint64
}

// NewRuntime returns a runtime without tasks.
func NewRuntime(cfg Config) *Runtime {
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	r := &Runtime{
		cfg: cfg, batch: new(writeBatch),
		guests: map[addr.ID]*guest{}, chores: map[addr.ID]chan struct{}{},
	}
	r.ctx, r.stop = context.WithCancel(context.Background())
	r.writing = stage.New(func(b *writeBatch) {
		if b.write() != nil {
			r.failures.Add(1)
		}
	})
	r.flush.Fire = func(time.Time) { r.writeOut() }
	return r
}

// Serve starts to answer the machine's other processes.
func (r *Runtime) Serve() (err error) {
	r.server, err = r.cfg.Machine.Serve(r.cfg.Self, r.answer)
	return err
}

// Close ends the checkpoints and restores that are running, and waits until every device is closed. The
// agent must have shut down, and its loop stopped.
func (r *Runtime) Close() (err error) {
	r.stop()
	if r.server != nil {
		err = r.server.Close()
	}
	r.working.Wait()
	for _, g := range r.guests { // those that were being restored
		if g.device != nil {
			err = errors.Join(err, g.device.tun.Close())
		}
	}
	return err
}

// Drops adds the counts of discarded packets to a table. It must be called on the loop.
func (r *Runtime) Drops(table map[string]uint64) {
	r.drops[DropDevice] = r.failures.Load()
	for why := dropNone + 1; why < dropEnd; why++ {
		table[why.String()] = r.drops[why]
	}
}

// Create implements agent.Runtime. The task has no namespace until one is attached.
func (r *Runtime) Create(_ time.Time, port *agent.Port, _, _ []byte) (agent.Guest, error) {
	return r.newGuest(port), nil
}

// Adopt implements agent.Adopter.
func (r *Runtime) Adopt(_ time.Time, port *agent.Port, _ string, arriving bool) (agent.Guest, error) {
	g := r.newGuest(port)
	// The last process may have died at any point of a checkpoint or a restore.
	g.asleep = r.cfg.MoveProgram != ""
	if peer := port.Peer(); peer != 0 {
		g.peer, g.local = peer, r.cfg.Machine.Has(peer)
		g.borrowed = arriving && g.local
	}
	return g, nil
}

// later runs work off the loop and then done on it, after the task's earlier chores. Those of an earlier
// copy count too, so a task that comes straight back never meets its own teardown.
func (r *Runtime) later(id addr.ID, work func(), done func(now time.Time)) {
	before, finished := r.chores[id], make(chan struct{})
	r.chores[id] = finished
	r.working.Go(func() {
		defer close(finished)
		if before != nil {
			<-before
		}
		work()
		r.cfg.Enter(func(now time.Time) {
			if r.chores[id] == finished {
				delete(r.chores, id)
			}
			if done != nil {
				done(now)
			}
		})
	})
}

// write queues a packet for a device until the agent has handled the datagrams that came with it.
func (r *Runtime) write(now time.Time, g *guest, from addr.ID, payload []byte) {
	if r.batch.to != g.device || !r.batch.add(from, payload) {
		r.writeOut()
		r.batch.to = g.device
		r.batch.add(from, payload)
		g.port.Timers().Set(&r.flush, now)
	}
}

func (r *Runtime) writeOut() {
	if r.batch.to != nil {
		r.batch = r.writing.Submit(r.batch, len(r.batch.packets))
	}
}

// finishWrites returns once the kernel has every packet that was delivered. A device never makes it wait.
func (r *Runtime) finishWrites() {
	r.writeOut()
	r.writing.Wait()
}

func (r *Runtime) answer(request netns.Request) netns.Reply {
	reply := netns.Reply{Host: r.cfg.Host}
	var g *guest
	if !r.cfg.Enter(func(time.Time) { g = r.guests[request.ID] }) {
		return netns.Reply{Error: "the agent has stopped"}
	}
	var err error
	switch request.Op {
	case netns.OpHello:
	case netns.OpConnect:
		if g != nil {
			reply.Attachment, err = g.connect()
		}
	case netns.OpLend:
		err = fmt.Errorf("%v is not frozen for a move to %v", request.ID, request.From)
		r.cfg.Enter(func(time.Time) {
			if g != nil && !g.running && !g.stopped && g.peer == request.From {
				reply.Attachment, reply.Device, err = g.lend()
			}
		})
	default:
		err = errors.New("unknown request")
	}
	if err != nil {
		reply.Error = err.Error()
	}
	return reply
}

func (g *guest) lend() (*netns.Attachment, *os.File, error) {
	if g.device == nil {
		return nil, nil, nil
	}
	fd, err := duplicate(g.device.tun.File())
	if err != nil {
		return nil, nil, err
	}
	return &g.device.Attachment, os.NewFile(uintptr(fd), "tun"), nil
}
