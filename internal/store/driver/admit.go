package driver

import (
	"time"

	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/store/state"
)

// admitPatience is how long a move waits to begin before it is refused as overloaded.
const admitPatience = 2 * time.Second

// admission holds single moves until the window has room for them, and a router serves.
type admission struct {
	held    []heldMove // oldest first
	recheck timer.Timer
}

type heldMove struct {
	*call
	giveUp time.Time
}

func (l *leader) hold(now time.Time, c *call) {
	l.held = append(l.held, heldMove{c, now.Add(admitPatience)})
	l.queuedBytes += c.cmd.Size()
	l.admit(now)
}

// admit proposes the moves that the window has room for.
func (l *leader) admit(now time.Time) {
	if len(l.held) == 0 {
		return
	}
	routed := l.mayMove(now)
	for len(l.held) > 0 {
		h := l.held[0]
		room := routed && l.admits(now, single)
		if !room && h.place != nil && now.Before(h.giveUp) {
			l.wakeAt(&l.recheck, now.Add(routerPoll))
			return
		}
		l.held[0], l.held = heldMove{}, l.held[1:]
		l.queuedBytes -= h.cmd.Size()
		switch o, known := l.m.Recall(h.cmd); {
		case h.place == nil: // cancelled
		case known: // another copy of the request went ahead
			l.answer(now, h.call, o)
		case room:
			l.begin(now, h.call)
		case !routed:
			l.finish(now, h.call, state.Refusal(state.Overloaded, "no router serves, so a move would stall the task's connections"), nil)
		default:
			l.finish(now, h.call, state.Refusal(state.Overloaded, "moves are being asked for faster than hosts and routers keep up with"), nil)
		}
	}
}

func (l *leader) begin(now time.Time, c *call) {
	logged := l.depart(now, single)
	l.enqueue(proposal{cmd: c.cmd, call: c, done: func(now time.Time, o state.Outcome, err error) {
		logged(now, o, err)
		l.applied(now, c, o, err)
	}})
}
