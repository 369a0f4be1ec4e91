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
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/mover"
)

const (
	maxBundle = 1 << 20
	// settings are those of the recipe that runc has no flag for.
	settings = "skip-in-flight\nnetwork-lock skip\n"
)

// A Container is one of runc's, which was attached through CNI under its own id. Its configuration travels with it.
// Its root file system does not: that must be at the same path on the target, with the same content. If Podman started
// it, only its image must be there.
//
// It implements mover.Mover.
type Container struct {
	stdio   Stdio
	bundle  scratch
	images  scratch
	disk    scratch // what a container of Podman's writes, once it has been restored here
	layout  *layout // nil unless it is Podman's
	note    string
	arrival bundle // as this machine runs it
	paths   claim
	// id is empty until the container is the task's. Before that, one with the arriving id is another's.
	id       string
	known    bool // a move of it began or ended in this process, so paused is right
	paused   bool // by a checkpoint
	stopped  bool // by a restore
	loopback bool // it may be held
	first    int  // the id of its first process, for a checkpoint
	root     atomic.Int64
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
	return &Container{stdio: stdio, id: id, note: note, disk: scratch(disk), bundle: scratch(dir), images: scratch(filepath.Join(dir, "images"))}
}

// Root returns the id of the container's first process if it was restored here, and otherwise zero.
func (c *Container) Root() int { return int(c.root.Load()) }

