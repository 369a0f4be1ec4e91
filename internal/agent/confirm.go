package agent

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// confirmAfter is how long a locator is trusted to be alive without confirming a packet. Any longer, and
// the packets to a host that has just died are lost.
const confirmAfter = time.Millisecond

// confirms makes a dead host cost a few milliseconds, with no news from routers. The sender keeps a copy of a
// packet to a quiet locator, and sends it through a router unless that host answers with anything at all.
type confirms struct {
	wire.Sender
	owed []addr.Locator
}

// Send implements wire.Sender. Any datagram serves as a confirmation.
func (c *confirms) Send(to addr.Locator, m wire.Message) {
	if i := slices.Index(c.owed, to); i >= 0 {
		c.owed = slices.Delete(c.owed, i, i+1)
	}
	c.Sender.Send(to, m)
}

func (c *confirms) owe(to addr.Locator) {
	if !slices.Contains(c.owed, to) {
		c.owed = append(c.owed, to)
	}
}

func (c *confirms) flush() {
	for _, to := range c.owed {
		c.Sender.Send(to, pong)
	}
	c.owed = c.owed[:0]
}

// wantConfirmation keeps a copy of a packet for a quiet host, and asks that host to confirm it.
func (a *Agent) wantConfirmation(now time.Time, to addr.Locator, m *wire.Data) {
	if last := a.silence.sighting(to); m.Origin == a.cfg.Self && to != a.cfg.Self && (last.node != to || now.Sub(last.at) >= confirmAfter) {
		a.hedge(now, to, m)
		m.Flags |= wire.FlagConfirm
	}
}

func (a *Agent) confirmedBy(host addr.Locator) {
	if len(a.hedges.copies) > 0 && !slices.Contains(a.routers, host) {
		a.settleHedges(func(c *hedge) bool { return c.via == host })
	}
}
