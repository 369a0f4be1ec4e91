package bench

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"time"

	"perch.example/perch/client"
	"perch.example/perch/harness/bench/layout"
	"perch.example/perch/harness/bench/machine"
	"perch.example/perch/harness/scenario"
	"perch.example/perch/internal/base/wait"
)

const (
	// After the scenario's end, answers and echoes that are still due get this long. It is well over the
	// promised 2 s, so that a message is called lost only when it would have been a violation anyway.
	grace = 5 * time.Second
	// While the number of streams that wait keeps falling, they get up to this long.
	longestGrace = 30 * time.Second

	firstRetry, longestRetry = 10 * time.Millisecond, 200 * time.Millisecond
)

// player plays one event.
type player struct {
	*coordinator
	scenario.Event
	index int

	running context.Context // ends with the scenario's duration: nothing new is asked for after it
	calls   context.Context // ends when answers are no longer waited for
	faults  context.Context // ends only with the run
	work    *sync.WaitGroup
}

// play runs the clock, and returns when there is nothing left to wait for.
func (c *coordinator) play(ctx context.Context) {
	if c.report.Crowding != nil && c.report.Crowding.BatchMs > 0 {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2)) // its idle threads would spin on the hosts' cores
	}
	end := c.start.Add(c.plan.Duration).Local()
	patience := grace + c.plan.Moves.Freeze.Max
	running, stop := context.WithDeadline(ctx, end)
	defer stop()
	calls, hangUp := context.WithDeadline(ctx, end.Add(patience))
	defer hangUp()

	var work sync.WaitGroup
	spare := c.plan.Fleet.Hosts
	for i, e := range c.plan.Events {
		p := &player{coordinator: c, Event: e, index: i, running: running, calls: calls, faults: ctx, work: &work}
		play := p.prepare(spare)
		if e.Hop != nil {
			spare += e.Hop.Spares()
		}
		work.Go(func() {
			if c.until(running, e.At) {
				play()
			}
		})
	}
	work.Go(func() { c.sample(ctx) })
	<-running.Done()
	work.Wait()
	c.say("wait for the last echoes")
	c.settle(ctx, patience)
}

// prepare makes the event's draws that are too slow to make at its time.
func (p *player) prepare(firstSpare int) (play func()) {
	switch {
	case p.Drain != nil:
		return p.drain
	case p.Migrate != nil:
		return p.migrate
	case p.Hop != nil:
		return func() { p.hop(firstSpare) }
	case p.Churn != nil:
		unused := p.unusedTasks()
		return func() { p.churn(unused) }
	case p.Kill != nil:
		return p.kill
	case p.Pause != nil:
		return p.pause
	case p.Hog != nil:
		return p.hog
	default:
		return p.cut
	}
}

// settle waits for the last echoes. A stream whose task died waits for ever, hence the limits.
func (c *coordinator) settle(ctx context.Context, patience time.Duration) {
	const quiet = 2 // polls in a row, since a task in mid-move is on no host for a moment
	began, fewest, idle := time.Now(), -1, 0
	progressed := began
	for idle < quiet && time.Since(progressed) < patience && time.Since(began) < patience+longestGrace {
		if !wait.For(ctx, 200*time.Millisecond) {
			return
		}
		pending, err := c.sum(ctx, "Pending")
		c.check(err)
		if idle++; pending > 0 {
			idle = 0
		}
		if fewest < 0 || pending < fewest {
			fewest, progressed = pending, time.Now()
		}
	}
}

// sum adds up a count that every machine gives.
func (c *coordinator) sum(ctx context.Context, method string) (total int, err error) {
	counts, err := ask[int](ctx, c.fleet, method, machine.None{})
	for _, n := range counts {
		total += n
	}
	return total, err
}

// check ends the run if the harness itself has failed.
func (c *coordinator) check(err error) bool {
	if err != nil {
		c.fail(err)
	}
	return err == nil
}

// paced calls f at a steady rate for the given time, without waiting for what f starts.
func (p *player) paced(perSecond float64, span time.Duration, f func()) {
	if span == 0 {
		span = p.plan.Duration
	}
	for i := 0; ; i++ {
		after := time.Duration(float64(i) / perSecond * float64(time.Second))
		if after >= span || !p.until(p.running, p.At+after) {
			return
		}
		f()
	}
}

// untilKnown repeats a write, under the request id that it was first given, while its outcome is unknown.
func untilKnown(ctx context.Context, id string, write func(id string) error) error {
	for {
		err := write(id)
		failure, ok := errors.AsType[*client.Error](err)
		if !ok || failure.Outcome != client.Unknown || !wait.For(ctx, firstRetry) {
			return err
		}
		id = failure.RequestID
	}
}

// closedRacks names the racks that no move may be aimed at.
func (c *coordinator) closedRacks() []string {
	var racks []string
	for _, e := range c.plan.Events {
		if e.Drain != nil {
			racks = append(racks, layout.RackName(e.Drain.Rack))
		}
	}
	if c.layout.Spares > 0 {
		racks = append(racks, layout.SpareRack)
	}
	return racks
}
