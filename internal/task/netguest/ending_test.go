package netguest

import (
	"context"
	"sync"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/internal/task/netns"
	"perch.example/perch/mover"
)

// A meetingMover ends no Discard until all have begun.
type meetingMover struct {
	mover.Mover
	all *sync.WaitGroup
}

func (meetingMover) StepsRunInParallel() {}

func (m meetingMover) Discard(context.Context, mover.Task) error {
	m.all.Done()
	m.all.Wait()
	return nil
}

func TestParallelMoversDiscardsTakeNoTurns(t *testing.T) {
	machine, err := netns.Open(t.TempDir() + "/machine")
	if err != nil {
		t.Skip(err)
	}
	var begun, ended sync.WaitGroup
	begun.Add(2 * endingsAtOnce)
	r := NewRuntime(Config{Machine: machine, Mover: meetingMover{all: &begun}})
	defer r.Close()
	for id := range addr.ID(2 * endingsAtOnce) {
		ended.Go(func() {
			if !r.giveDiscard(&ending{Task: mover.Task{ID: id + 1}}) {
				t.Errorf("task %d is still owed its Discard", id+1)
			}
		})
	}
	ended.Wait()
}
