package wire

import (
	"strings"

	"perch.example/perch/addr"
)

var _ = pin([]layout{
	{&RouterStatus{Leaderless: 7}, strings.Repeat("00", 76) + "00000007"},
	{&RouterStatus{Applied: 2, Announced: 1, Prompt: 3, Room: 4, Ready: true, Replicas: 5, Store: 6, Unproven: true, Witness: true}, "0000000000000002" + "0000000000000001" + "0000000000000003" + "00000004" + "01" + "00000005" + "0000000000000006" + "01" + "01" + "0000000000000000"},
	{&StoreStatus{Applied: 1, Leader: true, Replicas: []addr.Locator{2}, Store: 3}, "0000000000000001" + "01" + "0001" + "0000000000000002" + "0000000000000003"},
})
