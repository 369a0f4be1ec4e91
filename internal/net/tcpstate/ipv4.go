package tcpstate

import (
	"cmp"
	"net/netip"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/ipv4"
)

// Flows and packets are always as on the wire here. Only a socket's own ends may be IPv4, or have another port.

// ends returns those of the socket that has a flow, or that would if it opened now. IPv4's are mapped.
func (f flow) ends(stack *ipv4.Stack, self addr.ID, opens bool) (local, remote netip.AddrPort) {
	four, port := false, f.local
	if stack != nil {
		four, port = stack.SocketOf(f.local, f.far(), opens)
	}
	return f.endsAs(stack, self, four, port)
}

func (f flow) far() netip.AddrPort { return netip.AddrPortFrom(f.peer, f.remote) }

func (f flow) endsAs(stack *ipv4.Stack, self addr.ID, four bool, port uint16) (local, remote netip.AddrPort) {
	if !four {
		return netip.AddrPortFrom(self.Addr(), port), f.far()
	}
	return netip.AddrPortFrom(mapped(ipv4.Own(self)), port), netip.AddrPortFrom(mapped(stack.Show(f.peer)), f.remote)
}

// pin notes a socket's own ends, here and for the target, so that the task's firewall knows the one that is made again.
func (s *still) pin(f flow) error {
	if stack := s.kernel.IPv4(); stack != nil {
		return stack.Pin(f.local, f.far())
	}
	return nil
}

// pinned returns those ends.
func (s *still) pinned(f flow) (local, remote netip.AddrPort) {
	stack, four, port := s.kernel.IPv4(), false, f.local
	if stack != nil {
		four, port = stack.Pinned(f.local, f.far())
	}
	return f.endsAs(stack, s.self, four, port)
}

// FindIPv4 tells a kernel's stack if the task has a connection of IPv4, since the record of that may be lost. It comes
// before the device is written.
func FindIPv4(k Kernel, self addr.ID) error {
	stack := k.IPv4()
	if stack == nil || stack.Used() {
		return nil
	}
	return withTable(k, self, func(t *table) error {
		found, err := t.list(connections, func(s socket) bool { return s.four })
		if len(found) > 0 {
			stack.Use()
		}
		return err
	})
}

func mapped(a netip.Addr) netip.Addr { return netip.AddrFrom16(a.As16()) }

// meant undoes that for one address, if it can.
func meant(stack *ipv4.Stack, a netip.Addr) netip.Addr {
	if stack == nil || !a.Is4In6() {
		return a
	}
	return cmp.Or(stack.Meant(a.Unmap()), a)
}
