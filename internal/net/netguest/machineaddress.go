package netguest

import (
	"context"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/task/ownership"
	"perch.example/perch/internal/wire"
)

// The machine's address is a task like any other, whose device is in the agent's own namespace. Since the processes and
// settings there are not the task's, no mover hears of it and its end changes nothing but the device.

const (
	firstAddressPause = 10 * time.Millisecond
	maxAddressPause   = 10 * time.Second
)

// keepMachineAddress gives the machine an address or takes it away, as configured, until Close.
func (r *Runtime) keepMachineAddress() {
	for pause := firstAddressPause; ; {
		settled, err := r.stepToMachineAddress()
		if err != nil && r.ctx.Err() == nil {
			r.cfg.Logger.Warn("cannot set up the machine's address; still trying", "error", err)
		}
		next := tendEvery
		if settled {
			pause = firstAddressPause
		} else {
			next, pause = pause, min(2*pause, maxAddressPause)
		}
		if !wait.For(r.ctx, next) {
			return
		}
	}
}

// stepToMachineAddress calls the store only if the task is missing or unwanted, so a restart needs no store.
func (r *Runtime) stepToMachineAddress() (settled bool, err error) {
	var (
		g         *guest
		id        addr.ID
		connected bool
	)
	running := r.cfg.Enter(func(time.Time) {
		if own := r.machineAddress; own != nil && !own.stopped {
			g, id, connected = own, own.port.ID(), own.device != nil
		}
	})
	switch wanted := r.cfg.MachineAddress; {
	case !running, wanted && connected, !wanted && g == nil:
		return true, nil
	case !wanted:
		return false, r.callStore(func(ctx context.Context, store *client.Client) error {
			_, err := store.DeleteTasks(ctx, client.DeleteRequest{IDs: []addr.ID{id}})
			return unless(client.NotFound, err)
		})
	case g == nil:
		return false, r.callStore(func(ctx context.Context, store *client.Client) error {
			_, err := store.CreateTasks(ctx, client.CreateRequest{Groups: []client.TaskGroup{{Kind: wire.MachineKind, Host: r.cfg.Host}}})
			return unless(client.Conflict, err)
		})
	}
	// As a chore, this comes before the task's teardown, which would otherwise miss the device.
	done := make(chan error, 1)
	r.later(id, func() { done <- g.attachMachine() }, nil)
	return false, <-done
}

// unless drops a refusal which says that the store has done it already, and its order is on the way.
func unless(done client.Reason, err error) error {
	if client.ReasonOf(err) == done {
		return nil
	}
	return err
}

func (r *Runtime) callStore(f func(context.Context, *client.Client) error) error {
	ctx, cancel := context.WithTimeout(r.ctx, reapPatience)
	defer cancel()
	return ownership.CallStore(r.cfg.Keys(), r.cfg.Self, func(store *client.Client) error { return f(ctx, store) })
}

// attachMachine runs in a chore.
func (g *guest) attachMachine() error {
	r, wanted := g.runtime, false
	if r.cfg.Enter(func(time.Time) { wanted = !g.stopped && g.device == nil }); !wanted {
		return nil
	}
	if err := r.cfg.Machine.AttachOwn(g.port.ID()); err != nil {
		return err
	}
	a, err := g.connect()
	if err == nil && a != nil {
		r.cfg.Logger.Info("the machine has an address", "address", a.ID, "device", a.Device)
	}
	return err
}
