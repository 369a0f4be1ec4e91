package driver

import (
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/state"
)

func TestTheLeadersFinalRefusalOutlastsItsCauseAndItsLeader(t *testing.T) {
	r := newRig(t, 1, 1)
	r.members = []addr.Locator{77}
	cmd, _ := state.NewCommand(state.KeyOf("refused"), &state.SetRouter{Locator: 77})
	r.await(r.again(cmd), state.Refused)
	r.members = nil
	r.elect()
	r.await(r.again(cmd), state.Refused)
	r.do(cmd.Op())
}

func TestTheLeaderRefusesNoRequestWhoseCopyIsAheadInTheLog(t *testing.T) {
	r := newRig(t, 1, 1)
	cmd, _ := state.NewCommand(state.KeyOf("twice"), &state.SetRouter{Locator: 77})
	first, second := r.again(cmd), r.again(cmd.Declined(state.Refusal(state.NotFound, "no")))
	r.await(first, state.Committed)
	r.await(second, state.Committed)
}
