package ownership

import (
	"strings"
	"testing"

	"perch.example/perch/client"
	"perch.example/perch/internal/node/rpc"
)

func TestANewcomerWaitsForItsMachineToBeCountedOnlyIfAnAgentIsLeftToCount(t *testing.T) {
	for _, c := range []struct {
		refusal       string
		served, waits bool
	}{
		{rpc.MachineUncounted, false, false},
		{rpc.MachineUncounted, true, true},
		{"too many calls", false, true},
	} {
		waited := false
		n := Newcomer{Failed: func(error) { waited = true }}
		err := n.awaitRetry(t.Context(), occupant{served: c.served}, &client.Error{Outcome: client.Refused, Reason: client.Overloaded, Detail: c.refusal})
		if waited != c.waits || (err == nil) != c.waits || err != nil && !strings.Contains(err.Error(), "stop those processes") {
			t.Errorf("%+v: it waited: %v, and gave %v", c, waited, err)
		}
	}
}
