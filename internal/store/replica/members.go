package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/store/replica/roster"
)

// answerPatience is how long the answer to an order waits for a majority to know the roster.
const answerPatience = 5 * time.Second

// memberChange is the leader's work on the roster.
type memberChange struct {
	proposing bool // a change is in the log and not yet applied
	// An operator's order, if done is set. Either address may be 0.
	joining, leaving addr.Locator
	begun            bool
	asked            time.Duration // on the Core's clock
	done             func(now time.Time, result any, err error)
	// cancels: leaving had no seat when the order came. cancelled answers the order to add it, if one was waiting.
	cancels   bool
	cancelled func(now time.Time, result any, err error)
}

var errCancelled = fmt.Errorf("%w: the newcomer was removed, so its addition is cancelled", ErrRefused)

// Members returns the addresses of the replicas that vote.
func (c *Core) Members() []addr.Locator { return c.roster.Seats() }

// ChangeMembers gives a seat to joining, which must be running, and takes that of leaving; either may be 0. It calls
// done once the newcomer has caught up and votes, and until then the other keeps its seat. Naming a newcomer as
// leaving cancels its addition. It is refused if those that are left and running would make no majority.
//
// By the time that it succeeds, a majority of the new members have saved that the change is committed. So any
// majority of them can elect a leader. The repeat of a change succeeds again.
//
// Only the leader can. As with Propose, an error is ErrUnknown or wraps ErrRefused.
func (c *Core) ChangeMembers(now time.Time, joining, leaving addr.Locator, done func(time.Time, error)) {
	c.changeMembers(now, roster.Change{Joining: joining, Leaving: leaving}, false, done)
}

// ResumeChange is ChangeMembers for a caller whose earlier call may have been taken. It is refused if the newcomer
// has been removed, so that no retry undoes a cancellation.
func (c *Core) ResumeChange(now time.Time, joining, leaving addr.Locator, done func(time.Time, error)) {
	c.changeMembers(now, roster.Change{Joining: joining, Leaving: leaving}, true, done)
}

func (c *Core) changeMembers(now time.Time, asked roster.Change, resumed bool, done func(time.Time, error)) {
	c.Read(now, func(now time.Time, err error) {
		if err != nil {
			done(now, err)
			return
		}
		open := c.change
		next := memberChange{proposing: open.proposing, joining: asked.Joining, leaving: asked.Leaving, asked: c.clock,
			done: func(now time.Time, _ any, err error) { done(now, err) }}
		switch underWay := c.underWay(); {
		case asked.Joining == 0 && asked.Leaving != 0 && asked.Leaving == underWay.Joining && !c.roster.Joint():
			if next.cancels, next.begun, next.cancelled = true, open.cancels && open.begun, open.cancelled; !open.cancels {
				next.cancelled, c.change.done = open.done, nil
			}
			c.change.cancelled = nil
		case asked == underWay && open.cancels:
			c.holdAnswer(next.done, ErrBusy) // until the cancellation has an outcome
			return
		case asked == underWay && asked != roster.Change{}:
			next.begun = true
		case slices.Contains(c.changes, asked) && (asked.Joining == 0 || c.roster.Lists(asked.Joining)) && !c.roster.Lists(asked.Leaving):
			c.holdAnswer(next.done, nil)
			return
		case resumed && asked.Joining != 0 && slices.Contains(c.changes, roster.Change{Leaving: asked.Joining}):
			c.holdAnswer(next.done, errCancelled)
			return
		default:
			// A refusal waits too: a caller that asks again takes "a member already" to mean that its first call succeeded.
			if err := c.checkOrder(asked.Joining, asked.Leaving); err != nil {
				c.holdAnswer(next.done, err)
				return
			}
		}
		c.endOrder(ErrUnknown) // the call that this repeats
		c.change = next
	})
}

// underWay returns the change that has been asked for or begun, by this leader or an earlier one.
func (c *Core) underWay() roster.Change {
	seats := c.roster.Seats()
	if m, ok := c.roster.First(func(m roster.Member) bool { return !slices.Contains(seats, m.Address) }); ok {
		return roster.Change{Joining: m.Address, Leaving: m.Replaces}
	}
	if c.roster.Joint() {
		if made := roster.Changes(nil).After(c.roster, c.roster.Settled()); len(made) > 0 {
			return made[0]
		}
	}
	if o := c.change; o.cancels {
		return roster.Change{Joining: o.leaving}
	}
	return roster.Change{Joining: c.change.joining, Leaving: c.change.leaving}
}

