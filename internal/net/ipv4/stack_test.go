package ipv4

import (
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
)

func TestAServerOfBothFamiliesGetsIPv6WheneverItBinds(t *testing.T) {
	for boundAfter := range 4 {
		lookups := 0
		s := Stack{Aliases: NewAliases(1), find: func(byte, netip.AddrPort, netip.AddrPort) holder {
			if lookups++; lookups > boundAfter {
				return holder{listening, 1}
			}
			return holder{}
		}}
		for range 3 {
			if s.wantsDatagram(flow{addr.ID(2).Addr(), 7, 7, unix.IPPROTO_UDP}) {
				t.Errorf("bound after %d lookups, it was given IPv4", boundAfter)
			}
		}
	}
}
