package netguest

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/net/tcpstate"
	"perch.example/perch/internal/task/agentsock"
	"perch.example/perch/internal/task/records"
)

// connect opens the device of the task's attachment, and returns that, or nil if there is none. It runs off the loop.
//
// An open device is better evidence than any record, so a record that is missing or damaged is written again.
func (g *guest) connect() (*netns.Attachment, error) { return g.connectWith(agentsock.Offer{}) }

func (g *guest) connectWith(offer agentsock.Offer) (*netns.Attachment, error) {
	g.connecting.Lock()
	defer g.connecting.Unlock()
	r, epoch := g.runtime, g.port.Epoch()
	machine := r.cfg.Machine
	var (
		wanted, newcomer bool
		open             *device
		dropped          string
	)
	r.cfg.Enter(func(time.Time) {
		wanted, open, newcomer, dropped = !g.stopped && !g.unclaimed, g.device, g.newcomer, g.dropped
	})
	if !wanted {
		return nil, nil
	}
	a, err := machine.Find(g.port.ID())
	if missing := errors.Is(err, netns.ErrNotAttached); (missing || errors.Is(err, records.ErrCorrupt)) && open != nil && open.exists() {
		a = open.Attachment
		a.Epoch, a.Agent = epoch, r.cfg.Self
		if failed := machine.Rewrite(a); missing {
			err = failed
		}
		if failed := g.aliases.Rewrite(); failed != nil {
			r.cfg.Logger.Warn("cannot record the task's IPv4 aliases again", "task", a.ID, "error", failed)
		}
	}
	switch {
	case errors.Is(err, netns.ErrNotAttached):
		return nil, g.disconnect("")
	case err != nil:
		return nil, err
	case max(a.Epoch, a.LeastEpoch) > epoch || a.Token == dropped || r.reserved(a, epoch):
		return nil, nil
	}
	isOpen := open != nil && open.Token == a.Token
	if !isOpen && a.Epoch != 0 && (a.Epoch < epoch || newcomer) { // an old copy's, whose agent did not live to remove it
		old := &ending{Task: r.taskFor(a.ID, 0), Epoch: a.Epoch, Moved: a.Epoch == epoch, Spontaneous: true}
		old.attach(&a)
		defer r.working.Go(func() { r.clearAway(old) })
		return nil, machine.Unplug(a)
	}
	if !isOpen && a.Ended != "" && a.Epoch == 0 && !a.Disposable { // its program died while it waited, and never was the task
		return nil, machine.Unplug(a)
	}
	r.cfg.Enter(func(now time.Time) {
		g.showStuck(now, a.Stuck)
		if g.attached, g.ended = a, a.Ended; a.Ended != "" && g.running && g.way != carried { // in a move, the mover has the word
			g.port.Fail(now, errors.New(a.Ended))
		}
	})
	fd, recorded := -1, a
	if !isOpen {
		if fd, err = a.OpenDeviceFor(r.cfg.Cluster, epoch, offer.DeviceOf(a)); errors.Is(err, netns.ErrNotAttached) {
			return nil, nil // its record stays, for a DEL to find
		} else if err != nil {
			return nil, err
		}
	}
	used := a.Epoch != 0
	a.Epoch, a.Agent = cmp.Or(a.Epoch, epoch), r.cfg.Self
	if !used {
		a.Copy = g.movingToken()
	}
	if recorded.Namespace = a.Namespace; a != recorded {
		err = machine.Update(a, func(now *netns.Attachment) {
			now.Epoch, now.Agent, now.Identity, now.Inode, now.Copy = a.Epoch, a.Agent, a.Identity, a.Inode, a.Copy
		})
	}
	switch {
	case isOpen:
		return &a, err
	case err != nil:
		return nil, errors.Join(err, unix.Close(fd))
	}
	if err = g.install(a, fd, used); err != nil {
		return &a, err
	}
	if g.introduce(g.peers); used {
		if err := g.tap.Rouse(); err != nil {
			r.cfg.Logger.Warn("cannot wake the task's connections, which wait for their timers", "task", a.ID, "error", err)
		}
	}
	return &a, nil
}

// detach closes the device of an attachment that is about to be removed. It runs off the loop.
func (g *guest) detach(token string) error {
	var pack func() error
	g.runtime.cfg.Enter(func(time.Time) {
		if gather := g.pack; gather != nil && g.device != nil && g.device.Token == token {
			pack = func() error { _, err := gather(); return err }
		}
	})
	if pack != nil { // a runtime may take the network down as the end of its checkpoint
		_ = pack() // the checkpoint gets the same error
	}
	g.connecting.Lock()
	defer g.connecting.Unlock()
	return g.disconnect(token)
}