func (c *Core) checkOrder(joining, leaving addr.Locator) error {
	refuse := func(format string, args ...any) error {
		return fmt.Errorf("%w: %s", ErrRefused, fmt.Sprintf(format, args...))
	}
	seats := c.roster.Seats()
	newcomer, adding := c.roster.First(func(m roster.Member) bool { return !slices.Contains(seats, m.Address) })
	switch {
	case adding:
		return refuse("%v is still being added; wait for it, or remove it", newcomer.Address)
	case c.change.done != nil || c.change.proposing || c.roster.Joint():
		return refuse("another change of members is under way")
	case joining == 0 && leaving == 0:
		return refuse("no replica was named")
	case slices.Contains(seats, joining) && leaving != 0 && !slices.Contains(seats, leaving):
		return refuse("%v is a member already and %v is not, but there is no record that one replaced the other; "+
			"nothing is left to do if the members should be %s", joining, leaving, list(seats))
	case slices.Contains(seats, joining):
		return refuse("%v is a member already", joining)
	case leaving != 0 && !slices.Contains(seats, leaving):
		return refuse("%v is not a member", leaving)
	case leaving == 0 && len(seats) >= cluster.MaxReplicas:
		return refuse("a store has at most %d replicas", cluster.MaxReplicas)
	}
	next := c.roster
	if joining != 0 {
		r := c.fresh(joining)
		if c.survey().isForeign(joining) {
			return refuse("the disk of %v comes from another init or restore; empty its data directory first", joining)
		}
		if r == nil || r.phase == failed || r.era > c.base.Era {
			return refuse("no replica that could join is running at %v", joining)
		}
		next = next.With(roster.Member{ID: r.id, Address: joining, Voter: true})
	}
	if !c.keepsMajority(next.Swap(0, leaving)) {
		return refuse("the replicas that would be left and are running make no majority")
	}
	return nil
}

func (c *Core) keepsMajority(joint roster.Roster) bool { return joint.Settled().Majority(c.alive) }

// manageMembers proposes the next change of the pin or the roster, if one is called for.
func (c *Core) manageMembers() {
	if !c.established() || !c.serving || c.change.proposing || !c.managePin() {
		return
	}
	if next := c.nextRoster(); next != nil {
		c.change.proposing = c.node.ProposeConfChange(c.roster.ChangeTo(next)) == nil
	}
}

func (c *Core) nextRoster() roster.Roster {
	if c.roster.Joint() {
		return c.roster.Settled()
	}
	if next := c.followOrder(); next != nil {
		return next
	}
	seats := c.roster.Seats()
	for _, m := range c.roster {
		r := c.joinable(m.Address)
		switch {
		case m.Voter:
			// The old id keeps its seat, and so its part in the size of a majority.
			if _, has := c.learnerAt(m.Address); r != nil && !c.hasID(r.id) && !has {
				return c.roster.With(roster.Member{ID: r.id, Address: m.Address, Replaces: m.Address})
			}
		case m.Replaces != 0 && !slices.Contains(seats, m.Replaces), m.Address == c.cfg.Self, r != nil && r.id != m.ID:
			return c.roster.Without(m.ID)
		case r != nil && c.mayVote(m, r):
			return c.roster.Swap(m.ID, m.Replaces)
		}
	}
	return nil
}

// joinable returns the report of a replica that can follow this leader, or nil.
func (c *Core) joinable(address addr.Locator) *report {
	if r := c.fresh(address); r != nil && r.phase == running && r.era == c.base.Era {
		return r
	}
	return nil
}

func (c *Core) hasID(id uint64) bool {
	_, listed := c.roster.Find(id)
	return listed
}

func (c *Core) learnerAt(address addr.Locator) (roster.Member, bool) {
	return c.roster.First(func(m roster.Member) bool { return m.Address == address && !m.Seated() })
}

// mayVote reports whether a learner has caught up, to the right state.
func (c *Core) mayVote(m roster.Member, r *report) bool {
	return r.applied >= c.rosterIndex && c.peer(m.Address).verdict == same && c.keepsMajority(c.roster.Swap(m.ID, m.Replaces))
}

