package wire

var _ = pin([]layout{
	{&Pin{Reply: true, Broken: 1, Process: 2, Nonce: 3}, "01" + "0000000000000001" + "0000000000000002" + "0000000000000003"},
})
