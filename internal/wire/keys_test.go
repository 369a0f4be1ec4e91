package wire

var _ = pin([]layout{
	{&KeyCheck{Reply: true, Fingerprint: 1, Expires: 2}, "01" + "0000000000000001" + "0000000000000002"},
})