// followOrder returns the next step of the operator's order that the rules for
// learners do not take by themselves.
func (c *Core) followOrder() roster.Roster {
	o := &c.change
	if o.done == nil {
		return nil
	}
	seats := c.roster.Seats()
	learner, learning := c.learnerAt(cmp.Or(o.joining, o.leaving))
	var next roster.Roster
	switch r := c.fresh(o.joining); {
	case o.joining == 0 && learning:
		next = c.roster.Without(learner.ID)
	case o.joining == 0 && !slices.Contains(seats, o.leaving), slices.Contains(seats, o.joining):
		c.holdAnswer(o.cancelled, errCancelled)
		c.completeOrder()
	case o.cancels:
		c.holdAnswer(o.cancelled, nil)
		c.holdAnswer(o.done, fmt.Errorf("%w: %v has just been given its seat; remove it again if it is not wanted", ErrRefused, o.leaving))
		*o = memberChange{}
	case o.joining == 0 && c.keepsMajority(c.roster.Swap(0, o.leaving)):
		// One that has just died still counts as alive, so wait to hear from those who stay.
		if joint := c.roster.Swap(0, o.leaving); joint.Settled().Majority(func(m roster.Member) bool {
			return m.ID == c.saved.ID || c.alive(m) && c.peer(m.Address).heard > o.asked+beat
		}) {
			next = joint
		}
	case o.joining == 0:
		c.abandonChange(ErrNoMajority)
	case learning, r != nil && c.hasID(r.id): // it has changed its address, and will change its id
	case r != nil && c.peer(o.joining).heard <= o.asked+beat: // it may have just died
	case r != nil && r.phase != failed && r.era <= c.base.Era: // one with data leaves its era only for a roster that lists it
		next = c.roster.With(roster.Member{ID: r.id, Address: o.joining, Replaces: o.leaving})
	case r == nil:
		c.abandonChange(fmt.Errorf("%w: %v has stopped answering", ErrRefused, o.joining))
	}
	o.begun = o.begun || next != nil
	return next
}

func (c *Core) rosterApplied(next roster.Roster) {
	if !slices.Equal(c.roster.Settled().Seats(), next.Settled().Seats()) {
		c.seatedAt = c.applied
	}
	c.changes = c.changes.After(c.roster, next)
	c.roster, c.rosterIndex, c.change.proposing = next, c.applied, false
	c.gossip.heard, c.gossip.told = true, headline{}
	c.releaseHeld(true) // until followers hear of this commit, they count the old members for a majority
	// All that an earlier id here can have acknowledged comes before the entry that adds this one.
	if _, added := next.Find(c.saved.ID); added && c.saved.Suspect && c.node != nil {
		c.saved.Suspect, c.disk.dirty = false, true
	}
	// A leader that has removed itself will not be asked for the next step.
	if o := c.change; o.leaving == c.cfg.Self && !slices.Contains(next.Seats(), o.leaving) {
		c.completeOrder()
	}
}

func (c *Core) completeOrder() {
	c.holdAnswer(c.change.done, nil)
	c.change = memberChange{proposing: c.change.proposing}
}

// holdAnswer keeps the answer to an order for releaseAnswers. It outlasts the lead, which a leader that removes
// itself has lost by then.
func (c *Core) holdAnswer(done func(time.Time, any, error), err error) {
	if done != nil {
		c.answers, c.gossip.heard = append(c.answers, request{done: done, err: err, since: c.clock}), true
	}
}

// releaseAnswers answers orders once a majority has applied the roster. Any other majority then includes one of
// those, from which the rest learn of it; see learnCommit.
func (c *Core) releaseAnswers() {
	known := len(c.answers) > 0 && c.roster.Majority(func(m roster.Member) bool {
		r := c.joinable(m.Address)
		return m.ID == c.saved.ID || r != nil && r.id == m.ID && r.applied >= c.rosterIndex
	})
	for known && len(c.answers) > 0 {
		r := pop(&c.answers)
		c.end(r, r.err)
	}
	for len(c.answers) > 0 && c.clock-c.answers[0].since >= answerPatience {
		c.abandonAnswer()
	}
}

// abandonAnswer ends the oldest held answer with an error that says nothing of the members.
func (c *Core) abandonAnswer() {
	if r := pop(&c.answers); r.err == nil || errors.Is(r.err, errCancelled) {
		c.end(r, ErrUnknown)
	} else {
		c.end(r, ErrNoMajority)
	}
}

func (c *Core) abandonChange(refusal error) {
	if c.change.begun {
		refusal = ErrUnknown
	}
	c.endOrder(refusal)
	c.change = memberChange{}
}

func (c *Core) endOrder(err error) {
	c.end(request{done: c.change.done}, err)
	c.end(request{done: c.change.cancelled}, ErrUnknown)
	c.change = memberChange{proposing: c.change.proposing}
}
