package criu

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"perch.example/perch/internal/net/netrules"
	"perch.example/perch/mover"
	"perch.example/perch/tests/known"
)

// changedWorkload is one whose limits an operator has changed.
type changedWorkload struct {
	Workload
	standbyHost
}

func (changedWorkload) checkUnchanged(mover.Task) error { return errors.New("its limits have changed") }

func (changedWorkload) checkCgroupsUnchanged() error { return errors.New("its limits have changed") }

func TestAFreezeSeesLimitsThatChangedJustAfterItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &Pipeline{workload: changedWorkload{}, inside: true}
		p.outskirts = outskirts{sentAt: time.Now(), news: new(netrules.News)}
		time.Sleep(50 * time.Millisecond)
		if p.sendOutskirts(mover.Task{}, nil) == nil {
			t.Error("the freeze went on")
		}
	})
}

// A joinedWorkload has changed in a way that leaves no sign, as when another container has joined its namespace.
type joinedWorkload struct{ changedWorkload }

func (joinedWorkload) checkCgroupsUnchanged() error { return nil }

func TestAFreezeSeesAChangeThatLeavesNoSign(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &Pipeline{workload: joinedWorkload{}, inside: true}
		p.outskirts = outskirts{sentAt: time.Now(), news: new(netrules.News)}
		time.Sleep(50 * time.Millisecond)
		var symptom error
		if p.sendOutskirts(mover.Task{}, nil) == nil {
			symptom = errors.New("the freeze went on")
		}
		known.Fails(t, "change-just-after-the-turn-is-unseen", symptom)
	})
}
