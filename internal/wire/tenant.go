package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"perch.example/perch/addr"
)

// A Tenant is the number by which packets name one. It is a hash of the name, so no restore can give it to another. The
// store refuses a name whose number is taken. Zero is the default tenant.
type Tenant uint32

// TenantOf returns a tenant's number. It is part of the stored format.
func TenantOf(name addr.Tenant) Tenant {
	if name == addr.DefaultTenant {
		return 0
	}
	sum := sha256.Sum256([]byte(name))
	return max(Tenant(binary.BigEndian.Uint32(sum[:])), 1)
}

func tenantName(c *coder, name *addr.Tenant) {
	text := []byte(*name)
	if blob(c, &text); c.reading {
		*name = addr.Tenant(text)
	}
	c.bad = c.bad || name.Check() != nil
}

// MaxServed is the most tenants that a Served lists.
const MaxServed = 128

// Served is the tenants of a gateway. The zero Served is the default tenant alone.
type Served struct {
	All     bool
	Tenants []Tenant // sorted
}

// NewServed takes at most MaxServed names, which count for nothing beside all.
func NewServed(all bool, names []addr.Tenant) Served {
	if all {
		return Served{All: true}
	}
	var tenants []Tenant
	for _, name := range names {
		tenants = append(tenants, TenantOf(name))
	}
	slices.Sort(tenants)
	return Served{Tenants: slices.Compact(tenants)}
}

// Has reports whether a tenant is served.
func (s Served) Has(t Tenant) bool {
	_, listed := slices.BinarySearch(s.Tenants, t)
	return s.All || listed || t == 0 && len(s.Tenants) == 0
}

// CoveredBy reports whether each tenant is served by some of the others too.
func (s Served) CoveredBy(others []Served) bool {
	unserved := func(t Tenant) bool { return !slices.ContainsFunc(others, func(o Served) bool { return o.Has(t) }) }
	switch {
	case s.All:
		return slices.ContainsFunc(others, func(o Served) bool { return o.All })
	case len(s.Tenants) == 0:
		return !unserved(0)
	}
	return !slices.ContainsFunc(s.Tenants, unserved)
}

// Clone returns a copy that shares no memory.
func (s Served) Clone() Served { return Served{s.All, append([]Tenant(nil), s.Tenants...)} }

func (s Served) size() int { return 3 + 4*len(s.Tenants) }

func served(c *coder, s *Served) {
	flag(c, &s.All)
	list(c, &s.Tenants, u32)
	c.bad = c.bad || len(s.Tenants) > MaxServed || !slices.IsSorted(s.Tenants)
}
