package agent

import (
	"context"
	"errors"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/agent/handoff"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/wire"
)

// A script is a runtime whose steps take time and may fail.
type script struct {
	rig *rig
	// plan gives each step its length and its outcome. A negative length never ends.
	plan   func(host addr.Locator, step string) (time.Duration, error)
	actors []*actor
}

type scriptHost struct {
	*script
	self addr.Locator
}

// An actor notes its steps, in lower case as they begin and with a full stop as they end.
type actor struct {
	scriptHost
	port    *Port
	steps   string
	preface string
	ctx     context.Context
	running bool
}

// newScript gives A and B the runtime, and starts the mover on A.
func newScript(t *testing.T) *script {
	r := newRig(t)
	s := &script{rig: r, plan: func(addr.Locator, string) (time.Duration, error) { return 0, nil }}
	for _, self := range []addr.Locator{hostA, hostB} {
		h := r.hosts[self]
		cfg := h.config(h.journal)
		cfg.Incarnation, cfg.Replicas, cfg.Runtime = 5, []addr.Locator{store}, scriptHost{s, self}
		h.Agent, h.orders = New(r.now, cfg), 0
	}
	r.order(hostA, wire.Order{Op: wire.OpStart, Task: mover})
	r.run(latency)
	return s
}

// only has one step at one host take some time and give some outcome.
func (s *script) only(host addr.Locator, step string, d time.Duration, err error) {
	s.plan = func(h addr.Locator, name string) (time.Duration, error) {
		if h == host && name == step {
			return d, err
		}
		return 0, nil
	}
}

func (h scriptHost) Create(_ time.Time, port *Port, _, _ []byte) (Guest, error) {
	a := &actor{scriptHost: h, port: port}
	h.actors = append(h.actors, a)
	return a, nil
}

func (h scriptHost) Expect(now time.Time, port *Port, _ string) (Guest, error) {
	return h.Create(now, port, nil, nil)
}

func (a *actor) finish(now time.Time, step string, done Done) {
	d, err := a.plan(a.self, step)
	end := func(now time.Time) {
		if !strings.HasSuffix(a.steps, "stop") {
			a.steps += "."
		}
		done(now, err)
	}
	if d == 0 {
		end(now)
	} else if d > 0 {
		a.rig.timers.Set(&timer.Timer{Fire: end}, now.Add(d))
	}
}

func (a *actor) PrepareOut(ctx context.Context, now time.Time, preface StateWriter, done Done) {
	a.steps, a.ctx = a.steps+"out", ctx
	preface.Put(now, []byte("ahead"))
	a.finish(now, "out", done)
}

func (a *actor) PrepareIn(ctx context.Context, now time.Time, preface StateReader, done Done) {
	a.steps, a.ctx = a.steps+"in", ctx
	preface.Collect(now, func(now time.Time, b []byte) {
		a.preface = string(b)
		a.finish(now, "in", done)
	})
}

func (a *actor) Freeze(ctx context.Context, now time.Time, state StateWriter, done Done) {
	a.steps, a.ctx, a.running = a.steps+"freeze", ctx, false
	state.Put(now, make([]byte, 3*wire.MaxChunk))
	a.finish(now, "freeze", done)
}

func (a *actor) Restore(ctx context.Context, now time.Time, state StateReader, done Done) {
	a.steps, a.ctx = a.steps+"restore", ctx
	state.Collect(now, func(now time.Time, _ []byte) { a.finish(now, "restore", done) })
}

func (a *actor) Resume(now time.Time, done Done) {
	for _, other := range a.actors {
		if other != a && other.running && other.port.ID() == a.port.ID() {
			a.rig.t.Fatalf("two copies run, after %q and %q", other.steps, a.steps)
		}
	}
	a.steps, a.running = a.steps+"resume", true
	a.finish(now, "resume", done)
}

func (a *actor) Stay(time.Time)                             { a.steps += "stay." }
func (a *actor) Stop(time.Time, StopReason)                 { a.steps, a.running = a.steps+"stop", false }
func (a *actor) Deliver(time.Time, addr.ID, uint32, []byte) {}

// report returns all that a host tells the store of its first move.
func (r *rig) report(host addr.Locator) wire.MoveReport {
	if r.word(host) == 0 {
		return wire.MoveReport{}
	}
	return r.outside[len(r.outside)-1].m.(*wire.Report).Moves[0]
}

