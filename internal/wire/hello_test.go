package wire

var _ = pin([]layout{
	{&Hello{Incarnation: 7, Verdict: Listed}, "0000000000000007" + "02"},
})
