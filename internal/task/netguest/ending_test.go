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

type parallelMover struct{ meetingMover }

func (parallelMover) StepsRunInParallel() {}

func (m meetingMover) Discard(context.Context, mover.Task) error {
	m.all.Done()
	m.all.Wait()
	return nil
}

func TestSomeDiscardsTakeNoTurns(t *testing.T) {
	machine, err := netns.Open(t.TempDir() + "/machine")
	if err != nil {
		t.Skip(err)
	}
	var begun, ended sync.WaitGroup
	// A parallel mover's never do, and no mover's that end a move.
	for deleted, m := range map[bool]mover.Mover{true: parallelMover{meetingMover{all: &begun}}, false: meetingMover{all: &begun}} {
		begun.Add(2 * endingsAtOnce)
		r := NewRuntime(Config{Machine: machine, Mover: m})
		for id := range addr.ID(2 * endingsAtOnce) {
			ended.Go(func() {
				if !r.giveDiscard(&ending{Task: mover.Task{ID: id + 1}, Spontaneous: deleted}) {
					t.Errorf("task %d is still owed its Discard", id+1)
				}
			})
		}
		ended.Wait()
		r.Close()
	}
}
