package path

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// seek asks about some tasks on a router's behalf. Each query's nonce is the host that wants the answer, so nothing is kept.
func (p *Path) seek(from addr.Locator, m *wire.Seek) {
	if m.Old || len(m.Sought) > wire.MaxSought {
		return
	}
	sources := []addr.Locator{m.Source}
	if m.Source == 0 {
		sources = p.routes.Routers.All()
	}
	for _, source := range sources {
		if source == m.Router || source == p.self {
			continue
		}
		for _, s := range m.Sought {
			control{p}.Send(source, &wire.Query{Nonce: uint64(s.Sender), Task: s.Task})
		}
	}
	// A router with no table knows only the hosts that call it, and this one may be cut off from the others too.
	if m.Source == 0 && from == m.Router {
		if other := p.acquaintance(); other != 0 {
			control{p}.Send(other, m)
		}
	}
}

// passGuess takes the answer to one of seek's queries. The keeper's have no nonce.
func (p *Path) passGuess(now time.Time, m *wire.Account) {
	const locatorBits = 48
	if m.Known.Locator == 0 || m.Nonce == 0 || m.Nonce>>locatorBits != 0 {
		return
	}
	guess := &wire.Hints{Kind: wire.Guess, Hints: []wire.Hint{{Mapping: m.Known, AsOf: m.Known.Version}}}
	if sender := addr.Locator(m.Nonce); sender == p.self {
		p.routes.Receive(now, p.self, guess)
	} else {
		control{p}.Send(sender, guess)
	}
}
