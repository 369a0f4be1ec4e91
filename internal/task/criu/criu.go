// Package criu checkpoints and restores the processes of one task with CRIU. It runs in the task's supervisor.
//
// Both kinds of workload keep to the same recipe. CRIU runs inside the task's network namespace, so it has none to
// dump. It locks no traffic and skips connections that have not been accepted, since the agents hold and carry those.
// What CRIU would then drop without a word is either carried beside its images, or refused.
// A dump leaves the processes stopped, with their sockets whole, so an abort only has to continue them.
//
// Before the freeze the target makes the task's namespaces, and both supervisors start CRIU, so the freeze holds only
// the dump, the copy and the restore. What a Podman container wrote to its root is kept in the host's task-log-dir.
package criu

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	gocriu "github.com/checkpoint-restore/go-criu/v8"
	"golang.org/x/sys/unix"
)

const (
	// minVersion is 4.2. Earlier ones cannot restore TCP connections on current kernels, or leave a restore stopped.
	minVersion = 40200
	// ghostLimit is the largest deleted file that a task may have open.
	ghostLimit = 256 << 20
	logName    = "criu.log"
)

// Check reports why this machine's CRIU cannot move tasks. The warning says what would only make moves slow.
func Check(ctx context.Context) (warning string, err error) {
	path, err := exec.LookPath("criu")
	if err != nil {
		return "", fmt.Errorf("moving tasks with CRIU needs version 4.2 or later: %w", err)
	}
	version, err := gocriu.MakeCriu().GetCriuVersion()
	if err != nil {
		return "", fmt.Errorf("ask %s for its version: %w", path, err)
	}
	if version < minVersion {
		return "", fmt.Errorf("%s is version %d.%d, and moving tasks needs 4.2 or later", path, version/10000, version/100%100)
	}
	// This also has CRIU probe the kernel and cache what it finds, which no freeze then waits for.
	if out, err := exec.CommandContext(ctx, path, "check").CombinedOutput(); err != nil {
		return "", fmt.Errorf("`criu check` fails on this machine: %w: %s", err, complaints(out))
	}
	var run unix.Statfs_t
	if err := unix.Statfs("/run", &run); err != nil {
		return "", os.NewSyscallError("statfs /run", err)
	}
	if run.Type != unix.TMPFS_MAGIC {
		warning = "/run is not a tmpfs, so CRIU probes the kernel again in every freeze, which adds over 100 ms"
	}
	return warning, nil
}

// complaints returns the first errors in CRIU's output, which name the cause. Later ones only follow from it.
func complaints(log []byte) string {
	const most = 2
	var lines []string
	for line := range bytes.Lines(log) {
		_, text, isError := bytes.Cut(line, []byte("Error ("))
		// CRIU logs as an error that it may not raise its own limit on files, and carries on.
		if isError && len(lines) < most && !bytes.Contains(text, []byte("RLIMIT_NOFILE for self")) {
			_, text, _ = bytes.Cut(text, []byte("): "))
			lines = append(lines, string(bytes.TrimSpace(text)))
		}
	}
	return strings.Join(lines, "; ")
}

// explain adds what a log says to the failure of a dump or restore.
func explain(err error, log string) error {
	text, _ := os.ReadFile(log) // there is none if CRIU never began
	if cause := complaints(text); err != nil && cause != "" {
		return errors.New("CRIU: " + cause)
	}
	return err
}

// Stdio gives a workload its input and output. They are pipes, which CRIU can replace at a restore.
type Stdio interface {
	// Pipes returns the workload's ends, which the caller closes once it has passed them on.
	Pipes() ([3]*os.File, error)
}

func closeAll(files [3]*os.File) {
	for _, f := range files {
		_ = f.Close()
	}
}

// scratch is an empty directory in memory, for one dump or restore.
type scratch string

func (s scratch) path(name string) string { return filepath.Join(string(s), name) }

func (s scratch) clear() error {
	return errors.Join(os.RemoveAll(string(s)), os.Mkdir(string(s), 0o700))
}
