//go:build amd64

package standby

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func compileTrees(t testing.TB) string {
	program := compile(t, "trees")
	check(os.Chmod(filepath.Dir(filepath.Dir(program)), 0o755))
	return program
}

// Every second move has a question between its rounds and its freeze, so that has children which the target has never heard of.
func TestEachKindOfTreeIsCarried(t *testing.T) {
	const root, nobody = 0, 65534
	program := compileTrees(t)
	for _, row := range []struct {
		kind string
		user uint32
	}{
		{"generations", root},
		{"generations", nobody},
		{"sessions", nobody},
		{"subreaper", nobody},
		{"zombies", root},
		{"ignored-zombies", root},
		{"continued", root},
		{"shared-files", root},
		{"threads-children", nobody},
		{"settings", root},
		{"signalled-channel", nobody},
		{"entrypoint", root},
		{"zero-device", root},
		{"successors", nobody},
		{"shared-memory", nobody},
		{"segments", root},
		{"segments", nobody},
	} {
		t.Run(row.kind, func(t *testing.T) {
			k, c := startContainer(t, row.user, program, row.kind)
			ask := func() {
				k.expectKept()
				if line := must(c.output.ReadString('\n')); line != "asked\n" {
					t.Fatalf("its output has %q", line)
				}
			}
			ask()
			check(k.engine.Check(k.pid, k.source))
			for moves := range 4 {
				k.beforeFreeze = nil
				if moves%2 == 1 {
					k.beforeFreeze = k.expectKept // Its output goes to the old copy's pipe.
				}
				if moves == 3 {
					k.pretendAnotherKernel()
				}
				k.moveContainer(c)
				ask()
			}
		})
	}
}

// Each process alone equals its standby in the first three, so only their relations tell.
func TestATreeThatNoStandbysCanEqualIsRefused(t *testing.T) {
	program := compileTrees(t)
	for kind, refusal := range map[string]string{
		"one-directory":    "only in the source does process 2 share its fs with process 1",
		"one-memory":       "only in the source does process 2 share its mm with process 1",
		"own-host-name":    "only in the copy does process 2 share a namespace",
		"own-ids":          "PID namespace of its own",
		"divided-memory":   "that their standbys cannot",
		"threads-memory":   "that their standbys cannot",
		"patched-file":     "that their standbys cannot",
		"passing-obstacle": "userfaultfd",
	} {
		t.Run(kind, func(t *testing.T) {
			k := start(t, program, kind)
			k.source.Contained = true
			k.expectKept()
			k.mustRefuse(refusal)
			k.expectKept()
		})
	}
}

func TestAChildThatEndsInTheRoundsRefusesNothing(t *testing.T) {
	k := start(t, compileTrees(t), "passing-obstacle")
	k.expectKept()
	if err := k.engine.Check(k.pid, k.source); err == nil || !strings.Contains(err.Error(), "in process 2 (trees)") {
		t.Errorf("a child that lasts gives %v", err)
	}
	k.afterFirstRound = k.expectKept
	k.mustMove()
	k.expectKept()
}

// anonymousMemory adds up the shares that a tree's processes have of their pages.
func (k *task) anonymousMemory() (kibibytes int) {
	for _, pid := range k.processesOf(k.pid) {
		_, rest, _ := strings.Cut(string(must(os.ReadFile(procPath(pid, "smaps_rollup")))), "Pss_Anon:")
		var share int
		must(fmt.Sscan(rest, &share))
		kibibytes += share
	}
	return kibibytes
}

func TestForkedMemoryStaysShared(t *testing.T) {
	program := compileTrees(t)
	for _, kind := range []string{"forked-memory", "siblings-memory"} {
		t.Run(kind, func(t *testing.T) {
			k, c := startContainer(t, 0, program, kind)
			k.expectKept()
			before := k.anonymousMemory()
			for range 3 {
				k.moveContainer(c)
				k.expectKept()
				if after := k.anonymousMemory(); after > before+before/30 {
					t.Fatalf("it had %d KiB, and now has %d", before, after)
				}
			}
		})
	}
}

func TestAnAbortLeavesSharedHugePagesShared(t *testing.T) {
	k, _ := startContainer(t, 0, compileTrees(t), "shared-huge-pages")
	k.expectKept()
	before := k.anonymousMemory()
	k.afterFirstRound, k.abort = k.expectKept, true
	k.mustMove()
	if after := k.anonymousMemory(); after > before+before/4 {
		t.Errorf("it had %d KiB, and now has %d", before, after)
	}
}

func TestAStandbyThatIsMadeAfreshAbandonsNoMutex(t *testing.T) {
	k, c := startContainer(t, 0, compileTrees(t), "orphans-mutex")
	k.expectKept()
	k.beforeFreeze = k.expectKept
	k.moveContainer(c)
	k.expectKept()
}

// BenchmarkTreeFreeze is BenchmarkFreeze for a process with idle forks.
func BenchmarkTreeFreeze(b *testing.B) {
	for _, workers := range []string{"0", "1", "8", "32"} {
		b.Run(workers, func(b *testing.B) {
			k := start(b, compileTrees(b), "workers", workers)
			measureFreeze(b, k, k.expectKept)
		})
	}
}
