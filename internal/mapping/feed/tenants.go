package feed

import (
	"math"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/packed"
)

// A Tenant says which host is at a locator, for a store that is restored while that host is silent. Each field is zero if it is unknown.
type Tenant struct {
	Host        uint32 // the store's number for it
	Incarnation addr.Revision
}

// Tenant returns the host at a locator.
func (s *State) Tenant(at addr.Locator) Tenant { return s.tenants[at] }

// SetTenant counts as a write.
func (s *State) SetTenant(at addr.Locator, t Tenant) {
	switch {
	case t.Host == 0:
		delete(s.tenants, at)
	case s.tenants == nil:
		s.tenants = map[addr.Locator]Tenant{at: t}
	default:
		s.tenants[at] = t
	}
}

// Append appends the encoding to b.
func (t Tenant) Append(b []byte) []byte {
	return packed.AppendUints(b, uint64(t.Host), uint64(t.Incarnation))
}

// DecodeTenant reads what Append wrote.
func DecodeTenant(r *packed.Reader) Tenant {
	return Tenant{uint32(r.UpTo(math.MaxUint32)), addr.Revision(r.Uint())}
}