func TestATargetPreparesWhileTheTaskRuns(t *testing.T) {
	s := newScript(t)
	s.only(hostB, "in", 3*time.Second, nil)
	s.rig.begin()
	s.rig.run(3 * time.Second)
	if source, target := s.actors[0], s.actors[1]; !source.running || target.preface != "ahead" {
		t.Fatalf("the source has done %q, and the target has the preface %q", source.steps, target.preface)
	}
	s.rig.run(2 * time.Millisecond)
	if word := s.rig.report(hostB); word.State != wire.Running || word.Frozen <= 0 || word.Frozen > time.Millisecond {
		t.Errorf("the target says %+v", word)
	}
}

func TestHostsPrepareFewMovesAheadOfTheirFreezes(t *testing.T) {
	s := newScript(t)
	r := s.rig
	s.only(hostA, "freeze", 100*time.Millisecond, nil)
	for i := range 50 {
		m := addr.Mapping{ID: addr.ID(100 + i), Locator: hostA, Version: addr.Revision(100 + i), Epoch: 1}
		r.order(hostA, wire.Order{Op: wire.OpStart, Task: m})
		r.order(hostB, wire.Order{Op: wire.OpMoveIn, Task: m, Move: m.Version + 100, Peer: hostA})
		r.order(hostA, wire.Order{Op: wire.OpMoveOut, Task: m, Move: m.Version + 100, Peer: hostB})
		r.run(time.Millisecond)
	}
	if prepared := len(s.actors) - 51; prepared > 4 {
		t.Errorf("the target has prepared for %d tasks during the first freeze", prepared)
	}
	r.run(time.Second)
	for _, a := range s.actors[1:] {
		if a.running != (a.self == hostB) {
			t.Fatalf("a copy on host %d has had the steps %q", a.self, a.steps)
		}
	}
}

func TestTheCauseOfEachFailureReachesTheStore(t *testing.T) {
	for _, c := range []struct {
		host           addr.Locator
		step           string
		source, target wire.MoveState
		cause          wire.Cause
	}{
		{hostA, "out", wire.Kept, 0, wire.CauseCheckpointFailed},
		{hostA, "freeze", wire.Kept, 0, wire.CauseCheckpointFailed},
		{hostB, "in", wire.Kept, wire.Refused, wire.CausePrepareFailed},
		{hostB, "restore", wire.Kept, wire.Refused, wire.CauseRestoreFailed},
		{hostB, "resume", wire.Released, wire.Discarded, wire.CauseResumeFailed},
	} {
		s := newScript(t)
		s.only(c.host, c.step, time.Millisecond, errors.New("no "+c.step))
		s.rig.begin()
		s.rig.run(10 * time.Millisecond)
		for host, want := range map[addr.Locator]wire.MoveState{hostA: c.source, hostB: c.target} {
			word, blames := s.rig.report(host), want != 0 && want != wire.Released
			if word.State != want || blames && (word.Cause != c.cause || word.Detail != "no "+c.step) {
				t.Errorf("%s fails, and host %d says %+v", c.step, host, word)
			}
		}
	}
}

func TestASourceSaysKeptOnlyOfATaskThatRunsAgain(t *testing.T) {
	s := newScript(t)
	s.plan = func(_ addr.Locator, step string) (time.Duration, error) {
		return map[string]time.Duration{"resume": time.Second}[step], map[string]error{"restore": errors.New("no"), "resume": errors.New("dead")}[step]
	}
	s.rig.begin()
	s.rig.run(time.Second / 2)
	early := s.rig.report(hostA)
	s.rig.run(time.Second)
	if word := s.rig.report(hostA); early.State != 0 || word.Cause != wire.CauseTaskGone || word.Detail != "dead" || len(s.rig.failed(hostA)) != 1 {
		t.Errorf("the source says %+v, and then %+v", early, word)
	}
}

func TestAStepEndsWithoutProgressAndNotWithIt(t *testing.T) {
	for _, c := range []struct {
		host  addr.Locator
		step  string
		cause wire.Cause
	}{
		{hostA, "out", wire.CauseCheckpointFailed}, {hostA, "freeze", wire.CauseCheckpointFailed},
		{hostB, "in", wire.CauseTargetSlow}, {hostB, "restore", wire.CauseTargetSlow},
	} {
		s := newScript(t)
		r := s.rig
		s.only(c.host, c.step, -1, nil)
		r.begin()
		wait := func(d time.Duration) {
			for end := r.now.Add(d); r.now.Before(end); r.now = r.now.Add(50 * time.Millisecond) {
				r.run(time.Millisecond)
			}
		}
		for range 3 {
			wait(handoff.StepPatience * 2 / 3)
			s.actors[c.host-hostA].port.Progress()
		}
		early := r.report(hostA)
		wait(handoff.StepPatience + 2*time.Second)
		if word := r.report(hostA); early.State != 0 || word.State != wire.Kept || word.Cause != c.cause || s.actors[0].ctx.Err() == nil {
			t.Errorf("%s hangs, and the source says %+v, and then %+v", c.step, early, word)
		}
	}
}

