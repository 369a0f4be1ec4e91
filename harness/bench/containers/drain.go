package containers

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/harness/scenario"
	"perch.example/perch/internal/base/wait"
)

// operatorTime is how long it takes until a dead target is declared off.
const operatorTime = 5 * time.Second

// A drain has its times on the traffic's clock.
type drain struct {
	asked, ended time.Duration
	failure      error
	// victim was switched off in mid-copy, and was certainly silent by struck.
	victim *machine
	struck time.Duration
}

// A move is one try to move a container.
type move struct {
	started, ended time.Duration
	client.MoveEnded
	over bool
}

func (m *move) committed() bool { return m.over && m.Outcome == client.Committed }

func (r *run) byID(id addr.ID) *container {
	return r.containers[slices.IndexFunc(r.containers, func(c *container) bool { return c.id == id })]
}

// drainEvent returns the scenario's, or nil.
func (r *run) drainEvent() *scenario.Event {
	if i := slices.IndexFunc(r.plan.Events, func(e scenario.Event) bool { return e.Drain != nil }); i >= 0 {
		return &r.plan.Events[i]
	}
	return nil
}

// playDrain returns when it has ended, or ctx has.
func (r *run) playDrain(ctx context.Context, d *scenario.Drain) error {
	stopMeter, err := r.meter.start(r.site, r.containers)
	if err != nil {
		return err
	}
	defer stopMeter()
	var strikes errgroup.Group
	strike := func(host string, when scenario.When) {
		if d.Then == scenario.ThenKill && d.When == when {
			strikes.Go(func() error { return r.switchOff(context.WithoutCancel(ctx), r.named(host)) })
		}
	}
	largest := slices.MaxFunc(r.containers, func(a, b *container) int { return cmp.Compare(a.size(), b.size()) })
	copying, copied := context.WithCancel(ctx)
	defer copied()
	r.say("draining rack %d", d.Rack)
	r.drain.asked = r.now()
	_, r.drain.failure = r.store.Drain(ctx, client.DrainRequest{Rack: rackName(d.Rack), Over: d.Over, AllowEmptyRacks: true}, func(event client.DrainEvent) {
		switch e := event.(type) {
		case client.MoveStarted:
			c := r.byID(e.ID)
			c.moves = append(c.moves, &move{started: r.now(), MoveEnded: client.MoveEnded{MoveID: e.MoveID, From: e.From, To: e.To}})
			if c == largest && len(c.moves) == 1 && r.plan.Containers.Interrupt != scenario.NoVictim {
				strikes.Go(func() error { return r.interrupt(ctx, copying, c, r.named(e.To)) })
			}
		case client.MoveEnded:
			c := r.byID(e.ID)
			if len(c.moves) == 0 || c.moves[len(c.moves)-1].over { // it was refused
				c.moves = append(c.moves, &move{started: r.now()})
			}
			m := c.moves[len(c.moves)-1]
			if m.MoveEnded, m.ended, m.over = e, r.now(), true; !m.committed() {
				r.say("%s did not move to %s: %s", c.Name, e.To, e.Detail)
			} else if c == largest {
				copied()
			}
		case client.HostEmptied:
			strike(e.Host, scenario.WhenCommitted)
		case client.HostSafe:
			r.say("%s is safe after %.1f s", e.Host, (r.now() - r.drain.asked).Seconds())
			strike(e.Host, scenario.WhenDrained)
		}
	})
	r.drain.ended = r.now()
	stopMeter()
	return strikes.Wait()
}

// interrupt strikes once a container's target has received a third of its size.
func (r *run) interrupt(ctx, copying context.Context, c *container, target *machine) error {
	for before := r.links()[target.name].received; r.links()[target.name].received < before+c.size()/3; {
		if !wait.For(copying, time.Millisecond) {
			r.report.Unchecked = []string{"the interruption, which came after the copy"}
			break
		}
	}
	if ctx.Err() != nil {
		return nil
	}
	victim := target
	if r.plan.Containers.Interrupt == scenario.LeaderVictim {
		leader, err := r.store.Leader(ctx)
		if err != nil {
			return err
		}
		victim = r.replicas[slices.IndexFunc(r.replicas, func(m *machine) bool { return m.locator == leader })]
	}
	r.say("killing %s while %s is copied", victim.name, c.Name)
	err := r.switchOff(ctx, victim)
	if r.drain.victim, r.drain.struck = victim, r.now(); err == nil && victim == target && wait.For(ctx, operatorTime) {
		_, err = r.store.SwitchOff(ctx, client.SwitchOffRequest{Host: victim.name})
	}
	return err
}
