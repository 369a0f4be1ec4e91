package driver

import (
	"reflect"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/state"
)

func TestTheLeadersFinalRefusalOutlastsItsCauseAndItsLeader(t *testing.T) {
	r := newRig(t, 1, 1)
	r.members = []addr.Locator{77}
	cmd, _ := state.NewCommand(state.KeyOf("refused"), &state.SetRouter{Locator: 77})
	first := r.again(cmd)
	r.await(first, state.Refused)
	r.members = nil
	r.elect()
	repeat := r.again(cmd)
	r.await(repeat, state.Refused)
	if !reflect.DeepEqual(repeat.Outcome, first.Outcome) {
		t.Errorf("the repeat was answered\n%+v, and the first call\n%+v", repeat.Outcome, first.Outcome)
	}
	r.do(cmd.Op())
}

func TestTheLeaderRefusesNoRequestWhoseCopyIsAheadInTheLog(t *testing.T) {
	r := newRig(t, 1, 1)
	cmd, _ := state.NewCommand(state.KeyOf("twice"), &state.SetRouter{Locator: 77})
	first, second := r.again(cmd), r.again(cmd.Declined(state.Refusal(state.NotFound, "no")))
	r.await(first, state.Committed)
	r.await(second, state.Committed)
}
