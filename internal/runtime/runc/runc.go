// Package runc calls runc, from version 1.1 on, and makes up for what its versions leave CRIU to get wrong.
package runc

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	gorunc "github.com/containerd/go-runc"
	"github.com/opencontainers/runtime-spec/specs-go"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
)

// ConfigName is that of a bundle's configuration.
const ConfigName = "config.json"

// A Runtime is a runc, with the flags that all calls for a container must have.
type Runtime struct {
	Path    string `json:"path"`
	Root    string `json:"root,omitempty"`
	Systemd bool   `json:"systemd,omitempty"`
}

// Default is the runtime of a container that has no engine.
var Default = Runtime{Path: "runc"}

// Client makes the calls that need no descriptors.
func (r Runtime) Client() *gorunc.Runc {
	return &gorunc.Runc{Command: r.Path, Root: r.Root, SystemdCgroup: r.Systemd}
}

// Command returns a call whose complaints go to a file, because a container that it starts keeps its output.
func (r Runtime) Command(log string, args ...string) *exec.Cmd {
	flags := []string{"--log", log, "--log-format", "json"}
	if r.Root != "" {
		flags = append(flags, "--root", r.Root)
	}
	if r.Systemd {
		flags = append(flags, "--systemd-cgroup")
	}
	return exec.Command(r.Path, append(flags, args...)...)
}

// Detached returns a Command whose verb, with its flags, leaves a container behind.
func (r Runtime) Detached(log, id, bundle, pidFile string, verb []string) *exec.Cmd {
	if verb[0] != "create" { // which always detaches, and has no such flag
		verb = append(slices.Clip(verb), "--detach")
	}
	return r.Command(log, slices.Concat(verb, []string{"--bundle", bundle, "--pid-file", pidFile, "--", id})...)
}

// A Complaint is a line of runc's log.
type Complaint struct {
	Level   string `json:"level"`
	Message string `json:"msg"`
}

// Explain replaces the failure of a Command with what its log says.
func Explain(err error, log string) error {
	if err == nil {
		return nil
	}
	text, _ := os.ReadFile(log) // err stands without it
	for line := range bytes.Lines(text) {
		var c Complaint
		if json.Unmarshal(line, &c) == nil && c.Level == "error" {
			err = errors.New(c.Message)
		}
	}
	return fmt.Errorf("runc: %w", err)
}

// LineFD is a descriptor that runc passes on to CRIU, and the highest that a shell can name.
const LineFD = 9

// WithLine returns the ExtraFiles that put a file there, which may be nil.
func WithLine(line *os.File) []*os.File { return append(make([]*os.File, LineFD-3), line) }

// ReadConfig reads a bundle's configuration.
func ReadConfig(bundle string) (*specs.Spec, error) {
	path, config := filepath.Join(bundle, ConfigName), new(specs.Spec)
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(json.Unmarshal(text, config), CheckConfig(config)); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return config, nil
}

// CheckConfig fails unless a configuration has the parts that every container's has.
func CheckConfig(config *specs.Spec) error {
	if config == nil || config.Root == nil || config.Process == nil || config.Linux == nil {
		return errors.New("the container's configuration lacks root, process or linux")
	}
	return nil
}

