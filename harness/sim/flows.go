package sim

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/gotask/stream"
)

const (
	// A message is its flow's number, its own, the epoch of the task that echoed it, and padding.
	epochAt    = 8
	headerSize = 12
)

// A flow is the record of one stream.
type flow struct {
	number int
	from   *life
	to     addr.ID
	sole   *life     // the peer's life at the opening, if all its others had died
	stream stream.ID // at the dialer
	sweep  bool      // its messages take every size in turn

	sent []time.Duration
	// An opening that was never answered may reach a later life of the peer, or a copy that is not yet
	// fenced, so each has its own count.
	delivered []receipt
	echoed    int
	echoedBy  uint32 // an epoch
	broken    bool
	acked     int  // messages that the dialer has seen acknowledged
	paused    bool // by its acceptor, which excuses any wait

	clock
}

type receipt struct {
	by    *life
	count int
}

func (f *flow) String() string {
	return fmt.Sprintf("stream %d from %v to task %d", f.number, f.from, uint64(f.to))
}

func (w *world) newFlow(from *life, to addr.ID) *flow {
	f := &flow{number: len(w.flows) + 1, from: from, to: to, sole: w.currentLife(to)}
	if slices.ContainsFunc(w.lives[to], func(l *life) bool { return l != f.sole && !l.died }) {
		f.sole = nil
	}
	w.flows, from.open = append(w.flows, f), append(from.open, f)
	return f
}

func (f *flow) retire() {
	f.from.open = slices.DeleteFunc(f.from.open, func(other *flow) bool { return other == f })
}

func (w *world) compose(f *flow, n int, echoedBy uint32) []byte {
	b := binary.BigEndian.AppendUint32(w.message[:0], uint32(f.number))
	b = binary.BigEndian.AppendUint32(b, uint32(n))
	b = binary.BigEndian.AppendUint32(b, echoedBy)
	salt := addr.Mix(uint64(f.number), uint64(n))
	padding := int(salt % uint64(f.from.message+1))
	if f.sweep {
		padding = n % f.from.message
	}
	w.message = pad(b, padding, salt)
	return w.message
}

// unechoed returns the most bytes that a stream's send buffer can be holding. A message's length takes up to three.
func (w *world) unechoed(f *flow) (size int) {
	for n := f.echoed; n < len(f.sent); n++ {
		size += 3 + len(w.compose(f, n, 0))
	}
	return size
}

// received checks a message, and leaves a copy of it in w.message.
func (w *world) received(t *task, s *stream.Stream, message []byte) bool {
	if len(message) < headerSize || int(binary.BigEndian.Uint32(message)-1) >= len(w.flows) {
		w.fail(Streams, "%v gets a message that nobody sent", t.life)
		return false
	}
	f := w.flows[binary.BigEndian.Uint32(message)-1]
	n, echoedBy := int(binary.BigEndian.Uint32(message[4:])), binary.BigEndian.Uint32(message[epochAt:])
	if w.trace != nil {
		w.note(t.host.node, "%v gets message %d of %v", t.life, n, f)
	}
	next, self, peer, peerEpoch := &f.echoed, f.from.id, f.to, echoedBy
	if !s.Dialed() {
		next, self, peer, peerEpoch = f.countAt(t.life), f.to, f.from.id, f.from.epoch
	}
	if s.Label == 0 {
		s.Label = uint64(f.number)
	}
	switch {
	case t.id != self || s.Peer() != peer || s.Label != uint64(f.number) || s.Dialed() && t.life != f.from:
		w.fail(RightTask, "%v gets a message of %v", t.life, f)
	case n != *next || n >= len(f.sent) || !bytes.Equal(message, w.compose(f, n, echoedBy)):
		w.fail(Streams, "%v gets message %d of %v, damaged or in place of message %d", t.life, n, f, *next)
	case s.Dialed() && f.echoedBy != 0 && f.echoedBy != echoedBy:
		w.fail(Streams, "%v is spliced from epoch %d onto epoch %d", f, f.echoedBy, echoedBy)
	case peerEpoch < t.heard[peer]:
		w.fail(OneCopy, "%v hears from epoch %d of task %d after epoch %d", t.life, peerEpoch, uint64(peer), t.heard[peer])
	}
	if s.Dialed() {
		f.echoedBy = echoedBy
		w.stats.Echoes++
	}
	w.checkWait(f)
	if f.waited > longestTimeout {
		w.note(t.host.node, "WAITED %v for %v", f.waited, f)
	}
	f.clock = clock{read: w.now, progressed: w.now}
	*next++
	t.heard[peer] = peerEpoch
	return w.failure == nil
}

func (f *flow) countAt(l *life) *int {
	i := slices.IndexFunc(f.delivered, func(r receipt) bool { return r.by == l })
	if i < 0 {
		i, f.delivered = len(f.delivered), append(f.delivered, receipt{by: l})
	}
	return &f.delivered[i].count
}

func (w *world) closed(t *task, s *stream.Stream, err error) {
	if s.Label == 0 { // its first message never arrived
		return
	}
	f := w.flows[s.Label-1]
	w.note(t.host.node, "%v sees %v end: %v", t.life, f, err)
	switch {
	case err != nil:
		denied := errors.Is(err, stream.ErrDenied) || errors.Is(err, stream.ErrReset) // by an end that was denied
		if !f.orphaned() && !w.mayHaveMetTheDead(f) && (!denied || w.mustReach(f.from.id, f.to)) {
			w.fail(Streams, "%v breaks at %v though both tasks live: %v", f, t.life, err)
		}
		if s.Dialed() {
			f.broken = true
			f.retire()
		} else if !slices.ContainsFunc(f.delivered, func(r receipt) bool { return r.count >= f.acked }) {
			w.fail(Acknowledged, "%v breaks at %v before its %d acknowledged messages: %v", f, t.life, f.acked, err)
		}
	case s.Dialed() && f.echoed != len(f.sent), !s.Dialed() && *f.countAt(t.life) != len(f.sent):
		w.fail(Streams, "%v closes at %v before all its %d messages have arrived", f, t.life, len(f.sent))
	}
}

// mayHaveMetTheDead reports whether the dialer can be bound to a life of its peer that died before it had a whole message.
func (w *world) mayHaveMetTheDead(f *flow) bool {
	if slices.ContainsFunc(f.delivered, func(r receipt) bool { return r.count > 0 }) || f.sole != nil && !f.sole.over() && !f.sole.writtenOff {
		return false
	}
	return w.mapping(f.to).Epoch != 1 || w.mislaid(f.to)
}

// orphaned reports whether one of the stream's tasks has died, which excuses it from everything.
func (f *flow) orphaned() bool {
	ended := func(l *life) bool { return l.over() || l.writtenOff }
	return ended(f.from) || slices.ContainsFunc(f.delivered, func(r receipt) bool { return ended(r.by) })
}

// waiting reports whether the stream has a message out that must still be echoed.
func (f *flow) waiting() bool {
	if f.echoed == len(f.sent) || f.broken || f.paused || f.orphaned() {
		return false
	}
	return f.from.w.mapping(f.to).Locator != 0
}
