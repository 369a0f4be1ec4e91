package memory

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"

	"perch.example/perch/mover"
	"perch.example/perch/tests/known"
)

func (r *rig) expectLost(bug string) {
	r.Helper()
	if err := r.tryMove(new(move)); err != nil {
		r.Fatal(err)
	}
	var symptom error
	if r.signal(r.processes()[0], syscall.SIGUSR1); r.awaitName("kept", "lost") == "lost" {
		symptom = errors.New("the program has lost it")
	}
	known.Fails(r, bug, symptom)
}

// A lateSource calls between after its dump, and before the target has any of that.
type lateSource struct {
	mover.Mover
	between func() error
}

func (s lateSource) Checkpoint(ctx context.Context, t mover.Task, to io.Writer) error {
	var state bytes.Buffer
	if err := errors.Join(s.Mover.Checkpoint(ctx, t, &state), s.between()); err != nil {
		return err
	}
	_, err := state.WriteTo(to)
	return err
}

func TestAChangeThatAWatchWouldMissAbortsAMove(t *testing.T) {
	create := func(dir string) error { return os.WriteFile(dir+"/new", nil, 0o600) }
	write := func(dir string) error { return os.WriteFile(dir+"/file", []byte("new"), 0o600) }
	for habit, change := range map[string]func(dir string) error{
		"file_event":           func(dir string) error { return os.Mkdir(dir+"/new", 0o700) },
		"write_in_directory":   write,
		"write_to_file":        write,
		"event_beside_a_ghost": create,
	} {
		t.Run(habit, func(t *testing.T) {
			r := newKeeper(t, habit)
			if err := r.tryMove(new(move)); err != nil {
				t.Fatal("with no change, the move gave", err)
			}
			r.Mover = lateSource{r.Mover, func() error { return change(r.run + "/d") }}
			if err := r.tryMove(new(move)); err == nil || !strings.Contains(err.Error(), "changed while the task was frozen") {
				t.Fatal("the move gave", err)
			}
			r.expectKept()
		})
	}
}

func TestAWatchHearsOfTheFreezesChanges(t *testing.T) {
	r := newKeeper(t, "event_beside_a_ghost")
	r.Mover = lateSource{r.Mover, func() error { return os.Remove(r.run + "/d/file") }}
	r.expectLost("move-hides-the-freezes-file-events")
}

func TestAUnixConnectionStillNamesAProcessThatHasGivenUpTwoUsers(t *testing.T) {
	newSetter(t, "maker_without_two_users").expectLost("unix-peer-that-has-ended-becomes-another")
}

func TestARingMovesHoweverManyRequestsItHasServed(t *testing.T) {
	r := newKeeper(t, "old_ring")
	err := r.tryMove(new(move))
	if r.expectKept(); err != nil && !strings.Contains(err.Error(), "too many") {
		t.Fatal(err)
	}
	known.Fails(t, "node-that-has-served-millions-never-moves-live", err)
}

func TestAWrittenMappingOfAFamilyKeepsALockThatIsTakenAfterTheMove(t *testing.T) {
	newKeeper(t, "large_forked_late_flock").expectLost("criu-parts-a-mapping-from-its-descriptor")
}

func TestAnAreaThatWasCopiedAheadTakesInANewMapping(t *testing.T) {
	newKeeper(t, "replaced_part").expectLost("inherited-area-takes-in-no-new-mapping")
}
