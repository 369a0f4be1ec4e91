package criu

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/mover"
)

const maxBundle = 1 << 20

// A Container is one of runc's, which was attached through CNI under its own id. Its configuration travels with it.
// Its root file system does not: that must be at the same path on the target, with the same content. If Podman started
// it, only its image must be there.
//
// It implements [Workload].
type Container struct {
	stdio   Stdio
	bundle  scratch
	disk    scratch // what a container of Podman's writes, once it has been restored here
	layout  *layout // nil unless it is Podman's
	note    string
	arrival bundle // as this machine runs it
	leaving bundle // as Trees last found it
	// id is empty until the container is the task's. Before that, one with the arriving id is another's.
	id      string
	known   bool // a move of it began or ended in this process, so paused is right
	paused  bool // by a checkpoint
	stopped bool // by a restore
	first   int  // the id of its first process, for a checkpoint
	root    atomic.Int64
}

// bundle is a container's preface.
type bundle struct {
	ID     string         `json:"id"`
	Config map[string]any `json:"config"`
	Layout *layout        `json:"layout,omitempty"`
	// Links has where each mount is whose destination goes through a symbolic link.
	Links map[string]string `json:"links,omitempty"`
}

// NewContainer returns the container with an id, or one that is yet to be restored if that is empty. It owns dir and disk.
// A restored container outlives its supervisor, so until it is discarded its id is in a file at note.
func NewContainer(dir, disk, note, id string, stdio Stdio) *Container {
	return &Container{stdio: stdio, id: id, note: note, disk: scratch(disk), bundle: scratch(dir)}
}

// Root returns the id of the container's first process if it was restored here, and otherwise zero.
func (c *Container) Root() int { return int(c.root.Load()) }

// command returns a call of runc, whose complaints go to a file because a restored container keeps its output.
func (c *Container) command(args ...string) *exec.Cmd {
	return exec.Command("runc", append([]string{"--log", c.bundle.path("runc.log"), "--log-format", "json"}, args...)...)
}

func (c *Container) call(cmd *exec.Cmd) error { return c.callAs(cmd, new(atomic.Int64)) }

// callAs gives the id of runc's process while that runs.
func (c *Container) callAs(cmd *exec.Cmd, pid *atomic.Int64) error {
	if err := os.WriteFile(c.bundle.path("runc.log"), nil, 0o600); err != nil {
		return err
	}
	err := cmd.Start()
	if err == nil {
		pid.Store(int64(cmd.Process.Pid))
		err = cmd.Wait()
	}
	if err == nil {
		return nil
	}
	text, _ := os.ReadFile(c.bundle.path("runc.log")) // err stands without it
	for line := range bytes.Lines(text) {
		var entry struct{ Level, Msg string }
		if json.Unmarshal(line, &entry) == nil && entry.Level == "error" {
			err = errors.New(entry.Msg)
		}
	}
	return fmt.Errorf("runc: %w", err)
}

// ask reads the answer of a call.
func (c *Container) ask(answer any, args ...string) error {
	out, err := os.Create(c.bundle.path("answer"))
	if err != nil {
		return err
	}
	defer func() { _ = out.Close() }()
	cmd := c.command(args...)
	cmd.Stdout = out
	if err := c.call(cmd); err != nil {
		return err
	}
	return json.NewDecoder(io.NewSectionReader(out, 0, maxBundle)).Decode(answer)
}

// Trees implements Workload.
func (c *Container) Trees(context.Context, mover.Task) ([]Tree, error) {
	if err := c.survey(); err != nil {
		return nil, err
	}
	return []Tree{{Root: c.first, Container: true}}, nil
}

// Describe implements Workload.
func (c *Container) Describe(context.Context, mover.Task) (any, error) {
	c.known = true
	return c.leaving, nil
}

