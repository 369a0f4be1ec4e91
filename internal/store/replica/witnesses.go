package replica

import (
	"cmp"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/replica/roster"
)

// A pin names no more witnesses than this, and a replica keeps no more answers than maxPeers.
const maxWitnesses = 5

// A Pinnable is a StateMachine that knows whether every replica can read a pin.
type Pinnable interface{ MayPin() bool }

// A PinQuestion is what a replica asks of a router.
type PinQuestion struct {
	// Break has the router record that all pins up to this number are broken.
	Break uint64
	Nonce uint64
}

// A PinAnswer is a router's word, once it has recorded a question's Break.
type PinAnswer struct {
	// Process tells this start of the router from others. Broken is the highest Break that it has heard since.
	Process, Broken uint64
	// Nonce is the question's.
	Nonce uint64
}

type witnesses struct {
	answers  []witnessAnswer // the last of each router, in order of address
	breaking uint64
	plans    uint64 // how many this run has made
}

type witnessAnswer struct {
	roster.Witness
	broken, nonce uint64
	heard         time.Duration
}

// nonce changes with each plan, so an answer that has it was given after all of the plan's members had stopped.
func (c *Core) nonce() uint64 { return c.run + c.witnesses.plans }

// PinQuestion returns what to ask a router that has just been heard, if anything. A healthy store asks nothing.
func (c *Core) PinQuestion(router addr.Locator) (q PinQuestion, ok bool) {
	w := &c.witnesses
	i, known := w.find(router)
	unrecorded := known && w.answers[i].broken < w.breaking
	machine, pinnable := c.cfg.Machine.(Pinnable)
	ok = unrecorded || c.lastPin().Phase != roster.Unpinned || c.bareMajority() != nil && pinnable && machine.MayPin()
	return PinQuestion{Break: w.breaking, Nonce: c.nonce()}, ok
}

// HearPinAnswer takes a router's answer to a PinQuestion.
func (c *Core) HearPinAnswer(now time.Time, router addr.Locator, a PinAnswer) {
	c.advance(now)
	w := &c.witnesses
	w.answers = slices.DeleteFunc(w.answers, func(old witnessAnswer) bool {
		return old.Address == router || c.clock-old.heard >= forgetAfter
	})
	if i, _ := w.find(router); len(w.answers) < maxPeers {
		w.answers = slices.Insert(w.answers, i, witnessAnswer{roster.Witness{Address: router, Process: a.Process}, a.Broken, a.Nonce, c.clock})
	}
}

func (w *witnesses) find(router addr.Locator) (int, bool) {
	return slices.BinarySearchFunc(w.answers, router, func(a witnessAnswer, at addr.Locator) int { return cmp.Compare(a.Address, at) })
}

// count returns how many of a pin's witnesses have given an answer that matches.
func (w *witnesses) count(pin roster.Pin, match func(witnessAnswer) bool) (n int) {
	for _, a := range w.answers {
		if slices.Contains(pin.Witnesses, a.Witness) && match(a) {
			n++
		}
	}
	return n
}

func (w *witnesses) haveBroken(pin roster.Pin) bool {
	return w.count(pin, func(a witnessAnswer) bool { return a.broken >= pin.Number }) >= pin.ToBreak()
}

// seemsWhole keeps replicas from giving up their ids for a pin that they could not use.
func (c *Core) seemsWhole(pin roster.Pin) bool {
	return c.witnesses.count(pin, func(a witnessAnswer) bool { return a.broken < pin.Number && c.clock-a.heard < freshFor }) >= pin.ToUse()
}

// provedWhole reports whether the pin had not been broken when the members of this replica's plan had all stopped.
func (c *Core) provedWhole(pin roster.Pin) bool {
	return c.witnesses.count(pin, func(a witnessAnswer) bool { return a.broken < pin.Number && a.nonce == c.nonce() }) >= pin.ToUse()
}

// chooseWitnesses returns routers that answer, and the highest pin that may be broken. One that shares a machine with a
// member would reboot with it, and is taken only if there is no other.
func (c *Core) chooseWitnesses(members []addr.Locator) (chosen []roster.Witness, broken uint64) {
	var apart, beside []roster.Witness
	broken = c.witnesses.breaking
	for _, a := range c.witnesses.answers {
		if c.clock-a.heard >= freshFor {
			continue
		}
		broken = max(broken, a.broken)
		if slices.ContainsFunc(members, func(m addr.Locator) bool { return m.AddrPort().Addr() == a.Address.AddrPort().Addr() }) {
			beside = append(beside, a.Witness)
		} else {
			apart = append(apart, a.Witness)
		}
	}
	if chosen = apart; chosen == nil {
		chosen = beside
	}
	return chosen[:min(len(chosen), maxWitnesses)], broken
}
