package record

import (
	"net/netip"

	"perch.example/perch/addr"
)

// Outsiders are probes beyond the gateways. The record gives them identifiers that no task of a run reaches.
const (
	FirstOutsider addr.ID = 1 << 40
	// The Stranger follows the others, and its address is not in the gateways' prefix.
	Stranger = FirstOutsider + 8
)

// OutsidePrefix is what the gateways pass.
var OutsidePrefix = netip.MustParsePrefix("2001:db8::100/125")

// IsOutsider reports whether a probe is not a task.
func IsOutsider(id addr.ID) bool { return FirstOutsider <= id && id <= Stranger }

// AddressOf returns a probe's address.
func AddressOf(id addr.ID) netip.Addr {
	if !IsOutsider(id) {
		return id.Addr()
	}
	a := OutsidePrefix.Addr().As16()
	a[15] = byte(id - FirstOutsider)
	return netip.AddrFrom16(a)
}

// ProbeAt returns zero for an address that is no probe's, which the checks then find.
func ProbeAt(a netip.Addr) addr.ID {
	if id := FirstOutsider + addr.ID(a.As16()[15]); IsOutsider(id) && AddressOf(id) == a {
		return id
	}
	id, _ := addr.IDFrom(a)
	return id
}
