package driver

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/state"
)

const (
	// A host gives way to a registration from elsewhere once it has been silent for so long since that first came.
	// One with tasks gets longer than its agent takes to restart.
	emptySilence = time.Second
	busySilence  = 5 * time.Second
	// maxClaimants are remembered for one host. Any more are refused.
	maxClaimants = 64
)

// claims are the registrations that one incarnation is in the way of. The newcomer is either the same machine,
// rebooted at another address, or a clone. An answer from the incarnation shows that it is a clone. It must repeat a
// challenge that was drawn after the newcomer asked, since a dead process's last report may still be on its way.
type claims struct {
	incarnation uint64
	claimants   []claimant // in the order that they came
	challenge   uint64     // drawn for the last
	answered    int        // the host has outlived the coming of so many
}

type claimant struct {
	at    addr.Locator
	since time.Time
}

// vet refuses a call for now, and returns false, if its outcome hangs on whether a silent host answers. It also refuses
// a replica's address to a host or router, since the state does not know the replicas.
func (l *leader) vet(now time.Time, c *call) bool {
	refusal, decided := l.askNamed(now, c.cmd.Op())
	if at := claimed(c.cmd.Op()); at != 0 && slices.Contains(l.log.Members(), at) {
		refusal, decided = state.Refusal(state.Conflict, "%v belongs to a replica", at), false
	} else if op, registers := c.cmd.Op().(*state.RegisterHost); registers {
		refusal, decided = l.clearWay(now, op)
	} else if doubt, doubted := l.m.DoubtsPeerings(c.cmd); doubted {
		refusal, decided = doubt, false
	} else if doubt, doubted := l.m.DoubtsMachine(c.cmd.Op()); doubted {
		refusal, decided = doubt, false
	} else if doubt, doubted := l.m.DoubtsTenant(c.cmd.Op()); doubted {
		refusal, decided = doubt, false
	}
	if !decided {
		l.refuse(now, c, refusal)
	}
	return decided
}

// claimed returns the address that a request asks to have for a node, or 0.
func claimed(op state.Op) addr.Locator {
	switch op := op.(type) {
	case *state.RegisterHost:
		return op.Locator
	case *state.SetRouter:
		if !op.Remove {
			return op.Locator
		}
	}
	return 0
}

// clearWay decides what the log is to be asked for a registration. Hosts that are in its way and silent are switched off
// ahead of it, and one that answers is left for the state to refuse it. While it cannot tell, it returns false and a
// refusal, and the caller asks again.
func (l *leader) clearWay(now time.Time, op *state.RegisterHost) (refusal state.Outcome, decided bool) {
	hosts := op.InTheWay(l.m)
	decided = true
	for _, h := range hosts {
		c := l.claims[h.ID]
		if c == nil || c.incarnation != h.Incarnation {
			c = &claims{incarnation: h.Incarnation}
			l.claims[h.ID] = c
		}
		i := slices.IndexFunc(c.claimants, func(x claimant) bool { return x.at == op.Locator })
		if i < 0 && len(c.claimants) < maxClaimants {
			i, c.claimants, c.challenge = len(c.claimants), append(c.claimants, claimant{op.Locator, now}), l.rand.Uint64()|1
		}
		silence := busySilence
		if !h.MayLose() {
			silence = emptySilence
		}
		if i < c.answered { // or there is no room to remember it
			if silence == emptySilence { // an empty host has nothing to lose, so the next try starts afresh
				delete(l.claims, h.ID)
			}
			if !slices.Contains(h.Clones, op.Locator) { // ahead of the registration, so no clone is refused and not remembered
				l.propose(&state.NoteClone{Host: h.ID, Incarnation: h.Incarnation, At: op.Locator}, func(time.Time, state.Outcome, error) {})
			}
			return refusal, true
		}
		if k := l.link(now, h); now.Sub(c.claimants[i].since) < silence || !l.silentFor(now, k, silence) {
			k.wait = firstRetry
			l.contact(now, h)
			refusal, decided = state.Refusal(state.Overloaded, "the store is finding out whether host %q still runs at %v", h.Name, h.Locator), false
		}
	}
	if !decided {
		return refusal, false
	}
	for _, h := range hosts {
		l.logger.Warn("a silent host gives way to a registration", "host", h.Name, "at", h.Locator, "tasks", h.Tasks(), "by", op.Name, "from", op.Locator)
		l.propose(&state.SwitchOff{Host: h.Name, Incarnation: h.Incarnation}, func(time.Time, state.Outcome, error) {})
	}
	return refusal, true
}
