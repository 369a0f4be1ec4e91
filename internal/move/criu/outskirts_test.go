package criu

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"perch.example/perch/mover"
	"perch.example/perch/tests/known"
)

// changedWorkload is one whose limits an operator has changed.
type changedWorkload struct {
	Workload
	standbyHost
}

func (changedWorkload) checkUnchanged(mover.Task) error { return errors.New("its limits have changed") }

func TestAFreezeSeesLimitsThatChangedJustAfterItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &Pipeline{workload: changedWorkload{}}
		p.outskirts.sentAt = time.Now()
		time.Sleep(50 * time.Millisecond)
		var symptom error
		if p.sendOutskirts(mover.Task{}, nil) == nil {
			symptom = errors.New("the freeze went on")
		}
		known.Fails(t, "change-just-after-the-turn-is-unseen", symptom)
	})
}