func TestAHostThatCannotSaveCarriesPacketsAndPromisesNothing(t *testing.T) {
	for _, host := range []addr.Locator{hostA, hostB} {
		for room := range 3 {
			r := newRig(t)
			j := r.journal(host)
			j.room = new(room)
			r.begin()
			r.run(time.Second)
			r.say("heard")
			r.run(time.Second)
			kept := r.hosts[hostA].guests[mover.ID].running
			if kept {
				r.expectMover(hostA, "heard")
			}
			j.room = nil
			r.run(time.Second)
			if !kept {
				r.expectMover(hostB, "heard")
			}
			if word := r.word(hostA); kept != (word == wire.Kept) {
				t.Errorf("host %d has room for %d writes, and the source says %v", host, room, word)
			}
		}
	}
}

// stepOrder is the contract of handoff.Guest, for a copy whose moves are all closed.
var stepOrder = regexp.MustCompile(`^(in\.restore\.)?resume\.(out\.stay\.|out\.freeze\.resume\.)*` +
	`(|stop|out\.?stop|out\.freeze\.?stop|out\.freeze\.resumestop|out\.freeze\.resume\.stop)$|` +
	`^in(\.restore(\.resume)?)?\.?stop$`)

// The test is the store, and cancels, closes and reopens moves while the steps of earlier ones still run.
func TestEveryStepGetsItsEndingWhateverFails(t *testing.T) {
	outcomes := map[string]int{}
	for seed := range uint64(200) {
		s, random := newScript(t), rand.New(rand.NewPCG(seed, 0))
		r, task, to := s.rig, mover, hostB
		s.plan = func(_ addr.Locator, step string) (d time.Duration, err error) {
			if random.IntN(map[bool]int{true: 40, false: 12}[step == "resume"]) == 0 {
				err = errors.New("planned")
			}
			return time.Duration(random.IntN(3)*random.IntN(20)) * latency, err
		}
		r.lose = func(_, to addr.Locator, _ wire.Message) bool { return to != store && random.IntN(20) == 0 }
		for id := moveID; id < moveID+20 && task.Locator != 0; id += 2 {
			from := task.Locator
			both := func(op wire.Op) {
				r.order(from, wire.Order{Op: op, Task: task, Move: id})
				r.order(to, wire.Order{Op: op, Task: task, Move: id})
			}
			r.order(to, wire.Order{Op: wire.OpMoveIn, Task: task, Move: id, Peer: from})
			r.order(from, wire.Order{Op: wire.OpMoveOut, Task: task, Move: id, Peer: to})
			var outcome string
			for cancelAt, tick := random.IntN(150), 0; outcome == ""; tick++ {
				if r.run(latency); tick == cancelAt {
					both(wire.OpCancel)
				}
				switch source, target := r.report(from), r.report(to); {
				case source.Cause == wire.CauseTaskGone || target.Cause == wire.CauseResumeFailed:
					outcome, task.Locator, task.Version, task.Epoch = "lost", 0, id+1, 2
					both(wire.OpAbort)
				case target.State == wire.Running:
					outcome, task.Locator, task.Version = "committed", to, id+1
					both(wire.OpCommit)
					to = from
				case source.State == wire.Kept || target.State == wire.Refused:
					outcome = "aborted"
					both(wire.OpAbort)
				case tick > 10_000:
					t.Fatalf("seed %d: move %d never ends: %+v, %+v %q", seed, id, source, target, s.actors[len(s.actors)-1].steps)
				}
			}
			outcomes[outcome]++
		}
		r.run(20 * time.Millisecond)
		running := 0
		for _, a := range s.actors {
			if !stepOrder.MatchString(a.steps) {
				t.Fatalf("seed %d: a copy had the steps %q", seed, a.steps)
			}
			if a.running {
				running++
			}
		}
		if lost := task.Locator == 0 || len(r.failed(task.Locator)) > 0; lost != (running == 0) {
			t.Fatalf("seed %d: %d copies run, and the store has %v", seed, running, task)
		}
	}
	if min(outcomes["lost"], outcomes["committed"], outcomes["aborted"]) < 20 {
		t.Errorf("the outcomes were %v", outcomes)
	}
}
