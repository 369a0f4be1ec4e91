package tcpstate

import (
	"cmp"
	"net/netip"

	"perch.example/perch/addr"
	"perch.example/perch/internal/task/ipv4"
)

// Flows and packets are always IPv6 here. Only a socket's own addresses may be IPv4.

// ends returns those of the socket that has a flow, or that would if it opened now. IPv4's are mapped.
func (f flow) ends(stack *ipv4.Stack, self addr.ID, opens bool) (local, remote netip.AddrPort) {
	local, remote = netip.AddrPortFrom(self.Addr(), f.local), netip.AddrPortFrom(f.peer, f.remote)
	if stack == nil || !stack.WantsTCP(f.local, remote, opens) {
		return local, remote
	}
	return netip.AddrPortFrom(mapped(ipv4.Own(self)), f.local), netip.AddrPortFrom(mapped(stack.Show(f.peer)), f.remote)
}

func mapped(a netip.Addr) netip.Addr { return netip.AddrFrom16(a.As16()) }

// meant undoes that for one address, if it can.
func meant(stack *ipv4.Stack, a netip.Addr) netip.Addr {
	if stack == nil || !a.Is4In6() {
		return a
	}
	return cmp.Or(stack.Meant(a.Unmap()), a)
}
