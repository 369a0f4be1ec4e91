package stream

import (
	"iter"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
)

// Link is an endpoint's way to the network and to its task. The task's methods may call those of any
// stream, and the endpoint's Dial, Stream, Streams and Halt.
type Link interface {
	// Transmit sends a packet, keeps no reference to it, and does not call the endpoint.
	Transmit(to addr.ID, packet []byte)

	// Congestion returns the least time for which overload holds up packets to a peer, or its answers, or zero.
	Congestion(to addr.ID) time.Duration

	// NextTimer returns when the task's first timer is due, or the zero time.
	NextTimer() time.Time

	Accept(s *Stream)
	Message(s *Stream, msg []byte)
	Writable(s *Stream)
	Closed(s *Stream, err error)
	Established(s *Stream)
	Delivered(s *Stream)
	Retransmitted(s *Stream)
}

// Endpoint holds the streams of one task. Each event is a call of Advance, then of anything else, then
// of Flush.
type Endpoint struct {
	host  *Host
	link  Link
	epoch uint32

	// The task's clock stands still while the task does not run, so a freeze brings no timer closer.
	origin   time.Time
	clock    time.Duration
	thawedAt time.Duration
	timers   timer.Heap
	hellos   hellos
	running  bool
	ticking  bool

	streams  index[*Stream]
	byID     map[ID]*Stream // nil until a task first asks
	lastID   ID
	lastOld  ID // of the streams that ResetOld has yet to end
	segments int
	assembly *assembly // nil until a large message comes

	peers   index[peer]
	opening index[struct{}] // dialed here, and not yet answered
	seen    index[struct{}] // accepted here, above their dialer's floor
	cookie  uint32          // what an opening must carry; it rises whenever floors are forgotten
	unswept int

	challenged   bool          // it has given a challenge, on any host
	challengedAt time.Duration // the first

	unprobed key // where the look for dead streams goes on
	refusals []refusal
	hurry    hurry

	first, last *flight // those with work for Flush
}

// New returns the endpoint of a task without streams. It does nothing until Resume.
func New(host *Host, link Link, epoch uint32) *Endpoint {
	return &Endpoint{host: host, link: link, epoch: epoch}
}

// clockTime puts a reading of the task's clock in the form that timers take.
func clockTime(d time.Duration) time.Time { return time.Unix(0, int64(d)) }

// Resume starts the task's clock from where it stood.
func (e *Endpoint) Resume(now time.Time) {
	e.thawedAt = e.clock
	e.clock++ // tells what is sent from now on apart from what was sent before
	e.running, e.origin = true, now.Add(-e.clock)
}

// Halt stops the task's clock, its packets and its callbacks. If it follows a Flush, the endpoint can
// be saved or resumed.
func (e *Endpoint) Halt() { e.running = false }

// Advance tells the endpoint the time.
func (e *Endpoint) Advance(now time.Time) {
	if e.running {
		e.clock = max(e.clock, now.Sub(e.origin))
	}
}

// Segments returns how many the streams hold.
func (e *Endpoint) Segments() int { return e.segments }

// BackedUp reports whether the streams hold more than they would if their peers kept up.
func (e *Endpoint) BackedUp() bool { return e.segments > usualSegments+usualPerStream*e.streams.len }

// Deadline returns when Tick next has work, or the zero time for never.
func (e *Endpoint) Deadline() time.Time {
	at := timer.Earliest(e.timers.Deadline(), e.hellos.deadline())
	if e.hurry.probing {
		at = clockTime(e.clock + 1) // after the lane's other work
	}
	if at.IsZero() || !e.running {
		return time.Time{}
	}
	return e.origin.Add(time.Duration(at.UnixNano()))
}

// Tick does a turn of the work that is due. A caller with a batch of packets delivers them all first, so that
// they share acknowledgements.
func (e *Endpoint) Tick() {
	if e.running {
		e.ticking = true
		e.endRefused()
		if e.hurry.probing {
			e.probeUnacknowledged()
		}
		e.fireTimers()
		e.Flush()
		e.ticking = false
	}
}

// Flush sends what has been queued, and makes the callbacks that are due.
func (e *Endpoint) Flush() {
	for e.first != nil && e.running {
		f := e.first
		e.first, f.next, f.listed = f.next, nil, false
		f.stream.service()
	}
	if e.first == nil {
		e.last = nil
	}
}

