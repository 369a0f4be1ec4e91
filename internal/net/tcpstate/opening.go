package tcpstate

import (
	"math"
	"time"

	"perch.example/perch/internal/net/segment"
)

const (
	// A connection is taken to be accepted once the task answers it. Otherwise the kernel is asked, after this
	// long or this many bytes.
	checkEvery, checkBytes = time.Second, 256 << 10
	// cookieLife is how long a handshake of which the kernel keeps nothing may still be completed.
	cookieLife = 2 * time.Minute
	// Beyond maxOpening bytes only small connections are followed further, and beyond twice that none. Near a move the
	// others' packets are refused, so that it can carry them all. Otherwise a move has to wait until they are accepted.
	maxOpening, smallOpening = 32 << 20, 4 << 10
)

// An opening connection has not been accepted, as far as the Watch knows.
type opening struct {
	flow
	received []segment.Segment // the SYN first
	answered bool              // a SYN-ACK has left, so the peer may know isn
	isn      uint32
	unread   uint32 // how much its socket held when it was gathered

	size, checkedSize int
	began             time.Time // when the kernel got its SYN, or until then the Watch
	held              bool      // the gate has not let its SYN through
	completed         bool      // the gate has seen its handshake end
}

// confirmed reports whether the peer has answered a SYN-ACK.
func (o *opening) confirmed() bool { return o.answered && len(o.received) > 1 }

// explains reports whether o, which may be nil, has all that an unaccepted socket has received. It does not if it began
// with a late copy of the SYN.
func (o *opening) explains(s socket) bool {
	return o != nil && (o.answered || s.state == stateSynReceived)
}

// open takes a SYN, and reports whether the kernel should get it now.
func (w *Watch) open(f flow, syn segment.Segment) bool {
	o := w.opening[f]
	switch {
	case o != nil && o.received[0].Seq() == syn.Seq():
		if o.held { // the peer measures its round trip from the copy that is answered
			o.received = []segment.Segment{syn.Clone()}
		}
	case w.openingSize > 2*maxOpening || w.kernel == nil:
		w.forget(f)
		return !w.keeping
	default:
		o = &opening{flow: f, received: []segment.Segment{syn.Clone()}, size: cost(syn)}
		w.follow(o)
		w.admit(o)
	}
	return !o.held
}

// record takes a later segment, and reports whether the kernel should get it.
func (w *Watch) record(o *opening, s segment.Segment) bool {
	if w.openingSize > maxOpening && o.size > smallOpening || w.openingSize > 2*maxOpening {
		if !w.keeping {
			w.forget(o.flow)
		}
		return !w.keeping
	}
	if !o.confirmed() {
		if !o.answered || s.Seq()-o.received[0].Seq() > math.MaxUint16 { // it belongs to an earlier connection
			return true
		}
		o.isn = s.Ack() - 1 // with cookies, each copy of the SYN may have had another answer
	}
	o.received, o.size, w.openingSize = append(o.received, s.Clone()), o.size+cost(s), w.openingSize+cost(s)
	if o.size > o.checkedSize+checkBytes {
		o.checkedSize = o.size
		w.check.Reset(0)
	}
	return true
}

func (w *Watch) follow(o *opening) {
	w.forget(o.flow)
	o.began, w.openingSize = time.Now(), w.openingSize+o.size
	put(&w.opening, o.flow, o)
	w.checkLater()
}

func (w *Watch) checkLater() {
	if w.check == nil {
		w.check = time.AfterFunc(checkEvery, w.forgetSettled)
	}
}

func (w *Watch) forget(f flow) {
	if o := w.opening[f]; o != nil {
		w.openingSize -= o.size
		delete(w.opening, f)
	}
}

// forgetSettled asks the kernel about the connections that the task has not answered, and those that it was opening.
func (w *Watch) forgetSettled() {
	doubtful := map[flow]*opening{}
	w.mu.Lock()
	kernel := w.kernel
	for f := range w.connecting {
		doubtful[f] = nil
	}
	for f, o := range w.opening {
		if !o.held && (o.checkedSize > 0 || time.Since(o.began) > checkEvery/2) {
			doubtful[f] = o
		}
	}
	w.mu.Unlock()
	found := findAll(kernel, w.self, doubtful)
	w.mu.Lock()
	defer w.unlock()
	for _, s := range found {
		if s.state != stateSynSent && w.kernel == kernel {
			delete(w.connecting, s.flow)
		}
		o := w.opening[s.flow]
		if o == nil || o != doubtful[s.flow] {
			continue
		}
		life := keepAfter // its answer may still be in the device
		if o.answered {
			life = cookieLife
		}
		if s.exists() && !s.unaccepted() || !s.exists() && time.Since(o.began) > life {
			w.forget(s.flow)
		}
	}
	if len(w.opening)+len(w.connecting) == 0 {
		w.check = nil
	} else {
		w.check.Reset(checkEvery)
	}
}
