package engine

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/internal/task/records"
	"perch.example/perch/mover"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// fake is a runtime with one container, and a store with its task.
type fake struct {
	Engine
	Store
	task     client.Task
	down     error
	removed  bool
	detached bool
}

func (f *fake) GetTask(context.Context, addr.ID) (client.Task, error) { return f.task, nil }
func (f *fake) Exists(context.Context, *transit.Note) (bool, error)   { return !f.removed, f.down }
func (f *fake) Settle(context.Context, *transit.Note) error           { return f.down }

func (f *fake) Remove(context.Context, *transit.Note) error {
	f.removed = f.down == nil
	return f.down
}

func (f *fake) Detach(context.Context, netns.Attachment) error {
	f.detached = true
	return nil
}

type discarder struct{ mover.Mover }

func (discarder) Discard(context.Context, mover.Task) error { return nil }

func newTestMover(t *testing.T, f *fake) *Mover {
	if os.Geteuid() != 0 {
		t.Skip("a machine's directory needs root")
	}
	m := NewMover(Config{Inner: discarder{}, Machine: must(records.Open(t.TempDir())), Store: f, Start: func(cmd *exec.Cmd) error {
		return errors.Join(cmd.Start(), cmd.ExtraFiles[0].Close())
	}})
	m.notes, m.engine = transit.Notes{Disk: t.TempDir(), Memory: t.TempDir()}, func(transit.Engine, *turn) Engine { return f }
	return m
}

func TestACopyIsRemovedOnlyIfAnotherCertainlyHasItsFiles(t *testing.T) {
	const here, there addr.Locator = 1<<16 | 1, 2<<16 | 1
	task := func(state client.TaskState, at addr.Locator, epoch uint32) client.Task {
		return client.Task{State: state, Mapping: addr.Mapping{Locator: at, Epoch: epoch}}
	}
	for name, c := range map[string]struct {
		stage         transit.Stage
		ending        mover.Task
		task          client.Task
		removed, held bool
	}{
		"moved":                  {stage: transit.Leaving, ending: mover.Task{Fate: mover.Moved}, removed: true},
		"aborted":                {stage: transit.Arriving, ending: mover.Task{Fate: mover.Abandoned}, removed: true},
		"fenced before a freeze": {stage: transit.Leaving, ending: mover.Task{Fate: mover.Lost, Untouched: true}},
		"runs elsewhere":         {stage: transit.Arriving, task: task(client.TaskRunning, there, 1), removed: true},
		"still moving":           {stage: transit.Arriving, task: task(client.TaskMoving, there, 1), held: true},
		"lost":                   {stage: transit.Arriving, ending: mover.Task{Fate: mover.Lost}, task: task(client.TaskLost, 0, 2), held: true},
		"restarted elsewhere":    {stage: transit.Leaving, task: task(client.TaskRunning, there, 2), held: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := &fake{task: c.task, down: errors.New("the runtime is down")}
			m, web := newTestMover(t, f), transit.Ref{Engine: transit.Podman, ID: t.TempDir()}
			must(0, m.notes.Save(&transit.Note{
				Token: "t", Task: 1, Epoch: 1, Agent: here, Machine: m.Machine.Dir(), Stage: c.stage, Current: true, Containers: []transit.Container{{Ref: web}},
			}))
			c.ending.Token = "t"
			must(0, m.Discard(t.Context(), c.ending))
			if err := m.sweep(t.Context()); !errors.Is(err, f.down) {
				t.Fatal("the first sweep gave", err)
			}
			f.down = nil
			must(0, m.sweep(t.Context()))
			if _, refusal := m.notes.Admit(web); f.removed != c.removed || (refusal != nil) != c.held || (must(m.notes.Get("t")) != nil) != c.held {
				t.Errorf("removed: %v; a start gets: %v", f.removed, refusal)
			}
		})
	}
}

// A slowDiscarder calls a function in the midst of its Discard.
type slowDiscarder struct {
	mover.Mover
	meanwhile func()
}

func (d slowDiscarder) Discard(context.Context, mover.Task) error {
	d.meanwhile()
	return nil
}

