package wire

var _ = pin([]layout{
	{&Seek{Router: 1, Source: 2, Sought: []Sought{{3, 4}}}, "000000000001" + "000000000002" + "0001" + "0000000000000003" + "000000000004"},
})
