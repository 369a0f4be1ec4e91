package wire

import "perch.example/perch/addr"

var _ = pin([]layout{
	{
		&Data{Flags: FlagRouted, Origin: 5, Src: addr.Mapping{ID: 1, Locator: 2, Version: 3, Epoch: 4}, Dst: 6, Stamp: 7, Epoch: 8, Number: 9, Echo: 10, Payload: []byte("hi")},
		"02" + "000000000005" + "000000000001" + "000000000002" + "0000000000000003" + "00000004" +
			"0000000000000006" + "0000000000000007" + "00000008" + "0000000000000009" + "01" + "000000000000000a" + "6869",
	},
	{&Hints{Kind: Stale, Number: 5, Hints: []Hint{{someMapping, 9}}}, "03" + "0000000000000005" + "0001" + someMappingHex + "0000000000000009"},
	{&Lookup{Floor: 1, IDs: []addr.ID{2}}, "0000000000000001" + "0001" + "0000000000000002"},
	{&Ping{Reply: true}, "01"},
})

var _ = mustFit(
	&Data{Payload: make([]byte, MaxPayload)},
	&Data{Jammed: true, Payload: make([]byte, MaxPayload)},
	&Data{Jammed: true, Echo: 1, EchoOfRetry: true, Payload: []byte("hi")},
	&Data{Echo: 1, Payload: make([]byte, MaxEchoPayload)},
	&Hints{Kind: Stale, Hints: make([]Hint, MaxHints)},
)
