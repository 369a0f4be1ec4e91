package supervisor

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
)

// Visit starts a command in a task's network namespace, with the tasks' resolver. In all else it is the caller's.
// It returns the mount namespace that the command shares only with its descendants.
func Visit(namespace *os.File, machineDir string, cmd *exec.Cmd) (mounts *os.File, _ error) {
	err := spare.Thread(func() error {
		if err := enterNetwork(namespace, machineDir); err != nil {
			return fmt.Errorf("enter the task's network: %w", err)
		} else if mounts, err = os.Open("/proc/thread-self/ns/mnt"); err != nil {
			return err
		} else if err := cmd.Start(); err != nil {
			return errors.Join(err, mounts.Close())
		}
		return nil
	})
	return mounts, err
}

func enterNetwork(namespace *os.File, machineDir string) error {
	if err := unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET); err != nil {
		return err
	}
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return err
	}
	if err := enslaveMounts(); err != nil {
		return err
	}
	return mountResolver(machineDir, cover)
}

// ExitCode returns what a shell would give for a command that has ended.
func ExitCode(cmd *exec.Cmd) int { return exitCode(cmd.ProcessState.Sys().(syscall.WaitStatus)) }
