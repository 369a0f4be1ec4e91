package wrapper

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/opencontainers/runtime-spec/specs-go"

	"perch.example/perch/internal/runtime/runc"
)

// A container that starts in a task which has moved must share with its siblings what it would have shared without the move.

// siblingsOf returns the containers that run in the network namespace which a configuration joins.
func siblingsOf(config *specs.Spec) ([]*Record, error) {
	joined := runc.Namespace(config, specs.NetworkNamespace)
	if joined == nil || joined.Path == "" {
		return nil, nil
	}
	return InNetworkAt(joined.Path)
}

// rejoinSharedMemory gives a container the /dev/shm of the sibling whose IPC namespace it joins. Podman does that by itself,
// but forgets it in the record of a container that has arrived, and makes it an empty one at each later start.
func rejoinSharedMemory(config *specs.Spec, bundle string, siblings []*Record) error {
	own, joined := sharedMemoryOf(config), runc.Namespace(config, specs.IPCNamespace)
	if own == nil || own.Source != filepath.Join(bundle, "shm") || joined == nil {
		return nil
	}
	at := slices.IndexFunc(siblings, func(r *Record) bool { return joined.Path == fmt.Sprintf("/proc/%d/ns/ipc", r.Root()) })
	if at < 0 {
		return nil
	}
	owners, err := siblings[at].Config()
	if err != nil {
		return err
	}
	shared := sharedMemoryOf(owners)
	if shared == nil {
		return nil
	}
	wrong := own.Source
	own.Source = shared.Source
	return replaceInConfig(bundle, `"`+wrong+`"`, `"`+own.Source+`"`)
}

// sharedMemoryOf returns a configuration's bind mount of /dev/shm, or nil.
func sharedMemoryOf(config *specs.Spec) *specs.Mount {
	at := slices.IndexFunc(config.Mounts, func(m specs.Mount) bool { return m.Destination == "/dev/shm" && runc.IsBind(m) })
	if at < 0 {
		return nil
	}
	return &config.Mounts[at]
}

// replaceInConfig edits a bundle's configuration as text, since that may have fields which are newer than we are.
func replaceInConfig(bundle, wrong, right string) error {
	path := filepath.Join(bundle, runc.ConfigName)
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return os.WriteFile(path, bytes.ReplaceAll(text, []byte(wrong), []byte(right)), 0o600)
}

// movedClocks returns the offsets of the first sibling that does not have this machine's clocks, or nothing.
func movedClocks(siblings []*Record) (string, error) {
	for _, sibling := range siblings {
		theirs, err := sibling.clockOffsets()
		if hasEnded(err) || err == nil && len(theirs) == 0 {
			continue
		}
		if err != nil {
			return "", err
		}
		ours, err := os.ReadFile(ownOffsets)
		if err != nil {
			return "", err
		}
		if !bytes.Equal(ours, theirs) {
			return string(theirs), nil
		}
	}
	return "", nil
}

// createAmong has runc create a container with the clocks of its siblings.
func (c call) createAmong(siblings []*Record, r *Record, config *specs.Spec) error {
	if c.verb != "create" || runc.Namespace(config, specs.TimeNamespace) != nil {
		return c.become(r)
	}
	offsets, err := movedClocks(siblings)
	if err != nil {
		return fmt.Errorf("read the clocks of the task's other containers: %w", err)
	}
	if offsets == "" {
		return c.become(r)
	}
	cmd := exec.Command(r.Runtime.Path, c.args...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = os.Stdin, os.Stdout, os.Stderr
	return r.Runtime.WithClocks(r.ID, offsets, cmd.Run)
}
