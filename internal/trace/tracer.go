// Package trace answers "why can't A reach B?". A Tracer, on a replica or a router, asks every node
// concerned what it knows, has the tasks' hosts probe each other, and names what is wrong.
//
// It asks by datagram, so hosts need no listener and keep nothing, and it never reads through the log,
// so it needs no majority. Running on a node spares the operator the datagram key.
package trace

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/loop"
	"perch.example/perch/internal/rpc"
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

// A letter is an account or else a sighting.
type letter struct {
	from     addr.Locator
	index    int // which of its exchange's questions it answers
	account  *wire.Account
	sighting wire.Sighting
}

// New returns a tracer, whose node must pass it every Account and Sighting.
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
	from, fromErr := addr.ParseID(call.Msg.From)
	to, toErr := addr.ParseID(call.Msg.To)
	if err := errors.Join(fromErr, toErr); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	select {
	case t.running <- struct{}{}:
		defer func() { <-t.running }()
	default:
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("too many traces are running; try again"))
	}
	e, err := t.settle(ctx, [2]addr.ID{from, to})
	if err != nil {
		return nil, err
	}
	if t.cfg.Names != nil {
		e.names = t.cfg.Names(ctx, e.places())
	}
	return connect.NewResponse(e.report()), nil
}
