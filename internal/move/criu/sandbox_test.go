package criu

import (
	"os"
	"os/exec"
	"sync"
	"syscall"
	"testing"
)

func TestOneProbeServesManyTasksAtOnce(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/btf/vmlinux"); err != nil || os.Geteuid() != 0 {
		t.Skip("a probe needs root, and a kernel with BTF")
	}
	var tasks []int
	for range 3 {
		cmd := exec.Command("sleep", "3600")
		cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
		must(0, cmd.Start())
		t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
		tasks = append(tasks, cmd.Process.Pid)
	}
	var checks sync.WaitGroup
	for _, own := range tasks {
		checks.Go(func() {
			for range 10 {
				threads := must(hiddenThreads(own))
				for _, pid := range tasks {
					if _, found := threads[pid]; found != (pid == own) {
						t.Errorf("in the namespace of %d, finding %d gave %v", own, pid, found)
					}
				}
			}
		})
	}
	checks.Wait()
}
