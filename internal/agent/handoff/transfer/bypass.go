package transfer

import (
	"context"
	"os"
	"sync/atomic"
)

// A runtime may send so many bytes by its bypass before it must ask again. That is how late a hold takes effect, and how far a cap
// is passed for a moment.
const bypassAhead, cappedBypassAhead = 8 * blockSize, 2 * blockSize

// A Bypass is a connection that a move's runtimes use themselves, so that a stream's bytes pass neither agent.
type Bypass struct {
	// Connect returns its socket, and a key that only its two ends have.
	Connect func(ctx context.Context) (socket *os.File, key []byte, err error)
	// Sent, at the source, is a counter to which its bytes are added.
	Sent *atomic.Uint64
}

// A Junction is where a runtime waits for its move's Bypass, which is offered along with a conduit.
type Junction struct {
	offered chan struct{}
	bypass  atomic.Pointer[Bypass]
}

// NewJunction returns one that has no Bypass yet.
func NewJunction() *Junction { return &Junction{offered: make(chan struct{})} }

// Offer is called once at most. b is nil if there is none.
func (j *Junction) Offer(b *Bypass) {
	if b != nil {
		j.bypass.Store(b)
		close(j.offered)
	}
}

// Connect waits for the Bypass, and connects. Any goroutine may call it.
func (j *Junction) Connect(ctx context.Context) (socket *os.File, key []byte, err error) {
	select {
	case <-j.offered:
		return j.bypass.Load().Connect(ctx)
	case <-ctx.Done():
		return nil, nil, context.Cause(ctx)
	}
}

// bypassed counts the bytes of a Sender's stream that take a Bypass.
type bypassed struct {
	sent, arrived, allowed uint64
	// answered is what had arrived at the target's latest answer.
	answered uint64
}

// CountBypassed takes the runtime's word for how many bytes it has sent by a junction's Bypass, and how many of those have arrived.
func (w *Copier) CountBypassed(j *Junction, sent, arrived uint64) {
	s := w.sender
	s.mu.Lock()
	defer s.mu.Unlock()
	b := &s.bypassed
	if bypass := j.bypass.Load(); bypass != nil && sent > b.sent {
		bypass.Sent.Add(sent - b.sent)
	}
	b.sent = max(b.sent, sent)
	b.arrived = min(max(b.arrived, arrived), b.sent)
}

// AllowBypassed has all that is written sent at once, since what takes the Bypass follows that. It then waits for any hold and
// for the Budget, and returns how many bytes may have taken the Bypass in all. Calls may not overlap.
func (w *Copier) AllowBypassed(ctx context.Context) (limit uint64, err error) {
	s := w.sender
	if err := w.push(); err != nil {
		return 0, err
	}
	ahead := uint64(bypassAhead)
	if s.Budget != nil && s.Budget.isCapped() {
		ahead = cappedBypassAhead
	}
	var more uint64
	if err := until(ctx, &s.mu, s.unheld, func() bool {
		limit = max(s.bypassed.allowed, s.bypassed.sent+ahead)
		more, s.bypassed.allowed = more+limit-s.bypassed.allowed, limit
		return !s.isHeld() || s.discard
	}); err != nil {
		return 0, err
	}
	return limit, s.spend(ctx, int(more))
}

// bypassGotOn reports whether anything has arrived by the Bypass since the last call.
func (s *Sender) bypassGotOn() bool {
	b := &s.bypassed
	gotOn := b.arrived > b.answered
	b.answered = b.arrived
	return gotOn
}
