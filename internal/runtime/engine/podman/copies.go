package podman

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/runtime/runc"
	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/internal/runtime/wrapper"
)

// `podman cp` calls no runc, so no gate holds it back. This file keeps it from writing after the last round of files.
//
// For a container that runs, Podman opens the mount namespace, reads the bundle's configuration, and then enters. So a
// lease on the configuration stops new copies, and the open namespace shows those that are under way. For a container that
// has ended, Podman writes to the layer and the volumes directly, which seal.go prevents.

// copiesPoll is how often HoldCopies looks for the end of a copy.
const copiesPoll = 20 * time.Millisecond

// leases keep any other process from opening their files, until they are closed.
type leases []*os.File

func (l leases) Close() (failed error) {
	for _, file := range l {
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // A child that is being started may have the descriptor too.
		failed = errors.Join(failed, file.Close())
	}
	return failed
}

// HoldCopies returns once no `podman cp` is under way in a note's containers. Later ones wait until the result is closed.
func HoldCopies(ctx context.Context, n *transit.Note) (io.Closer, error) {
	for {
		held, err := tryHoldCopies(n)
		if err == nil {
			return held, nil
		}
		_ = held.Close() // A copy that was found may be waiting for a lease.
		if !errors.Is(err, errCopying) || !wait.For(ctx, copiesPoll) {
			return nil, err
		}
	}
}

var errCopying = errors.New("`podman cp` is still copying files to or from the container")

func tryHoldCopies(n *transit.Note) (held leases, err error) {
	var namespaces []string
	for _, id := range ids(n) {
		record, err := wrapper.Find(n.Container(id).Ref)
		if err != nil {
			return held, err
		}
		config, err := os.Open(filepath.Join(record.Bundle, runc.ConfigName))
		if err != nil {
			return held, err
		}
		held = append(held, config)
		_, err = unix.FcntlInt(config.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
		if errors.Is(err, unix.EAGAIN) { // Podman is reading it.
			return held, errCopying
		}
		if err != nil && !errors.Is(err, unix.EINVAL) { // which says that the machine has switched leases off
			return held, fmt.Errorf("take a lease on %s: %w", config.Name(), err)
		}
		namespace, err := os.Readlink(fmt.Sprintf("/proc/%d/ns/mnt", record.Root()))
		if err != nil {
			return held, fmt.Errorf("container %s no longer runs: %w", id, err)
		}
		namespaces = append(namespaces, namespace)
	}
	return held, checkNoCopy(namespaces)
}

// checkNoCopy fails if a Podman has one of some mount namespaces open.
func checkNoCopy(namespaces []string) error {
	all, err := procfs.AllProcs()
	for _, p := range all {
		if name, _ := p.Comm(); name != "podman" { // It may have ended.
			continue
		}
		open, _ := p.FileDescriptorTargets()
		if slices.ContainsFunc(open, func(target string) bool { return slices.Contains(namespaces, target) }) {
			return errCopying
		}
	}
	return err
}
