package netguest

import (
	"context"
	"errors"
	"log/slog"
	"slices"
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

func TestDiscardTakesWhatACancelledRestoreAttached(t *testing.T) {
	for name, c := range map[string]struct {
		untouched, inherited, taken bool
		leastEpoch                  uint32
	}{
		"the restore's":        {leastEpoch: 1, taken: true},
		"a later copy's":       {leastEpoch: 3},
		"before any restore":   {leastEpoch: 1, untouched: true},
		"while no agent lived": {leastEpoch: 1, inherited: true, taken: true},
	} {
		t.Run(name, func(t *testing.T) {
			machine, err := netns.Open(t.TempDir() + "/machine")
			if err != nil {
				t.Skip(err)
			}
			if err := machine.Rewrite(netns.Attachment{ID: 1, LeastEpoch: c.leastEpoch, Token: "t", Container: "copy"}); err != nil {
				t.Fatal(err)
			}
			r := NewRuntime(Config{Machine: machine, Logger: slog.New(slog.DiscardHandler)})
			defer r.Close()
			e := &ending{Task: mover.Task{ID: 1, Untouched: c.untouched}, Epoch: 2, Arriving: true, inherited: c.inherited}
			r.discard(e)
			_, err = machine.Find(1)
			if told, removed := e.Task.Container == "copy", err != nil; told != c.taken || removed != c.taken {
				t.Errorf("the mover is told: %v; the record is removed: %v (%v); want %v", told, removed, err, c.taken)
			}
		})
	}
}

// A lateMover's Restore attaches a namespace while the first Discard waits for it.
type lateMover struct {
	mover.Mover
	machine   *netns.Machine
	discarded []string
}

func (m *lateMover) Discard(_ context.Context, task mover.Task) error {
	if m.discarded = append(m.discarded, task.Container); len(m.discarded) > 1 {
		return nil
	}
	return m.machine.Rewrite(netns.Attachment{ID: task.ID, Token: "t", Container: "copy"})
}

func TestDiscardFollowsARestoreThatOutlivedItsAgent(t *testing.T) {
	machine, err := netns.Open(t.TempDir() + "/machine")
	if err != nil {
		t.Skip(err)
	}
	m := &lateMover{machine: machine}
	r := NewRuntime(Config{Machine: machine, Mover: m, Logger: slog.New(slog.DiscardHandler)})
	defer r.Close()
	r.discard(&ending{Task: mover.Task{ID: 1}, Epoch: 2, Arriving: true, inherited: true})
	if _, err := machine.Find(1); !errors.Is(err, netns.ErrNotAttached) || !slices.Equal(m.discarded, []string{"", "copy"}) {
		t.Errorf("the mover discarded %q, and the look for the record gave %v", m.discarded, err)
	}
}

func TestDiscardTakesTheNamespaceThatAFailedStepPutInPlace(t *testing.T) {
	for e, want := range map[*ending]string{{}: "second", {inherited: true}: "first", {Moved: true}: "first"} {
		machine, err := netns.Open(t.TempDir() + "/machine")
		if err != nil {
			t.Skip(err)
		}
		if err := machine.Rewrite(netns.Attachment{ID: 1, Epoch: 2, Token: "b", Container: "second"}); err != nil {
			t.Fatal(err)
		}
		r := NewRuntime(Config{Machine: machine, Logger: slog.New(slog.DiscardHandler)})
		e.Task.ID, e.Epoch = 1, 2
		e.attach(&netns.Attachment{ID: 1, Epoch: 2, Token: "a", Container: "first"})
		if r.discard(e); e.Task.Container != want {
			t.Errorf("inherited %v and moved %v, it discards %q", e.inherited, e.Moved, e.Task.Container)
		}
		r.Close()
	}
}