// disconnect closes the device, if it has the token or that is empty. It runs off the loop.
func (g *guest) disconnect(token string) error {
	var d *device
	g.runtime.cfg.Enter(func(time.Time) {
		if token != "" {
			g.dropped = token
		}
		if token == "" || token == g.attached.Token {
			g.attached = netns.Attachment{}
		}
		if g.device != nil && (token == "" || g.device.Token == token) {
			d = g.device
			g.setDevice(nil)
		}
	})
	if d == nil {
		return nil
	}
	return d.close()
}

// install makes an open device the task's. An inherited one has been another process's. It runs off the loop.
func (g *guest) install(a netns.Attachment, fd int, inherited bool) error {
	spare, err := newDevice(owner{g.runtime, g.port, &g.tap, g.aliases, g.removed, g.port.Dropped}, a, fd)
	if err != nil {
		return err
	}
	if inherited {
		if err := tcpstate.FindIPv4(kernel{spare}, a.ID); err != nil {
			return errors.Join(err, spare.close())
		}
	}
	g.runtime.cfg.Enter(func(now time.Time) {
		if old := g.device; !g.stopped {
			g.setDevice(spare)
			spare, g.newcomer = old, false
			g.flow(now)
		}
	})
	if spare != nil {
		return spare.close()
	}
	return nil
}

func (g *guest) setDevice(d *device) {
	if g.device = d; d == nil {
		g.tap.Attach(nil)
	} else {
		g.tap.Attach(kernel{d})
	}
}

func (g *guest) removed(d *device) {
	if g.device == d {
		g.setDevice(nil)
	}
}

// borrow takes the source's descriptor. Opening the device again would lose the packets queued in it.
func (g *guest) borrow() error {
	g.connecting.Lock()
	defer g.connecting.Unlock()
	cfg := g.runtime.cfg
	var request agentsock.Request
	source := cfg.Self
	cfg.Enter(func(time.Time) {
		source, request = g.peer, agentsock.Request{Op: agentsock.OpLend, ID: g.port.ID(), From: cfg.Self}
	})
	reply, err := cfg.Machine.Call(source, request)
	defer func() { _ = reply.Device.Close() }()
	if err != nil || reply.Attachment == nil {
		return err
	}
	if reply.Device == nil {
		return errors.New("the source's descriptor did not arrive")
	}
	fd, err := netns.Duplicate(reply.Device)
	if err != nil {
		return err
	}
	return g.install(*reply.Attachment, fd, false) // lend has written the record
}

// lend answers borrow, off the loop.
func (g *guest) lend(request agentsock.Request) (*netns.Attachment, *os.File, error) {
	var d *device
	err := fmt.Errorf("%v is not frozen for a move to %v", request.ID, request.From)
	g.runtime.cfg.Enter(func(time.Time) {
		if !g.running && !g.stopped && g.peer == request.From {
			d, err = g.device, nil
		}
	})
	if d == nil {
		return nil, nil, err
	}
	if err := g.aliases.Rewrite(); err != nil {
		return nil, nil, fmt.Errorf("record the task's IPv4 aliases: %w", err)
	}
	fd, err := d.descriptor()
	if err != nil {
		return nil, nil, err
	}
	return &d.Attachment, os.NewFile(uintptr(fd), "tun"), nil
}

// askBack is for a source that has restarted and kept its task, while the target has the device. Only the store would
// end that move at the target, and it may be away. It runs off the loop.
func (g *guest) askBack() {
	cfg := g.runtime.cfg
	var target addr.Locator
	cfg.Enter(func(time.Time) {
		if g.running {
			target = g.port.Peer()
		}
	})
	if target != 0 {
		_, _ = cfg.Machine.Call(target, agentsock.Request{Op: agentsock.OpReturn, ID: g.port.ID(), From: cfg.Self}) // wake comes again
	}
}

// giveBack answers askBack, off the loop.
func (g *guest) giveBack(source addr.Locator) error {
	g.connecting.Lock()
	defer g.connecting.Unlock()
	var borrowed bool
	if g.runtime.cfg.Enter(func(time.Time) { borrowed = g.unclaimed && g.peer == source }); !borrowed {
		return nil
	}
	return g.disconnect("")
}
