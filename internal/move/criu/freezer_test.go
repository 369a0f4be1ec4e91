package criu

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/cgroup"
)

func TestAFreezerHidesNeitherAStopNorAnEarlierPause(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("making a cgroup needs root")
	}
	for _, group := range must(cgroup.Of(os.Getpid())).Mounted() {
		if group.Controllers != nil && !slices.Contains(group.Controllers, "freezer") {
			continue
		}
		group.Path = filepath.Join(group.Path, rand.Text())
		must(0, os.Mkdir(group.Dir(), 0o755))
		job, f := exec.Command("sleep", "600"), must(newFreezer(group.Dir()))
		must(0, job.Start())
		t.Cleanup(func() { _, _, _, _ = f.thaw(), job.Process.Kill(), job.Wait(), os.Remove(group.Dir()) })
		pid := job.Process.Pid
		must(0, cgroup.Set{group}.Join(pid))
		must(0, unix.Kill(pid, unix.SIGSTOP))
		for !must(readStatus(pid)).stopped {
			doze(0)
		}
		must(0, f.checkThawed())
		must(0, f.freeze())
		if !strings.Contains(fmt.Sprint(checkNoneStopped(Tree{Root: pid})), "is stopped") || f.checkThawed() == nil || !slices.Equal(must(f.processes()), []int{pid}) {
			t.Errorf("in %s the checks give %v and %v, for the processes %v", f.dir, checkNoneStopped(Tree{Root: pid}), f.checkThawed(), must(f.processes()))
		}
	}
}
