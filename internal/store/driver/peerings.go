package driver

import (
	"time"

	"perch.example/perch/internal/store/state"
)

func reopens(op state.Op) bool {
	_, is := op.(*state.Reopen)
	return is
}

// reopen proposes a Reopen, and right behind it the end of the peerings that it cannot end. A store that stays closed refuses those.
func (l *leader) reopen(c *call) {
	unpeerings, notice := c.cmd.Op().(*state.Reopen).Unpeerings(l.m)
	l.enqueue(proposal{cmd: c.cmd, call: c, done: func(now time.Time, o state.Outcome, err error) {
		if o.Status == state.Committed && notice != "" {
			o.Detail = notice
		}
		l.applied(now, c, o, err)
	}})
	for _, op := range unpeerings {
		l.propose(op, func(time.Time, state.Outcome, error) {})
	}
}

// LackPeerings names the hosts that have not confirmed the peerings as they now stand.
func (d *Driver) LackPeerings() (hosts []string) {
	for _, h := range d.m.Hosts() {
		applied := h.Acked
		if d.leader != nil {
			if k := d.leader.links.of(h.ID); k != nil && k.current() {
				applied = max(applied, k.acked)
			}
		}
		if d.m.MayLackPeerings(h, applied) {
			hosts = append(hosts, h.Name)
		}
	}
	return hosts
}
