package supervisor

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// Visit starts a command in a task's network namespace, with the tasks' resolver. In all else it is the caller's.
func Visit(namespace *os.File, machineDir string, cmd *exec.Cmd) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // for good, so that the thread ends with its namespaces
		err := enterNetwork(namespace, machineDir)
		if err != nil {
			result <- fmt.Errorf("enter the task's network: %w", err)
			return
		}
		result <- cmd.Start()
	}()
	return <-result
}

func enterNetwork(namespace *os.File, machineDir string) error {
	if err := cmp.Or(unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET), unix.Unshare(unix.CLONE_NEWNS)); err != nil {
		return err
	}
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""); err != nil {
		return err
	}
	return mountResolver(machineDir, cover)
}

// ExitCode returns what a shell would give for a command that has ended.
func ExitCode(cmd *exec.Cmd) int { return exitCode(cmd.ProcessState.Sys().(syscall.WaitStatus)) }
