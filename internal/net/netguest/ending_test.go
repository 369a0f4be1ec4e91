package netguest

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/task/records"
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
	machine, err := records.Open(t.TempDir() + "/machine")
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
					t.Errorf("task %d was not discarded", id+1)
				}
			})
		}
		ended.Wait()
		r.Close()
	}
}

func TestDiscardTakesOnlyWhatItsOwnStepsAttached(t *testing.T) {
	for quoted, taken := range map[string]bool{"ours": true, "another move's": false, "": false} {
		machine, err := records.Open(t.TempDir() + "/machine")
		if err != nil {
			t.Skip(err)
		}
		if err := machine.Rewrite(netns.Attachment{ID: 1, Token: "t", Copy: quoted}); err != nil {
			t.Fatal(err)
		}
		r := NewRuntime(Config{Machine: machine})
		r.discard(&ending{Task: mover.Task{ID: 1, Token: "ours"}, Epoch: 2, Arriving: true})
		if _, err = machine.Find(1); (err != nil) != taken {
			t.Errorf("an attachment that quotes %q is looked up with %v", quoted, err)
		}
		r.Close()
	}
}

// A lateMover's Restore attaches a namespace while the first Discard waits for it.
type lateMover struct {
	mover.Mover
	machine   *records.Machine
	discarded []string
}

func (m *lateMover) Discard(_ context.Context, task mover.Task) error {
	if m.discarded = append(m.discarded, task.Token); len(m.discarded) > 1 {
		return nil
	}
	return m.machine.Rewrite(netns.Attachment{ID: task.ID, Token: "t", Copy: task.Token})
}

func TestDiscardFollowsARestoreThatOutlivedItsAgent(t *testing.T) {
	machine, err := records.Open(t.TempDir() + "/machine")
	if err != nil {
		t.Skip(err)
	}
	m := &lateMover{machine: machine}
	r := NewRuntime(Config{Machine: machine, Mover: m, Logger: slog.New(slog.DiscardHandler)})
	defer r.Close()
	r.discard(&ending{Task: mover.Task{ID: 1, Token: "ours"}, Epoch: 2, Arriving: true, inherited: true})
	if _, err := machine.Find(1); !errors.Is(err, netns.ErrNotAttached) || !slices.Equal(m.discarded, []string{"ours", "ours"}) {
		t.Errorf("the mover discarded %q, and the look for the record gave %v", m.discarded, err)
	}
}

type countingMover struct {
	mover.Mover
	discards int
}

func (m *countingMover) Discard(context.Context, mover.Task) error {
	m.discards++
	return nil
}

// A task that comes back, or whose move is tried again, keeps its epoch.
func TestDiscardTellsItsCopysNewNamespaceFromAnotherCopy(t *testing.T) {
	for name, c := range map[string]struct {
		record         netns.Attachment
		given, removed bool
	}{
		"one that a step put in place": {netns.Attachment{Epoch: 2, Copy: "a"}, true, true},
		"one that came back":           {netns.Attachment{Epoch: 2}, false, false},
		"a restarted one":              {netns.Attachment{LeastEpoch: 3}, false, false},
		"one that waits":               {netns.Attachment{LeastEpoch: 2}, true, false},
	} {
		machine, err := records.Open(t.TempDir() + "/machine")
		if err != nil {
			t.Skip(err)
		}
		c.record.ID, c.record.Token = 1, "b"
		if err := machine.Rewrite(c.record); err != nil {
			t.Fatal(err)
		}
		m, e := new(countingMover), &ending{Task: mover.Task{ID: 1}, Epoch: 2}
		r := NewRuntime(Config{Machine: machine, Mover: m})
		e.attach(&netns.Attachment{ID: 1, Epoch: 2, Token: "a"})
		r.discard(e)
		if _, err = machine.Find(1); (err != nil) != c.removed || (m.discards == 1) != c.given {
			t.Errorf("beside %s, the mover got %d discards, and the record is looked up with %v", name, m.discards, err)
		}
		r.Close()
	}
}

// A slowMover fails its first Resumes.
type slowMover struct {
	mover.Mover
	failures int
	fail     func(context.Context) error
}

func (m *slowMover) Resume(ctx context.Context, _ mover.Task) error {
	if m.failures == 0 {
		return nil
	}
	m.failures--
	return m.fail(ctx)
}

func TestOnlyAMoversAnswersLoseATaskAtItsResume(t *testing.T) {
	outOfTime := func(ctx context.Context) error {
		<-ctx.Done()
		return context.Cause(ctx)
	}
	down := func(context.Context) error { return mover.ErrUnreachable }
	refuse := func(context.Context) error { return errors.New("the copy is gone") }
	for name, c := range map[string]struct {
		mover  slowMover
		ending ending
		lost   bool
	}{
		"calls that run out of time":      {mover: slowMover{failures: 10, fail: outOfTime}},
		"a mover that is down for long":   {mover: slowMover{failures: 5000, fail: down}},
		"a late call after a failed dump": {ending: ending{resumed: true, lost: context.DeadlineExceeded}},
		"three refusals":                  {mover: slowMover{failures: resumeTries, fail: refuse}, lost: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := &Runtime{ctx: t.Context(), cfg: Config{Mover: &c.mover, Logger: slog.New(slog.DiscardHandler)}}
			r.cfg.Enter = func(f func(time.Time)) bool {
				f(time.Now())
				return true
			}
			g := &guest{runtime: r, ending: &c.ending}
			if err := g.resumeProcesses(); (err != nil) != c.lost {
				t.Errorf("after %s, the task's resumption gives %v", name, err)
			}
		})
	}
}
