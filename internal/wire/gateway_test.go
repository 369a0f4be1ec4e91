package wire

import (
	"net/netip"
	"slices"

	"perch.example/perch/addr"
)

var (
	somePrefixes = []netip.Prefix{netip.MustParsePrefix("2001:db8::/32")}
	someGateway  = Gateway{At: 1, Tasks: []addr.ID{2}, Prefixes: somePrefixes}
)

const someGatewayBytes = "000000000001" + "0001" + "0000000000000002" + "0001" + "20010db8000000000000000000000000" + "20"

var _ = pin([]layout{
	{&someGateway, someGatewayBytes},
	{&Exit{Nonce: 1, Task: 2, To: netip.IPv6Loopback()}, "0000000000000001" + "0000000000000002" + "00000000000000000000000000000001"},
	{&GatewayQuery{}, ""},
	{&Gateways{More: true, List: []Gateway{someGateway}}, "01" + "0001" + someGatewayBytes},
})

var _ = mustFit(
	&Gateways{List: []Gateway{{Tasks: make([]addr.ID, MaxGatewayTasks), Prefixes: slices.Repeat(somePrefixes, MaxGatewayPrefixes)}}},
)
