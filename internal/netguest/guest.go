package netguest

import (
	"bytes"
	"errors"
	"os"
	"sync"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/agent"
	"perch.example/perch/internal/netns"
	"perch.example/perch/internal/timer"
)

const (
	// A device that is busy is about to be closed by the other agent of a move.
	firstReconnect = 5 * time.Millisecond
	maxReconnect   = time.Second

	// maxWaiting bounds the bytes that wait while a task wakes.
	maxWaiting = agent.MaxHeldPerTask
)

// guest is one copy of a task. Its fields belong to the loop.
type guest struct {
	runtime *Runtime
	port    *agent.Port
	device  *device // nil while it has no namespace

	running, stopped bool
	peer             addr.Locator // the other host of its latest move
	local            bool         // that host is on this machine
	borrowed         bool         // it has not run, and its namespace is still that host's
	newcomer         bool         // it came from another machine, so a used namespace here is one that it left behind
	asleep           bool         // its processes may be checkpointed, or restored and not yet resumed

	// While it wakes, packets wait here: the kernel would answer those for a missing socket with a reset.
	waking     bool
	waiting    []waitingPacket
	waitingLen int

	reconnect  timer.Timer
	wait       time.Duration
	connecting sync.Mutex // held off the loop, by connect
}

type waitingPacket struct {
	from    addr.ID
	payload []byte
}

func (r *Runtime) newGuest(port *agent.Port) *guest {
	g := &guest{runtime: r, port: port}
	g.reconnect.Fire = func(time.Time) { g.wake(false) }
	r.guests[port.ID()] = g
	return g
}

// Resume implements agent.Guest.
func (g *guest) Resume(time.Time) {
	g.running, g.borrowed, g.wait = true, false, firstReconnect
	g.waking = g.asleep || g.device == nil
	g.startReader()
	g.wake(g.asleep)
	g.asleep = false
}

// wake resumes the task's processes if asked, and opens its device if that is not open.
func (g *guest) wake(processes bool) {
	r, peer := g.runtime, g.peer
	var err error
	r.later(g.port.ID(), func() {
		if processes {
			g.notify(verbResume, peer, g.attachment())
		}
		_, err = g.connect()
	}, func(now time.Time) {
		switch {
		case g.stopped:
			return
		case err != nil && g.running:
			if g.wait < maxReconnect && 2*g.wait >= maxReconnect {
				r.cfg.Logger.Warn("cannot open the task's device; still trying", "task", g.port.ID(), "error", err)
			}
			g.wait = min(2*g.wait, maxReconnect)
			g.port.Timers().Set(&g.reconnect, now.Add(g.wait))
			return
		}
		g.waking = false
		for _, p := range g.waiting {
			g.Deliver(now, p.from, 0, p.payload)
		}
		g.waiting, g.waitingLen = nil, 0
		r.writeOut()
		g.startReader()
	})
}

// attachment returns this copy's attachment, or nil. It runs off the loop.
func (g *guest) attachment() *netns.Attachment {
	a, err := g.runtime.cfg.Machine.Find(g.port.ID())
	if err != nil || a.Epoch != 0 && a.Epoch != g.port.Epoch() {
		return nil
	}
	return &a
}

// connect opens the device of the task's attachment, and returns that, or nil if there is none. It runs
// off the loop.
func (g *guest) connect() (*netns.Attachment, error) {
	g.connecting.Lock()
	defer g.connecting.Unlock()
	r, epoch := g.runtime, g.port.Epoch()
	a, err := r.cfg.Machine.Find(g.port.ID())
	switch {
	case errors.Is(err, netns.ErrNotAttached):
		return nil, g.disconnect()
	case a.Epoch > epoch:
		return nil, nil
	case err != nil:
		return nil, err
	}
	var wanted, open, newcomer bool
	r.cfg.Enter(func(time.Time) {
		wanted, open, newcomer = !g.stopped && !g.borrowed, g.device != nil && g.device.Token == a.Token, g.newcomer
	})
	if !wanted {
		return nil, nil
	}
	if !open && a.Epoch != 0 && (a.Epoch < epoch || newcomer) { // an old copy's, whose agent did not live to remove it
		return nil, r.cfg.Machine.Unplug(a)
	}
	if a.Epoch == 0 || a.Agent != r.cfg.Self {
		a.Epoch, a.Agent = epoch, r.cfg.Self
		err = r.cfg.Machine.Bind(a)
	}
	fd := -1
	if err == nil && open {
		return &a, nil
	} else if err == nil {
		fd, err = a.OpenDevice()
	}
	if errors.Is(err, netns.ErrNotAttached) {
		return nil, r.cfg.Machine.Unplug(a)
	} else if err != nil {
		return nil, err
	}
	return &a, g.install(a, fd)
}

