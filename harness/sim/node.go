package sim

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

const (
	// maxBacklog is a paused node's socket buffer, in datagrams.
	maxBacklog = 256
	// maxSpins is how often in a row a node may ask to be woken at once.
	maxSpins = 10_000
)

// A node is one machine, through all the lives of the process on it. It does for pure logic what
// internal/node/loop does on a real socket.
type node struct {
	w       *world
	index   int
	name    string
	locator addr.Locator
	codec   *wire.Codec
	codecs  int // so far

	lastWords []*packet

	life   int       // counts crashes; work that an earlier life began is dropped
	logic  wire.Node // nil while down, and while a host waits to be registered
	up     bool
	paused bool
	// backlog is what came during a pause.
	backlog []func(now time.Time)

	processor *processor    // nil if the node takes no time
	lag       time.Duration // how long the datagram that it is reading has waited

	skew  time.Duration // of its clock
	armed time.Duration // when its alarm rings, or zero
	spins int

	// receiveLog takes the messages of the replicated log.
	receiveLog func(now time.Time, from addr.Locator, message []byte)
	// settled runs after each batch of work. The checks that hold at every step hang here.
	settled func()
}

func (n *node) String() string { return n.name }

func (n *node) now() time.Time { return epoch.Add(n.w.now + n.skew) }

// working reports whether the process is there and is being given the CPU.
func (n *node) working() bool { return n.up && !n.paused }

func (n *node) newRand() *rand.Rand { return rand.New(rand.NewPCG(n.w.rand.Uint64(), 0)) }

func (n *node) logger() *slog.Logger { return n.w.trace.logger(n) }

// do runs f as one of the node's own methods: now, after its pause, or never if it is down.
func (n *node) do(f func(now time.Time)) {
	switch {
	case !n.up:
	case n.paused:
		n.backlog = append(n.backlog, f)
	default:
		f(n.now())
		n.settle()
	}
}

// after is do, later, if the same process is still there.
func (n *node) after(d time.Duration, f func(now time.Time)) {
	life := n.life
	n.w.after(d, func() {
		if n.life == life {
			n.do(f)
		}
	})
}

// settle ends a batch of work.
func (n *node) settle() {
	if n.logic == nil {
		return
	}
	now := n.now()
	n.logic.Tick(now)
	if n.settled(); n.logic == nil {
		return
	}
	deadline := n.logic.Deadline()
	if deadline.IsZero() {
		return
	}
	wait := deadline.Sub(now)
	if wait > 0 {
		n.spins = 0
	} else if n.spins++; n.spins > maxSpins {
		n.w.fail(Progress, "%v spins: its deadline is always in the past", n)
	}
	n.wake(max(wait, time.Microsecond))
}

// wake makes the node settle within d.
func (n *node) wake(d time.Duration) {
	if at := n.w.now + d; n.armed == 0 || at < n.armed {
		n.armed = at
		n.w.queue.push(event{at: at, alarm: n})
	}
}

func (n *node) ring() {
	if n.armed == n.w.now {
		if n.armed = 0; n.working() {
			n.settle()
		}
	}
}

// halt ends the process without a word to anyone.
func (n *node) halt() {
	n.life++
	n.up, n.paused, n.logic, n.backlog, n.armed = false, false, nil, nil, 0
	n.lag = 0
	if n.processor != nil {
		n.processor.unread = nil
	}
	n.newCodec()
	n.w.haunt(n.lastWords, 600)
	n.lastWords = nil
}

// newCodec gives the next process its own nonces, and no memory of the datagrams that the last one opened.
func (n *node) newCodec() {
	var err error
	n.codecs++
	n.codec, err = wire.NewCodec(n.locator, fleetKey, rand.NewChaCha8([32]byte{byte(n.index), byte(n.codecs), byte(n.codecs >> 8)}))
	must(err)
}

func (n *node) pause() {
	if n.working() {
		n.w.note(n, "PAUSED")
		n.w.auditFlows()
		n.paused = true
	}
}

// unpause lets the process go on. Its timers and its socket race, as they do after SIGCONT.
func (n *node) unpause() {
	if !n.paused {
		return
	}
	n.w.note(n, "UNPAUSED")
	n.w.auditFlows()
	backlog, life := n.backlog, n.life
	n.paused, n.backlog = false, nil
	if n.w.chance(0.5) {
		n.settle()
	}
	for _, f := range backlog {
		if n.life == life {
			f(n.now())
		}
	}
	n.settle()
	n.lag = 0
	n.readLater()
}

// jump moves the node's clock forward. Perch reads only the monotonic clock, which never goes back.
func (n *node) jump(d time.Duration) {
	n.w.note(n, "CLOCK JUMPS by %v", d)
	n.skew += d
	n.wake(time.Microsecond)
}