func TestACopyIsNotRemovedWhileItsMoverHoldsItsFiles(t *testing.T) {
	f := new(fake)
	m := newTestMover(t, f)
	m.Inner = slowDiscarder{meanwhile: func() {
		must(0, m.sweep(t.Context()))
		if f.removed {
			t.Error("a sweep has removed it")
		}
	}}
	web := transit.Container{Ref: transit.Ref{Engine: transit.Podman, ID: t.TempDir()}}
	must(0, m.notes.Save(&transit.Note{Token: "t", Task: 1, Machine: m.Machine.Dir(), Stage: transit.Arriving, Current: true, Containers: []transit.Container{web}}))
	must(0, m.Discard(t.Context(), mover.Task{Token: "t", Fate: mover.Abandoned}))
	if !f.removed {
		t.Error("it is still there")
	}
}

func TestNoMoveBeginsUntilAColdOneIsUndone(t *testing.T) {
	m, task := newTestMover(t, new(fake)), mover.Task{ID: 1, Token: "t", Container: "web"}
	web := transit.Container{Ref: transit.Ref{Engine: transit.Podman, ID: "web"}}
	must(0, m.notes.Save(&transit.Note{Token: "t", Task: 1, Stage: transit.Restarting, Cold: true, Current: true, Containers: []transit.Container{web}}))
	if err := must(m.Check(t.Context(), task)).ColdObstacle(); !errors.Is(err, errRestarting) {
		t.Error("its check gave", err)
	}
	if err := m.PrepareCheckpoint(t.Context(), task, nil); !errors.Is(err, errRestarting) {
		t.Error("its first step gave", err)
	}
}

func TestALongPullCountsAsProgressUntilItsLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var signs atomic.Int64
		err := patiently(mover.WithProgress(t.Context(), func() { signs.Add(1) }), pullPatience, func(ctx context.Context) error {
			<-ctx.Done()
			return context.Cause(ctx)
		})
		if err == nil || signs.Load() < int64(pullPatience/time.Second)-1 {
			t.Errorf("%d signs of progress, and then %v", signs.Load(), err)
		}
	})
}

func TestACommandThatOutlivesItsStepKeepsTheTurn(t *testing.T) {
	m, pipe := newTestMover(t, new(fake)), filepath.Join(t.TempDir(), "pipe")
	must(0, unix.Mkfifo(pipe, 0o600))
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() {
		ended <- m.inTurn(ctx, 1, time.Hour, func(ctx context.Context, turn *turn) error {
			_, err := m.run(ctx, turn, "cat", []string{pipe})
			return err
		})
	}()
	input := must(os.OpenFile(pipe, os.O_WRONLY, 0))
	cancel()
	if err := <-ended; !errors.Is(err, context.Canceled) || must(m.tryTurn(1)) != nil {
		t.Error("the turn is free, or the step ended with", err)
	}
	input.Close()
	must(m.awaitTurn(t.Context(), 1)).end()
}

// The agent takes the copy's token off a namespace whose restore never began.
func TestANamespaceOfOursIsDetachedThoughItWasNeverUsed(t *testing.T) {
	f := new(fake)
	m, n := newTestMover(t, f), &transit.Note{Token: "copy", Task: 1, Namespace: t.TempDir() + "/copy"}
	must(0, m.Machine.Rewrite(netns.Attachment{ID: n.Task, Token: "own", Namespace: n.Namespace}))
	if must(0, m.removeNamespace(t.Context(), n)); !f.detached {
		t.Error("its record was left behind")
	}
}

func TestAnArrivalThatIsSlowToGoDoesNotPassForAnothersContainer(t *testing.T) {
	for stage, isLeftover := range map[transit.Stage]bool{transit.Gone: true, transit.Resident: false} {
		f := &fake{down: errors.New("the runtime is slow")}
		m := newTestMover(t, f)
		earlier := &transit.Note{
			Token: "t", Task: 1, Machine: m.Machine.Dir(), Stage: stage, Containers: []transit.Container{{Ref: transit.Ref{Engine: transit.Podman, ID: "ab"}}},
		}
		must(0, m.notes.Save(earlier))
		preface := mark + string(must(json.Marshal(parcel[json.RawMessage]{Note: earlier}))) + "\n"
		err := m.PrepareRestore(t.Context(), mover.Task{ID: 1, NetNS: os.Stdin}, strings.NewReader(preface))
		if errors.Is(err, f.down) != isLeftover { // Only its removal calls the runtime.
			t.Errorf("beside containers that are %s, it gave %v", stage, err)
		}
	}
}