// disconnect closes the device of an attachment that has been removed. It runs off the loop.
func (g *guest) disconnect() error {
	var d *device
	g.runtime.cfg.Enter(func(time.Time) { d, g.device = g.device, nil })
	if d == nil {
		return nil
	}
	return d.tun.Close()
}

// install makes an open device the task's. It runs off the loop.
func (g *guest) install(a netns.Attachment, fd int) error {
	spare, err := newDevice(a, fd)
	if err != nil {
		return err
	}
	g.runtime.cfg.Enter(func(time.Time) {
		if !g.stopped {
			g.device, spare = spare, g.device
			g.startReader()
		}
	})
	if spare != nil {
		return spare.tun.Close()
	}
	return nil
}

// Deliver implements agent.Guest.
func (g *guest) Deliver(now time.Time, from addr.ID, _ uint32, payload []byte) {
	switch r := g.runtime; {
	case !isPacket(payload):
		r.drops[DropNotIPv6]++
	case g.waking && g.waitingLen < maxWaiting:
		g.waiting = append(g.waiting, waitingPacket{from, bytes.Clone(payload)})
		g.waitingLen += len(payload) + 64 // small ones count too
	case g.waking || g.device == nil:
		r.drops[DropDetached]++
	default:
		r.write(now, g, from, payload)
	}
}

func (g *guest) startReader() {
	d := g.device
	if d == nil || d.reading != nil || !g.running || g.waking {
		return
	}
	_ = d.tun.File().SetReadDeadline(time.Time{}) // if it is closed, the reader finds out
	done := make(chan struct{})
	d.reading = done
	g.runtime.working.Go(func() {
		defer close(done)
		g.read(d)
	})
}

// read sends the task's packets until its device is paused, closed or removed.
func (g *guest) read(d *device) {
	r, self, b := g.runtime, g.port.ID(), &d.batch
	send := func(now time.Time) {
		for i, size := range b.sizes[:b.count] {
			if to, payload, drop := pack(self, b.buffers[i][:size]); drop != dropNone {
				r.drops[drop]++
			} else {
				g.port.Send(now, to, payload)
			}
		}
	}
	for {
		switch err := d.readInto(b); {
		case err == nil:
			if !r.cfg.Enter(send) {
				return
			}
		case errors.Is(err, errUnreadable):
			r.failures.Add(1)
		case errors.Is(err, os.ErrDeadlineExceeded):
			return
		default:
			r.cfg.Enter(func(time.Time) {
				if g.device == d {
					g.device = nil
				}
			})
			_ = d.tun.Close()
			return
		}
	}
}

// Stop implements agent.Guest.
func (g *guest) Stop(_ time.Time, why agent.StopReason) {
	r, d, peer := g.runtime, g.device, g.peer
	g.running, g.stopped, g.device, g.waiting = false, true, nil, nil
	g.port.Timers().Stop(&g.reconnect)
	if r.guests[g.port.ID()] == g {
		delete(r.guests, g.port.ID())
	}
	r.finishWrites()
	if d != nil {
		d.pause()
	}
	livesOn := why == agent.StopShutdown || g.borrowed || why == agent.StopMoved && g.local
	r.later(g.port.ID(), func() {
		if d != nil {
			_ = d.tun.Close() // nothing is buffered
		}
		if livesOn {
			return
		}
		a := g.attachment()
		if d != nil {
			a = &d.Attachment
		} else if a != nil && a.Agent != r.cfg.Self {
			a = nil // the task has come back to this machine, or is about to
		}
		if a == nil {
			return
		}
		// With the device gone first, no reset or FIN from the dying processes can ever leave.
		if err := r.cfg.Machine.Unplug(*a); err != nil {
			r.cfg.Logger.Warn("cannot remove the task's device", "task", a.ID, "error", err)
		}
		g.notify(verbDiscard, peer, a)
	}, nil)
}