func (c *Container) survey() error {
	var state struct {
		ID, Bundle, Rootfs string
		Pid                int
		Created            time.Time
	}
	if err := c.ask(&state, "state", "--", c.id); err != nil {
		return err
	}
	config, err := os.Open(filepath.Join(state.Bundle, "config.json"))
	if err != nil {
		return err
	}
	defer func() { _ = config.Close() }()
	b := bundle{ID: c.id}
	if err := decodeExactly(config, &b.Config); err != nil {
		return fmt.Errorf("%s: %w", config.Name(), err)
	}
	root, ok := b.Config["root"].(map[string]any)
	if !ok {
		return fmt.Errorf("%s names no root", config.Name())
	}
	root["path"] = state.Rootfs // which is absolute
	if err := b.findLinks(state.Pid); err != nil {
		return err
	}
	if isPodmans(b.Config) {
		if b.Layout, err = findLayout(b, state.Rootfs, c.bundle); err != nil {
			return err
		}
	} else if state.Bundle != string(c.bundle) { // Podman's bundles and ours serve one container each
		if err := checkUnedited(config.Name(), state.Created, func() error { return b.checkVolumes(state.Pid, state.Bundle) }); err != nil {
			return err
		}
	}
	if err := b.updateLimits(state.Pid, state.ID); err != nil {
		return err
	}
	c.leaving, c.layout, c.first = b, b.Layout, state.Pid
	return nil
}

// decodeExactly keeps numbers as they are written, since limits take all 64 bits.
func decodeExactly(r io.Reader, v any) error {
	decoder := json.NewDecoder(io.LimitReader(r, maxBundle))
	decoder.UseNumber()
	return decoder.Decode(v)
}

// withImages returns a call of runc that runs CRIU.
func (c *Container) withImages(images Images, id string, args ...string) *exec.Cmd {
	cmd := c.command(append(args, "--image-path", images.Dir(), "--work-path", images.WorkDir(),
		"--tcp-established", "--file-locks", "--manage-cgroups-mode", "soft", "--", id)...)
	cmd.Env = append(os.Environ(), "CRIU_CONFIG_FILE="+images.Config())
	return cmd
}

// Pause implements Workload.
func (c *Container) Pause(context.Context, mover.Task) error {
	// CRIU leaves a paused container paused. With SIGSTOP it would hang, as it attaches to a stopped
	// process in the cgroup that it has frozen.
	if err := checkNoneStopped(c.first); err != nil {
		return err
	}
	if err := c.call(c.command("pause", "--", c.id)); err != nil {
		return err
	}
	c.paused = true
	return c.checkOneTree()
}

// Dump implements Workload.
func (c *Container) Dump(_ context.Context, t mover.Task, _ Tree, images Images) (d Dumped, err error) {
	dump := c.withImages(images, c.id, "checkpoint", "--leave-running")
	if err := c.whileNoDump(t, func(lock *os.File) error {
		dump.ExtraFiles = []*os.File{lock}
		return mover.Enter(t.Namespace, func() error { return c.call(dump) })
	}); err != nil {
		return d, explain(err, images.dir.path("dump.log"))
	}
	d.Input, err = c.input(images)
	if err := cmp.Or(err, checkOutlivesParent(c.first, images)); err != nil || c.layout == nil {
		return d, err
	}
	return d, c.layout.pack(scratch(images.Dir()))
}

