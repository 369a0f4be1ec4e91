package memory

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/mover"
)

var (
	moves = flag.Int("moves", 6, "how often each random program moves")
	seed  = flag.Uint64("seed", 1, "the seed of the random programs and their moves")
)

const mebibyte = 1 << 20

func TestRandomMovesChangeNoByte(t *testing.T) {
	for i, habits := range []string{
		"locked diverges shares memfd open", "forks huge maps", "forks children shares", "watches-parent forks children shares memfd maps",
		"preloads children forks maps", "preloads children huge", "preloads children watches-parent", "aio direct huge",
	} {
		t.Run(habits, func(t *testing.T) {
			r, random := newRig(t, *seed, 6, strings.Fields(habits)...), rand.New(rand.NewPCG(*seed, uint64(i)))
			for range *moves {
				queue := time.Duration(random.IntN(60)) * time.Millisecond
				if m := r.move(&move{ready: func() { time.Sleep(queue) }, aborts: random.IntN(4) == 0}); m.ahead < 6*mebibyte {
					t.Fatalf("only %d bytes were copied ahead", m.ahead)
				}
			}
		})
	}
}

// large is a number of MiB far beyond what an idle churn changes.
const large = 96

func (r *rig) expectCopiedAhead(m *move) {
	r.Helper()
	if m.frozen > large*mebibyte/2 {
		r.Errorf("%d MiB were sent in the freeze", m.frozen/mebibyte)
	}
}

// inherited reports whether one of the program's areas has the flag that only the arena gives it.
func (r *rig) inherited() bool { return strings.Contains(r.read(r.processes()[0], "smaps"), " nr ") }

func TestMemoryIsNotSentInTheFreeze(t *testing.T) {
	for habit, inherits := range map[string]bool{"plain": true, "shares": true, "watches-parent": false, "in-the-arena": false, "direct": true, "aio": true} {
		t.Run(habit, func(t *testing.T) {
			r := newRig(t, 1, large, "idle", habit)
			if r.expectCopiedAhead(r.move(new(move))); r.inherited() != inherits {
				t.Errorf("it has inherited its pages: %v", !inherits)
			}
		})
	}
}

func TestMemoryIsStagedOnlyOnceCRIUHasStarted(t *testing.T) {
	r := newRig(t, 1, 6)
	script := fmt.Sprintf("#!/bin/bash\nread -t 1 <> <(:)\nexec %q \"$@\"\n", must(exec.LookPath("criu")))
	must(exec.Command("sh", "-c", `printf %s "$1" >"$0"; chmod +x "$0"`, r.dir+"/criu", script).Output())
	if r.move(new(move)); !r.inherited() {
		t.Error("it has not inherited its pages")
	}
}

// awaitRounds waits until a whole round has passed.
func (r *rig) awaitRounds(m *move) {
	before := m.rounds.Load()
	r.eventually("further rounds have begun", func() bool { return m.rounds.Load() > before+2 })
}

func (r *rig) tracked() bool {
	all := r.processes()
	return len(all) > 0 && strings.Contains(r.read(all[0], "smaps"), " uw ")
}

func TestWhatCannotBeTrackedIsDumped(t *testing.T) {
	for _, habits := range []string{"own-memory", "own-memory later"} {
		t.Run(habits, func(t *testing.T) {
			r := newRig(t, 1, large, strings.Fields("idle "+habits)...)
			m := r.move(&move{ready: func() {
				if r.tracked() != strings.HasSuffix(habits, "later") {
					t.Errorf("it is tracked: %v", r.tracked())
				}
				r.signal(r.processes()[0], unix.SIGUSR1)
				r.eventually("it has begun", func() bool { return !r.tracked() })
			}})
			if m.frozen < large*mebibyte || r.inherited() || !strings.Contains(m.warnings, "in the freeze") {
				t.Errorf("%d MiB were dumped, with the warning %q", m.frozen/mebibyte, m.warnings)
			}
		})
	}
}

func TestAProcessIsTrackedAgainAfterAnExec(t *testing.T) {
	r, m := newRig(t, 1, large, "idle", "exec", "later"), new(move)
	m.ready = func() {
		first := r.processes()[0]
		r.signal(first, unix.SIGUSR1)
		r.eventually("it runs afresh", func() bool { return strings.HasSuffix(r.read(first, "cmdline"), "idle\x00") })
		r.awaitCheck()
		r.eventually("it is tracked", r.tracked)
		r.awaitRounds(m)
	}
	r.expectCopiedAhead(r.move(m))
}

func (r *rig) held() (threads int) {
	first := r.processes()[0]
	for _, thread := range must(os.ReadDir(r.proc() + first + "/task")) {
		if thread.Name() != first && !strings.Contains(r.read(thread.Name(), "status"), "TracerPid:\t0\n") {
			threads++
		}
	}
	return threads
}

func TestAFastWriterIsThrottledUntilItsMoveAborts(t *testing.T) {
	r := newRig(t, 1, 16, "hot")
	ctx, abort := context.WithCancel(t.Context())
	defer abort()
	m, target, ended := &move{ready: func() { <-ctx.Done() }}, r.newCopy(), make(chan error, 1)
	go func() {
		_, err := pass(mover.WithRounds(ctx, m), 200*mebibyte, r.PrepareCheckpoint, target.PrepareRestore)
		ended <- err
	}()
	r.eventually("it is throttled", func() bool { return r.held() > 0 })
	if abort(); <-ended == nil {
		t.Fatal("the move went on")
	}
	check(r.Resume(t.Context(), task))
	if r.awaitCheck(); r.held() > 0 || r.tracked() {
		t.Error("it is still held or tracked")
	}
	r.move(new(move))
}
