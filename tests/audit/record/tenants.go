package record

import "perch.example/perch/addr"

// The last probes each have a tenant to themselves. Those are all peered with the default tenant, and so with every other
// probe. Of each other they reach only Red and Green, by turns.
const (
	Red, Green, Blue addr.Tenant = "red", "green", "blue"
	// FirstLodger is the first of those probes.
	FirstLodger addr.ID = 22
)

// Tenants are in the order of their probes.
var Tenants = []addr.Tenant{Red, Green, Blue}

// TenantOf returns that of a task or an outsider.
func TenantOf(id addr.ID) addr.Tenant {
	if i := id - FirstLodger; i < addr.ID(len(Tenants)) {
		return Tenants[i]
	}
	return addr.DefaultTenant
}

// Trespasses reports whether a message is between two tenants that are not always peered.
func Trespasses(from, to addr.ID) bool {
	return TenantOf(from) != addr.DefaultTenant && TenantOf(to) != addr.DefaultTenant
}

// What is recorded of tenants.
const (
	Knocked  Kind = "knocked"  // a task sent Peer a message that trespasses
	Entered  Kind = "entered"  // a task got one from Peer, which was sent at Start
	Peering  Kind = "peering"  // Red and Green are about to be peered
	Unpeered Kind = "unpeered" // the store has confirmed that they are not, but for the hosts in What, with spaces between
)
