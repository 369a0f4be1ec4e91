package wire

var _ = pin([]layout{
	{
		&Handoff{Move: 1, Step: StepChunk, Index: 2, Serial: 3, Final: true, Total: 4, Trailer: 5, Data: []byte{6}},
		"0000000000000001" + "03" + "0000000000000002" + "00000003" + "01" + "0000000000000004" + "00000005" + "000106",
	},
})

var _ = mustFit(
	&Handoff{Step: StepChunk, Data: make([]byte, MaxChunk)},
)
