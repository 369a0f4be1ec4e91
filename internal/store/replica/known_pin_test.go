package replica

import (
	"errors"
	"testing"
	"time"

	"perch.example/perch/tests/known"
)

// This is TestABrokenPinIsNeverUsed, but for witnesses that forget the break and still pass for the same processes.
func TestARevertedWitnessRevivesNoBrokenPin(t *testing.T) {
	w, routers, members, absent := pinnedWorld(t, 3)
	old := members[0].data.Clone()
	routers[2].cut[members[0]], routers[2].cut[absent[0]] = true, true // so it never hears of the break
	remembered := routers[0].broken
	crash(members[1])
	start(absent...)
	w.wantCommitWithin(2 * time.Second)
	powerOff(w.nodes...)
	clear(routers[2].cut)
	routers[0].broken = remembered
	routers[1].restart()
	members[0].data = old
	w.vouching, w.acked = true, 0 // or the world's own check would end the test
	start(members...)
	var symptom error
	if w.tryCommit(30 * time.Second) {
		symptom = errors.New("the store commits on a log that lacks a confirmed commit")
	}
	known.Fails(t, "reverted-witness-loses-a-commit", symptom)
}
