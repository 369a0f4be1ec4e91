package state

import "time"

// A date is a reading of the machine's clock from before a request was first sent. It is not logged.
type date struct {
	clock  time.Duration
	census uint32
	given  bool
}

// TooLate is the outcome of a request that the machine may have carried out and forgotten.
var TooLate = Outcome{
	Status: Unknown, Reason: Forgotten,
	Detail: "the store can no longer tell whether this request took effect; look at its state before you send a new one",
}

// Date returns the machine's clock, and a number that each census raises.
func (m *Machine) Date() (clock time.Duration, census uint32) { return m.clock, m.recovery.leastEpoch }

// Dated returns the command of a request that was not sent before Machine.Date gave these.
func (c Command) Dated(since time.Duration, census uint32) Command {
	c.date = date{since, census, true}
	return c
}

// MayHaveForgotten reports whether a command that the machine does not recall may have taken effect all the
// same. One from before a census may have done so in the history that was lost.
func (m *Machine) MayHaveForgotten(c Command) bool {
	age := m.clock - c.date.clock
	return c.date.given && (c.date.census != m.recovery.leastEpoch || age < 0 || age >= Retention+maxElapsed)
}
