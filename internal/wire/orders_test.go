package wire

import (
	"time"

	"perch.example/perch/addr"
)

var _ = pin([]layout{
	{
		&Orders{Incarnation: 1, Token: 3, First: 2, NoGap: true, Orders: []Order{{Op: OpMoveIn, Task: someMapping, Move: 5, Peer: 6, Kind: []byte("k")}}, Challenge: 8},
		"0000000000000001" + "0000000000000003" + "0000000000000002" + "01" + "0001" + "04" + someMappingHex + "0000000000000005" + "0000000000000006" + "00016b" + "0000" + "0000000000000008",
	},
	{
		&Report{Incarnation: 1, Applied: 2, Quiet: 3 * time.Nanosecond, Queued: true, Trip: 7, Moves: []MoveReport{{4, Kept, CauseTargetSlow, "x", 5, false, false, Engine{}}}, Failed: []addr.Mapping{someMapping}, Challenge: 8},
		"0000000000000001" + "0000000000000002" + "0000000000000003" + "01" + "0000000000000007" + "0001" + "0000000000000004" + "01" + "04" + "000178" + "0000000000000005" +
			"0001" + someMappingHex + "0000000000000008",
	},
	// Without a challenge.
	{&Orders{Incarnation: 1, Token: 3, First: 2}, "0000000000000001" + "0000000000000003" + "0000000000000002" + "00" + "0000"},
	{&Report{Incarnation: 1, Applied: 2}, "0000000000000001" + "0000000000000002" + "0000000000000000" + "00" + "0000000000000000" + "0000" + "0000"},
	{&Orders{Incarnation: 1, Token: 3, First: 2, Version: 5}, "0000000000000001" + "0000000000000003" + "0000000000000002" + "00" + "0000" + "0000000000000000" + "05"},
	{NewRelay(9, &Superseded{Token: 1}), "000000000009" + "000b" + "410008" + "0000000000000001"},
	{&Superseded{Token: 1}, "0000000000000001"},
})

var _ = mustFit(
	&Orders{Orders: []Order{{Op: OpStart, Kind: make([]byte, MaxKind), Args: make([]byte, MaxArgs)}}, Challenge: 1, Bandwidth: 1},
	&Report{Stuck: make([]addr.ID, MaxStuck)},
	&Report{Moves: make([]MoveReport, MovesRoom/new(MoveReport).Size()), Failed: make([]addr.Mapping, MaxFailed), Challenge: 1},
)
