package containers

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"perch.example/perch/client"
	"perch.example/perch/harness/scenario"
)

// A drain has its times on the traffic's clock.
type drain struct {
	asked, ended time.Duration
	failure      error
}

// A move is one try to move a container.
type move struct {
	started, ended time.Duration
	client.MoveEnded
	over bool
}

func (m *move) committed() bool { return m.over && m.Outcome == client.Committed }

// drainEvent returns the scenario's, or nil.
func (r *run) drainEvent() *scenario.Event {
	if i := slices.IndexFunc(r.plan.Events, func(e scenario.Event) bool { return e.Drain != nil }); i >= 0 {
		return &r.plan.Events[i]
	}
	return nil
}

// playDrain measures the hosts around a drain. It returns when that has ended, or the traffic has.
func (r *run) playDrain(ctx, traffic context.Context, e scenario.Event) (err error) {
	if err := r.readBaseline(ctx, e.At); err != nil {
		return err
	}
	weights, err := collect(ctx, opWeigh, r.parts, none{})
	if err != nil {
		return err
	}
	for _, t := range r.tasks {
		t.weight = weights[t.Name]
	}
	if _, err := opStartMeter.onAll(ctx, r.parts, weights); err != nil {
		return err
	}
	var strikes errgroup.Group
	r.followDrain(ctx, traffic, e.Drain, &strikes)
	r.meters, err = opStopMeter.onAll(ctx, r.parts, none{})
	if err == nil {
		r.cpu.ended, err = collect(ctx, opReadHostsCPU, r.parts, none{})
	}
	return errors.Join(err, strikes.Wait())
}

// followDrain asks for the drain, and records its moves. It switches machines off in strikes, so as to miss no event.
func (r *run) followDrain(ctx, traffic context.Context, d *scenario.Drain, strikes *errgroup.Group) {
	strike := func(host string, when scenario.When) {
		if d.Then == scenario.ThenKill && d.When == when {
			strikes.Go(func() error { return r.switchOff(ctx, r.layout.named[host]) })
		}
	}
	largest := slices.MaxFunc(r.tasks, func(a, b *task) int { return cmp.Compare(a.size(), b.size()) })
	copying, copied := context.WithCancel(traffic)
	defer copied()
	r.say("draining rack %d", d.Rack)
	r.drain.asked = r.now()
	request := client.DrainRequest{Rack: rackName(d.Rack), Over: d.Over, AllowEmptyRacks: true}
	_, r.drain.failure = r.store.Drain(traffic, request, func(event client.DrainEvent) {
		switch e := event.(type) {
		case client.MoveStarted:
			t := r.byID[e.ID]
			t.moves = append(t.moves, &move{started: r.now(), MoveEnded: client.MoveEnded{MoveID: e.MoveID, From: e.From, To: e.To}})
			if t == largest && len(t.moves) == 1 && r.plan.Containers.Interrupt != scenario.NoVictim {
				strikes.Go(func() error { return r.interrupt(ctx, traffic, copying, t, r.layout.named[e.To]) })
			}
		case client.MoveEnded:
			t := r.byID[e.ID]
			r.endMove(t, e)
			if t == largest && e.Outcome == client.Committed {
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
}

func (r *run) endMove(t *task, e client.MoveEnded) {
	if len(t.moves) == 0 || t.moves[len(t.moves)-1].over { // it was refused
		t.moves = append(t.moves, &move{started: r.now()})
	}
	m := t.moves[len(t.moves)-1]
	m.MoveEnded, m.ended, m.over = e, r.now(), true
	if !m.committed() {
		r.say("%s did not move to %s: %s", t.Name, e.To, e.Detail)
	}
}
