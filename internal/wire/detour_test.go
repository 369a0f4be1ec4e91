package wire

var _ = pin([]layout{
	{
		&Detour{Router: 1, Source: 2, Reply: true, Store: 5, Revision: 3, Changes: []byte{4}},
		"0000000000000001" + "0000000000000002" + "01" + "0000000000000005" + "0000000000000003" + "000104",
	},
})

var _ = mustFit(
	&Detour{Changes: make([]byte, MaxDetour)},
)
