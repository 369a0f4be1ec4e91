package handoff

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/wire"
)

const (
	roomPoll = 50 * time.Millisecond
	// What a move held is freed in the background, so for roomSettles after its end a shortage may yet pass.
	roomSettles = 2 * time.Second
	// After roomPatience a move is better tried afresh, perhaps at another host.
	roomPatience = time.Minute
	// roomReportEvery is the least time between measurements that are only for the leader.
	roomReportEvery = time.Second
)

// room admits moves by the host's memory and disk. What is free is measured, and what admitted moves may yet take is
// subtracted whole, though they have taken some of it already. That error can delay a move, and never refuses one.
type room struct {
	holders   []*task // those with a reservation
	wanting   []*move
	measuring bool
	measured  time.Time
	told      addr.Locator // the leader that was sent that measurement
	freed     time.Time    // when a task last left, or a reservation ended
	poll      timer.Timer
	ranking   ranking
}

// reserve has a move go on once it has the room, or give up.
func (k *Keeper) reserve(now time.Time, mv *move, need wire.Resources) {
	if need == (wire.Resources{}) {
		k.reserved(now, mv)
		return
	}
	mv.need, mv.needSince = need, now
	k.room.wanting = append(k.room.wanting, mv)
	k.measure(now)
}

// reserved takes a move on from this host's admission.
func (k *Keeper) reserved(now time.Time, mv *move) {
	if mv.in != nil {
		mv.in.admittedAt = now
		k.prepareIn(now, mv)
		k.answerSoon(now, mv)
		return
	}
	k.unhold(now, mv)
	if mv.out.assessment.AtTarget(mv.cold) == (wire.Resources{}) {
		k.prepare(now, mv)
		return
	}
	mv.enter(applying)
	mv.reservedAt = now
	k.ask(now, mv)
}

// unreserve follows the end of a task's last step for a move. A cancelled step may go on taking memory until then.
func (k *Keeper) unreserve(now time.Time, t *task) {
	if c := k.checkpointOf(t); c != nil && c.reserves {
		return
	}
	if r := &k.room; t.reserved != (wire.Resources{}) {
		t.reserved, r.freed = wire.Resources{}, now
		r.holders = without(r.holders, t)
		k.timers.Set(&r.poll, now)
	}
}

func (k *Keeper) measure(now time.Time) {
	r := &k.room
	if r.measuring {
		return
	}
	r.measuring = true
	var held wire.Resources // as of now, since the measurement may miss what a move that ends meanwhile has taken
	for _, t := range r.holders {
		held = held.Plus(t.reserved)
	}
	freed := r.freed
	k.free(now, func(now time.Time, free wire.Resources, err error) {
		r.measuring, r.measured = false, now
		if k.stopped {
			return
		}
		if r.freed.Equal(freed) {
			k.tellRoom(now, free)
		} else { // It may or may not count a task that has arrived meanwhile, so the leader gets the next.
			k.timers.Set(&r.poll, now)
		}
		k.admitWanting(now, free.Minus(held), err)
	})
}

func (k *Keeper) tellRoom(now time.Time, free wire.Resources) {
	r := &k.room
	m := &wire.Room{Incarnation: k.cfg.Incarnation, Kind: []byte(k.measuredKind()), Free: free, Busiest: k.busiest(now)}
	if k.describeCopies(now, m) {
		k.timers.Advance(&r.poll, now.Add(roomReportEvery))
	}
	if r.told = k.reporter.leader; r.told != 0 {
		k.cfg.Sender.Send(k.reporter.leader, m)
	}
}

// admitWanting lets a small move pass a large one, since its leaving may make the room.
func (k *Keeper) admitWanting(now time.Time, free wire.Resources, failure error) {
	r := &k.room
	wanting := r.wanting
	r.wanting = nil
	var short []*move
	for _, mv := range wanting {
		switch {
		case mv.phase != reserving && mv.phase != admitting:
		case !free.Holds(mv.need):
			short = append(short, mv)
		case k.lacksCores(now, mv):
			mv.needSince = now
			k.awaitRoom(now, mv)
		default:
			free, mv.task.reserved, r.holders = free.Minus(mv.need), mv.need, append(r.holders, mv.task)
			k.reserved(now, mv)
		}
	}
	for _, mv := range short {
		switch {
		case failure != nil:
			k.lackRoom(now, mv, "the host cannot tell what is free: "+failure.Error())
		case !r.mayGrow(now) || now.Sub(mv.needSince) >= roomPatience:
			k.lackRoom(now, mv, free.Lack(mv.need))
		default:
			k.awaitRoom(now, mv)
		}
	}
}

// mayGrow reports whether room may yet come free. A move that has long waited for another host's room does not count,
// or two hosts could wait for each other.
func (r *room) mayGrow(now time.Time) bool {
	underWay := func(t *task) bool {
		return t.state != gone && (t.move == nil || t.move.phase != applying || now.Sub(t.move.reservedAt) < targetPatience)
	}
	return now.Sub(r.freed) < roomSettles || slices.ContainsFunc(r.holders, underWay)
}

func (k *Keeper) awaitRoom(now time.Time, mv *move) {
	k.room.wanting = append(k.room.wanting, mv)
	k.timers.Advance(&k.room.poll, now.Add(roomPoll))
	if mv.out != nil {
		k.hold(now, mv)
	} else if !mv.in.short {
		mv.in.short = true
		k.answer(now, mv)
	}
}

func (k *Keeper) lackRoom(now time.Time, mv *move, detail string) {
	if mv.in != nil {
		k.giveUp(now, mv, wire.CauseNoRoom, detail)
	} else {
		k.giveUp(now, mv, wire.CauseCheckpointFailed, "there is no room for the checkpoint: "+detail)
	}
}

// reportRoom follows each report.
func (k *Keeper) reportRoom(now time.Time) {
	if k.measuredKind() != "" && (now.Sub(k.room.measured) >= roomReportEvery || k.room.told != k.reporter.leader) {
		k.measure(now)
	}
}
