package feed

import (
	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// detourChanges is about how many fit one datagram.
const detourChanges = wire.MaxDetour / maxChangeBytes

// hostStride is a prime above the most hosts that a store has.
const hostStride = 2654435761

// DetourHost returns the host of some turn. Turns visit them all, and not rack by rack.
func DetourHost(hosts []addr.Locator, turn uint64) addr.Locator {
	return hosts[turn*hostStride%uint64(len(hosts))]
}

// OfferDetour sends a router the first changes of all by way of a host, if the log still has them. A router with no table
// knows no host to ask through. With these it does.
func OfferDetour(log *Log, s *State, sender wire.Sender, source, host, router addr.Locator) {
	if changes, kept := log.Read(nil, 0, detourChanges); kept && len(changes) > 0 {
		sender.Send(host, &wire.Detour{Router: router, Source: source, Reply: true, Store: s.store, Revision: s.revision, Changes: AppendChanges(nil, Fit(changes, wire.MaxDetour))})
	}
}

// AnswerDetour sends a router, by way of the host that brought its request, the changes that it lacks. Only a source
// that is serving says that it lacks none.
func AnswerDetour(s Source, serving bool, sender wire.Sender, host addr.Locator, ask *wire.Detour) {
	if ask.Reply || ask.Old {
		return
	}
	if changes, head, _ := s.Changes(nil, ask.Revision, detourChanges); head > ask.Revision || serving && head > 0 {
		sender.Send(host, &wire.Detour{
			Router: ask.Router, Source: ask.Source, Reply: true, Store: s.StoreID(), Revision: head, Echo: ask.Status.Process,
			Changes: AppendChanges(nil, Fit(changes, wire.MaxDetour)),
		})
	}
}
