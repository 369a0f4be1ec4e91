package wire

var _ = pin([]layout{
	{&Subscribe{Ticket: 1, Serial: 2, Stage: Complete, Interests: []Interest{{300, 4}}}, "00000001" + "00000002" + "02" + "0001" + "ac0204"},
	{&Receipt{Ticket: 1, Serial: 2, Taken: 3, News: []News{{Mapped, someMapping}}}, "00000001" + "00000002" + "00000003" + "0001" + "0d010204"},
})
