package memory

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/mover"
)

// newOddity starts testdata/oddities.c.
func newOddity(t *testing.T, args ...string) *rig {
	r := startRig(t, "oddities", args...)
	if r.awaitName("ready", "lost") == "lost" {
		t.Skip("this machine cannot set that up")
	}
	return r
}

func TestProcessesWithOneAddressSpaceAreRefusedUnharmed(t *testing.T) {
	const reason = "one address space"
	t.Run("by a check", func(t *testing.T) {
		r := newOddity(t, "one_address_space")
		report, err := mover.Check(t.Context(), r.Mover, task)
		if err != nil || len(report.Obstacles) != 1 || !strings.Contains(report.Obstacles[0].Reason, reason) {
			t.Error("the check gave", report.Obstacles, err)
		}
		if err := r.tryMove(new(move)); err == nil || !strings.Contains(err.Error(), reason) {
			t.Error("the move gave", err)
		}
		r.expectKept()
	})
	t.Run("in the freeze", func(t *testing.T) {
		r := newOddity(t, "late_address_space")
		if err := r.tryMove(&move{ready: func() {
			r.signal(r.processes()[0], unix.SIGUSR2)
			r.eventually("it has cloned", func() bool { return len(r.processes()) > 1 })
		}}); err == nil || !strings.Contains(err.Error(), reason) {
			t.Error("the move gave", err)
		}
		r.expectKept()
	})
}

func TestAChildOfVforkIsNoObstacle(t *testing.T) {
	r := newOddity(t, "slow_vfork")
	r.eventually("it has vforked", func() bool { return len(r.processes()) == 3 })
	if report, err := mover.Check(t.Context(), r.Mover, task); err != nil || len(report.Obstacles) > 0 {
		t.Error("the check gave", report.Obstacles, err)
	}
}

// moveTo is tryMove for a target that a test has changed.
func (r *rig) moveTo(target *instance) {
	r.Helper()
	for _, step := range []struct {
		send    func(context.Context, mover.Task, io.Writer) error
		receive func(context.Context, mover.Task, io.Reader) error
	}{{r.PrepareCheckpoint, target.PrepareRestore}, {r.Checkpoint, target.Restore}} {
		if _, err := pass(mover.WithRounds(r.Context(), new(move)), 0, step.send, step.receive); err != nil {
			r.Fatal(err)
		}
	}
	r.end()
	r.instance = target
	check(r.Resume(r.Context(), task))
}

func TestARingMovesToAnAgentWhoseStackHasNoLimit(t *testing.T) {
	r := newOddity(t, "high_ring")
	target := r.newCopy()
	check(unix.Prlimit(target.supervisor.Process.Pid, unix.RLIMIT_STACK, &unix.Rlimit{Cur: unix.RLIM_INFINITY, Max: unix.RLIM_INFINITY}, nil))
	r.moveTo(target)
	r.expectKept()
}

// The machine's setting is not the test's to change, so the target is only shown another, in its own mount namespace.
func TestARestoreWithoutHugePagesGivesTheSettingBack(t *testing.T) {
	for _, args := range []string{"sparse", "sparse staged"} {
		t.Run(args, func(t *testing.T) {
			r := newOddity(t, strings.Fields(args)...)
			target := r.newCopy()
			must(mover.Check(t.Context(), target.Mover, task)) // by whose answer it has made its mounts
			check(os.WriteFile(r.dir+"/enabled", []byte("[always] madvise never\n"), 0o600))
			must(exec.Command("nsenter", "--mount", "--target", fmt.Sprint(target.supervisor.Process.Pid),
				"mount", "--bind", r.dir+"/enabled", "/sys/kernel/mm/transparent_hugepage/enabled").Output())
			r.moveTo(target)
			r.expectKept()
		})
	}
}
