package wire

import (
	"math"
	"slices"
	"strings"

	"perch.example/perch/addr"
)

var _ = pin([]layout{
	{&Check{Nonce: 1, Task: 2, AsTarget: true, Needs: []byte{3}, Peer: 4, RunsAt: 5}, "0000000000000001" + "0000000000000002" + "01" + "000103" + "0000000000000004" + "00000005"},
	{
		&CheckReply{Nonce: 1, Runs: true, Free: Resources{10, 11}, Assessment: Assessment{
			Resources{2, 3}, Resources{4, 5}, Resources{6, 7}, "o", "r", true, ColdAllowed, 8, []byte{9}, true, 0, nil, nil, Engine{}, StallForecast{}, 0,
		}},
		"0000000000000001" + "00" + "01" + "020304050607" + "00016f" + "000172" + "01" + "03" + "0000000000000008" + "000109" + "01" + "0a0b",
	},
	{&CheckReply{Assessment: Assessment{OtherDisk: 1, Paths: []string{"/"}}}, strings.Repeat("00", 35) + "01" + "0001" + "00012f"},
	{&CheckReply{Assessment: Assessment{Demands: []Demand{{1, 2, 3}}}}, strings.Repeat("00", 38) + "0001" + "010203"},
	{&CheckReply{Assessment: Assessment{Engine: Engine{CRIU, "n"}}}, strings.Repeat("00", 40) + "02" + "00016e"},
	{&CheckReply{Assessment: Assessment{MaxStall: 1, Stall: StallForecast{2, "c", "r"}}}, strings.Repeat("00", 43) + "0000000000000001" + "0000000000000002" + "000163" + "000172"},
	{&Room{Incarnation: 1, Kind: []byte("k"), Free: Resources{2, 3}}, "0000000000000001" + "00016b" + "0203"},
	{&Room{Busiest: []addr.ID{1}, HeldUp: []addr.Revision{2}}, strings.Repeat("00", 15) + "0001" + "0000000000000001" + "0001" + "0000000000000002"},
	{&Handoff{Move: 1, Step: StepPrepare, Need: Resources{2, 3}, WantsTurn: true}, "0000000000000001" + "01" + "00000000" + "0203010000"},
	{&Handoff{Move: 1, Step: StepReady, Later: true}, "0000000000000001" + "02" + "0100"},
	// As release 0.4 sends them.
	{&Handoff{Move: 1, Step: StepPrepare}, "0000000000000001" + "01" + "00000000"},
	{&Handoff{Move: 1, Step: StepReady}, "0000000000000001" + "02"},
})

var longestDetail = strings.Repeat("x", MaxDetail)

var _ = mustFit(
	&Check{Needs: make([]byte, MaxNeeds)},
	fullestReply(longestDetail), fullestReply(""), fullestForecast(),
	&Room{
		Kind: []byte(NamespaceKind), Free: Unlimited, Sent: math.MaxUint64, Busiest: make([]addr.ID, MaxBusiest), HeldUp: make([]addr.Revision, MaxHeldUp),
		Copies: slices.Repeat([]Copy{{Sent: MaxResource, Left: MaxResource, Rounds: math.MaxUint32}}, MaxCopies),
	},
)

func fullestReply(detail string) *CheckReply {
	a := Assessment{
		Size: Unlimited, SourceExtra: Unlimited, TargetExtra: Unlimited, Obstacle: detail, Remedy: detail, Needs: make([]byte, MaxNeeds), OtherDisk: MaxResource,
		MaxStall: 1,
	}
	a.AddPaths(make([]string, MaxDatagram))
	return &CheckReply{Free: Unlimited, Assessment: a}
}

func fullestForecast() *CheckReply {
	m := fullestReply("")
	a := &m.Assessment
	a.Paths, a.Engine.NotStandby = nil, longestDetail
	a.Stall = StallForecast{1, longestDetail[:MaxStallCause], longestDetail[:MaxStallRemedy]}
	a.AddPaths(make([]string, MaxDatagram))
	return m
}
