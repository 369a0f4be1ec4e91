package driver

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/timer"
)

const (
	// maxUnannounced of callers' moves may have begun that routers have yet to tell their hosts of. It is a
	// window and not a rate, so moves slow down by as much as bulletins do, whatever the reason.
	maxUnannounced = 512
	// admitPatience is how long a move waits to begin before it is refused as overloaded.
	admitPatience = 2 * time.Second
)

// admission keeps single moves from beginning faster than hosts can be told of them. Drains pace themselves.
type admission struct {
	held        []heldMove      // oldest first
	beginning   int             // on their way through the log
	unannounced []addr.Revision // in order
	recheck     timer.Timer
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
	for announced := l.announced(now); len(l.unannounced) > 0 && l.unannounced[0] <= announced; {
		l.unannounced = l.unannounced[1:]
	}
	for len(l.held) > 0 {
		h := l.held[0]
		room := l.beginning+len(l.unannounced) < maxUnannounced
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
			l.begin(h.call)
		default:
			l.finish(now, h.call, state.Refusal(state.Overloaded, "moves are being asked for faster than routers can announce them"), nil)
		}
	}
}

func (l *leader) begin(c *call) {
	l.beginning++
	l.enqueue(proposal{cmd: c.cmd, call: c, done: func(now time.Time, o state.Outcome, err error) {
		if l.beginning--; err == nil && o.Status == state.Open && o.Move != 0 {
			l.unannounced = append(l.unannounced, o.Move)
		}
		l.applied(now, c, o, err)
	}})
}
