package guest

import (
	"bytes"
	"context"
	"errors"
	"io"
	"runtime"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/agent"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/gotask/stream"
)

// world stands in for the agents: it has their timers, and carries packets without delay.
type world struct {
	t       testing.TB
	now     time.Time
	timers  timer.Heap
	runtime *Runtime
	ports   map[addr.ID]*fakePort
	packets []func()
	offLoop []func() // work that has been offloaded and not yet done
}

type fakePort struct {
	w      *world
	id     addr.ID
	guest  agent.Guest
	sent   int
	failed error
}

func (p *fakePort) ID() addr.ID                               { return p.id }
func (p *fakePort) Epoch() uint32                             { return 1 }
func (*fakePort) Congestion(time.Time, addr.ID) time.Duration { return 0 }
func (p *fakePort) Timers() *timer.Heap                       { return &p.w.timers }
func (p *fakePort) Fail(_ time.Time, err error)               { p.failed = err }

func (p *fakePort) Send(_ time.Time, to addr.ID, payload []byte) {
	p.sent++
	if w, payload := p.w, bytes.Clone(payload); w.ports[to] != nil {
		w.packets = append(w.packets, func() { w.ports[to].guest.Deliver(w.now, p.id, 1, payload) })
	}
}

// probe is a task that notes its callbacks, and runs a hook in each.
type probe struct {
	env      *Env
	state    []byte
	calls    []string
	messages []string
	stopped  error
	hooks    map[string]func()
}

func (p *probe) note(call string) {
	if p.calls = append(p.calls, call); p.hooks[call] != nil {
		p.hooks[call]()
	}
}

func (p *probe) Resume()                      { p.note("resume") }
func (p *probe) Accept(*stream.Stream)        { p.note("accept") }
func (p *probe) Writable(*stream.Stream)      { p.note("writable") }
func (p *probe) Closed(*stream.Stream, error) { p.note("closed") }
func (p *probe) Established(*stream.Stream)   { p.note("established") }
func (p *probe) Retransmitted(*stream.Stream) { p.note("retransmitted") }
func (p *probe) Suspend()                     { p.note("suspend") }
func (p *probe) Checkpoint() ([]byte, error)  { p.note("checkpoint"); return p.state, nil }
func (p *probe) Stop(reason error)            { p.stopped = reason; p.note("stop") }

func (p *probe) Message(_ *stream.Stream, msg []byte) {
	p.messages = append(p.messages, string(msg))
	p.note("message")
}

func newWorld(t testing.TB) *world {
	w := &world{t: t, now: time.Unix(1e9, 0), ports: map[addr.ID]*fakePort{}}
	build := func(env *Env, state []byte) (Task, error) {
		return &probe{env: env, state: state, hooks: map[string]func(){}}, nil
	}
	w.runtime = NewRuntime(Config{
		Kinds: map[string]Kind{
			"probe":   {New: build, Restore: build},
			"hasty":   {RestoreFrom: func(_ context.Context, env *Env, _ io.Reader) (Task, error) { return build(env, nil) }},
			"echo":    Echo(),
			"panics":  {New: func(*Env, []byte) (Task, error) { panic("boom") }},
			"nothing": {New: func(*Env, []byte) (Task, error) { return nil, nil }},
		},
		Offload: func(work func(), done func(time.Time)) {
			w.offLoop = append(w.offLoop, func() { work(); done(w.now) })
		},
		Enter: func(f func(time.Time)) { f(w.now) },
	})
	return w
}

func (w *world) start(id addr.ID, kind string) *fakePort {
	p := &fakePort{w: w, id: id}
	g, err := w.runtime.create(w.now, p, kind, []byte("args"))
	if err != nil {
		w.t.Fatal(err)
	}
	p.guest, w.ports[id] = g, p
	g.Resume(w.now, ignore)
	return p
}

func (p *fakePort) probe() *probe { return p.guest.(*guest).task.(*probe) }

func (p *fakePort) do(f func(env *Env)) {
	env := p.probe().env
	if err := env.Do(func() { f(env) }); err != nil {
		p.w.t.Fatal(err)
	}
}

func (p *fakePort) dial(to addr.ID, msg string) (id stream.ID) {
	p.do(func(env *Env) {
		s, err := env.Dial(to)
		if err != nil || s.Send([]byte(msg)) != nil {
			p.w.t.Fatal("cannot dial and send: ", err)
		}
		id = s.ID()
	})
	return id
}

