package driver

import (
	"slices"
	"time"

	"perch.example/perch/internal/store/state"
)

// musterPatience is how long an uncordon waits to hear from hosts that were called safe to switch off.
const musterPatience = time.Second

// A muster holds an uncordon until its hosts have answered, or are recorded as unreachable. One that has been switched
// off is the emptiest, and would be given every new task until the roll call came round, and lose them as it registered.
type muster struct {
	*call
	began time.Time
	links []*link // those that have yet to answer
}

// muster holds a call that needs one, and reports whether it does.
func (l *leader) muster(now time.Time, c *call) bool {
	op, uncordons := c.cmd.Op().(interface {
		PerhapsOff(*state.Machine) []*state.Host
	})
	if !uncordons {
		return false
	}
	m := muster{call: c, began: now}
	for _, h := range op.PerhapsOff(l.m) {
		l.check(now, h)
		l.contact(now, h)
		m.links = append(m.links, l.link(now, h))
	}
	if m.links == nil {
		return false
	}
	l.musters = append(l.musters, &m)
	l.queuedBytes += c.cmd.Size()
	l.endMusters(now)
	return true
}

// endMusters proposes the uncordons that need wait no longer.
func (l *leader) endMusters(now time.Time) {
	l.musters = slices.DeleteFunc(l.musters, func(m *muster) bool {
		// It runs at every turn, so it looks no further than the first that is silent.
		answered := func(k *link) bool { return !k.current() || k.heard.After(m.began) }
		for len(m.links) > 0 && answered(m.links[0]) {
			m.links = m.links[1:]
		}
		if giveUp := m.began.Add(musterPatience); len(m.links) > 0 && m.place != nil && now.Before(giveUp) {
			l.wakeAt(&l.recheck, giveUp)
			return false
		}
		if l.queuedBytes -= m.cmd.Size(); m.place == nil { // cancelled
			return true
		}
		for _, k := range slices.DeleteFunc(m.links, answered) {
			k.unreachable, k.recording = true, false // a record that is on its way says less
			l.record(now, k)
		}
		l.enqueueCall(now, m.call)
		return true
	})
}
