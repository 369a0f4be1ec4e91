package load

import (
	"sync"

	"perch.example/perch/harness/history"
	"perch.example/perch/harness/scenario"
	"perch.example/perch/host"
)

// buffers hold the messages being built, so that the tasks of a host need not run one at a time.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

// sender is the Link of one slot, over the product's streams.
type sender struct {
	Schedule
	task    *task
	stream  host.StreamID // the last one dialled
	current *host.Stream  // the same, once it has been found on this host
	timer   *host.Timer
	counted bool // in Host.outstanding
}

func (t *task) addSender(slot scenario.Slot, at Place, stream host.StreamID) *sender {
	s := &sender{task: t, stream: stream}
	s.Schedule = t.host.script.NewSchedule(slot, at, s)
	s.timer = t.env.NewTimer(s.play)
	if t.bySlot == nil {
		t.bySlot = map[int]*sender{}
	}
	t.senders, t.bySlot[slot.Index] = append(t.senders, s), s
	t.sends.Store(true)
	return s
}

func (s *sender) record(kind history.Kind, seq uint32, value uint64) {
	s.task.record(history.Record{Kind: kind, Slot: uint32(s.Slot.Index), Seq: seq, Value: value})
}

// open dials the first generation, before the clock starts.
func (s *sender) open() {
	s.task.host.opening.Add(1)
	s.Begin(0)
	s.count(s.Outstanding())
}

func (s *sender) Dial(generation uint32) bool {
	script := s.task.host.script
	s.record(history.Opened, 0, uint64(generation))
	stream, err := s.task.env.Dial(script.ID(script.plan.Receiver(s.Slot, int(generation))))
	if err != nil {
		s.record(history.Reset, 0, uint64(generation))
		return false
	}
	stream.Label, stream.Data = label(s.Slot.Index, generation), s
	s.stream, s.current = stream.ID(), stream
	return true
}

// find returns the last stream dialled, or nil if that ended before the task came here. It is used only while the
// schedule has it open.
func (s *sender) find() *host.Stream {
	if s.current == nil {
		s.current = s.task.env.Stream(s.stream)
	}
	return s.current
}

func (s *sender) Full() bool {
	stream := s.find()
	return stream != nil && stream.Full()
}

func (s *sender) Send(seq uint32) {
	h, stream := s.task.host, s.find()
	if stream == nil {
		return
	}
	s.record(history.Sent, seq, h.version(stream.Peer()))
	buffer := buffers.Get().(*[]byte)
	*buffer = h.script.Encode(*buffer, Message{uint32(s.Slot.Index), seq, s.task.env.ID(), stream.Peer()})
	_ = stream.Send(*buffer) // a failure shows as a loss
	buffers.Put(buffer)
}

func (s *sender) Hangup() {
	if stream := s.find(); stream != nil {
		stream.Close()
	}
}

// play sends what is due, and sets the timer for whatever comes next.
func (s *sender) play() {
	start := s.task.host.script.Started()
	if start == 0 {
		return
	}
	if wake, waiting := s.Play(history.Now().Sub(start)); waiting {
		s.timer.Set(start.Add(wake).Local())
	}
	s.count(s.Outstanding())
}

func (s *sender) echoed(seq uint32) {
	s.record(history.Echoed, seq, 0)
	s.Echoed()
	s.count(s.Outstanding())
}

// closed hears that the receiver has ended a stream, which it should do only after the sender has.
func (s *sender) closed(stream *host.Stream, err error) {
	_, generation := unlabel(stream)
	current := s.Open && generation == s.Generation
	if err != nil || current {
		s.record(history.Reset, 0, uint64(generation))
	}
	if current {
		s.End()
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
