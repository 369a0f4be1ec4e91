package wire

import "perch.example/perch/addr"

var _ = pin([]layout{
	{&Zone{Name: []byte("a")}, "000161"},
	{&Bulletin{Routers: []addr.Locator{2}, Near: 1}, "0000" + "0000" + "0001" + "0000000000000002" + "0000" + "00000000" + "01"},
})
