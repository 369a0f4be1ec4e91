package wire

var _ = pin([]layout{
	{&DNS{Task: 1, Ticket: 2, Reply: true, Message: []byte{4}}, "0000000000000001" + "0000000000000002" + "01" + "000104"},
})

var _ = mustFit(&DNS{Message: make([]byte, MaxDNS)})
