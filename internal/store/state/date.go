package state

import "time"

// A date is a reading of the machine's clock from before a request was first sent. It is not logged.
type date struct {
	clock   time.Duration
	census  uint32
	given   bool
	lacking bool // from an id that its caller may repeat
}

// TooLate is the outcome of a request that the machine may have carried out and forgotten.
var TooLate = Outcome{
	Status: Unknown, Reason: Forgotten,
	Detail: "the store can no longer tell whether this request took effect; look at its state before you send a new one",
}

// Date returns the machine's clock, and a number that each timeline raises.
func (m *Machine) Date() (clock time.Duration, census uint32) { return m.clock, m.recovery.leastEpoch }

// Dated returns the command of a request that was not sent before Machine.Date gave these.
func (c Command) Dated(since time.Duration, census uint32) Command {
	c.date = date{clock: since, census: census, given: true}
	return c
}

// MayHaveForgotten reports whether a command that the machine does not recall may have taken effect all the
// same. One from an earlier timeline may have done so in the history that was lost.
func (m *Machine) MayHaveForgotten(c Command) bool {
	age := m.clock - c.date.clock
	return c.date.given && (c.date.census != m.recovery.leastEpoch || age < 0 || age >= Retention+maxElapsed)
}

// Undated is the outcome of a request that MayRepeat.
var Undated = Outcome{
	Status: Unknown, Reason: Forgotten,
	Detail: "the store lost history less than 10 minutes ago, and cannot tell whether a request id with no date was used there; " +
		"look at its state, and send a new request with a dated id",
}

// MayRepeat reports whether a command that the machine does not recall may be the repeat of one in the lost history,
// for want of a date. Registrations and cordons pass, since a second does no harm and the store waits for them.
func (m *Machine) MayRepeat(c Command, now time.Time) bool {
	switch op := c.op.(type) {
	case *RegisterHost:
		return false
	case *SetRouter:
		c.date.lacking = c.date.lacking && op.Remove
	case *Cordon:
		c.date.lacking = c.date.lacking && op.Undo
	}
	if !c.date.lacking || !m.branched() {
		return false
	}
	since := now.Sub(m.TimeOf(m.Timeline())).Abs()
	if c.date.given { // it may be repeated at any time, so it keeps the answer that it had when it was dated
		since -= m.clock - c.date.clock
	}
	return since < Retention
}

// Undated returns the command of a request whose caller chose its id, and gave it no date.
func (c Command) Undated() Command {
	c.date.lacking = true
	return c
}
