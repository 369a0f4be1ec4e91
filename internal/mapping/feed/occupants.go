package feed

import (
	"math"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/packed"
)

// An Occupant says which host is at a locator, for a store that is restored while that host is silent. Each field is zero if it is unknown.
type Occupant struct {
	Host        uint32 // the store's number for it
	Incarnation addr.Revision
}

// Occupant returns the host at a locator.
func (s *State) Occupant(at addr.Locator) Occupant { return s.occupants[at] }

// SetOccupant counts as a write.
func (s *State) SetOccupant(at addr.Locator, t Occupant) {
	switch {
	case t.Host == 0:
		delete(s.occupants, at)
	case s.occupants == nil:
		s.occupants = map[addr.Locator]Occupant{at: t}
	default:
		s.occupants[at] = t
	}
}

// Append appends the encoding to b.
func (t Occupant) Append(b []byte) []byte {
	return packed.AppendUints(b, uint64(t.Host), uint64(t.Incarnation))
}

// DecodeOccupant reads what Append wrote.
func DecodeOccupant(r *packed.Reader) Occupant {
	return Occupant{uint32(r.UpTo(math.MaxUint32)), addr.Revision(r.Uint())}
}
