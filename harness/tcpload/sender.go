package tcpload

import (
	"container/heap"

	"perch.example/perch/harness/history"
	"perch.example/perch/harness/load"
	"perch.example/perch/harness/scenario"
)

// sender is the load.Link of one slot, over TCP.
type sender struct {
	load.Schedule
	task *task
	conn *conn // while Open

	wake  history.Time
	place int // in Host.timers, or -1
}

func (t *task) addSender(slot scenario.Slot, at load.Place) *sender {
	s := &sender{task: t, place: -1}
	s.Schedule = t.host.script.NewSchedule(slot, at, s)
	t.senders[uint32(slot.Index)] = s
	return s
}

func (s *sender) Dial(generation uint32) bool {
	t, script := s.task, s.task.host.script
	c := &conn{task: t, sender: s, connState: connState{
		Peer: script.ID(script.Plan().Receiver(s.Slot, int(generation))), Slot: uint32(s.Slot.Index), Generation: generation, Dialed: true,
	}}
	c.record(history.Opened, 0, uint64(generation))
	if err := c.connect(); err != nil {
		c.record(history.Reset, 0, uint64(generation))
		return false
	}
	s.conn = c
	return true
}

func (s *sender) Full() bool { return s.conn.full() }

func (s *sender) Send(seq uint32) {
	c := s.conn
	c.record(history.Sent, seq, 0)
	c.Unechoed++
	c.out = append(c.out, s.task.host.script.Encode(s.task.host.scratch, load.Message{Slot: c.Slot, Seq: seq, From: s.task.id, To: c.Peer})...)
	c.flush()
}

func (s *sender) Hangup() {
	s.conn.Closing = true
	s.conn.closeIfDone()
}

// play sends what is due, and sets the timer for whatever comes next.
func (s *sender) play() {
	h := s.task.host
	start := h.script.Started()
	if start == 0 || !s.task.running {
		return
	}
	if wake, waiting := s.Play(history.Now().Sub(start)); waiting {
		h.timers.set(s, start.Add(wake))
	}
}

// timers holds the senders that wait for a time, earliest first.
type timers []*sender

func (t *timers) set(s *sender, at history.Time) {
	if s.wake = at; s.place < 0 {
		heap.Push(t, s)
	} else {
		heap.Fix(t, s.place)
	}
}

// due removes and returns a sender whose time has come, or nil.
func (t *timers) due(now history.Time) *sender {
	if next := t.next(); next == 0 || next > now {
		return nil
	}
	return heap.Pop(t).(*sender)
}

// next returns the earliest time, or 0.
func (t *timers) next() history.Time {
	if len(*t) == 0 {
		return 0
	}
	return (*t)[0].wake
}

func (t *timers) Len() int           { return len(*t) }
func (t *timers) Less(i, j int) bool { return (*t)[i].wake < (*t)[j].wake }

func (t *timers) Swap(i, j int) {
	all := *t
	all[i], all[j] = all[j], all[i]
	all[i].place, all[j].place = i, j
}

func (t *timers) Push(s any) {
	s.(*sender).place = len(*t)
	*t = append(*t, s.(*sender))
}

func (t *timers) Pop() any {
	s := (*t)[len(*t)-1]
	*t, s.place = (*t)[:len(*t)-1], -1
	return s
}
