package state

import "time"

// A date is a reading of the machine's clock from before a request was first sent. It is not logged.
type date struct {
	clock time.Duration
	given bool
}

// TooLate is the outcome of a request that the machine may have carried out and forgotten.
var TooLate = Outcome{
	Status: Unknown, Reason: Forgotten,
	Detail: "the store can no longer tell whether this request took effect; look at its state before you send a new one",
}

// Dated returns the command of a request that was not sent before the machine's clock read since.
func (c Command) Dated(since time.Duration) Command {
	c.date = date{since, true}
	return c
}

// MayHaveForgotten reports whether a command that the machine does not recall may have taken effect all the
// same. A date in the future comes from before a restore, which forgot every request since its backup.
func (m *Machine) MayHaveForgotten(c Command) bool {
	age := m.clock - c.date.clock
	return c.date.given && (age < 0 || age >= Retention+maxElapsed)
}
