package mover

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"perch.example/perch/internal/base/unixmsg"
)

type checker struct {
	Mover
	report Report
}

func (c checker) Check(context.Context, Task) (Report, error) { return c.report, nil }

func (checker) CheckTarget(_ context.Context, _ Task, needs []byte) ([]Obstacle, error) {
	return []Obstacle{{Reason: "it lacks " + string(needs)}}, nil
}

func TestChecksCrossTheSocket(t *testing.T) {
	want := Report{Memory: 1 << 40, Needs: []byte("avx"), Cold: true, Obstacles: []Obstacle{{Reason: strings.Repeat("long ", 1<<16), Remedy: "wait"}}}
	m := resident(t, checker{report: want})
	if got, err := Check(t.Context(), m, Task{ID: 1}); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("the report changed on its way: %v", err)
	}
	if got, err := CheckTarget(t.Context(), m, Task{ID: 1}, want.Needs); len(got) != 1 || got[0].Reason != "it lacks avx" {
		t.Errorf("the target said %v, %v", got, err)
	}
}

func TestAMoverThatCannotCheckClearsNoTask(t *testing.T) {
	program, task := script(t, "touch called")
	movers := []Mover{program, resident(t, stepper(nil))}
	for _, answer := range []reply{{}, {Error: "unknown step"}} { // as the first protocol allows
		dir := must(os.MkdirTemp("", ""))
		l := must(Listen(filepath.Join(dir, "mover")))
		t.Cleanup(func() { _, _ = l.Close(), os.RemoveAll(dir) })
		go func() {
			conn := must(l.AcceptUnix())
			must(conn.Read(make([]byte, 9999)))
			_, _ = unixmsg.Send(conn, answer), conn.Close()
		}()
		movers = append(movers, Socket(filepath.Join(dir, "mover")))
	}
	for i, m := range movers {
		if _, err := Check(t.Context(), m, task); !errors.Is(err, ErrUnchecked) {
			t.Errorf("mover %d gave %v", i, err)
		}
	}
	if _, err := os.Stat(filepath.Join(task.Dir, "called")); err == nil {
		t.Error("a program was given a step that it may not know")
	}
}

func TestAStepGetsItsOwnDescriptorOfTheNamespace(t *testing.T) {
	namespace := must(os.Open("/proc/self/ns/net"))
	defer namespace.Close()
	m := resident(t, stepper(func(_ context.Context, _ step, got Task, _ io.Reader, _ io.Writer) error {
		byPath, err := os.Stat(got.Namespace)
		if err != nil || !os.SameFile(byPath, must(namespace.Stat())) || !os.SameFile(byPath, must(got.NetNS.Stat())) {
			return errors.New("another namespace")
		}
		return nil
	}))
	task := Task{ID: 1, NetNS: namespace, Namespace: "/a/path/that/the/mover/cannot/see"}
	if err := errors.Join(m.Checkpoint(t.Context(), task, io.Discard), m.Resume(t.Context(), task)); err != nil {
		t.Error(err)
	}
}

func TestAMoverCanSayThatItTouchedNothing(t *testing.T) {
	program, task := script(t, `[ $PERCH_TOKEN = refused ] && exit 100; exit 1`)
	socket := resident(t, stepper(func(_ context.Context, _ step, got Task, _ io.Reader, _ io.Writer) error {
		if got.Token == "refused" {
			return Untouched(io.EOF)
		}
		return io.EOF
	}))
	for _, m := range []Mover{program, socket} {
		for _, task.Token = range []string{"refused", "failed"} {
			if err := m.Checkpoint(t.Context(), task, io.Discard); err == nil || errors.Is(err, ErrUntouched) != (task.Token == "refused") {
				t.Errorf("a checkpoint that %s gave %v", task.Token, err)
			}
		}
	}
}
