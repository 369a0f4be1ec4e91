package driver

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/store/replica"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

const (
	ms       = time.Millisecond
	kind     = "k"
	giveUp   = 500 * ms // how long a source waits for its target
	latency  = 100 * time.Microsecond
	syncTime = ms
)

// A rig runs a driver in virtual time, over a log of one and hosts that only play their part in the
// exchange of orders and reports. The simulation in the harness has the real ones.
type rig struct {
	*Driver
	t      testing.TB
	now    time.Time
	events timer.Heap
	rng    *rand.Rand
	term   uint64
	hosts  []*fakeHost
	at     map[addr.Locator]*fakeHost

	members []addr.Locator

	loss   float64
	freeze time.Duration
	// A source takes up one move in each turn, and the rest queue.
	turn time.Duration
	// Handoffs share one link, and each takes perHandoff of it.
	perHandoff time.Duration
	linkBusyTo time.Time
	// Orders take distance more to arrive, and the hosts share one core, of which each new order takes perOrder,
	// and each datagram a twentieth of that.
	distance, perOrder time.Duration
	busyTo             time.Time
	spared             func(*fakeHost) bool // if set, picks hosts that have cores of their own
	logErr             error                // fails proposals
	logCommit          bool                 // and yet commits them
	requests           int
	datagrams          int // to hosts
	probes             int // of those, with no order
	applied            []appliedEntry
	// spoil, if set, says why a move fails after its freeze. Zero lets it succeed.
	spoil func(task addr.ID, to *fakeHost) wire.Cause
	// assess, if set, answers checks. With false the host stays silent.
	assess func(task addr.ID) (wire.Assessment, bool)
	// asked, if set, is given each Census.
	asked func(to addr.Locator, m wire.Census)
	// greeted, if set, is given each Hello.
	greeted func(m wire.Hello)
	// heardGateways is what routers answer to a GatewayQuery.
	heardGateways []wire.Gateway
}

type appliedEntry struct {
	at      time.Time
	through addr.Revision
}

// when returns the time at which a revision committed.
func (r *rig) when(revision addr.Revision) time.Time {
	return r.applied[slices.IndexFunc(r.applied, func(e appliedEntry) bool { return e.through >= revision })].at
}

type fakeHost struct {
	*rig
	challenge   uint64
	name        string
	locator     addr.Locator
	incarnation uint64
	applied     uint64
	charged     uint64 // the last order that has taken its time
	got         []wire.Order
	words       []wire.MoveReport
	failed      []addr.Mapping
	forwarded   time.Time
	down        bool
	fenced      bool
	old         bool // it runs release 0.4
	trip        time.Duration
	slowBy      time.Duration // for each task that it receives
	queued      int
	turnAt      time.Time
}

func newRig(t testing.TB, hosts, perRack int) *rig {
	return rigOver(t, state.Founded(), hosts, perRack)
}

func rigOver(t testing.TB, m *state.Machine, hosts, perRack int) *rig {
	r := &rig{t: t, now: time.Unix(1e9, 0), rng: rand.New(rand.NewPCG(1, 2)), at: make(map[addr.Locator]*fakeHost)}
	r.Driver = New(r.now, Config{Machine: m, Log: r, Sender: r, Rand: r.rng})
	r.elect()
	for i := range hosts {
		h := &fakeHost{rig: r, name: fmt.Sprint("h", i), locator: addr.Locator(1000 + i)}
		r.hosts, r.at[h.locator] = append(r.hosts, h), h
		h.incarnation = r.do(&state.RegisterHost{Name: h.name, Machine: h.name, Rack: fmt.Sprint("r", i/perRack), Locator: h.locator, Kinds: []string{kind}}).Incarnation
	}
	return r
}

// elect starts a term, with a driver that knows only the state.
func (r *rig) elect() {
	r.term++
	r.SetState(r.now, replica.State{Serving: true, Term: r.term})
	r.SetState(r.now, replica.State{Serving: true, Leading: true, Term: r.term})
}

func (r *rig) after(d time.Duration, f func()) {
	r.events.Set(&timer.Timer{Fire: func(time.Time) { f() }}, r.now.Add(d))
}

func (r *rig) Read(_ time.Time, done func(time.Time, error)) {
	err := r.logErr
	r.after(time.Millisecond, func() { done(r.now, err) })
}

func (r *rig) Witness(uint64) {}

func (r *rig) WitnessMembers(int) {}

func (r *rig) ProposeAtOnce(now time.Time, entry []byte, done func(time.Time, any, error)) {
	r.Propose(now, entry, done)
}

