package tcpstate

import "time"

const (
	// tendBatch lookups and packets are allowed in each tendEvery. That is all that a silent or overloaded path gets on top
	// of the kernel's own tries.
	tendBatch = 128
	// mostBatch keeps one round within a host's receive queue. A distant peer's answers come together, and pay for several.
	mostBatch, mostCredit = 1024, 4 * 1024
	// An acknowledgement that takes longer than promptAnswer has probably been in a queue.
	promptAnswer = 2 * resendAfter
)

// A pace clocks the resends of all a task's connections by their acknowledgements, as slow start does within one. Thousands
// of connections then resume in a few round trips after an outage, and no faster than their peers answer.
type pace struct {
	credit   int       // lookups or packets
	refilled time.Time // when it was last raised to tendBatch
	resent   time.Time // when a round last sent anything
}

// allowance returns how many connections a round may look up, and how many packets it may send.
func (p *pace) allowance(now time.Time) int {
	if now.Sub(p.refilled) >= tendEvery {
		p.credit, p.refilled = max(p.credit, tendBatch), now
	}
	return min(p.credit, mostBatch)
}

// spend follows a round. Credit is saved only while more connections wait for it.
func (p *pace) spend(now time.Time, lookups, packets int, more bool) {
	p.credit = max(p.credit-max(lookups, packets), 0)
	if !more {
		p.credit = min(p.credit, tendBatch)
	}
	if packets > 0 {
		p.resent = now
	}
}

// earn follows the acknowledgement of a resend of some packets.
func (p *pace) earn(packets int, took time.Duration) {
	if took < promptAnswer {
		packets *= 2
	}
	p.credit = min(p.credit+packets, mostCredit)
}
