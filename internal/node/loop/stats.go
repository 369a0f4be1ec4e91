package loop

import (
	"errors"

	"perch.example/perch/internal/wire"
)

// Stats counts a loop's datagrams. Control is all that is for no task's lane.
type Stats struct {
	PacketsIn, PacketsOut           uint64
	BytesIn, BytesOut               uint64
	ControlBytesIn, ControlBytesOut uint64

	// Drops, by reason.
	Malformed, WrongVersion, Unauthenticated, Replayed, UnknownType, SendFailed, Overflowed uint64
}

// Drops adds the loop's reasons to a role's, and returns them all.
func (s Stats) Drops(drops map[string]uint64) map[string]uint64 {
	drops["malformed"], drops["wrong_version"] = s.Malformed, s.WrongVersion
	drops["unauthenticated"], drops["send_failed"] = s.Unauthenticated, s.SendFailed
	drops["replayed"], drops["unknown_type"] = s.Replayed, s.UnknownType
	drops["receive_overflow"] = s.Overflowed
	return drops
}

// drop counts one of package wire's errors.
func (s *Stats) drop(err error) {
	switch {
	case errors.Is(err, wire.ErrVersion):
		s.WrongVersion++
	case errors.Is(err, wire.ErrUnauthenticated):
		s.Unauthenticated++
	case errors.Is(err, wire.ErrReplayed):
		s.Replayed++
	case errors.Is(err, wire.ErrUnknownType):
		s.UnknownType++
	default:
		s.Malformed++
	}
}

// Add takes in another loop's counters.
func (s *Stats) Add(t Stats) {
	s.PacketsIn += t.PacketsIn
	s.PacketsOut += t.PacketsOut
	s.BytesIn += t.BytesIn
	s.BytesOut += t.BytesOut
	s.ControlBytesIn += t.ControlBytesIn
	s.ControlBytesOut += t.ControlBytesOut
	s.Malformed += t.Malformed
	s.WrongVersion += t.WrongVersion
	s.Unauthenticated += t.Unauthenticated
	s.Replayed += t.Replayed
	s.UnknownType += t.UnknownType
	s.SendFailed += t.SendFailed
	s.Overflowed += t.Overflowed
}