func (r *rig) Propose(_ time.Time, entry []byte, done func(time.Time, any, error)) {
	err, commit := r.logErr, r.logErr == nil || r.logCommit
	r.after(syncTime, func() {
		var result any
		if commit {
			result = r.m.Apply(0, entry)
			r.applied = append(r.applied, appliedEntry{r.now, r.m.Feed().Revision()})
		}
		done(r.now, result, err)
	})
}

func (r *rig) Send(to addr.Locator, m wire.Message) {
	if census, ok := m.(*wire.Census); ok && r.asked != nil {
		r.asked(to, *census)
	}
	if hello, ok := m.(*wire.Hello); ok && r.greeted != nil {
		r.greeted(*hello)
	}
	if _, ok := m.(*wire.GatewayQuery); ok {
		r.after(latency, func() { r.Receive(r.now, to, &wire.Gateways{List: r.heardGateways}) })
	}
	if check, ok := m.(*wire.Check); ok && r.assess != nil {
		if a, answers := r.assess(check.Task); answers {
			reply := &wire.CheckReply{Nonce: check.Nonce, Assessment: a}
			r.after(latency, func() { r.Receive(r.now, to, reply) })
		}
	}
	orders, ok := m.(*wire.Orders)
	if !ok {
		return
	}
	r.datagrams++
	if len(orders.Orders) == 0 {
		r.probes++
	}
	copied := *orders
	copied.Orders = slices.Clone(orders.Orders)
	if h := r.at[to]; h != nil && r.rng.Float64() >= r.loss {
		if r.spared != nil && r.spared(h) {
			r.after(latency+r.distance, func() { h.receive(copied) })
			return
		}
		last := max(h.charged, copied.First+uint64(len(copied.Orders))-1)
		r.busyTo, h.charged = latest(r.busyTo, r.now).Add(time.Duration(last-h.charged)*r.perOrder+r.perOrder/20), last
		r.after(latency+r.distance+r.busyTo.Sub(r.now), func() { h.receive(copied) })
	}
}

// until runs the rig until ok holds, and returns how long that took.
func (r *rig) until(limit time.Duration, ok func() bool) time.Duration {
	r.t.Helper()
	start := r.now
	for spins := 0; ; spins++ {
		if r.Tick(r.now); ok() {
			return r.now.Sub(start)
		}
		next := r.Deadline()
		if t := r.events.Deadline(); !t.IsZero() && t.Before(next) {
			next = t
		}
		if next.After(r.now) {
			r.now, spins = next, 0
		}
		if r.now.Sub(start) > limit || spins > 1000 {
			r.t.Fatalf("still waiting after %v and %d ticks at one instant", r.now.Sub(start), spins)
		}
		r.events.Run(r.now)
	}
}

func (r *rig) run(d time.Duration) {
	done := false
	r.after(d, func() { done = true })
	r.until(d, func() bool { return done })
}

type answer struct {
	state.Outcome
	cmd    state.Command
	err    error
	given  bool
	cancel func()
}

func (r *rig) ask(op state.Op) *answer {
	r.requests++
	cmd, err := state.NewCommand(state.KeyOf(fmt.Sprint(r.requests)), op)
	if err != nil {
		r.t.Fatal(err)
	}
	return r.again(cmd)
}

func (r *rig) again(cmd state.Command) *answer {
	a := &answer{cmd: cmd}
	a.cancel = r.Submit(r.now, cmd, func(_ time.Time, o state.Outcome, err error) {
		if a.given {
			r.t.Error("a call was answered twice")
		}
		a.Outcome, a.err, a.given = o, err, true
	})
	return a
}

func (r *rig) await(a *answer, want state.Status) time.Duration {
	r.t.Helper()
	took := r.until(10*time.Second, func() bool { return a.given })
	if a.Status != want || a.err != nil {
		r.t.Fatalf("ended as %+v (%v), want status %d", a.Outcome, a.err, want)
	}
	return took
}

func (r *rig) do(op state.Op) state.Outcome {
	r.t.Helper()
	a := r.ask(op)
	r.await(a, state.Committed)
	return a.Outcome
}

func (r *rig) create(n int, host string) addr.ID {
	return r.do(&state.Create{Groups: []state.Group{{Kind: kind, Count: uint32(n), Host: host}}}).Task.ID
}

func (r *rig) move(task addr.ID, to string) *answer {
	return r.ask(&state.Begin{Task: state.Ref{ID: task}, To: to})
}