// Dial opens a stream. It can be sent to at once.
func (e *Endpoint) Dial(to addr.ID) (*Stream, error) {
	switch {
	case !e.running:
		return nil, ErrNotRunning
	case to == 0:
		return nil, ErrNoPeer
	}
	e.probeQuiet()
	if e.streams.len >= MaxStreams {
		return nil, ErrTooMany
	}
	s := e.add(e.addPeer(to), makeKey(to, uint64(e.lastID+1), true)) // its number is its ID
	e.opening.insert(s.key, struct{}{})
	s.touch()
	s.tail(0)
	e.host.Stats.Opened++
	return s, nil
}

// Stream returns the stream with this ID, or nil if it has ended.
func (e *Endpoint) Stream(id ID) *Stream {
	if e.byID == nil {
		e.byID = make(map[ID]*Stream, e.streams.len)
		for s := range e.Streams() {
			e.byID[s.id] = s
		}
	}
	return e.byID[id]
}

// Streams yields the streams in order of peer. The loop may end streams, and does not see those that it
// dials.
func (e *Endpoint) Streams() iter.Seq[*Stream] {
	return func(yield func(*Stream) bool) {
		newest := e.lastID
		for c := e.streams.from(key{}); c.more(); {
			s, lastID, count := c.pop().value, e.lastID, e.streams.len
			if s.id <= newest && !yield(s) {
				return
			}
			if e.lastID != lastID || e.streams.len != count {
				c = e.streams.from(s.key.next())
			}
		}
	}
}

// Receive handles one packet, which may be reused after the call.
func (e *Endpoint) Receive(from addr.ID, fromEpoch uint32, payload []byte) {
	if !e.running {
		return
	}
	stats := &e.host.Stats
	stats.PacketsReceived++
	var p packet
	if !p.parse(payload) || from == 0 || fromEpoch == 0 {
		stats.Malformed++
		return
	}
	k := makeKey(from, p.number, !p.has(flagDialer))
	s := e.find(k)
	if s == nil || s.peerEpoch != fromEpoch {
		if !e.admitEpoch(from, fromEpoch) {
			stats.Stale++
			return
		}
		s = e.find(k)
	}
	if p.kind == kindHello {
		e.challenge(k, fromEpoch)
		return
	}
	current := p.epoch == e.epoch
	if current && s == nil && p.kind == kindOpen {
		if s = e.accept(k, fromEpoch, &p); s != nil {
			e.link.Accept(s)
		}
		if s == nil || !s.usable() {
			return
		}
	}
	if !current || s == nil {
		stats.Stale++
		if p.kind != kindReset && p.kind != kindGone && p.epoch <= e.epoch {
			if !current {
				// Numbers start again with each epoch, so this one may name a live stream by now. The
				// answer's own epoch ends the old ones.
				k = makeKey(from, maxNumber, false)
			}
			e.signal(k, fromEpoch, kindGone)
		}
		return
	}
	if p.kind == kindChallenge {
		s.onChallenge(fromEpoch, &p)
	} else if s.bound() {
		s.receive(&p)
	}
}

func (e *Endpoint) find(k key) *Stream {
	if s := e.streams.find(k); s != nil {
		return *s
	}
	return nil
}

func (e *Endpoint) add(r *peer, k key) *Stream {
	r.streams++
	e.lastID++
	s := &Stream{ep: e, key: k, id: e.lastID, limit: window, cwnd: initialWindow, threshold: window, quietSince: e.clock}
	e.streams.insert(k, s)
	if e.byID != nil {
		e.byID[s.id] = s
	}
	return s
}

func (e *Endpoint) remove(s *Stream) {
	e.streams.remove(s.key)
	e.opening.remove(s.key)
	delete(e.byID, s.id)
	r := e.peers.find(peerKey(s.Peer()))
	if !s.Dialed() && !s.is(established) {
		r.holdUntil = e.clock + holdUnsure
	}
	if r.streams--; r.streams == 0 && r.floor == 0 && r.epoch <= 1 && e.seen.ceiling(peerKey(s.Peer())) == nil {
		e.peers.remove(peerKey(s.Peer())) // it says no more than its absence does
	}
}

// signal sends a packet that is nothing but its kind.
func (e *Endpoint) signal(k key, peerEpoch uint32, what kind) {
	e.send(k, peerEpoch, &packet{kind: what})
}

func (e *Endpoint) send(k key, peerEpoch uint32, p *packet) {
	p.number, p.epoch = k.number(), peerEpoch
	if k.dialed() {
		p.flags |= flagDialer
	}
	e.host.Stats.PacketsSent++
	e.link.Transmit(k.peer, p.appendTo(e.host.out[:0]))
}
