package stream

import (
	"time"

	"perch.example/perch/addr"
)

// A dialer first sends a hello, which leaves no trace at the peer. The challenge that answers it binds the stream to
// one epoch, and only then does data leave. Sent sooner, it could reach a task and also the task's restarted copy.
//
// The acceptor tells a new opening from a replay by a floor for each dialer. Whenever it forgets floors it changes
// its cookie, and challenges older openings again, which only a dialer that is still opening that stream takes up.
const (
	// forgetAt peers without a stream are forgotten together.
	forgetAt = 4096
	// sweepEvery new peers, the task looks for that many.
	sweepEvery = 1024
	maxPeers   = 2 * MaxStreams

	// A dialer that never heard of its stream's acceptance would take up a challenge, and open the stream
	// twice. So it is remembered for holdUnsure, and takes up none after half of that. Both go by the acceptor's
	// clock, since the dialer's may have stood still.
	holdUnsure = time.Hour
	// If such dialers leave no room, they are forgotten all the same, and the cookie goes on to its next era. An
	// opening that has been sent in an earlier era fails, since it may have been accepted.
	cookieEra = 1 << 16
)

// peer is what a task knows of another.
type peer struct {
	floor     uint64 // none of its streams below this is new; those above are in Endpoint.seen
	holdUntil time.Duration
	epoch     uint32 // the highest heard, or zero
	streams   uint32
}

func peerKey(id addr.ID) key { return key{peer: id} }

// oldestOpening returns the lowest number among the streams to a peer that are still opening.
func (e *Endpoint) oldestOpening(id addr.ID) uint64 {
	return e.opening.ceiling(peerKey(id)).key.number()
}

// addPeer returns the record of a peer, which it makes if need be.
func (e *Endpoint) addPeer(id addr.ID) *peer {
	if r := e.peers.find(peerKey(id)); r != nil {
		return r
	}
	if e.unswept++; e.unswept >= sweepEvery || e.peers.len >= maxPeers {
		e.unswept = 0
		e.sweep()
	}
	return e.peers.insert(peerKey(id), peer{holdUntil: e.clock})
}

func (e *Endpoint) sweep() {
	idle := func(r entry[peer]) bool { return r.value.streams == 0 && r.value.holdUntil <= e.clock }
	n := 0
	for c := e.peers.from(key{}); c.more(); {
		if idle(*c.pop()) {
			n++
		}
	}
	switch {
	case n >= forgetAt:
		e.cookie++
	case e.peers.len >= maxPeers: // at most half of them have a stream
		e.cookie = e.cookie - e.cookie%cookieEra + cookieEra
		idle = func(r entry[peer]) bool { return r.value.streams == 0 }
	default:
		return
	}
	e.peers.filter(idle)
	e.seen.filter(func(s entry[struct{}]) bool { return e.peers.find(peerKey(s.key.peer)) == nil })
}

// admitEpoch reports whether a packet from this epoch of a peer is current. A higher epoch than was
// known ends the streams of the one before.
func (e *Endpoint) admitEpoch(id addr.ID, epoch uint32) bool {
	r := e.peers.find(peerKey(id))
	if r == nil || epoch == r.epoch {
		return true
	}
	if epoch < r.epoch {
		return false
	}
	r.epoch, r.floor = epoch, 0
	for old := e.seen.ceiling(peerKey(id)); old != nil; old = e.seen.ceiling(peerKey(id)) {
		e.seen.remove(old.key)
	}
	for old := e.streams.ceiling(peerKey(id)); old != nil; {
		s := old.value
		next := s.key.next()
		if s.bound() && s.peerEpoch != epoch {
			if s.onPeerEnded(ErrRestarted, false); !s.is(dead) {
				s.outlive(epoch)
			}
		}
		old = e.streams.ceiling(next)
	}
	return e.running
}

// outlive keeps a stream that has yet to be read through its peer's restart. A checkpoint has one epoch for each peer,
// so the stream takes the new one, and a number that the new copy cannot have. That copy answers all it sends with gone.
func (s *Stream) outlive(epoch uint32) {
	s.peerEpoch = epoch
	if !s.Dialed() {
		s.ep.streams.remove(s.key)
		s.key = makeKey(s.Peer(), maxNumber-uint64(s.id), false)
		s.ep.streams.insert(s.key, s)
	}
}

// accept makes the stream that p opens, or answers p and returns nil.
func (e *Endpoint) accept(k key, epoch uint32, p *packet) *Stream {
	if r := e.peers.find(peerKey(k.peer)); r != nil && (p.number < r.floor || e.seen.find(k) != nil) {
		e.host.Stats.Stale++
		e.signal(k, epoch, kindGone)
		return nil
	}
	if p.cookie != e.cookie {
		e.host.Stats.Challenged++
		e.challenge(k, epoch)
		return nil
	}
	e.probeQuiet()
	if e.streams.len >= MaxStreams || e.seen.len >= maxPeers && p.oldest != p.number {
		e.host.Stats.Refused++
		e.signal(k, epoch, kindReset)
		return nil
	}
	r := e.addPeer(k.peer)
	r.epoch = epoch
	e.remember(r, k, p.oldest)
	s := e.add(r, k)
	s.peerEpoch = epoch
	e.host.Stats.Accepted++
	return s
}

// remember records that stream k has been opened, and that none below oldest ever will be.
func (e *Endpoint) remember(r *peer, k key, oldest uint64) {
	if r.floor = max(r.floor, oldest); r.floor == k.number() {
		r.floor++
	} else {
		e.seen.insert(k, struct{}{})
	}
	for {
		low := e.seen.ceiling(peerKey(k.peer))
		if low == nil || low.key.number() > r.floor {
			return
		}
		r.floor = max(r.floor, low.key.number()+1)
		e.seen.remove(low.key)
	}
}

func (e *Endpoint) challenge(k key, epoch uint32) {
	if !e.challenged {
		e.challenged, e.challengedAt = true, e.clock
	}
	e.send(k, epoch, &packet{kind: kindChallenge, cookie: e.cookie, age: e.age()})
}

// age counts the seconds that the task has run, from 1 at its first challenge. It rounds up, so no move sets it back.
func (e *Endpoint) age() uint32 {
	if !e.challenged {
		return 0
	}
	return 1 + uint32((e.clock-e.challengedAt+time.Second-1)/time.Second)
}

func (e *Endpoint) restoreAge(age uint32) {
	e.challenged, e.challengedAt = age > 0, time.Second-time.Duration(age)*time.Second
}

// onChallenge lets the opening go, or sends it again. Nothing was lost, so this is no retransmission.
func (s *Stream) onChallenge(epoch uint32, p *packet) {
	f, cookie := s.touch(), p.cookie
	switch {
	case !s.bound():
		s.heap().Stop(&f.timer)
		s.ep.hellos.answered()
		s.peerEpoch, s.quietSince, f.peerAge = epoch, s.ep.clock, p.age
	case !s.opening() || cookie <= f.cookie:
		return
	case cookie/cookieEra != f.cookie/cookieEra:
		s.abort(ErrReset)
		return
	case (time.Duration(p.age)-time.Duration(f.peerAge))*time.Second > holdUnsure/2:
		s.abort(ErrTimeout)
		return
	}
	f.cookie, f.recovery, s.cwnd, s.threshold = cookie, recovery{}, initialWindow, window
	f.inPipe, f.lost, f.retries, f.silence, f.retryAt = f.sent, 0, 0, 0, never
	// The segments stay sent, so that nothing is added to them: their first copies may yet arrive.
	for i := range f.sent {
		f.out.at(i).marks &= final
		s.sendSegment(i)
	}
}
