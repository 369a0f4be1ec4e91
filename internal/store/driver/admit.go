package driver

import (
	"time"

	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/store/state"
)

// admitPatience is how long a request waits to begin before it is refused as overloaded.
const admitPatience = 2 * time.Second

// admission holds single moves until the scheduler has room for them and a router serves.
type admission struct {
	held     []heldCall // oldest first
	musters  []*muster
	inquests []*inquest
	recheck  timer.Timer
}

type heldCall struct {
	*call
	giveUp time.Time
}

var (
	noRouterServes = state.Refusal(state.Overloaded, "no router serves, so a move would stall the task's connections")
	tooManyMoves   = state.Refusal(state.Overloaded, "moves are being asked for faster than hosts and routers keep up with")
)

func (l *leader) hold(now time.Time, queue *[]heldCall, c *call) {
	*queue = append(*queue, heldCall{c, now.Add(admitPatience)})
	l.queuedBytes += c.cmd.Size()
	l.admit(now)
}

// admit proposes the requests that may begin.
func (l *leader) admit(now time.Time) {
	l.endMusters(now)
	l.endInquests(now)
	if len(l.held) > 0 {
		routed, refusal := l.MayMove(now), tooManyMoves
		if !routed {
			refusal = noRouterServes
		}
		l.admitFrom(now, &l.held, func() bool { return routed && l.scheduler.Admits(now) }, l.begin, refusal)
	}
}

func (l *leader) admitFrom(now time.Time, queue *[]heldCall, hasRoom func() bool, begin func(time.Time, *call), refusal state.Outcome) {
	for len(*queue) > 0 {
		h, room := (*queue)[0], hasRoom()
		if !room && h.place != nil && now.Before(h.giveUp) {
			l.wakeAt(&l.recheck, now.Add(routerPoll))
			return
		}
		(*queue)[0], *queue = heldCall{}, (*queue)[1:]
		l.queuedBytes -= h.cmd.Size()
		switch o, known := l.m.Recall(h.cmd); {
		case h.place == nil: // cancelled
		case known: // another copy of the request went ahead
			l.answer(now, h.call, o)
		case room:
			begin(now, h.call)
		default:
			l.finish(now, h.call, refusal, nil)
		}
	}
}

func (l *leader) begin(now time.Time, c *call) {
	start := l.scheduler.Admit(now)
	l.enqueue(proposal{cmd: c.cmd, call: c, done: func(now time.Time, o state.Outcome, err error) {
		l.logged(now, start, o, err)
		l.applied(now, c, o, err)
	}})
}
