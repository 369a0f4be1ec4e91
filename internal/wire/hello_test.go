package wire

import "perch.example/perch/addr"

var _ = pin([]layout{
	{&Hello{Incarnation: 7, Verdict: Listed, Revision: 8, Routers: []addr.Locator{9}}, "0000000000000007" + "02" + "0000000000000008" + "0001" + "0000000000000009"},
})
