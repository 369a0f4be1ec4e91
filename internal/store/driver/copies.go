package driver

import (
	"math"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

const (
	// rateMemory is about how long the bytes that were copied count towards a drain's rate.
	rateMemory = 5 * time.Second
	shareLife  = 50 * time.Millisecond
	// listedCopies bounds DrainProgress.Copies.
	listedCopies = 100
)

// DrainProgress is how far a drain has got with the tasks that have a size.
type DrainProgress struct {
	// Copied counts from when this replica began to lead. Left takes each task to need no further round.
	Copied, Left uint64
	// TimeLeft is zero while nothing is being copied.
	TimeLeft time.Duration
	Copies   []Copy
}

// A Copy is an open move that has begun to send.
type Copy struct {
	wire.Copy
	Task addr.ID
	From string
}

// copying is what a drain has heard of its hosts' transfers, and lets them send.
type copying struct {
	copied         uint64
	recent, period float64 // bytes and seconds, which fade
	copiedAt       time.Time

	progress   DrainProgress
	progressAt time.Time

	senders   uint64
	sendersAt time.Time
}

// hostCopies is from a host's last wire.Room.
type hostCopies struct {
	sent   uint64
	sentAt time.Time
	copies []wire.Copy
	speed  speed
	// flowedAt has when each of the copies was last seen to have delivered more, with more yet to send.
	flowedAt map[addr.Revision]time.Time
}

// flowLife outlasts one lost Room.
const flowLife = 2500 * time.Millisecond

// flows reports whether a move's target is taking its copy.
func (h *hostCopies) flows(now time.Time, move addr.Revision) bool {
	return now.Sub(h.flowedAt[move]) < flowLife
}

func (h *hostCopies) hearFlows(now time.Time, copies []wire.Copy) {
	var flowedAt map[addr.Revision]time.Time // Most hosts have no copies.
	if len(copies) > 0 {
		flowedAt = make(map[addr.Revision]time.Time)
	}
	for _, c := range copies {
		flowedAt[c.Move] = h.flowedAt[c.Move]
		// A copy's first bytes prove nothing, since they only fill the target's buffers.
		advanced := func(was wire.Copy) bool { return was.Move == c.Move && was.Sent > 0 && c.Sent > was.Sent }
		if c.Left > 0 && slices.ContainsFunc(h.copies, advanced) {
			flowedAt[c.Move] = now
		}
	}
	h.flowedAt = flowedAt
}

// hearCopies takes a host's report, of which room has the last.
func (l *leader) hearCopies(now time.Time, h *state.Host, room *hostRoom, m *wire.Room) {
	if m.Sent < room.sent && now.Sub(room.sentAt) < time.Second { // it was overtaken; later, its agent has restarted
		return
	}
	if r := l.drains[h.MovedBy()]; r != nil && m.Sent > room.sent {
		r.count(now, m.Sent-room.sent, min(now.Sub(room.sentAt), time.Second))
	}
	room.speed.hear(now, m)
	room.hearFlows(now, m.Copies)
	room.sent, room.sentAt, room.copies = m.Sent, now, append(room.copies[:0], m.Copies...)
}

// count takes the bytes that one host has sent in a period that ends now.
func (c *copying) count(now time.Time, bytes uint64, period time.Duration) {
	since := now.Sub(c.copiedAt)
	fade := math.Exp(-since.Seconds() / rateMemory.Seconds())
	c.recent, c.period = c.recent*fade+float64(bytes), c.period*fade+min(since, period).Seconds()
	c.copied, c.copiedAt = c.copied+bytes, now
}

// DrainProgress is zero for a drain that has ended.
func (d *Driver) DrainProgress(now time.Time, drain *state.Drain) DrainProgress {
	if d.leader == nil || drain.Ended || d.leader.drains[drain] == nil {
		return DrainProgress{}
	}
	r := d.leader.drains[drain]
	if now.Sub(r.progressAt) >= waitsLife+time.Duration(drain.Total)*waitsLifePerTask {
		r.progress, r.progressAt = r.findProgress(now), now
	}
	return r.progress
}

func (r *drainer) findProgress(now time.Time) DrainProgress {
	p := DrainProgress{Copied: r.copied}
	for _, s := range r.emptying() {
		room := r.roomOf(s.host)
		if room == nil {
			continue
		}
		p.Left += r.uncheckedBytes(s)
		for _, task := range r.m.TasksOn(s.host) {
			c := r.copyOf(room, task)
			if p.Left += c.Left; c.Sent > 0 && len(p.Copies) < listedCopies {
				p.Copies = append(p.Copies, Copy{c, task, s.host.Name})
			}
		}
	}
	if p.Left > 0 && now.Sub(r.copiedAt) < rateMemory {
		p.TimeLeft = time.Duration(math.Ceil(min(float64(p.Left)/r.recent*r.period, math.MaxInt32))) * time.Second
	}
	return p
}

func (r *drainer) copyOf(room *hostRoom, task addr.ID) wire.Copy {
	mv := r.m.MoveOf(task)
	for _, c := range room.copies {
		if mv != nil && c.Move == mv.ID {
			return c
		}
	}
	return wire.Copy{Left: r.known(task).Size.Bytes()}
}

// bandwidth returns a host's part of its drain's cap, in bytes a second. The hosts that have moves open get equal parts.
func (l *leader) bandwidth(now time.Time, h *state.Host) uint64 {
	drain := h.MovedBy()
	if drain == nil || drain.Bandwidth == 0 || l.drains[drain] == nil {
		return 0
	}
	r := l.drains[drain]
	if now.Sub(r.sendersAt) >= shareLife {
		r.senders, r.sendersAt = 0, now
		for _, id := range drain.Hosts {
			r.senders += uint64(min(l.m.Host(id).Outgoing(), 1))
		}
	}
	return max(drain.Bandwidth/8/max(r.senders, 1), 1)
}
