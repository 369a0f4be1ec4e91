package wire

import "slices"

var _ = pin([]layout{
	{&TrafficQuery{Nonce: 1, First: 2}, "0000000000000001" + "0000000000000002"},
	{
		&Traffic{Nonce: 1, Next: 2, Tasks: []TaskTraffic{{Volume{3, 4, 5}, 6, 7, 8, []Volume{{9, 10, 11}}}}},
		"0000000000000001" + "0000000000000002" + "0001" + "0000000000000003" + "0000000000000004" + "0000000000000005" +
			"0000000000000006" + "0000000000000007" + "0000000000000008" + "0001" + "0000000000000009" + "000000000000000a" + "000000000000000b",
	},
})

var _ = mustFit(&Traffic{Tasks: slices.Repeat([]TaskTraffic{{Peers: make([]Volume, MaxTrafficPeers)}}, MaxTrafficTasks)})
