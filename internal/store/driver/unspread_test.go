package driver

import (
	"errors"
	"testing"
	"time"

	"perch.example/perch/internal/store/replica"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/tests/known"
)

// unspreadRig has handed the name db over, and two routers of three lack that.
func unspreadRig(t *testing.T) (*rig, []*fakeRouter) {
	r, handOver, routers := namedRig(t, 3)
	routers[0].stuck, routers[1].stuck = true, true
	r.await(r.ask(handOver), state.Unknown)
	return r, routers
}

func TestARestartedReplicaShowsNoNameThatAQuorumLacks(t *testing.T) {
	r, _ := unspreadRig(t)
	r.SetState(r.now, replica.State{Term: r.term})
	r.elect()
	var symptom error
	r.AwaitNames(r.now, r.UnsettledNames(r.now).Holder("db"), func(_ time.Time, err error) {
		if err == nil {
			symptom = errors.New("a read shows the new holder")
		}
	})
	r.run(time.Second)
	known.Fails(t, "unspread-name-is-shown", symptom)
}

func TestNoWriteByNameShowsANameThatAQuorumLacks(t *testing.T) {
	r, routers := unspreadRig(t)
	cmd, err := state.Origin{}.Command(state.KeyOf("restart"), &state.Restart{}, "db")
	if err != nil {
		t.Fatal(err)
	}
	a := r.again(cmd)
	r.await(a, state.Unknown)
	routers[0].stuck = false
	r.await(r.again(cmd), state.Refused) // the holder is not lost
}
