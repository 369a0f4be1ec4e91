package tcpstate

import (
	"errors"
	"maps"
	"slices"

	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/net/segment"
)

// A rebuilt socket would send an urgent byte as an ordinary one, which adds a byte to its peer's stream.
var errUrgent = errors.New("a connection has urgent data on its way")

func hasUrgent(segments ...segment.Segment) bool {
	return slices.ContainsFunc(segments, func(s segment.Segment) bool { return s.Has(segment.URG) })
}

// checkNoUrgent fails if one of some sockets has an urgent byte that is not acknowledged. No call shows that, but the
// segment that carries it does, and so does an acknowledgement that is numbered before it.
func (g *gathering) checkNoUrgent(t *table, sending []flow) error {
	states := g.ask(sending, g.stray, 0)
	if quiet := slices.DeleteFunc(slices.Clone(sending), func(f flow) bool { return states[f].Packet != nil }); len(quiet) > 0 {
		g.check(g.kernel.Inside(func() error {
			return netns.AnsweringStrays(func() error {
				maps.Copy(states, g.ask(quiet, g.stray, answerPatience))
				return nil
			})
		}))
	}
	states = g.insist(sending, states)
	var failure error
	for _, f := range sending {
		state := states[f]
		if state.Packet != nil && state.Has(segment.RST) { // Its socket has just timed out.
			continue
		}
		if state.Packet != nil { // It stands for any acknowledgement that the socket had delayed.
			g.segments[f] = append(g.segments[f], state)
		}
		if err := g.checkFlight(t, f, state); failure == nil {
			failure = err
		}
	}
	return failure
}
