package scenario

import (
	"math"
	"slices"
	"time"
)

// Slot is one of the streams that a group counts. It keeps its sender for the whole run. With a lifetime it is a
// series of streams, its generations, each to a receiver of its own; without, generation 0 is the only one.
type Slot struct {
	Index  int // among the slots of all groups
	Group  int // in Traffic.Streams
	Sender int
}

// Message is one entry of a slot's schedule. The zero Message comes before the first.
type Message struct {
	Seq uint32        // from 1, and running on across generations
	At  time.Duration // since the clock started
}

// Slots returns the number of slots in all groups.
func (p *Plan) Slots() int {
	if len(p.groupEnds) == 0 {
		return 0
	}
	return p.groupEnds[len(p.groupEnds)-1]
}

// Slot returns the slot with the given index.
func (p *Plan) Slot(index int) Slot {
	group := p.groupOf(index)
	g := &p.Traffic.Streams[group]
	senders := uint64(p.Count(g.From))
	for try := uint64(0); ; try++ {
		sender := p.Task(g.From, int(p.hash(keySender, uint64(index), try)%senders))
		if senders == 1 || p.Count(g.To) > 1 || sender != p.Task(g.To, 0) {
			return Slot{index, group, sender}
		}
	}
}

func (p *Plan) groupOf(slot int) int {
	group, _ := slices.BinarySearch(p.groupEnds, slot+1)
	return group
}

// Group returns the group of a slot.
func (p *Plan) Group(s Slot) *Group { return &p.Traffic.Streams[s.Group] }

// Generation returns the generation of the slot that is current at a time since the clock started.
func (p *Plan) Generation(s Slot, at time.Duration) int {
	if lifetime := p.Group(s).Lifetime; lifetime > 0 {
		return int(at / lifetime)
	}
	return 0
}

// Receiver returns the task that a generation of the slot sends to. It is the sender only if there is no other.
func (p *Plan) Receiver(s Slot, generation int) int {
	to := p.Group(s).To
	z := zipf{p.Count(to), p.Traffic.Zipf}
	for key := p.hash(keyReceiver, uint64(s.Index), uint64(generation)); ; key = Hash(key) {
		var task int
		if rank := z.draw(key); to.Kind == TasksInRack {
			task = p.racks[to.N][rank]
		} else {
			task = p.ranks.forward(rank)
		}
		if task != s.Sender || z.n == 1 {
			return task
		}
	}
}

// Next returns the message after m, or false if the run ends first. Gaps are exponential, and count only time within
// the group's active spans.
func (p *Plan) Next(s Slot, m Message) (Message, bool) {
	g := p.Group(s)
	gap := time.Duration(-math.Log(unit(p.hash(keyGap, uint64(s.Index), uint64(m.Seq)))) / g.Rate * float64(time.Second))
	if len(g.Active) == 0 {
		return Message{m.Seq + 1, m.At + gap}, m.At+gap < p.Duration
	}
	for _, span := range g.Active {
		from := max(m.At, span.Min)
		if from+gap < span.Max {
			return Message{m.Seq + 1, from + gap}, from+gap < p.Duration
		}
		gap -= max(span.Max-from, 0)
	}
	return Message{m.Seq + 1, p.Duration}, false
}

// Size returns the bytes in a message of the slot.
func (p *Plan) Size(slot int, seq uint32) int {
	return p.Traffic.Streams[p.groupOf(slot)].Size.Pick(p.hash(keySize, uint64(slot), uint64(seq)))
}

// Used reports, for each task, whether any generation of any slot has an end on it. Churn may delete the others.
func (p *Plan) Used() []bool {
	used := make([]bool, p.Fleet.Tasks)
	for i := range p.Slots() {
		s := p.Slot(i)
		used[s.Sender] = true
		for generation := range p.Generation(s, p.Duration-1) + 1 {
			used[p.Receiver(s, generation)] = true
		}
	}
	return used
}