// whileNoDump runs f with a lock on the task's byte of a file. A dump inherits the lock, since it can outlive its supervisor
// and then freezes the container again as it ends.
func (c *Container) whileNoDump(t mover.Task, f func(lock *os.File) error) error {
	lock, err := os.OpenFile(filepath.Join(filepath.Dir(c.note), "dumping"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }()
	if err := unix.FcntlFlock(lock.Fd(), unix.F_OFD_SETLKW, &unix.Flock_t{Type: unix.F_WRLCK, Start: int64(t.ID % (1 << 62)), Len: 1}); err != nil {
		return fmt.Errorf("wait for an earlier dump: %w", err)
	}
	return f(lock)
}

// Adopt implements Workload. The supervisor is in the task's new network namespace.
func (c *Container) Adopt(_ context.Context, _ mover.Task, description json.RawMessage) ([]Tree, error) {
	var b bundle
	if err := decodeExactly(bytes.NewReader(description), &b); err != nil {
		return nil, fmt.Errorf("read the container's configuration: %w", err)
	}
	if c.layout = b.Layout; c.layout != nil {
		if err := c.layout.adopt(&b, c.bundle); err != nil {
			return nil, err
		}
	}
	root, _ := b.Config["root"].(map[string]any)
	if _, err := os.Stat(fmt.Sprint(root["path"])); err != nil {
		return nil, fmt.Errorf("this machine lacks the container's root file system: %w", err)
	}
	linux, _ := b.Config["linux"].(map[string]any)
	namespaces, _ := linux["namespaces"].([]any)
	for _, entry := range namespaces {
		if namespace, _ := entry.(map[string]any); namespace["type"] == "network" {
			namespace["path"] = fmt.Sprintf("/proc/%d/ns/net", os.Getpid())
		}
	}
	// runc would refuse these, as it runs in that namespace and takes it for the host's. Settings has their present values.
	sysctls, _ := linux["sysctl"].(map[string]any)
	maps.DeleteFunc(sysctls, func(name string, _ any) bool {
		return strings.HasPrefix(name, "net.") || strings.HasPrefix(name, "net/")
	})
	config, err := json.Marshal(b.Config)
	if err != nil {
		return nil, err
	}
	c.arrival = b
	return []Tree{{Container: true, socketPath: b.onMachine}}, os.WriteFile(c.bundle.path("config.json"), config, 0o600)
}

// Restore implements Workload.
func (c *Container) Restore(ctx context.Context, _ mover.Task, _ Tree, images Images) (root int, err error) {
	if c.layout != nil {
		if err := c.layout.unpack(scratch(images.Dir()), c.bundle, c.disk); err != nil {
			return 0, err
		}
	}
	files, err := c.stdio.Pipes()
	if err != nil {
		return 0, err
	}
	defer closeAll(files)
	cmd := c.withImages(images, c.arrival.ID, "restore", "--detach", "--bundle", string(c.bundle), "--pid-file", c.bundle.path("pid"))
	cmd.Stdin, cmd.Stdout, cmd.Stderr = files[0], files[1], files[2]
	var runc atomic.Int64 // which clears up after a CRIU that is killed
	if err := watchRestore(ctx, os.Getpid(), func() int { return int(runc.Load()) }, func() error {
		if err := c.callAs(cmd, &runc); err != nil {
			return explain(err, images.dir.path("restore.log"))
		}
		c.id, c.known = c.arrival.ID, true
		return nil
	}); err != nil {
		return 0, err
	}
	if err := os.WriteFile(c.note, []byte(c.id), 0o600); err != nil {
		return 0, err
	}
	if root, err = readNumber(c.bundle.path("pid")); err != nil {
		return 0, err
	}
	c.root.Store(int64(root))
	c.stopped = true
	return root, nil
}

// Resume implements Workload.
func (c *Container) Resume(_ context.Context, t mover.Task) error {
	if !c.known && !t.Untouched { // the last supervisor died in a checkpoint
		if err := c.whileNoDump(t, func(*os.File) error { return nil }); err != nil && !gone(err) {
			return err
		}
		var state struct{ Status string }
		if err := c.ask(&state, "state", "--", c.id); err != nil {
			return err
		}
		c.known, c.paused = true, state.Status == "paused"
	}
	if c.stopped {
		err := continueTree(c.Root(), nil)
		c.stopped = err != nil
		return err
	}
	if !c.paused {
		return nil
	}
	err := c.call(c.command("resume", "--", c.id))
	c.paused = err != nil
	return err
}

// Tidy implements Workload.
func (*Container) Tidy() error { return nil }

// Stop sends SIGTERM to a running container that another parent started, and waits some time for its end. Whatever
// goes wrong, Discard deals with what is left.
func (c *Container) Stop(grace time.Duration) {
	var state struct {
		Status string
		Pid    int
	}
	if c.id == "" || c.ask(&state, "state", "--", c.id) != nil || state.Status != "running" {
		return
	}
	process, err := unix.PidfdOpen(state.Pid, 0)
	if err != nil {
		return
	}
	defer func() { _ = unix.Close(process) }()
	_ = unix.PidfdSendSignal(process, unix.SIGTERM, nil, 0)
	for deadline, err := time.Now().Add(grace), error(unix.EINTR); errors.Is(err, unix.EINTR); {
		_, err = unix.Poll([]unix.PollFd{{Fd: int32(process), Events: unix.POLLIN}}, max(0, int(time.Until(deadline).Milliseconds())))
	}
}

// Discard implements Workload.
func (c *Container) Discard(_ context.Context, t mover.Task) error {
	if c.id != "" {
		if err := c.call(c.command("delete", "--force", "--", c.id)); err != nil {
			return err
		}
	}
	return errors.Join(os.RemoveAll(string(c.disk)), os.RemoveAll(c.note))
}
