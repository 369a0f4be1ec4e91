package netguest

import (
	"errors"
	"fmt"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/agent"
	"perch.example/perch/internal/netns"
)

// A checkpoint is a version byte, one of these, and for carried the move program's output.
const (
	checkpointVersion = 1

	bare    = 0 // the task has no namespace
	lent    = 1 // the target is on this machine, and asks the source for the device
	carried = 2
)

// Freeze implements agent.Guest. From here on the kernel gets no packet for the task, and what it sends
// stays queued in the device.
func (g *guest) Freeze(_ time.Time, done func(time.Time, []byte, error)) {
	r := g.runtime
	g.running, g.peer = false, g.port.Peer()
	g.local = r.cfg.Machine.Has(g.peer)
	g.port.Timers().Stop(&g.reconnect)
	r.finishWrites()
	var paused <-chan struct{}
	if g.device != nil {
		paused = g.device.pause()
	}
	peer, local := g.peer, g.local
	state, called := []byte{checkpointVersion, bare}, false
	var err error
	r.later(g.port.ID(), func() {
		if paused != nil {
			<-paused // what it had read has been sent
		}
		if local {
			state[1] = lent
		} else if a := g.attachment(); a != nil {
			state[1], called = carried, r.cfg.MoveProgram != ""
			state, err = g.call(verbCheckpoint, peer, a, nil, state)
		}
	}, func(now time.Time) {
		g.asleep = called
		done(now, state, err)
	})
}

// Restore implements agent.Runtime.
func (r *Runtime) Restore(now time.Time, port *agent.Port, _ string, state []byte, done func(time.Time, agent.Guest, error)) {
	if len(state) < 2 || state[0] != checkpointVersion || state[1] > carried {
		done(now, nil, errors.New("the checkpoint is not in a format that this build reads"))
		return
	}
	g, how, peer := r.newGuest(port), state[1], port.Peer()
	g.peer, g.local, g.borrowed, g.asleep = peer, how == lent, how == lent, how == carried
	g.newcomer = how != lent
	var err error
	r.later(port.ID(), func() {
		switch how {
		case lent:
			err = g.borrow(peer)
		case carried:
			err = g.rebuild(peer, state[2:])
		}
	}, func(now time.Time) {
		if err != nil {
			g.Stop(now, agent.StopAbandoned)
			done(now, nil, err)
		} else {
			done(now, g, nil)
		}
	})
}

// borrow takes the source's descriptor. Opening the device again would lose the packets queued in it.
func (g *guest) borrow(source addr.Locator) error {
	g.connecting.Lock()
	defer g.connecting.Unlock()
	cfg := g.runtime.cfg
	reply, err := cfg.Machine.Call(source, netns.Request{Op: netns.OpLend, ID: g.port.ID(), From: cfg.Self})
	defer func() { _ = reply.Device.Close() }()
	if err != nil || reply.Attachment == nil {
		return err
	}
	if reply.Device == nil {
		return errors.New("the source's descriptor did not arrive")
	}
	fd, err := duplicate(reply.Device)
	if err != nil {
		return err
	}
	return g.install(*reply.Attachment, fd)
}

// rebuild has the move program restore the task's processes. The device is opened as soon as a namespace is
// attached, so what the new sockets send is queued, and it is not used before the release.
func (g *guest) rebuild(source addr.Locator, state []byte) error {
	a, err := g.connect()
	if err != nil {
		return err
	}
	if _, err = g.call(verbRestore, source, a, state, nil); err != nil {
		return err
	}
	if a, err = g.connect(); err == nil && a == nil {
		return fmt.Errorf("the move program attached no namespace to %v", g.port.ID())
	}
	return err
}
