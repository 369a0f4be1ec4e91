package stream

import (
	"time"

	"perch.example/perch/addr"
)

// An idle stream has no timer, so it would outlive a peer that is deleted, lost or restarted. Instead each new stream
// pays for a look at the next few old ones, and probes those that have been quiet. Dead streams then go as fast as
// new ones come, and a task that does nothing sends nothing.
const (
	lookAhead = 2
	// quietFor is TCP's least keepalive, more or less. A task that is half full cannot wait that long.
	quietFor        = 10 * time.Minute
	crowdedQuietFor = minTimeout
)

// probeQuiet looks at the next streams in turn.
func (e *Endpoint) probeQuiet() {
	quiet := quietFor
	if e.streams.len >= MaxStreams/2 {
		quiet = crowdedQuietFor
	}
	if e.clock < quiet {
		return
	}
	c := e.streams.from(e.unprobed)
	for range lookAhead {
		if !c.more() {
			e.unprobed = key{}
			return
		}
		s := c.pop().value
		e.unprobed = s.key.next()
		if s.idle() && e.clock-s.quietSince >= quiet {
			s.quietSince = e.clock
			s.touch()
			s.sendAck(flagProbe)
		}
	}
}

// idle reports whether the stream has nothing to send or to deliver. It may hold part of a message, whose sender may
// have gone.
func (s *Stream) idle() bool {
	f := s.flight
	return f == nil || f.out.len() == 0 && f.unread == 0 && f.retryAt == never && s.bound()
}

// routerLag is how long a router may go on saying that a task is lost, once its restart has committed.
const routerLag = 2 * time.Second

// A refusal is a packet that the host gave back.
type refusal struct {
	key    key
	epoch  uint32
	at     time.Duration
	final  bool // for every copy
	denied bool // by the peer's host, so only its own stream ends
}

// Refused takes back a packet whose peer is deleted or lost. The streams end at the next Tick, so it sends nothing.
func (e *Endpoint) Refused(peer addr.ID, payload []byte) {
	var p packet
	if e.running && p.parse(payload) {
		e.refusals = append(e.refusals, refusal{key: makeKey(peer, p.number, p.has(flagDialer)), epoch: p.epoch, at: e.clock})
	}
}

// Denied is Refused for a packet whose peer is of a tenant that may not be reached.
func (e *Endpoint) Denied(peer addr.ID, payload []byte) {
	var p packet
	if e.running && p.parse(payload) {
		e.refusals = append(e.refusals, refusal{key: makeKey(peer, p.number, p.has(flagDialer)), denied: true})
	}
}

// PeerDeleted is Refused for every stream to a peer, the newest too.
func (e *Endpoint) PeerDeleted(peer addr.ID) {
	if e.running {
		e.refusals = append(e.refusals, refusal{key: peerKey(peer), final: true})
	}
}

// endRefused ends every stream to a copy that is gone. A refused hello names no copy, and ends only its own,
// once the refusal must be newer than the dial.
func (e *Endpoint) endRefused() {
	for _, r := range e.refusals {
		for next := e.streams.ceiling(peerKey(r.key.peer)); next != nil && e.running; {
			s := next.value
			switch {
			case r.denied && s.key == r.key:
				s.onPeerEnded(ErrDenied, false)
			case r.denied:
			case r.final, s.bound() && s.peerEpoch <= r.epoch, !s.bound() && s.key == r.key && r.at-s.quietSince >= routerLag:
				s.onPeerEnded(ErrGone, false)
			}
			next = e.streams.ceiling(s.key.next())
		}
	}
	e.refusals = nil
}
