package tcpstate

import (
	"time"

	"perch.example/perch/internal/net/segment"
)

// A peer says only once that its window has opened. If that packet is lost, the socket finds out by its own probes,
// which come up to two minutes apart. So the Watch repeats the socket's last probe, which draws the peer's window.

// probeEvery outlasts the half second in which Linux answers only one such probe.
const probeEvery = 750 * time.Millisecond

// A shutWindow is a peer's that has no room.
type shutWindow struct {
	next    uint32     // the sequence number that the peer expects
	probe   lastHeader // the socket's latest, if it has sent any
	checked time.Time  // when a probe last left, or the socket was last looked up
}

func (w *Watch) noteWindow(f flow, s segment.Segment) {
	switch shut := w.shut[f]; {
	case s.Window() != 0 || s.Has(segment.SYN|segment.RST):
		delete(w.shut, f)
	case s.Has(segment.ACK) && w.kernel != nil && (shut == nil && len(w.shut) < maxShut || shut != nil && segment.Before(shut.next, s.Ack())):
		put(&w.shut, f, &shutWindow{next: s.Ack(), checked: time.Now()})
		w.tendLater()
	}
}

// blocked reports whether a socket that find returned waits for its peer's window.
func (s socket) blocked() bool { return s.queued > 0 && s.inFlight() == 0 }

// suspectShut is for a blocked socket whose window the Watch did not see close. It makes a probe of its acknowledgement.
func (w *Watch) suspectShut(f flow, ack segment.Segment) {
	put(&w.shut, f, &shutWindow{next: ack.Seq(), probe: lastHeader{ack.Carrying(ack.Seq()-1, segment.ACK, nil), time.Now()}})
	w.tendLater()
}

// findShut follows a move, and finds the windows that shut before it. It waits for probeEvery first, by when most peers
// have shown theirs, and a socket that answered Unpack answers again.
func (w *Watch) findShut() {
	w.mu.Lock()
	kernel, frozen := w.kernel, w.gate.frozen
	w.mu.Unlock()
	if kernel == nil || frozen { // the next Thaw looks again
		return
	}
	_ = w.rouseAll(kernel, func(s socket) bool { // at worst the sockets wait for their own probes
		w.mu.Lock()
		defer w.mu.Unlock()
		return s.queued > 0 && w.shut[s.flow] == nil
	}, socket.blocked)
}

// maxShut bounds what a peer can make the Watch remember of connections that do not exist.
const maxShut = 1 << 16

// note keeps a bare segment if it is a probe, which is one byte too old. The window may be nil.
func (s *shutWindow) note(sent segment.Segment) {
	if s != nil && sent.Seq() == s.next-1 {
		s.checked = time.Now()
		s.probe = lastHeader{sent.Clone(), s.checked}
	}
}

// unprobed returns some of the shut windows that are due.
func (w *Watch) unprobed(now time.Time) (due map[flow]bool) {
	for f, s := range w.shut {
		if len(due) < tendBatch && !w.gate.frozen && now.Sub(s.checked) >= probeEvery {
			put(&due, f, true)
		}
	}
	return due
}

// probe returns the probes of the sockets that have something to send.
func (w *Watch) probe(now time.Time, sockets []socket) (packets [][]byte) {
	for _, s := range sockets {
		shut := w.shut[s.flow]
		if shut == nil || !s.exists() {
			delete(w.shut, s.flow)
			continue
		}
		if shut.checked = now; shut.probe.header.Packet != nil && s.queued > 0 {
			packets = append(packets, shut.probe.present().Seal().Packet) // the socket left its checksum unfinished
		}
	}
	return packets
}
