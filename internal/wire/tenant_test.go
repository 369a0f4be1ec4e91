package wire

import (
	"strings"
	"testing"

	"perch.example/perch/addr"
)

var _ = mustFit(&DNS{Message: make([]byte, MaxDNS), Tenant: longestTenant})

var longestTenant = addr.Tenant(strings.Repeat("t", addr.MaxTenant))

func TestTenantsNumbersNeverChange(t *testing.T) {
	if got := TenantOf("acme"); got != 0x822b33ad || TenantOf(addr.DefaultTenant) != 0 {
		t.Errorf("acme is %x", got)
	}
}

func TestTheLargestOrderFitsWithItsTenant(t *testing.T) {
	if o := (Order{Kind: make([]byte, MaxKind), Args: make([]byte, MaxArgs), Tenant: longestTenant}); o.Size() > OrdersRoom {
		t.Errorf("it takes %d of %d bytes", o.Size(), OrdersRoom)
	}
}

func TestGatewaysStandInOnlyForTheirOwnTenants(t *testing.T) {
	of := func(names ...addr.Tenant) Served { return NewServed(false, names) }
	all := NewServed(true, nil)
	for i, c := range []struct {
		leaving Served
		others  []Served
		want    bool
	}{
		{of(), nil, false},
		{of(), []Served{of()}, true},
		{of(), []Served{of("red")}, false},
		{of("red", "blue"), []Served{of("red"), of()}, false},
		{of("red", "blue"), []Served{of("red"), of("blue", "")}, true},
		{of("red"), []Served{all}, true},
		{all, []Served{of("red", "")}, false},
	} {
		if c.leaving.CoveredBy(c.others) != c.want {
			t.Errorf("case %d: want %v", i, c.want)
		}
	}
}
