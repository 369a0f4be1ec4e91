package tcpstate

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/ipv4"
	"perch.example/perch/internal/net/segment"
)

// keepAfter is how long after a move the Watch stays ready for the next. It covers a restored socket's first timeout.
const keepAfter = 5 * time.Second

// A Kernel is a task's network stack, as seen from its device.
type Kernel interface {
	// Inject gives it an IPv6 packet, which the Watch does not see. Its answer is queued by the time of the return.
	Inject(packet []byte) error
	// Drain reads what it has queued, while the device is paused. It waits up to patience for the first packet.
	// take must not keep a packet, and returns false to stop.
	Drain(patience time.Duration, take func(packet []byte) bool) error
	// Send sends packets as if it had queued them, unless the device is paused.
	Send(packets [][]byte)
	// Settled returns a time for each of some peers. What was sent to it before has been answered, or is lost.
	// The agent is still delivering the rest, or has yet to read the answers.
	Settled(peers []netip.Addr) map[netip.Addr]time.Time
	// Stretch makes the device's queue many times as long, or as long as usual.
	Stretch(long bool) error
	// Inside runs f on a thread in its namespace.
	Inside(f func() error) error
	// Index returns its device's.
	Index() int
	// IPv4 returns nil if it has none.
	IPv4() *ipv4.Stack
}

// A Watch follows a task's TCP as far as a move needs. Away from moves, outages and new connections, a packet costs it a
// look at its header. It is safe for concurrent use.
type Watch struct {
	self addr.ID
	busy atomic.Bool // packets other than SYNs matter
	// lastSent has the ports and the sequence number of some connections' last segments.
	lastSent [64]atomic.Uint64

	mu sync.Mutex
	following
	check, tending *time.Timer // each is non-nil while it is due
	hurried        bool        // the next round of tending is due before its usual time
	relax          *time.Timer // ends the keeping
}

// following is what a Watch knows of one device.
type following struct {
	kernel Kernel // nil while the task has none

	opening     map[flow]*opening
	openingSize int
	gate        gate
	// vetting has the segments of connections whose late first segment awaits a lookup. That segment comes first.
	vetting map[flow][]segment.Segment
	firsts  firstSegments
	// connecting has the handshakes that began on another machine, whose clock the answer may echo.
	connecting map[flow]bool
	// replayed has the outsiders that were made to repeat a handshake, and the clock of the segment that was dropped.
	replayed map[flow]uint32

	keeping   bool // a move is near
	stretched bool // the device's queue is, for that move
	kept      map[flow]*unacked
	keptSize  int
	pace      pace
	silent    map[netip.Addr]time.Time // the peers that do not answer, and when that was last seen
	resumed   map[netip.Addr]time.Time // those that have lately ended a stall
	rousing   map[flow]sleeper
	shut      map[flow]*shutWindow
	overdue   map[flow]overdue // only just after a thaw, while keeping
	lateAt    time.Time        // when the last long freeze ended

	reassemblies *reassemblies
	lossReports  map[flow]lossReport // from the last gather, in case the move aborts

	roster *roster
	early  [][]byte // what the kernel sent before Unpack, and Introduce had to read
}

// cost counts small segments too.
func cost(s segment.Segment) int { return len(s.Packet) + 128 }

// put sets an entry of a map that may be nil.
func put[K comparable, V any](m *map[K]V, k K, v V) {
	if *m == nil {
		*m = map[K]V{}
	}
	(*m)[k] = v
}

// NewWatch returns a Watch for a task that has no device yet.
func NewWatch(self addr.ID) *Watch { return &Watch{self: self} }

// Attach starts afresh with another device, or with none.
func (w *Watch) Attach(k Kernel) {
	w.mu.Lock()
	defer w.unlock()
	if w.firsts.aging != nil {
		w.firsts.aging.Stop()
	}
	w.following = following{kernel: k}
}

func (w *Watch) unlock() {
	w.busy.Store(w.keeping || len(w.opening)+len(w.connecting)+len(w.kept)+len(w.resumed)+len(w.silent)+len(w.rousing)+len(w.shut)+len(w.vetting)+w.firsts.size() > 0)
	w.mu.Unlock()
}

// Received notes a packet before the kernel gets it, and may edit it. If it reports false, the kernel must not get it:
// the Watch delivers it later, or the peer sends it again.
func (w *Watch) Received(packet []byte) (deliver bool) {
	s, ok := segment.Parse(packet)
	if !ok || !s.Has(segment.SYN) && s.Window() != 0 && !w.busy.Load() {
		return true
	}
	f := flowOf(s.To(), s.From())
	w.mu.Lock()
	defer w.unlock()
	if w.queuesForVetting(f, s) {
		return false
	}
	if w.firsts.repeats(f, s) {
		return w.receiveIfAwaited(f, s)
	}
	return w.receive(f, s)
}

