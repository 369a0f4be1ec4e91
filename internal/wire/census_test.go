package wire

import "perch.example/perch/addr"

var _ = pin([]layout{
	{&Census{Base: 1, Offset: 2, Incarnation: 3, Final: true},
		"0000000000000001" + "00000002" + "0000000000000003" + "01" + "0000"},
	{&Holdings{Base: 1, Sum: 2, Offset: 3, Total: 4, Chunk: []byte{5}, Final: true, Incarnation: 6, Rival: 7, Replicas: []addr.Locator{8}, Routers: []addr.Locator{9}},
		"0000000000000001" + "00000002" + "00000003" + "00000004" + "000105" + "01" + "0000000000000006" + "000000000007" + "0001" + "000000000008" +
			"0001" + "000000000009"},
})

var _ = mustFit(
	&Holdings{Chunk: make([]byte, MaxHoldings), Digest: 1, Version: 6, Replicas: make([]addr.Locator, 9)},
	&Holdings{Version: 6, Replicas: make([]addr.Locator, 9), Routers: make([]addr.Locator, 128)},
)
