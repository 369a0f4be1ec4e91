package wire

import "strings"

var _ = pin([]layout{
	{
		&Detour{Router: 1, Source: 2, Reply: true, Store: 5, Revision: 3, Changes: []byte{4}},
		"0000000000000001" + "0000000000000002" + "01" + "0000000000000005" + "0000000000000003" + "000104",
	},
	{
		&Detour{Router: 1, Source: 2, Revision: 3, Changes: []byte{}, Status: RouterStatus{Applied: 3}},
		"0000000000000001" + "0000000000000002" + "00" + "0000000000000000" + "0000000000000003" + "0000" + "0000000000000003" + strings.Repeat("00", 43),
	},
})

var _ = mustFit(
	&Detour{Reply: true, Echo: 1, Changes: make([]byte, MaxDetour)},
)
