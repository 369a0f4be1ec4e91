// Package trace answers "why can't A reach B?". A Tracer, on a replica or a router, asks every node
// concerned what it knows, has the tasks' hosts probe each other, and names what is wrong.
//
// It asks by datagram, so hosts need no listener and keep nothing, and it never reads through the log,
// so it needs no majority. Running on a node spares the operator the datagram key.
//
// # How a trace works
//
// A replica runs it, or with "--via IP:PORT" any replica or router. That node asks the replicas, the routers and then
// the hosts by datagram, and compares each with the newest table that answered. With every replica down, a router
// still can, but shows hosts by address.
//
// Then each task's host sends the other a small probe and a full-sized one, up to four times each. A probe is a
// packet from the task's address, and meets the same cache, routers and forwarding as any other. So it also causes
// the same corrections; the table shows the state before them.
//
// "Silent" means silent towards the node that traces. If one replica finds a host silent, the command asks a second.
// A node runs 16 traces at once.
//
// A trace that fails starts over if either task has moved meanwhile. While a move is open, the failure must last 1 s
// to be reported. If the tasks never stand still for 10 s, there is no verdict: the call ends as "aborted", and the
// command exits 1 and says why.
package trace

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/node/loop"
	"perch.example/perch/internal/node/rpc"
	"perch.example/perch/internal/wire"
)

const (
	// MaxTraces is how many traces a node runs at once.
	MaxTraces = 16
	// maxLetters holds a round of answers from the most routers, about both tasks.
	maxLetters = 4 * wire.MaxRouters
)

// Config describes the node that a Tracer runs on.
type Config struct {
	Loop *loop.Loop
	Self addr.Locator
	// Replicas returns the store's members. It is never called on the loop.
	Replicas func() []addr.Locator
	// Find returns the task that has a name in this node's table, or 0. It is never called on the loop.
	Find func(context.Context, string) (addr.ID, error)
	// Names, if set, names the hosts at some locators.
	Names func(context.Context, []addr.Locator) map[addr.Locator]string
}

// A Tracer serves TraceService. It has no goroutine or timer between traces.
type Tracer struct {
	cfg     Config
	send    func(to addr.Locator, m wire.Message)
	running chan struct{} // a semaphore

	mu    sync.Mutex // never held while entering the loop
	boxes map[uint64]chan letter
}

// A letter is an account, a page of traffic, or else a sighting.
type letter struct {
	from     addr.Locator
	index    int // which of its exchange's questions it answers
	account  *wire.Account
	sighting wire.Sighting
	traffic  *wire.Traffic
}

// New returns a tracer, whose node must pass it every Account, Sighting and Traffic.
func New(cfg Config) *Tracer {
	send := func(to addr.Locator, m wire.Message) { cfg.Loop.Do(func(time.Time) { cfg.Loop.Send(to, m) }) }
	return &Tracer{cfg: cfg, send: send, running: make(chan struct{}, MaxTraces), boxes: make(map[uint64]chan letter)}
}

// Handler returns what the node's control server must serve.
func (t *Tracer) Handler() (path string, handler http.Handler) {
	return perchv1.NewTraceServiceHandler(t, rpc.HandlerOptions())
}

// Receive takes an answer. It never blocks, and keeps no reference to m.
func (t *Tracer) Receive(from addr.Locator, m wire.Message) {
	l := letter{from: from}
	var nonce uint64
	switch m := m.(type) {
	case *wire.Account:
		nonce, l.account = m.Nonce, new(*m)
		l.account.Routers = slices.Clone(m.Routers)
	case *wire.Sighting:
		nonce, l.sighting = m.Nonce, *m
	case *wire.Traffic:
		nonce, l.traffic = m.Nonce, cloneTraffic(m)
	}
	l.index = int(nonce & indexMask)
	t.mu.Lock()
	defer t.mu.Unlock()
	select {
	case t.boxes[nonce&^indexMask] <- l:
	default: // late, or a duplicate; a question with no answer is asked again
	}
}

// The low bits of a nonce number the questions of one exchange.
const indexMask = 0xff

// exchange opens a box for the answers to some questions.
func (t *Tracer) exchange() (nonce uint64, box <-chan letter, done func()) {
	nonce = rand.Uint64() &^ indexMask
	letters := make(chan letter, maxLetters)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.boxes[nonce] = letters
	return nonce, letters, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.boxes, nonce)
	}
}

// Trace implements perchv1.TraceServiceHandler.
func (t *Tracer) Trace(ctx context.Context, call *connect.Request[perchv1.TraceRequest]) (*connect.Response[perchv1.TraceResponse], error) {
	select {
	case t.running <- struct{}{}:
		defer func() { <-t.running }()
	default:
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("too many traces are running; try again"))
	}
	report, err := t.run(ctx, call.Msg.From, call.Msg.To)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(report), nil
}

// identify reads a task's address or name.
func (t *Tracer) identify(ctx context.Context, text string) (addr.ID, error) {
	id, name, err := addr.ParseTask(text)
	if err != nil {
		return 0, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if name != "" {
		if id, err = t.cfg.Find(ctx, name); err == nil && id == 0 {
			err = connect.NewError(connect.CodeNotFound, fmt.Errorf("%v knows no task named %q", t.cfg.Self, name))
		}
	}
	return id, err
}

// named returns the report, with the hosts' names if this node has them.
func (t *Tracer) named(ctx context.Context, e *evidence) *perchv1.TraceResponse {
	if t.cfg.Names != nil {
		e.names = t.cfg.Names(ctx, e.places())
	}
	return e.report()
}