func (h *fakeHost) receive(m wire.Orders) {
	if h.down || m.Incarnation < h.incarnation {
		return
	}
	if h.fenced = h.fenced || m.Incarnation > h.incarnation; h.fenced {
		return
	}
	h.challenge = m.Challenge
	for i, o := range m.Orders {
		if m.First+uint64(i) == h.applied+1 {
			h.applied++
			h.got = append(h.got, o)
			h.obey(o)
		}
	}
	h.report()
}

func (h *fakeHost) obey(o wire.Order) {
	switch peer := h.at[o.Peer]; o.Op {
	case wire.OpMoveOut:
		if wait := h.turnAt.Sub(h.now); h.turn > 0 {
			h.turnAt = latest(h.turnAt, h.now).Add(h.turn)
			h.queued++
			h.after(max(wait, 0), func() {
				h.queued--
				h.report()
				h.after(h.freeze, func() { peer.tell(wire.MoveReport{Move: o.Move, State: wire.Running, Frozen: h.freeze}) })
			})
			return
		}
		var cause wire.Cause
		if h.spoil != nil {
			cause = h.spoil(o.Task.ID, peer)
		}
		switch {
		case peer.down:
			h.after(giveUp, func() { h.tell(wire.MoveReport{Move: o.Move, State: wire.Kept, Cause: wire.CauseTargetSilent}) })
		case cause != 0:
			h.after(h.freeze+latency, func() { h.tell(wire.MoveReport{Move: o.Move, State: wire.Kept, Cause: cause, Detail: "no such file"}) })
		default:
			h.linkBusyTo = latest(h.linkBusyTo, h.now).Add(h.perHandoff)
			trip := latency + h.linkBusyTo.Sub(h.now)
			h.after(h.freeze+trip+peer.slowBy, func() {
				peer.trip = trip
				peer.tell(wire.MoveReport{Move: o.Move, State: wire.Running, Frozen: h.freeze + trip})
			})
		}
	case wire.OpCommit, wire.OpAbort:
		h.words = slices.DeleteFunc(h.words, func(w wire.MoveReport) bool { return w.Move == o.Move })
	case wire.OpPeerGone, wire.OpCancel:
		h.say(o.Move, wire.Refused) // which the store ignores from a source
	case wire.OpStop:
		h.failed = nil
	case wire.OpStart, wire.OpMoveIn:
	}
}

func (h *fakeHost) say(move addr.Revision, s wire.MoveState) {
	h.tell(wire.MoveReport{Move: move, State: s})
}

// tell speaks once, so that only the driver's probes make up for a loss. A host's first word on a move stands.
func (h *fakeHost) tell(word wire.MoveReport) {
	if !slices.ContainsFunc(h.words, func(w wire.MoveReport) bool { return w.Move == word.Move }) {
		h.words = append(h.words, word)
		h.report()
	}
}

func (h *fakeHost) report() {
	m := &wire.Report{Incarnation: h.incarnation, Applied: h.applied, Quiet: max(h.now.Sub(h.forwarded), 0), Queued: h.queued > 0, Trip: h.trip, Moves: slices.Clone(h.words), Failed: h.failed, Challenge: h.challenge}
	if !h.old {
		m.Supports = version.Latest
	}
	h.trip = 0
	if !h.down && h.rng.Float64() >= h.loss {
		h.after(latency, func() { h.Receive(h.now, h.locator, m) })
	}
}

const routerRoom = 512

// A fakeRouter reports every 5 ms.
type fakeRouter struct {
	silent, stuck bool
	lag           time.Duration
	applied       addr.Revision
	unannounced   bool // its hosts have been told nothing
}

func (r *rig) addRouter() *fakeRouter { return r.addRouterAt(1) }

func (r *rig) addRouterAt(at addr.Locator) *fakeRouter {
	f := new(fakeRouter)
	var beat func()
	beat = func() {
		if revision := r.m.Feed().Revision(); !f.stuck {
			r.after(f.lag, func() { f.applied = max(f.applied, revision) })
		}
		if !f.silent {
			status := &wire.RouterStatus{Applied: f.applied, Room: routerRoom, Ready: true, Store: r.m.StoreID()}
			if !f.unannounced {
				status.Announced, status.Prompt = r.m.Feed().Revision(), r.m.Feed().Revision()
			}
			r.Receive(r.now, at, status)
		}
		r.after(5*ms, beat)
	}
	beat()
	r.run(20 * ms)
	return f
}

func (r *rig) Members() []addr.Locator { return r.members }
