package podman

import (
	"context"
	"encoding/json"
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
		passing := errors.Is(err, errCopying) || errors.Is(err, errRewriting)
		if !passing || !wait.For(ctx, copiesPoll) {
			return nil, err
		}
	}
}

var (
	errCopying   = errors.New("`podman cp` is still copying files to or from the container")
	errRewriting = errors.New("the container's configuration is still being written")
)

func tryHoldCopies(n *transit.Note) (held leases, err error) {
	var namespaces []string
	for _, id := range ids(n) {
		record, err := wrapper.Find(n.Container(id).Ref)
		if err != nil {
			return held, err
		}
		config, err := leaseConfig(filepath.Join(record.Bundle, runc.ConfigName))
		if err != nil {
			return held, err
		}
		held = append(held, config)
		namespace, err := os.Readlink(fmt.Sprintf("/proc/%d/ns/mnt", record.Root()))
		if err != nil {
			return held, fmt.Errorf("container %s no longer runs: %w", id, err)
		}
		namespaces = append(namespaces, namespace)
	}
	return held, checkNoCopy(namespaces)
}

// leaseConfig keeps others from opening a bundle's configuration until the result is closed.
//
// No lease is granted on a file that another has open, and Podman's service leaves this one open after any inspection. So such
// a file is replaced by an equal one. A `podman cp` that has the old file has opened the namespace first, so checkNoCopy finds it.
func leaseConfig(path string) (*os.File, error) {
	config, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	err = takeLease(config)
	if err == nil {
		return config, nil
	}
	defer func() { _ = config.Close() }()
	if !errors.Is(err, unix.EAGAIN) {
		return nil, err
	}
	fresh, err := os.CreateTemp(filepath.Dir(path), runc.ConfigName+".")
	if err != nil {
		return nil, err
	}
	if err := replaceLeased(config, fresh); err != nil {
		return nil, errors.Join(err, fresh.Close(), os.Remove(fresh.Name()))
	}
	return fresh, nil
}

func takeLease(file *os.File) error {
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
	if err == nil || errors.Is(err, unix.EINVAL) { // which says that the machine has switched leases off
		return nil
	}
	return fmt.Errorf("take a lease on %s: %w", file.Name(), err)
}

// replaceLeased gives a new file a configuration's contents, a lease, and then its name.
func replaceLeased(config, fresh *os.File) error {
	old, err := config.Stat()
	if err != nil {
		return err
	}
	text, err := io.ReadAll(config)
	if err != nil {
		return err
	}
	if _, err := fresh.Write(text); err != nil {
		return err
	}
	if err := fresh.Chmod(old.Mode()); err != nil {
		return err
	}
	if err := takeLease(fresh); err != nil {
		return err
	}
	now, err := os.Stat(config.Name())
	if err != nil {
		return err
	}
	if !json.Valid(text) || !os.SameFile(old, now) {
		return errRewriting
	}
	return os.Rename(fresh.Name(), config.Name())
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