// command returns a call of runc, whose complaints go to a file because a restored container keeps its output.
func (c *Container) command(args ...string) *exec.Cmd {
	cmd := exec.Command("runc", append([]string{"--log", c.bundle.path("runc.log"), "--log-format", "json"}, args...)...)
	cmd.Env = append(os.Environ(), "CRIU_CONFIG_FILE="+c.bundle.path("criu.conf"))
	return cmd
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

func (c *Container) prepare(settings string) error {
	return errors.Join(c.images.clear(), os.WriteFile(c.bundle.path("criu.conf"), []byte(settings), 0o600))
}

// PrepareCheckpoint implements mover.Mover.
func (c *Container) PrepareCheckpoint(_ context.Context, _ mover.Task, preface io.Writer) error {
	c.known = true
	var state struct {
		ID, Bundle, Rootfs string
		Pid                int
		Created            time.Time
	}
	if err := errors.Join(c.prepare(settings), c.ask(&state, "state", "--", c.id)); err != nil {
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
	c.layout, c.first = b.Layout, state.Pid
	return json.NewEncoder(preface).Encode(b)
}

// decodeExactly keeps numbers as they are written, since limits take all 64 bits.
func decodeExactly(r io.Reader, v any) error {
	decoder := json.NewDecoder(io.LimitReader(r, maxBundle))
	decoder.UseNumber()
	return decoder.Decode(v)
}

func (c *Container) imageFlags() []string {
	return []string{"--image-path", string(c.images), "--work-path", string(c.bundle), "--tcp-established", "--file-locks", "--manage-cgroups-mode", "soft"}
}

// Checkpoint implements mover.Mover.
func (c *Container) Checkpoint(ctx context.Context, t mover.Task, state io.Writer) error {
	// CRIU leaves a paused container paused. With SIGSTOP it would hang, as it attaches to a stopped
	// process in the cgroup that it has frozen.
	if err := checkNoneStopped(c.first); err != nil {
		return err
	}
	if err := c.call(c.command("pause", "--", c.id)); err != nil {
		return err
	}
	c.paused = true
	if err := mover.Enter(t.Namespace, func() (err error) {
		if c.loopback, err = holdBusyLoopback(); err != nil || !c.loopback {
			return err
		}
		return checkHeldLoopback()
	}); err != nil {
		return err
	}
	if err := cmp.Or(c.checkOneTree(), checkNoneStopped(c.first), checkNoQueueOf(c.first), checkWatchesBeforeDump(c.first)); err != nil {
		return err
	}
	dump := c.command(slices.Concat([]string{"checkpoint", "--leave-running"}, c.imageFlags(), []string{"--", c.id})...)
	if err := c.whileNoDump(t, func(lock *os.File) error {
		dump.ExtraFiles = []*os.File{lock}
		return mover.Enter(t.Namespace, func() error { return c.call(dump) })
	}); err != nil {
		return explain(err, c.bundle.path("dump.log"))
	}
	input, err := c.input()
	if err != nil {
		return err
	}
	found, err := inspect(ctx, c.first, input)
	if err := cmp.Or(err, checkOutlivesParent(c.first, c.images), found.save(c.images)); err != nil {
		return err
	}
	if c.layout != nil {
		if err := c.layout.pack(c.images); err != nil {
			return err
		}
	}
	return sendImages(state, c.images, struct{}{})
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

// PrepareRestore implements mover.Mover. The supervisor is in the task's new network namespace.
func (c *Container) PrepareRestore(_ context.Context, _ mover.Task, preface io.Reader) error {
	var b bundle
	if err := errors.Join(decodeExactly(preface, &b), discardPreface(preface)); err != nil {
		return fmt.Errorf("read the container's configuration: %w", err)
	}
	if c.layout = b.Layout; c.layout != nil {
		if err := c.layout.adopt(&b, c.bundle); err != nil {
			return err
		}
	}
	root, _ := b.Config["root"].(map[string]any)
	if _, err := os.Stat(fmt.Sprint(root["path"])); err != nil {
		return fmt.Errorf("this machine lacks the container's root file system: %w", err)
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
		return err
	}
	c.arrival = b
	return errors.Join(os.WriteFile(c.bundle.path("config.json"), config, 0o600), c.prepare(settings+"leave-stopped\n"))
}

// Restore implements mover.Mover.
func (c *Container) Restore(ctx context.Context, _ mover.Task, images io.Reader) error {
	if err := receiveImages(images, c.images, new(struct{})); err != nil {
		return err
	}
	if c.layout != nil {
		if err := c.layout.unpack(c.images, c.bundle, c.disk); err != nil {
			return err
		}
	}
	found, err := loadSockets(c.images)
	if err != nil {
		return err
	}
	if err := c.paths.take(found.Files, c.arrival.onMachine); err != nil {
		return err
	}
	files, err := c.stdio.Pipes()
	if err != nil {
		return err
	}
	defer closeAll(files)
	cmd := c.command(slices.Concat([]string{"restore", "--detach", "--bundle", string(c.bundle), "--pid-file", c.bundle.path("pid")}, c.imageFlags(), []string{"--", c.arrival.ID})...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = files[0], files[1], files[2]
	var runc atomic.Int64 // which clears up after a CRIU that is killed
	if err := found.restore(ctx, func() int { return int(runc.Load()) }, func() error {
		if err := c.callAs(cmd, &runc); err != nil {
			return errors.Join(explain(err, c.bundle.path("restore.log")), c.paths.noteMade())
		}
		c.id, c.known = c.arrival.ID, true
		return c.paths.noteMade()
	}); err != nil {
		return err
	}
	if err := os.WriteFile(c.note, []byte(c.id), 0o600); err != nil {
		return err
	}
	text, err := os.ReadFile(c.bundle.path("pid"))
	if err != nil {
		return err
	}
	pid, err := strconv.Atoi(string(text))
	if err != nil {
		return err
	}
	c.root.Store(int64(pid))
	c.stopped = true
	return found.complete(pid)
}

// Resume implements mover.Mover.
func (c *Container) Resume(_ context.Context, t mover.Task) error {
	if !c.known && !t.Untouched { // the last supervisor died in a checkpoint
		if err := c.whileNoDump(t, func(*os.File) error { return nil }); err != nil && !gone(err) {
			return err
		}
		var state struct{ Status string }
		if err := errors.Join(c.prepare(settings), c.ask(&state, "state", "--", c.id)); err != nil {
			return err
		}
		c.known, c.paused = true, state.Status == "paused"
		c.loopback = c.paused
	}
	if err := c.releaseLoopback(t); err != nil {
		return err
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

func (c *Container) releaseLoopback(t mover.Task) error {
	if c.loopback {
		if err := mover.Enter(t.Namespace, releaseLoopback); err != nil && !gone(err) {
			return err
		}
	}
	c.loopback = false
	return nil
}

// Tidy frees what the last move held. It is for after Resume, which packets wait for.
func (c *Container) Tidy() error { return errors.Join(c.images.clear(), c.paths.keep()) }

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

// Discard implements mover.Mover.
func (c *Container) Discard(_ context.Context, t mover.Task) error {
	if c.id != "" {
		if err := c.call(c.command("delete", "--force", "--", c.id)); err != nil {
			return err
		}
	}
	return errors.Join(c.releaseLoopback(t), c.paths.undo(), os.RemoveAll(string(c.disk)), os.RemoveAll(c.note))
}
