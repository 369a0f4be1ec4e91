package wire

import "perch.example/perch/addr"

var _ = pin([]layout{
	{&Hello{Incarnation: 7, Verdict: Listed, Revision: 8, Routers: []addr.Locator{9}}, "0000000000000007" + "02" + "0000000000000008" + "0001" + "0000000000000009"},
	{&Hello{Incarnation: 7, Nonce: 5}, "0000000000000007" + "00" + "0000000000000000" + "0000" + "00" + "0000000000000005"},
})