func (p *fakePort) wantCalls(want string) {
	p.w.t.Helper()
	if got := strings.Join(p.probe().calls, " "); got != want {
		p.w.t.Errorf("calls are %q, want %q", got, want)
	}
}

func drain(queue *[]func()) {
	for len(*queue) > 0 {
		f := (*queue)[0]
		*queue = (*queue)[1:]
		f()
	}
}

func (w *world) run(d time.Duration) {
	for until := w.now.Add(d); ; w.timers.Run(w.now) {
		drain(&w.packets)
		next := w.timers.Deadline()
		if next.IsZero() || next.After(until) {
			w.now = until
			return
		}
		if next.After(w.now) {
			w.now = next
		}
	}
}

func ignore(time.Time, error) {}

// pipe is a checkpoint in memory.
type pipe struct {
	data []byte
}

func (p *pipe) Put(_ time.Time, b []byte) { p.data = append(p.data, b...) }

func (p *pipe) Write(b []byte) (int, error) {
	p.data = append(p.data, b...)
	return len(b), nil
}

func (p *pipe) Size() (uint64, bool) { return uint64(len(p.data)), true }

func (p *pipe) Writer(context.Context, func(func(time.Time)) bool) io.Writer { return p }

func (p *pipe) Reader(context.Context, func(func(time.Time)) bool) io.Reader {
	return iotest.HalfReader(bytes.NewReader(p.data))
}

func (p *pipe) Collect(now time.Time, whole func(time.Time, []byte)) { whole(now, p.data) }

func (p *fakePort) freeze() (_ []byte, err error) {
	state := new(pipe)
	p.guest.Freeze(p.w.t.Context(), p.w.now, state, func(_ time.Time, e error) { err = e })
	drain(&p.w.offLoop)
	return state.data, err
}

func (w *world) restore(id addr.ID, kind string, state []byte) (p *fakePort, err error) {
	p = &fakePort{w: w, id: id}
	if p.guest, err = w.runtime.expect(w.now, p, kind); err == nil {
		p.guest.Restore(w.t.Context(), w.now, &pipe{data: state}, func(_ time.Time, e error) { err = e })
		drain(&w.offLoop)
	}
	return p, err
}

func (p *fakePort) move(kind string) *fakePort {
	w := p.w
	state, err := p.freeze()
	if err != nil {
		w.t.Fatal(err)
	}
	next, err := w.restore(p.id, kind, state)
	if err != nil {
		w.t.Fatal(err)
	}
	p.guest.Stop(w.now, agent.StopMoved)
	w.ports[p.id] = next
	next.guest.Resume(w.now, ignore)
	return next
}

func TestStateAndStreamsMove(t *testing.T) {
	w := newWorld(t)
	old, echo := w.start(1, "probe"), w.start(2, "echo")
	id := old.dial(2, "one")
	w.run(time.Second)
	old.probe().hooks["suspend"] = func() { _ = old.probe().env.Stream(id).Send([]byte("last words")) }
	moved := old.move("probe")
	echo.move("echo")
	w.run(time.Second)

	old.wantCalls("resume established message suspend checkpoint stop")
	moved.wantCalls("resume message")
	if p := moved.probe(); string(p.state) != "args" || p.messages[0] != "last words" || !errors.Is(old.probe().stopped, ErrMoved) {
		t.Errorf("state %q, messages %q; the old copy stopped with %v", p.state, p.messages, old.probe().stopped)
	}
	if !w.timers.Deadline().IsZero() {
		t.Error("idle tasks hold a timer")
	}
}

func TestFrozenTaskDoesNothing(t *testing.T) {
	w := newWorld(t)
	p := w.start(1, "probe")
	p.dial(9, "to nobody")
	p.do(func(env *Env) { env.NewTimer(func() { p.probe().note("timer") }).Set(env.Now().Add(time.Second)) })
	if _, err := p.freeze(); err != nil {
		t.Fatal(err)
	}
	w.run(time.Minute)
	if err := p.probe().env.Do(func() { t.Error("ran while frozen") }); !errors.Is(err, ErrFrozen) {
		t.Errorf("Do: %v", err)
	}
	p.guest.Resume(w.now, ignore)
	w.run(199 * time.Millisecond)
	p.wantCalls("resume suspend checkpoint resume timer")
	w.run(time.Millisecond)
	p.wantCalls("resume suspend checkpoint resume timer retransmitted")
}

