package replica

import (
	"errors"
	"testing"
	"time"

	"perch.example/perch/tests/known"
)

func TestARevertedReplicaMakesNoMajorityWithOneThatLags(t *testing.T) {
	w, leader, followers := runningWorld(t, 3)
	crash(followers[1])
	revert := followers[0].remember()
	w.commit()
	w.run(time.Second)
	leader.cut, w.vouching, w.acked = true, true, 0 // or the world's own check would end the test
	revert()
	start(followers[1])
	var symptom error
	if w.tryCommit(30 * time.Second) {
		symptom = errors.New("the store commits on a log that lacks a confirmed commit")
	}
	known.Fails(t, "one-reverted-replica-loses-commits", symptom)
}
