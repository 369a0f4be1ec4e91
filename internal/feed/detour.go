package feed

import (
	"encoding/binary"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// detourChanges fit one datagram, whatever their values.
const detourChanges = (wire.MaxDetour - 2*binary.MaxVarintLen64) / (1 + 2*binary.MaxVarintLen64 + binary.MaxVarintLen32)

// AnswerDetour sends a router, by way of the host that brought its request, the changes that it lacks. Only a source
// that is serving says that it lacks none.
func AnswerDetour(s Source, serving bool, sender wire.Sender, host addr.Locator, ask *wire.Detour) {
	if ask.Reply || ask.Old {
		return
	}
	if changes, head, _ := s.Changes(nil, ask.Revision, detourChanges); head > ask.Revision || serving && head > 0 {
		sender.Send(host, &wire.Detour{Router: ask.Router, Source: ask.Source, Reply: true, Revision: head, Changes: AppendChanges(nil, changes)})
	}
}
