package presence

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

const (
	// RollCall is how often the leader calls each host.
	RollCall = 10 * time.Second
	// Overdue is how long a host waits for that call before it asks.
	Overdue = RollCall + 2*time.Second

	// A question that nobody answers is repeated after firstRetry, doubling up to lastRetry, which thus bounds how
	// long a host that was cut off runs its old copies once it is back, or asks routers that have been replaced.
	firstRetry = 100 * time.Millisecond
	lastRetry  = time.Second
	// rest follows an answer with no verdict. The store is away, and a whole fleet is asking.
	rest = 5 * time.Second
	// routersAsked are enough that a few dead ones do not make a sound host look cut off.
	routersAsked = 3
	// patience is how long questions may go unanswered before the host is not ready.
	patience = 2 * time.Second
)

// ErrAsking is from a host with no timer that nothing has woken for long. It asks at its next Tick, and knows within 2 s.
var ErrAsking = errors.New("the host has heard nothing for long, and is finding out whether its datagrams pass")

var (
	errUnproven = errors.New("no replica or router has yet answered this host's datagrams; check firewalls, the listen address and keys.yaml")
	errCutOff   = errors.New("no replica or router answers this host's datagrams; check firewalls and keys.yaml")
	errUnheard  = errors.New("the store gives this host no work, because its leader gets no answer to datagrams; check firewalls")
)

// HostConfig configures NewHost.
type HostConfig struct {
	Incarnation uint64
	Zone        string // optional
	// Nodes returns the replicas and routers as last heard.
	Nodes  func() (replicas, routers []addr.Locator)
	Sender wire.Sender
	Rand   *rand.Rand
	Logger *slog.Logger
}

// Host is a host's side. It is a wire.Node, except for Deadline.
type Host struct {
	cfg   HostConfig
	askAt time.Time
	// content is set while the store's last word was good. askAt is then when the roll call is overdue.
	content    bool
	passed     time.Time // when datagrams were last known to pass both ways
	unheard    time.Time // when the store last said so; zero once it has said otherwise
	unanswered time.Time // when the oldest such question left
	tries      int
	warned     bool
	relay      Relay
	question   wire.Hello // kept, so that asking allocates nothing
}

// NewHost returns a host that asks at its first Tick.
func NewHost(now time.Time, cfg HostConfig) *Host { return &Host{cfg: cfg, askAt: now} }

// Receive looks at Hellos and Orders, relays for other hosts, and ignores the rest.
func (h *Host) Receive(now time.Time, from addr.Locator, m wire.Message) {
	switch m := m.(type) {
	case *wire.Orders:
		// Orders show only one direction, but a leader that got no answer would say so.
		if !m.Old && m.Incarnation == h.cfg.Incarnation && !h.passed.IsZero() && h.unheard.IsZero() && h.unanswered.IsZero() {
			h.settle(now)
		}
		if h.cfg.Zone != "" && len(m.Orders) == 0 && !m.Old {
			h.cfg.Sender.Send(from, &wire.Zone{Name: []byte(h.cfg.Zone)})
		}
	case *wire.Hello:
		if m.Verdict == 0 {
			h.cfg.Sender.Send(from, &wire.Hello{Verdict: wire.NoVerdict})
		} else if !m.Old && m.Incarnation == h.cfg.Incarnation {
			h.answered(now, m.Verdict)
		}
	default:
		h.relay.Pass(h.cfg.Sender, from, m)
	}
}

func (h *Host) answered(now time.Time, v wire.Verdict) {
	switch v {
	case wire.Listed:
		h.settle(now)
	case wire.Unheard:
		if h.unheard.IsZero() {
			h.content, h.askAt, h.tries = false, now.Add(firstRetry), 1
		}
		h.unheard = now
	default:
		h.passed, h.unanswered = now, time.Time{}
		if now.Sub(h.unheard) >= Overdue { // the store is away, and its last word is stale
			h.unheard = time.Time{}
		}
		if !h.content && h.unheard.IsZero() {
			h.askAt, h.tries = now.Add(h.jittered(rest)), 0
		}
	}
}

func (h *Host) settle(now time.Time) {
	if h.warned {
		h.cfg.Logger.Info("ready again: the store answers this host's datagrams")
	}
	*h = Host{cfg: h.cfg, relay: h.relay, content: true, passed: now, askAt: now.Add(Overdue)}
}

// Tick asks if it is time to. The first question goes to one replica, which is nearly always enough.
func (h *Host) Tick(now time.Time) {
	if now.Before(h.askAt) {
		return
	}
	replicas, routers := h.cfg.Nodes()
	if h.tries == 0 {
		h.ask(replicas, 1)
	} else {
		h.ask(replicas, len(replicas))
		h.ask(routers, routersAsked)
	}
	if h.unanswered.IsZero() {
		h.unanswered = now
	}
	if !h.warned && now.Sub(h.unanswered) >= patience {
		h.warned = true
		h.cfg.Logger.Warn("not ready", "reason", h.Ready(now))
	}
	h.content, h.askAt = false, now.Add(h.jittered(min(firstRetry<<min(h.tries, 8), lastRetry)))
	h.tries++
}

// ask greets up to n nodes, from a random place on.
func (h *Host) ask(nodes []addr.Locator, n int) {
	h.question.Incarnation = h.cfg.Incarnation
	first := h.cfg.Rand.IntN(max(len(nodes), 1))
	for i := range min(n, len(nodes)) {
		h.cfg.Sender.Send(nodes[(first+i)%len(nodes)], &h.question)
	}
}

func (h *Host) jittered(d time.Duration) time.Duration {
	return d - time.Duration(h.cfg.Rand.Int64N(int64(d/3)))
}

// Deadline returns when Tick next has work. A host with no tasks has no copy to stop, so it sets no timer to watch
// for the roll call, and notices that it is overdue whenever it is next woken.
func (h *Host) Deadline(hasTasks bool) time.Time {
	if h.content && !hasTasks {
		return time.Time{}
	}
	return h.askAt
}

// Ready returns why the host should be given no work, or nil. A host that reaches a router is ready while the
// store is away.
func (h *Host) Ready(now time.Time) error {
	switch {
	case !h.unheard.IsZero():
		return errUnheard
	case h.passed.IsZero():
		return errUnproven
	case !h.unanswered.IsZero() && now.Sub(h.unanswered) >= patience:
		return errCutOff
	case now.Sub(h.passed) >= Overdue+rest:
		return ErrAsking
	}
	return nil
}