func TestField02StoppedCopyIsSilent(t *testing.T) {
	w := newWorld(t)
	p := w.start(1, "probe")
	id := p.dial(9, "to nobody")
	p.probe().hooks["stop"] = func() { p.probe().env.Stream(id).Reset() }
	p.guest.Stop(w.now, agent.StopMoved)
	p.guest.Stop(w.now, agent.StopShutdown)
	w.run(time.Minute)
	p.wantCalls("resume stop")
	if err := p.probe().env.Do(func() {}); p.sent != 1 || !errors.Is(err, ErrStopped) {
		t.Errorf("%d packets were sent; Do returns %v", p.sent, err)
	}
}

func TestStopWaitsForCheckpoint(t *testing.T) {
	w := newWorld(t)
	p := w.start(1, "probe")
	p.guest.Freeze(t.Context(), w.now, new(pipe), func(time.Time, error) { t.Error("the agent heard of a stopped task's checkpoint") })
	p.guest.Stop(w.now, agent.StopDeleted)
	p.wantCalls("resume suspend")
	drain(&w.offLoop)
	p.wantCalls("resume suspend checkpoint stop")
}

func TestInlineKindNeverLeavesTheLoop(t *testing.T) {
	w := newWorld(t)
	state, finished := new(pipe), 0
	count := func(_ time.Time, err error) {
		if err == nil {
			finished++
		}
	}
	w.start(1, "echo").guest.Freeze(t.Context(), w.now, state, count)
	g, _ := w.runtime.expect(w.now, &fakePort{w: w, id: 1}, "echo")
	g.Restore(t.Context(), w.now, state, count)
	if finished != 2 || len(w.offLoop) > 0 {
		t.Error("the move did not finish within the calls")
	}
}

func TestALargeStateMoves(t *testing.T) {
	p := newWorld(t).start(1, "probe")
	p.probe().state = bytes.Repeat([]byte("large"), large)
	if !bytes.Equal(p.move("probe").probe().state, p.probe().state) {
		t.Error("it arrived changed")
	}
}

func TestPanicFailsOnlyItsTask(t *testing.T) {
	w := newWorld(t)
	bad, good := w.start(1, "probe"), w.start(2, "probe")
	w.start(3, "echo")
	bad.probe().hooks["message"] = func() { panic("boom") }
	good.do(func(env *Env) {
		s, _ := env.Dial(1)
		_, _ = s.Send([]byte("a")), s.Send([]byte("b"))
	})
	good.dial(3, "fine")
	w.run(100 * time.Millisecond)
	if _, err := bad.freeze(); err == nil {
		t.Error("a failed task was checkpointed")
	}
	bad.guest.Stop(w.now, agent.StopFailed)
	bad.wantCalls("resume accept message stop")
	if bad.failed == nil || !strings.Contains(bad.probe().stopped.Error(), "boom") || len(good.probe().messages) != 1 {
		t.Errorf("failure %v; the neighbour got %q", bad.failed, good.probe().messages)
	}
}

func TestPanicInCheckpointKeepsTheTask(t *testing.T) {
	w := newWorld(t)
	p := w.start(1, "probe")
	p.probe().hooks["checkpoint"] = func() { panic("boom") }
	if _, err := p.freeze(); err == nil || p.failed != nil {
		t.Errorf("Freeze: %v; failure: %v", err, p.failed)
	}
	p.guest.Resume(w.now, ignore)
	p.wantCalls("resume suspend checkpoint resume")
}

func TestBadKinds(t *testing.T) {
	w := newWorld(t)
	for _, kind := range []string{"unknown", "panics", "nothing"} {
		if _, err := w.runtime.create(w.now, &fakePort{}, kind, nil); err == nil {
			t.Errorf("a task of kind %q was created", kind)
		}
		if _, err := w.restore(1, kind, nil); err == nil {
			t.Errorf("a task of kind %q was restored", kind)
		}
	}
}

