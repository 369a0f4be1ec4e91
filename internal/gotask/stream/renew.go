package stream

// Renew gives a halted endpoint a later epoch. Its streams cannot go on, since their peers may have heard more from
// another copy of the task. ResetOld must follow the next Resume, before any Flush.
func (e *Endpoint) Renew(epoch uint32) { e.epoch, e.lastOld = epoch, e.lastID }

// ResetOld ends the streams from before Renew with ErrReset, once the task has all that they had acknowledged.
func (e *Endpoint) ResetOld() {
	if e.lastOld == 0 {
		return
	}
	for s := range e.Streams() {
		if s.id > e.lastOld {
			continue
		}
		if s.bound() { // this packet's epoch ends the peer's side
			e.signal(makeKey(s.Peer(), maxNumber, false), s.peerEpoch, kindGone)
		}
		s.touch()
		if s.spill(); !s.is(dead) {
			s.end(ErrReset)
		}
	}
	e.lastOld = 0
}
