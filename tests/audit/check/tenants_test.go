package check

import (
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/tests/audit/record"
)

func TestLeaksBetweenTenantsAreCaught(t *testing.T) {
	const red, green, blue = record.FirstLodger, record.FirstLodger + 1, record.FirstLodger + 2
	for name, c := range map[string]struct {
		from      addr.ID
		host      string
		sent, got int64
		want      Verdict
	}{
		"during the peering":         {green, "a", 1_500, 1_501, Held},
		"sent before its end":        {green, "a", 1_900, 2_500, Held},
		"on the host that was named": {green, "b", 2_500, 2_501, Held},
		"before the peering":         {green, "a", 500, 501, Broken},
		"after its end":              {green, "a", 2_500, 2_501, Broken},
		"from a peer's peer":         {blue, "a", 1_500, 1_501, Broken},
	} {
		var r Result
		checkTenants(newHistory(events{
			{Kind: record.Knocked, Task: c.from, Peer: red, At: ms(c.sent)},
			{Kind: record.Peering, At: ms(1_000)},
			{Kind: record.Unpeered, At: ms(2_000), What: "b c"},
			{Kind: record.Entered, Node: c.host, Task: red, Peer: c.from, Start: ms(c.sent), At: ms(c.got)},
		}, 0), &r)
		if r.Verdict() != c.want {
			t.Errorf("%s: the verdict is %v", name, r.Verdict())
		}
	}
}