func TestEchoHoldsBackWithoutLosing(t *testing.T) {
	w := newWorld(t)
	p, echo := w.start(1, "probe"), w.start(2, "echo")
	id, sent := p.dial(2, ""), 1
	fill := func() {
		for sent < 20 && p.probe().env.Stream(id).Send(make([]byte, stream.MaxMessage)) == nil {
			sent++
		}
	}
	p.probe().hooks["writable"] = fill
	p.do(func(env *Env) { env.Stream(id).Pause(); fill() })
	if w.run(time.Minute); sent > 10 {
		t.Errorf("%d MiB were taken while nothing was read", sent)
	}
	echo.move("echo")
	p.do(func(env *Env) { env.Stream(id).Unpause() })
	if w.run(time.Minute); len(p.probe().messages) != 20 {
		t.Errorf("%d of 20 echoes", len(p.probe().messages))
	}
}

func checkpointWithStreams(t testing.TB) []byte {
	p := newWorld(t).start(1, "probe")
	p.dial(9, "queued")
	state, err := p.freeze()
	if err != nil {
		t.Fatal(err)
	}
	return state
}

func TestDamagedCheckpointIsRefused(t *testing.T) {
	state, w := checkpointWithStreams(t), newWorld(t)
	for i := range state {
		flipped := bytes.Clone(state)
		flipped[i] ^= 0x10
		for _, damaged := range [][]byte{flipped, state[:i]} {
			for _, kind := range []string{"probe", "hasty"} {
				if _, err := w.restore(1, kind, damaged); err == nil {
					t.Fatalf("damage at byte %d went unnoticed by kind %s", i, kind)
				}
			}
		}
	}
}

func FuzzRestore(f *testing.F) {
	f.Add(checkpointWithStreams(f))
	f.Fuzz(func(t *testing.T, state []byte) {
		w := newWorld(t)
		if p, err := w.restore(1, "probe", state); err == nil {
			p.guest.Resume(w.now, ignore)
			w.run(time.Second)
			p.move("probe")
		}
	})
}

func TestIdleTasksAreSmall(t *testing.T) {
	w := newWorld(t)
	port, guests := &fakePort{w: w, id: 1}, make([]agent.Guest, 50_000)
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	for i := range guests {
		guests[i], _ = w.runtime.create(w.now, port, "echo", nil)
		guests[i].Resume(w.now, ignore)
	}
	runtime.GC()
	runtime.ReadMemStats(&after)
	each := (int(after.HeapAlloc) - int(before.HeapAlloc)) / len(guests)
	if t.Logf("%d bytes for each idle task", each); each > 128 {
		t.Error("want at most 128")
	}
	runtime.KeepAlive(guests)
}

// BenchmarkMove is the guest's share of a freeze: Freeze, Restore and Resume, with 4 KiB of state.
func BenchmarkMove(b *testing.B) {
	w := newWorld(b)
	p := w.start(1, "probe")
	p.probe().state = make([]byte, 4096)
	w.start(2, "echo")
	for range 4 {
		p.dial(2, "hello")
	}
	w.run(time.Second)
	b.ReportAllocs()
	for b.Loop() {
		p = p.move("probe")
	}
}

func TestATaskThatIsBehindQueuesLittleInATurn(t *testing.T) {
	w := newWorld(t)
	p := w.start(1, "probe")
	id, fired := p.dial(2, "hello"), 0
	const timers, segments = 30, 40
	p.do(func(env *Env) {
		for range timers {
			env.NewTimer(func() {
				fired++
				_ = env.Stream(id).Send(make([]byte, segments*1200))
			}).Set(w.now)
		}
	})
	turns := 0
	for ; fired < timers && turns < 1000; turns++ {
		w.now = w.now.Add(time.Microsecond)
		w.timers.Run(w.now)
	}
	if want := (timers - 1) * segments / turnSegments; fired < timers || turns < want*9/10 || turns > want*11/10 {
		t.Errorf("%d timers fired in %d turns, want about %d turns", fired, turns, want)
	}
}

func TestATimerThatIsSetInThePastDoesNotMakeItsLaneLookLate(t *testing.T) {
	w := newWorld(t)
	w.start(1, "probe").do(func(env *Env) { env.NewTimer(func() {}).Set(w.now.Add(-time.Second)) })
	if late := w.now.Sub(w.timers.Deadline()); late != 0 {
		t.Errorf("the lane's timer is %v late as it is set", late)
	}
}