// WriteConfig replaces a bundle's configuration.
func WriteConfig(bundle string, config *specs.Spec) error {
	text, err := json.Marshal(config)
	if err != nil {
		return err
	}
	path := filepath.Join(bundle, ConfigName)
	if err := os.WriteFile(path+".new", text, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// Anchor makes a configuration's paths absolute, so that it serves in another bundle than its own.
func Anchor(config *specs.Spec, bundle string) {
	anchor := func(path *string) {
		if !filepath.IsAbs(*path) {
			*path = filepath.Join(bundle, *path)
		}
	}
	anchor(&config.Root.Path)
	for i, m := range config.Mounts {
		if IsBind(m) {
			anchor(&config.Mounts[i].Source)
		}
	}
}

// IsBind reports whether a mount's source is a path of the machine.
func IsBind(m specs.Mount) bool {
	return m.Type == "bind" || slices.Contains(m.Options, "bind") || slices.Contains(m.Options, "rbind")
}

// Namespace returns a configuration's entry for a kind of namespace, or nil if the container has the machine's.
func Namespace(config *specs.Spec, kind specs.LinuxNamespaceType) *specs.LinuxNamespace {
	for i, n := range config.Linux.Namespaces {
		if n.Type == kind {
			return &config.Linux.Namespaces[i]
		}
	}
	return nil
}

// JoinNetwork has a container use the network namespace at a path.
func JoinNetwork(config *specs.Spec, path string) {
	if n := Namespace(config, specs.NetworkNamespace); n != nil {
		n.Path = path
	}
}

// Delete kills a container, if there is one, and removes runc's state of it.
func (r Runtime) Delete(ctx context.Context, id string) error {
	force := &gorunc.DeleteOpts{Force: true}
	if r.Client().Delete(ctx, id, force) == nil {
		return nil
	}
	return r.Client().Delete(ctx, id, force) // whoever saw it die may have been deleting it too
}

// Doom sends SIGKILL to every process of a container that is paused. runc kills only the first before it thaws them, so
// the others would run until that had ended. A Delete must follow.
func (r Runtime) Doom(ctx context.Context, id string) error {
	if state, err := r.State(ctx, id); err != nil || state.Status != "paused" {
		return ctx.Err() // it may have gone
	}
	saved, status := r.readStatus(id)
	pids, err := r.processes(ctx, id)
	for _, pid := range pids {
		if pid > 0 {
			_ = unix.Kill(pid, unix.SIGKILL) // fails if it has just ended
		}
	}
	if err != nil && strings.Contains(err.Error(), "does not exist") { // its runtime has just removed it
		return nil
	}
	if err != nil {
		return err
	}
	if status == "paused" && slices.Contains(pids, saved.Pid) {
		saved.thawDoomed()
	}
	return nil
}

// Restoring runs f, which calls runc to restore, in a network namespace and with mounts of its own. runc binds the
// container's root and volumes into its state meanwhile. If it were killed and left those, Delete would empty them.
func Restoring(network string, f func() error) error {
	namespace, err := os.Open(network)
	if err != nil {
		return err
	}
	defer func() { _ = namespace.Close() }()
	return spare.Thread(func() error {
		if err := errors.Join(unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET), unix.Unshare(unix.CLONE_FS|unix.CLONE_NEWNS)); err != nil {
			return err
		} else if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""); err != nil {
			return err
		}
		return f()
	})
}

// WithClocks runs f, which has runc create a container, on one thread. Unless offsets is empty, the container gets a time
// namespace with those, which runc before 1.2 cannot make.
func (r Runtime) WithClocks(id, offsets string, f func() error) error {
	if offsets == "" {
		return spare.Thread(f)
	}
	err := spare.Thread(func() error {
		if err := spare.UnshareClocks(offsets); err != nil {
			return err
		}
		return f()
	})
	if err != nil {
		return err
	}
	return r.retime(id)
}

// ErrNotRunning says that a container got no signal, since it had ended or was paused.
var ErrNotRunning = errors.New("the container no longer runs")

// Stop is Signal for a container that was running just before its task's first signal. It may have ended of another's.
func (r Runtime) Stop(ctx context.Context, id string, sig unix.Signal, grace time.Duration) error {
	if err := r.Signal(ctx, id, sig, grace); !errors.Is(err, ErrNotRunning) {
		return err
	}
	return nil
}

// Running returns a container's first process.
func (r Runtime) Running(ctx context.Context, id string) (int, error) {
	state, err := r.State(ctx, id)
	if err != nil || state.Status != "running" {
		return 0, cmp.Or(err, ErrNotRunning)
	}
	return state.Pid, nil
}

// Signal signals a container, and waits up to grace for its end. It fails only if it has sent nothing.
func (r Runtime) Signal(ctx context.Context, id string, sig unix.Signal, grace time.Duration) error {
	pid, err := r.Running(ctx, id)
	if err != nil {
		return err
	}
	process, err := unix.PidfdOpen(pid, 0)
	if errors.Is(err, unix.ESRCH) {
		return ErrNotRunning
	} else if err != nil {
		return os.NewSyscallError("pidfd_open", err)
	}
	defer func() { _ = unix.Close(process) }()
	if err := unix.PidfdSendSignal(process, sig, nil, 0); err != nil {
		return fmt.Errorf("%w: %w", ErrNotRunning, err)
	}
	awaitEnd(process, grace)
	return nil
}
