package supervisor

import (
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"testing"

	"perch.example/perch/internal/version"
	"perch.example/perch/mover"
)

// twoCopies returns two of one task, on a new machine.
func twoCopies(t *testing.T) (first, second mover.Task) {
	t.Chdir(t.TempDir()) // since a socket's path is short
	if err := os.Mkdir(socketDir("."), 0o700); err != nil {
		t.Fatal(err)
	}
	return mover.Task{ID: 1, Token: "first", Dir: "."}, mover.Task{ID: 1, Token: "second", Dir: "."}
}

// listenAt leaves its socket when it is closed, as a killed supervisor does.
func listenAt(t *testing.T, path string) *net.UnixListener {
	l, err := mover.Listen(path)
	if err != nil {
		t.Fatal(err)
	}
	l.SetUnlinkOnClose(false)
	t.Cleanup(func() { _ = l.Close() })
	return l
}

func TestATaskThat04StartedIsRefusedAtEitherEnd(t *testing.T) {
	task, arriving := twoCopies(t)
	unchecking := struct{ mover.Mover }{mover.Socket("nowhere")}
	go mover.Serve(t.Context(), listenAt(t, addressPath(task)), unchecking)
	m := &Mover{logDir: "nowhere"}
	if report, err := m.Check(t.Context(), task); err != nil || !errors.Is(report.ColdObstacle(), errFrom04) {
		t.Errorf("the check gave %+v and %v", report, err)
	}
	if err := m.PrepareCheckpoint(t.Context(), task, io.Discard); !errors.Is(err, errFrom04) {
		t.Error("the source said", err)
	}
	if err := m.PrepareRestore(t.Context(), arriving, strings.NewReader("program\n")); !errors.Is(err, errFrom04) {
		t.Error("the target said", err)
	}
}

func TestAnAgentOf04FindsTheOneCopyThatLives(t *testing.T) {
	first, second := twoCopies(t)
	supervisor := listenAt(t, SocketPath(first))
	if err := showTo04(version.NewContext(t.Context(), version.V5), first); err != nil || exists(addressPath(first)) {
		t.Fatal("a socket goes by its address at version 0.5:", err)
	}
	ctx := version.NewContext(t.Context(), version.V4)
	if err := errors.Join(showTo04(ctx, first), showTo04(ctx, first)); err != nil || !hasAddressPath(first) {
		t.Fatal("0.4 would not find the first copy:", err)
	} else if exists(SocketPath(second)) {
		t.Fatal("the second copy's steps would reach the first")
	}
	listenAt(t, SocketPath(second))
	if showTo04(ctx, second) == nil {
		t.Error("the second copy took the name of one that lives")
	}
	if err := errors.Join(supervisor.Close(), showTo04(ctx, second), removeSocket(first)); err != nil || !hasAddressPath(second) {
		t.Fatal("0.4 would not find the second copy:", err)
	}
	if err := errors.Join(removeSocket(second), os.Remove(socketDir("."))); err != nil {
		t.Error(err)
	}
}

func TestASupervisorIgnoresTheEndingsOfAnotherCopy(t *testing.T) {
	own, other := twoCopies(t)
	w := new(slowDump)
	w.stopped.Store(true)
	s := steps{&supervisor{spec: spec{Task: own}, workload: w, held: true}}
	if err := s.Resume(t.Context(), other); err != nil || !w.stopped.Load() {
		t.Fatal("it was resumed:", err)
	}
	if err := s.Discard(t.Context(), other); err != nil { // the workload would panic
		t.Error(err)
	}
}
