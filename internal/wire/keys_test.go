package wire

var _ = pin([]layout{
	{&KeyCheck{Reply: true, Fingerprint: 1, Expires: 2, Certificate: 3}, "01" + "0000000000000001" + "0000000000000002" + "0000000000000003"},
})
