//go:build amd64

package standby

import (
	"bytes"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
)

func TestAMappedFileMayChangeOnTheTargetUntilTheFreeze(t *testing.T) {
	program := compile(t, "contained")
	t.Run("replaced", func(t *testing.T) {
		k, c := startContainer(t, 0, program, "mapped-files")
		k.expectKept()
		c.fill = func() { check(os.WriteFile(c.volume+"/data", make([]byte, 4*pageSize), 0o600)) }
		k.moveContainer(c)
		k.expectKept()
	})
	t.Run("cut short and filled again", func(t *testing.T) {
		k, c := startContainer(t, 0, program, "mapped-files")
		k.expectKept()
		c.fill = func() { check(c.copyFiles()) }
		k.target.AwaitFiles = func() error { return os.WriteFile(c.volume+"/data", must(os.ReadFile(c.oldVolume+"/data")), 0) }
		k.mustRefuse("cut short")
		k.expectKept()
	})
	t.Run("missing", func(t *testing.T) {
		k, _ := startContainer(t, 0, program, "mapped-files")
		k.expectKept()
		k.target.AwaitFiles = nil
		k.mustRefuse("has no /mnt/data")
		k.expectKept()
	})
}

func TestPagesThatAreDroppedAfterTheRoundsAreDroppedInTheStandby(t *testing.T) {
	k, c := startContainer(t, 0, compile(t, "contained"), "dropped-pages")
	k.expectKept()
	k.beforeFreeze = k.expectKept
	for range 3 {
		k.moveContainer(c)
	}
}

func TestDroppedPagesOfAFileShowTheFileAgain(t *testing.T) {
	k, c := startContainer(t, 0, compile(t, "contained"), "dropped-copies")
	k.expectKept()
	k.beforeFreeze = k.expectKept
	k.moveContainer(c)
	k.expectKept()
}

// Each task has 64 MiB that its freeze must copy. Both movers run in this process.
func TestAMoverHoldsNoSecondCopy(t *testing.T) {
	program := compile(t, "contained")
	for _, kind := range []string{"filled-hole", "deleted-files"} {
		t.Run(kind, func(t *testing.T) {
			k, c := startContainer(t, 0, program, kind)
			k.expectKept()
			k.target.AwaitFiles = func() error { return exec.Command("cp", "-r", c.oldVolume+"/.", c.volume).Run() }
			var before, after runtime.MemStats
			k.beforeFreeze = func() {
				k.expectKept()
				runtime.ReadMemStats(&before)
			}
			k.beforeRelease = func(standby int) {
				runtime.ReadMemStats(&after)
				k.compareMemory(standby)
			}
			k.mustMove()
			k.expectKept()
			if taken := after.TotalAlloc - before.TotalAlloc; taken > 32<<20 {
				t.Errorf("the freeze has allocated %d MiB", taken>>20)
			}
		})
	}
}

func TestDeletedFilesReachATargetThatTakesNoPieces(t *testing.T) {
	k, c := startContainer(t, 0, compile(t, "contained"), "deleted-files")
	k.expectKept()
	k.source.StreamsContents = false
	k.moveContainer(c)
	k.expectKept()
}

func TestAStandbyIsTheFirstToBeKilledUntilItsFreeze(t *testing.T) {
	k, c := startContainer(t, 0, compile(t, "contained"), "idle-threads", "1")
	k.expectKept()
	scoreOf := func(pid int) string { return string(must(os.ReadFile(procPath(pid, "oom_score_adj")))) }
	own, standby := scoreOf(k.pid), make(chan int, 1)
	k.launched = func(pid int) { standby <- pid }
	k.beforeFreeze = func() {
		if score := scoreOf(<-standby); score != "1000\n" {
			t.Errorf("the standby's score is %s", score)
		}
	}
	k.moveContainer(c)
	if score := scoreOf(k.pid); score != own {
		t.Errorf("its score was %s, and is %s", own, score)
	}
}

func TestAWriteThatCouldGoUnseenIsRefused(t *testing.T) {
	k, _ := startContainer(t, 0, compile(t, "contained"), "own-memory")
	k.expectKept()
	source := must(k.engine.NewSource(k.pid, io.Discard, k.source))
	defer source.Close()
	must(source.Round())
	k.expectKept()
	if _, err := source.Round(); err == nil || !strings.Contains(err.Error(), "/proc") {
		t.Errorf("the round gave %v", err)
	}
}

func TestAStandbyThatIsGivenUpLeavesASharedFileAsItWas(t *testing.T) {
	k, c := startContainer(t, 0, compile(t, "contained"), "robust-mutex")
	k.expectKept()
	k.abort = true
	k.mustMove()
	if !bytes.Equal(must(os.ReadFile(c.volume+"/mutex")), must(os.ReadFile(c.oldVolume+"/mutex"))) {
		t.Error("its mutex has been marked as abandoned")
	}
}
