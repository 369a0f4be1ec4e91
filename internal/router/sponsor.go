package router

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/wire"
)

// sponsorFor is how long a host's answer counts.
const sponsorFor = 2 * time.Second

// A sponsor is a host that lists the router. To a router with no replica in reach, an outage of the store looks just
// like a restore from a backup that lacks it, after which it would get no notices. A sponsor names it to such a store
// as it rejoins. A task's question shows that its host is one, but outside clients are answered only while one is heard.
type sponsor struct {
	host  addr.Locator // the last to answer
	until time.Time
	turn  uint64
}

// seekSponsor asks the last one and another host each beat, while no replica is heard.
func (c *Core) seekSponsor(now time.Time) {
	s, hosts := &c.sponsor, c.state.Hosts()
	backs := func(p *peer) bool { return p.replica && p.backing.until.Sub(now) > backFor-silentAfter }
	if len(hosts) == 0 || s.until.Sub(now) > sponsorFor-backFor || slices.ContainsFunc(c.peers.all, backs) {
		return
	}
	s.turn++
	for _, host := range [...]addr.Locator{s.host, feed.DetourHost(hosts, s.turn)} {
		if host != 0 {
			c.sender.Send(host, &wire.Ping{Process: c.process})
		}
	}
}

func (c *Core) hearSponsor(now time.Time, host addr.Locator) {
	c.sponsor.host, c.sponsor.until = host, now.Add(sponsorFor)
}
