package driver

import (
	"fmt"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

// rooms is what the leader knows of hosts' memory and disk. It only steers placement: a target decides for itself what
// it admits. So it is not replicated, and a host that has not said is taken to have room.
type rooms struct {
	room     map[state.HostID]*hostRoom
	promises map[addr.ID]promise // of drains' moves that are open, or on their way through the log
}

type hostRoom struct {
	incarnation uint64
	kind        string // of the tasks that it measures
	free        wire.Resources
	promised    wire.Resources
	// estimated says that free may be too low, since spendPromise has changed it after the host's last report.
	estimated bool
	// These are as in wire.Room.
	busiest []addr.ID
	heldUp  []addr.Revision
	hostCopies
}

type promise struct {
	to   *hostRoom
	size wire.Resources
}

// roomOf returns nil for a host that has not said.
func (l *leader) roomOf(h *state.Host) *hostRoom {
	if room := l.room[h.ID]; room != nil && room.incarnation == h.Incarnation {
		return room
	}
	return nil
}

// measured reports whether a task's host can tell its size.
func (l *leader) measured(task addr.ID, on *state.Host) bool {
	room := l.roomOf(on)
	return room != nil && room.kind == l.m.Kind(task)
}

func (l *leader) hearRoom(now time.Time, from addr.Locator, m *wire.Room) {
	h := l.m.HostAt(from)
	if m.Old || h == nil || h.Incarnation != m.Incarnation {
		return
	}
	room := l.roomOf(h)
	isFirst := room == nil
	if isFirst {
		room = &hostRoom{incarnation: h.Incarnation, kind: string(m.Kind), hostCopies: hostCopies{sent: m.Sent, sentAt: now}}
		l.room[h.ID] = room
	}
	room.free, room.estimated = m.Free, false
	room.busiest, room.heldUp = append(room.busiest[:0], m.Busiest...), append(room.heldUp[:0], m.HeldUp...)
	l.hearCopies(now, h, room, m)
	if r := l.drains[h.MovedBy()]; r != nil && isFirst { // a task that was left as unmovable may now turn out to move cold
		r.replan(now, l.busiestFirst(h))
	}
	for _, drain := range h.Drains() {
		if r := l.drains[drain]; r != nil {
			r.endBriefing(now, r.source(h.ID))
		}
	}
}

// spendPromise counts a task that has arrived against its host, whose last report may be from before that. If that report
// was from after, the task is counted twice until the next.
func (l *leader) spendPromise(task addr.ID) {
	if p, ok := l.promises[task]; ok {
		p.to.free, p.to.estimated = p.to.free.Minus(p.size), true
	}
}

func (l *leader) endPromise(task addr.ID) {
	if p, ok := l.promises[task]; ok {
		p.to.promised = p.to.promised.Minus(p.size)
		delete(l.promises, task)
	}
}

// lightest returns the best target that fits, counting what the scheduler knows of each, or nil.
func (r *drainer) lightest(now time.Time, t state.DrainTask, fits func(*state.Host) bool) *state.Host {
	burden := func(h state.HostID) state.Burden { return r.scheduler.Burden(now, h) }
	return r.leastMarked(t, func(allowed func(*state.Host) bool) *state.Host {
		to, _ := r.m.TargetAmong(r.drain, t, func(h *state.Host) bool { return allowed(h) && fits(h) }, burden)
		return to
	})
}

// placeUnsized returns the target of a task that needs no room, or zero if the log is to say where it goes, or why nowhere.
func (r *drainer) placeUnsized(now time.Time, t state.DrainTask, beside state.HostID) state.HostID {
	if t.To != "" {
		return 0
	}
	untried := t.Failures() == 0 && !r.aborted[t.Task]
	if beside != 0 && untried && r.m.SpreadGroup(t.Task) == "" && r.m.BelowMean(beside, r.scheduler.Burden(now, beside)) {
		return beside
	}
	if to := r.lightest(now, t, func(*state.Host) bool { return true }); to != nil {
		return to.ID
	}
	return 0
}

// place returns the best target that has room for a need. With none, lack says why, unless room is not the reason.
// wait says that moves which are still open may be, or that a host must first measure again.
func (r *drainer) place(now time.Time, t state.DrainTask, need wire.Resources) (to *state.Host, lack string, wait bool) {
	// A host that has failed the task may have no other disk for its files, and must not use up its tries meanwhile.
	needAt := func(h *state.Host) wire.Resources {
		if slices.Contains(t.FailedAt, h.ID) {
			return need.Plus(wire.Resources{Disk: r.known(t.Task).OtherDisk})
		}
		return need
	}
	best := func(fits func(*hostRoom, wire.Resources) bool) *state.Host {
		return r.lightest(now, t, func(h *state.Host) bool { return r.roomOf(h) == nil || fits(r.roomOf(h), needAt(h)) })
	}
	fits := func(room *hostRoom, need wire.Resources) bool { return room.free.Minus(room.promised).Holds(need) }
	if to = best(fits); to != nil {
		return to, "", false
	}
	if best(func(room *hostRoom, _ wire.Resources) bool { return room.promised != wire.Resources{} }) != nil {
		return nil, "", true
	}
	if unsure := best(func(room *hostRoom, _ wire.Resources) bool { return room.estimated }); unsure != nil {
		r.check(now, unsure) // which has it measure again
		return nil, "", true
	}
	if first, _ := r.m.Target(r.drain, t); first != nil {
		r.check(now, first) // which has it measure again
		lack = fmt.Sprintf("no host that qualifies has room for task %v; on host %q %s", t.Task, first.Name, r.roomOf(first).free.Lack(needAt(first)))
	}
	return nil, lack, false
}

// hasUntriedHost reports whether a host that has not failed a task may have room for it, if only after other moves.
func (r *drainer) hasUntriedHost(t state.DrainTask, need wire.Resources) bool {
	return r.m.HasUntriedHost(r.drain, t, func(h *state.Host) bool {
		room := r.roomOf(h)
		return !r.outOfReach(t.Task, h.ID) && (room == nil || room.estimated || room.free.Holds(need))
	})
}
