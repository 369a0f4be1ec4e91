package load

import (
	"sync/atomic"

	"perch.example/perch/harness/history"
	"perch.example/perch/host"
)

// task is one copy of a task. Most have no stream, so it is small, and its state exists only in a checkpoint.
type task struct {
	host    *Host
	env     *host.Env
	senders []*sender
	bySlot  map[int]*sender
	life    Life
	sends   atomic.Bool // len(senders) > 0, for other goroutines
}

// label names the slot and generation of a dialled stream, wherever the task moves.
func label(slot int, generation uint32) uint64 { return uint64(slot)<<32 | uint64(generation) }

func unlabel(s *host.Stream) (slot, generation uint32) { return uint32(s.Label >> 32), uint32(s.Label) }

func (t *task) record(r history.Record) {
	r.Task = t.env.ID()
	t.host.journal.Append(r)
}

// mark records a step in the life of this copy.
func (t *task) mark(kind history.Kind) {
	t.record(history.Record{Kind: kind, Value: uint64(t.life.Arrivals)})
}

func (t *task) Resume() {
	t.mark(history.Resumed)
	t.host.enter(t)
	t.play()
}

func (t *task) play() {
	for _, s := range t.senders {
		s.play()
	}
}

func (t *task) Accept(*host.Stream) {}

func (t *task) Established(s *host.Stream) {
	if _, generation := unlabel(s); generation == 0 {
		t.host.opening.Add(-1)
	}
}

func (t *task) Message(s *host.Stream, b []byte) {
	from, to := s.Peer(), t.env.ID()
	if s.Dialed() {
		from, to = to, from
	}
	m, ok := t.host.script.Decode(b, from, to)
	if slot, _ := unlabel(s); !ok || s.Dialed() && slot != m.Slot {
		t.record(history.Record{Kind: history.Garbled})
		return
	}
	if s.Dialed() {
		t.senderOf(s).echoed(m.Seq)
		return
	}
	t.record(history.Record{Kind: history.Delivered, Slot: m.Slot, Seq: m.Seq, Value: t.host.version(from)})
	if s.Send(b) == nil && s.Full() { // an echo that fails shows as a loss
		s.Pause()
	}
}

func (t *task) Writable(s *host.Stream) {
	if s.Dialed() {
		t.senderOf(s).play()
	} else {
		s.Unpause()
	}
}

func (t *task) Closed(s *host.Stream, err error) {
	if s.Dialed() {
		t.senderOf(s).closed(s, err)
	} else {
		s.Close()
	}
}

// Retransmitted lets the judge say which streams lost packets.
func (t *task) Retransmitted(s *host.Stream) {
	t.record(history.Record{Kind: history.Retransmitted, Value: uint64(s.Peer())})
}

func (t *task) Suspend() { t.mark(history.Suspended) }

func (t *task) Stop(error) {
	t.mark(history.Stopped)
	t.host.leave(t)
	for _, s := range t.senders {
		s.count(false)
	}
}

// senderOf returns the sender that dialled s. Data does not travel with a stream, so it is found again after a move.
func (t *task) senderOf(s *host.Stream) *sender {
	if found, ok := s.Data.(*sender); ok {
		return found
	}
	slot, _ := unlabel(s)
	if found := t.bySlot[int(slot)]; found != nil {
		s.Data = found
		return found
	}
	panic("load: a dialled stream belongs to none of its task's senders")
}