// receive is Received for a caller that holds the lock.
func (w *Watch) receive(f flow, s segment.Segment) (deliver bool) {
	if w.isSilent(f.peer) {
		delete(w.silent, f.peer)
		w.noteResumed(f.peer)
	}
	if sleeping, ok := w.rousing[f]; ok && time.Now().Before(sleeping.deafUntil) {
		return false
	}
	if !w.passOverdue(f, s) || w.postponesAnswer(f, s) {
		return false
	}
	answer, stale := w.kept[f].freshen(s)
	stale = stale && !w.connecting[f]
	w.clearEcho(f, s)
	w.measure(f, s)
	w.acknowledge(f, s)
	if len(w.lossReports) > 0 && s.Has(segment.ACK) && !s.Has(segment.SYN|segment.RST) {
		w.reportLoss(f, segment.Header{From: s.From(), To: s.To(), Flags: segment.ACK, Seq: s.Seq(), Ack: s.Ack(), Window: s.Window()})
	}
	w.noteWindow(f, s)
	w.reassemblies.received(f, s)
	if w.connecting[f] { // until the handshake ends, the kernel answers any echo from another clock with a reset
		s.HideTimestamps()
		if s.Has(segment.SYN | segment.RST) {
			delete(w.connecting, f)
		}
	}
	switch o := w.opening[f]; {
	case stale:
		return w.kernel.Inject(answer.Packet) != nil
	case s.Has(segment.SYN) && s.Has(segment.ACK):
	case s.Has(segment.RST):
		if o != nil && (o.confirmed() || s.Seq() == o.received[0].Seq()+1) { // or it is meant for an earlier connection
			w.forget(f)
		}
	case s.Has(segment.SYN):
		w.expectFirstSegment(f, s)
		return w.open(f, s)
	case o != nil:
		return w.record(o, s)
	}
	return true
}

// Sent notes a packet that leaves the task, and may edit it. If it reports false, the packet was for the Watch, and must go no further.
func (w *Watch) Sent(packet []byte) (send bool) {
	s, ok := segment.Parse(packet)
	doubtful := ok && (s.Has(segment.SYN) || !s.Bare() && (w.repeated(s) || s.Has(segment.URG))) // it may need sending again, or stop a move
	if !ok || !doubtful && !w.busy.Load() {
		return true
	}
	f := flowOf(s.From(), s.To())
	w.mu.Lock()
	defer w.unlock()
	if w.answersPrompt(f, s) {
		return false
	}
	w.noteSent(f, s, doubtful)
	return true
}

// noteSent is Sent for a segment that goes on to its peer. A doubtful one is kept.
func (w *Watch) noteSent(f flow, s segment.Segment, doubtful bool) {
	w.hideFreeze(f, s)
	w.reassemblies.sent(f, s)
	if s.Bare() && !s.Has(segment.RST) {
		w.kept[f].note(s)
		w.shut[f].note(s)
		w.undoBackoff(f, s)
		return
	}
	if s.Has(segment.SYN) {
		w.roster.note(f.peer)
	}
	switch o := w.opening[f]; {
	case o == nil:
	case s.Has(segment.SYN):
		if !o.confirmed() {
			o.answered, o.isn = true, s.Seq()
		}
	case s.Has(segment.ACK) && segment.Before(o.received[0].Seq(), s.Ack()), o.answered && s.Seq() == o.isn+1:
		// Any other packet belongs to an earlier connection between these ports.
		w.forget(f)
	}
	if u := w.kept[f]; s.Has(segment.RST) || s.Has(segment.SYN) && u != nil && u.segments[0].Seq() != s.Seq() {
		w.release(f)
	}
	switch {
	case s.Has(segment.RST), s.Has(segment.SYN) && s.Has(segment.ACK):
	case doubtful, w.isSilent(f.peer):
		if w.keep(f, s); w.kept[f] != nil {
			w.kept[f].troubled = time.Now()
			if doubtful && !s.Has(segment.SYN|segment.URG) {
				w.kept[f].doubts++
			}
		}
	case w.keeping, w.kept[f].recovering(), w.hasResumed(f.peer):
		w.keep(f, s)
	}
}

// startKeeping lasts until keepAWhile.
func (w *Watch) startKeeping() {
	if w.relax != nil {
		w.relax.Stop()
	}
	w.relax, w.keeping = nil, true
}

func (w *Watch) keepAWhile() {
	w.startKeeping()
	w.roster, w.reassemblies = nil, nil
	var relax *time.Timer
	relax = time.AfterFunc(keepAfter, func() {
		w.mu.Lock()
		kernel, shrink := w.kernel, w.relax == relax && w.stretched
		if w.relax == relax {
			w.keeping, w.stretched = false, false
		}
		if w.unlock(); shrink {
			_ = kernel.Stretch(false) // a long queue works too
		}
	})
	w.relax = relax
}

// Stay follows a Prepare that led to no freeze.
func (w *Watch) Stay() {
	w.mu.Lock()
	defer w.unlock()
	w.keepAWhile()
}

// Freeze stops the Watch from delivering SYNs.
func (w *Watch) Freeze() {
	w.mu.Lock()
	defer w.unlock()
	w.gate.frozen = true
}

// Thaw comes when the task runs again, at either end of a move, before it is given the packets that were held.
func (w *Watch) Thaw() {
	w.mu.Lock()
	defer w.unlock()
	w.keepAWhile()
	w.gate.frozen = false
	for f, r := range w.lossReports {
		w.reportLoss(f, r.header)
	}
	time.AfterFunc(probeEvery, w.findShut)
	for _, d := range w.gate.doors {
		w.pump(d)
	}
}
