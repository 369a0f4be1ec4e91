package wire

import "perch.example/perch/addr"

var _ = pin([]layout{
	{&Query{Nonce: 1, Task: 2}, "0000000000000001" + "0000000000000002"},
	{
		&Account{Nonce: 1, Standing: Alone, Revision: 5, Known: someMapping, Deleted: true, Target: 6, Presence: TaskFrozen, Vacant: true, Copy: someMapping, Routers: []addr.Locator{7}},
		"0000000000000001" + "03" + "0000000000000005" + someMappingHex + "01" + "0000000000000006" + "00" + "04" + "01" + someMappingHex + "0001" + "0000000000000007",
	},
	{&Probe{Nonce: 1, Src: 2, Dst: 3, Large: true}, "0000000000000001" + "0000000000000002" + "0000000000000003" + "01"},
	{
		&Sighting{Nonce: 1, Hop: 2, Fate: Held, From: 4, To: 5, Stamp: 6},
		"0000000000000001" + "02" + "03" + "0000000000000004" + "0000000000000005" + "0000000000000006",
	},
})

var _ = mustFit(
	&Account{Routers: make([]addr.Locator, MaxRouters)},
)
