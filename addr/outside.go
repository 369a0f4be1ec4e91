package addr

import "net/netip"

// IsOutside reports whether a gateway could carry an address: it is IPv6, global or unique local, and not in Prefix.
func IsOutside(a netip.Addr) bool {
	return a.Is6() && !a.Is4In6() && a.IsGlobalUnicast() && !Prefix().Contains(a)
}
