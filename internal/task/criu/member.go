package criu

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/opencontainers/runtime-spec/specs-go"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/task/runc"
	"perch.example/perch/internal/task/transit"
	"perch.example/perch/internal/task/wrapper"
	"perch.example/perch/mover"
)

// pauseTries is how often a container is paused in the search for a moment at which it can be dumped.
const pauseTries = 50

// A bundle is what the target is told of one container.
type bundle struct {
	ID     string      `json:"id"`
	Config *specs.Spec `json:"config"`
	// Links has where each mount is whose destination goes through a symbolic link.
	Links map[string]string `json:"links,omitempty"`
}

// A member is one of a task's containers. This file has its life at the source.
type member struct {
	bundle
	runtime runc.Runtime
	record  *wrapper.Record   // nil unless it has an engine
	noted   transit.Container // likewise
	home    string            // the bundle that it is started from here
	// ours is false for an id that is yet to be started here, since a container that has it is another's.
	ours bool

	root         int          // the id of its first process
	standIn      int          // that of the one which Adopt found
	runc         atomic.Int64 // that of the runc which starts it as the supervisor's child
	dumpFlags    []string     // that depend on runc's version
	dumpSettings string
	paused       bool // by a checkpoint
	stopped      bool // by a restore
	due          bool // it has no process, and Resume must start it afresh
}

// survey reads how the container runs now. A bundle in ownBundles is one that a move made.
func (m *member) survey(ctx context.Context, ownBundles string) error {
	state, err := m.runtime.Client().State(ctx, m.ID)
	switch {
	case err != nil && m.record == nil:
		return fmt.Errorf("runc does not know the task's container, and no runtime has started one through perch-runc: %w", err)
	case err != nil:
		return err
	case state.Status != "running":
		return mover.Obstacle{Reason: fmt.Sprintf("container %s is %s", m.ID, state.Status), Remedy: "let it run", EvenCold: true}
	}
	m.root = state.Pid
	if m.Config, err = startingConfig(state, filepath.Dir(state.Bundle) == ownBundles); err != nil {
		return err
	}
	if engine, _ := wrapper.EngineOf(m.Config, state.Bundle); engine != "" && m.record == nil {
		return errUnwrapped
	} else if m.Config.Process.Terminal {
		return mover.Obstacle{Reason: fmt.Sprintf("container %s has a terminal", m.ID), Remedy: "start it without one", EvenCold: true}
	}
	m.Config.Root.Path = state.Rootfs
	return cmp.Or(runc.CheckMounts(m.Config), m.findLinks(m.root), m.updateLimits(m.root, state.ID))
}

// readyDump does what need not wait for the freeze.
func (m *member) readyDump() (err error) {
	if m.record != nil {
		if err := m.record.Withdraw(); err != nil {
			return err
		}
	}
	m.dumpFlags = m.runtime.SkipInFlight()
	m.dumpSettings, err = watchedSettings(Tree{Root: m.root, Container: true}, m.Config.Root.Path)
	return err
}

// pause freezes the container, at a moment when CRIU can seize it.
func (m *member) pause(ctx context.Context) (err error) {
	// CRIU leaves a paused container paused. With SIGSTOP it would hang, as it attaches to a stopped
	// process in the cgroup that it has frozen.
	if err := checkNoneStopped(m.root); err != nil {
		return err
	}
	client := m.runtime.Client()
	for range pauseTries {
		if err := m.resume(ctx); err != nil {
			return err
		}
		// Under cgroup v1, runc gives up on a container that is waiting out its quota of CPU.
		if err = client.Pause(ctx, m.ID); err != nil && !strings.Contains(err.Error(), "unable to freeze") {
			return err
		} else if m.paused = err == nil; m.paused {
			err = checkSettled(m.root)
		}
		if err == nil {
			return m.checkOneTree(ctx)
		}
	}
	return err
}

func imageFlags(images, work string) []string {
	return []string{"--image-path", images, "--work-path", work, "--tcp-established", "--file-locks", "--manage-cgroups-mode", "soft"}
}

// dump passes lock on to runc.
func (m *member) dump(t mover.Task, images Images, lock *os.File) error {
	cgroups, err := runc.CgroupsOf(m.root)
	if err != nil {
		return err
	}
	yard, err := cgroups.YardSetting(filepath.Join(images.WorkDir(), "cgroups"))
	if err := cmp.Or(err, extendSettings(images, images.Config(), yard+m.dumpSettings)); err != nil {
		return err
	}
	log := filepath.Join(images.WorkDir(), "runc.log")
	cmd := m.runtime.Command(log, slices.Concat([]string{"checkpoint", "--leave-running"}, imageFlags(images.Dir(), images.WorkDir()), m.dumpFlags, []string{"--", m.ID})...)
	cmd.Env, cmd.ExtraFiles = append(withPath(images.WorkDir()), "CRIU_CONFIG_FILE="+images.Config()), []*os.File{lock}
	return explain(runc.Explain(t.Enter(cmd.Run), log), filepath.Join(images.WorkDir(), "dump.log"))
}

// withPath returns the environment in which runc looks for CRIU in dir first.
func withPath(dir string) []string { return append(os.Environ(), "PATH="+dir+":"+os.Getenv("PATH")) }

// extendSettings writes the settings of some images to a path, with more.
func extendSettings(images Images, path, more string) error {
	settings, err := os.ReadFile(images.Config())
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(settings, more...), 0o600)
}

// recover finds out what a dead supervisor has left the container to need.
func (m *member) recover(ctx context.Context) error {
	if m.record != nil && m.record.Waiting() {
		m.root, m.standIn = m.record.Root(), m.record.StandIn()
		m.stopped, m.due = m.root != 0, m.root == 0
		return nil
	}
	state, err := m.runtime.Client().State(ctx, m.ID)
	m.paused = err == nil && state.Status == "paused"
	return err
}

func (m *member) resume(ctx context.Context) (err error) {
	if m.stopped {
		err = continueTree(m.root, nil)
	} else if m.paused {
		err = m.runtime.Client().Resume(ctx, m.ID)
	}
	if err != nil {
		return err
	}
	if m.stopped, m.paused = false, false; m.record != nil {
		return m.record.Release()
	}
	return nil
}

func (m *member) signal(ctx context.Context, sig unix.Signal, grace time.Duration) error {
	if !m.ours {
		return nil
	}
	return m.runtime.Signal(ctx, m.ID, sig, grace)
}

func (m *member) end(ctx context.Context) error {
	switch {
	case m.record != nil:
		return m.record.End(ctx)
	case m.ours:
		return m.runtime.Delete(ctx, m.ID)
	}
	return nil
}
