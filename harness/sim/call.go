package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/state"
)

const (
	retryAfter = 30 * ms
	// leaderSilence is how long a caller waits on a replica that does not lead or cannot be reached.
	leaderSilence = 250 * ms
)

var errNoConnection = errors.New("no connection")

// A call is one request to the store, retried under one request id as package client does.
type call struct {
	state.Outcome                // zero until it has ended
	routers       []addr.Locator // as a host's registration is told them

	from     *node
	fromLife int
	id       string
	op       state.Op
	command  state.Command
	giveUpAt time.Duration
	next     func(*call)

	attempt int
	replica int  // where it thinks the leader is
	inDoubt bool // an attempt may have reached the log
}

func (c *call) String() string { return fmt.Sprintf("%s %T%+v", c.id, c.op, c.op) }

func (c *call) ended() bool { return c.Status != 0 }

// abandoned reports whether the caller has died.
func (c *call) abandoned() bool { return c.from.life != c.fromLife }

func (c *call) then(f func(*call)) { c.next = f }

// ask starts a call with a new request id.
func (w *world) ask(from *node, op state.Op, patience time.Duration) *call {
	w.giveTenants(op)
	return w.begin(&call{from: from, id: fmt.Sprint("request", len(w.calls)), op: op}, patience)
}

// askAgain repeats a request from the scheduler, perhaps long after it was answered.
func (w *world) askAgain(first *call) *call {
	return w.begin(&call{from: w.scheduler, id: first.id, op: first.op, inDoubt: true}, forever)
}

func (w *world) begin(c *call, patience time.Duration) *call {
	var err error
	c.command, err = state.Origin{Caller: c.from.name, RequestID: c.id}.Command(state.KeyOf(c.id), c.op)
	must(err)
	c.fromLife, c.giveUpAt, c.replica = c.from.life, w.now+patience, w.rand.IntN(len(w.stores))
	w.calls = append(w.calls, c)
	w.note(c.from, "asks %v", c)
	c.try()
	return c
}

func (c *call) try() {
	w := c.from.w
	c.attempt++
	attempt, s := c.attempt, w.stores[c.replica]
	out, back := newPipe(c.from, s.node), newPipe(s.node, c.from)
	out.send(func(now time.Time) {
		s.core.Submit(now, c.command, func(_ time.Time, o state.Outcome, err error) {
			hint, routers := s.core.Replica.State().Leader, slices.Clone(s.core.Machine.Feed().Routers())
			back.send(func(time.Time) {
				if c.attempt == attempt {
					c.routers = routers
					c.answered(o, err, hint)
				}
			})
		})
	})
	connected := !out.closed
	var watch func(time.Time)
	watch = func(time.Time) {
		switch {
		case c.attempt != attempt:
		case s.leads() && w.linked(c.from, s.node) && !out.closed && s.life == out.toLife:
			c.from.after(leaderSilence, watch)
		case !connected:
			c.answered(state.Outcome{}, errNoConnection, 0)
		default:
			c.answered(state.Outcome{Status: state.Unknown}, nil, 0)
		}
	}
	c.from.after(leaderSilence, watch)
}

func (c *call) answered(o state.Outcome, unsent error, hint addr.Locator) {
	w := c.from.w
	c.attempt++
	if unsent != nil {
		o = state.Refusal(state.NoMajority, "no leader")
	}
	if decided(o) {
		c.end(o)
		return
	}
	if c.inDoubt = c.inDoubt || o.Status == state.Unknown; c.inDoubt {
		o = state.Outcome{Status: state.Unknown}
	}
	if w.now >= c.giveUpAt {
		c.end(o)
		return
	}
	if i := slices.Index(locatorsOf(w.stores), hint); i >= 0 && i != c.replica {
		c.replica = i
		c.from.after(ms, func(time.Time) { c.try() })
		return
	}
	c.replica = (c.replica + 1) % len(w.stores)
	c.from.after(retryAfter, func(time.Time) { c.try() })
}

// decided reports whether an outcome came from the log, and so holds for every attempt.
func decided(o state.Outcome) bool {
	return o.Status != state.Unknown && o.Reason != state.NoMajority && o.Reason != state.Overloaded
}

var statusNames = [...]string{"unanswered", "committed", "aborted", "lost", "refused", "unknown", "open"}

func (c *call) end(o state.Outcome) {
	w := c.from.w
	c.Outcome = o
	w.note(c.from, "%s is %s %s", c.id, statusNames[o.Status], o.Detail)
	w.stats.Outcomes[o.Status]++
	if o.Revision > w.truth.Revision() || o.Task.ID != 0 && o.Task != w.mappingAt(o.Task.ID, o.Revision) && o.Status != state.Refused {
		w.fail(CommitsSurvive, "%v is answered with %s at revision %d, which was not committed", c, w.mappingText(o.Task), o.Revision)
	}
	if c.next != nil {
		c.next(c)
	}
}

// checkAnswers compares every answer that was ever given with what the store ended up doing.
func (w *world) checkAnswers(m *state.Machine) {
	for _, c := range w.calls {
		switch final, known := m.Recall(c.command); {
		case !c.ended() || c.Status == state.Unknown || c.Status == state.Open:
		case decided(c.Outcome) && c.Revision != 0 && c.Revision < m.Timeline(): // the answer was on its way when that history was lost
		case c.Status == state.Refused && known && final.Status != state.Refused:
			w.fail(RefusalsHold, "%v was refused, and is now %s", c, statusNames[final.Status])
		case decided(c.Outcome) && (final.Status != c.Status || final.Task != c.Task || final.Revision != c.Revision):
			w.fail(CommitsSurvive, "%v was answered %+v, and is now %+v", c, c.Outcome, final)
		}
	}
}
