package load

import (
	"time"

	"perch.example/perch/harness/history"
	"perch.example/perch/harness/scenario"
	"perch.example/perch/host"
)

// place is how far a sender has got. It travels with the task.
type place struct {
	Last       scenario.Message // the last one sent, or given up because its stream was dead
	Unechoed   uint32
	Generation uint32 // of the last stream dialled
	Stream     host.StreamID
	Open       bool // that stream has been neither closed nor reset
}

// sender plays the schedule of one slot. The schedule never waits for the network: a message that finds no room goes
// later, and its delay still runs from when it was due.
type sender struct {
	place
	task    *task
	slot    scenario.Slot
	timer   *host.Timer
	next    scenario.Message
	more    bool // next is within the run
	counted bool // in Host.outstanding
}

func (t *task) addSender(slot scenario.Slot, at place) *sender {
	s := &sender{place: at, task: t, slot: slot}
	s.timer = t.env.NewTimer(s.play)
	s.next, s.more = s.plan().Next(slot, s.Last)
	t.senders = append(t.senders, s)
	t.sends.Store(true)
	return s
}

func (s *sender) plan() *scenario.Plan { return s.task.host.script.plan }

func (s *sender) record(kind history.Kind, seq uint32, value uint64) {
	s.task.record(history.Record{Kind: kind, Slot: uint32(s.slot.Index), Seq: seq, Value: value})
}

// open dials the first generation, before the clock starts.
func (s *sender) open() {
	s.task.host.opening.Add(1)
	s.dial(0)
	s.count(s.more)
}

func (s *sender) dial(generation uint32) {
	s.close()
	s.Generation = generation
	s.record(history.Opened, 0, uint64(generation))
	stream, err := s.task.env.Dial(s.task.host.script.id(s.plan().Receiver(s.slot, int(generation))))
	if err != nil {
		s.record(history.Reset, 0, uint64(generation))
		return
	}
	stream.Label, stream.Data = label(s.slot.Index, generation), s
	s.Stream, s.Open = stream.ID(), true
}

// stream returns the stream to send on, or nil.
func (s *sender) stream() *host.Stream {
	if !s.Open {
		return nil
	}
	return s.task.env.Stream(s.Stream)
}

func (s *sender) close() {
	if stream := s.stream(); stream != nil {
		stream.Close()
	}
	s.Open = false
}

// play sends every message that is due, and sets the timer for whatever comes next.
func (s *sender) play() {
	start := s.task.host.script.started()
	if start == 0 {
		return
	}
	now := history.Now().Sub(start)
	for s.more && s.next.At <= now {
		if !s.send() {
			s.count(true)
			return // until Writable
		}
		s.Last = s.next
		s.next, s.more = s.plan().Next(s.slot, s.Last)
	}
	s.count(s.more || s.Unechoed > 0)

	wake, waiting := s.next.At, s.more
	if lifetime := s.plan().Group(s.slot).Lifetime; lifetime > 0 && s.Open {
		if end := time.Duration(s.Generation+1) * lifetime; end <= now {
			s.close()
		} else if !waiting || end < wake {
			wake, waiting = end, true
		}
	}
	if waiting {
		s.timer.Set(start.Add(wake).Local())
	}
}

// send deals with the next message, unless its stream is full. A later generation is dialled only now, so that its
// first message pays for the opening.
func (s *sender) send() bool {
	if generation := uint32(s.plan().Generation(s.slot, s.next.At)); generation != s.Generation {
		s.dial(generation)
	}
	stream := s.stream()
	if stream == nil {
		return true
	}
	if stream.Full() {
		return false
	}
	h := s.task.host
	s.record(history.Sent, s.next.Seq, h.version(stream.Peer()))
	s.Unechoed++
	h.buffer = h.script.encode(h.buffer, message{uint32(s.slot.Index), s.next.Seq, s.task.env.ID(), stream.Peer()})
	_ = stream.Send(h.buffer) // a failure shows as a loss
	return true
}

func (s *sender) echoed(seq uint32) {
	s.record(history.Echoed, seq, 0)
	s.Unechoed = max(s.Unechoed, 1) - 1
	s.count(s.more || s.Unechoed > 0)
}

// closed hears that the receiver has ended a stream, which it should do only after the sender has.
func (s *sender) closed(stream *host.Stream, err error) {
	_, generation := unlabel(stream)
	current := s.Open && generation == s.Generation
	if err != nil || current {
		s.record(history.Reset, 0, uint64(generation))
	}
	if current {
		s.close()
		s.play() // it may have been waiting for room
	}
}

func (s *sender) count(outstanding bool) {
	switch {
	case outstanding && !s.counted:
		s.task.host.outstanding.Add(1)
	case !outstanding && s.counted:
		s.task.host.outstanding.Add(-1)
	}
	s.counted = outstanding
}
