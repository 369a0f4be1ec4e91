package criu

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/checkpoint-restore/go-criu/v8/rpc"
	"github.com/opencontainers/runtime-spec/specs-go"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/cgroup"
	"perch.example/perch/internal/runtime/runc"
	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/internal/runtime/wrapper"
	"perch.example/perch/mover"
)

// A bundle is what the target is told of one container.
type bundle struct {
	ID     string      `json:"id"`
	Config *specs.Spec `json:"config"`
	// Links has where each mount is whose destination goes through a symbolic link.
	Links map[string]string `json:"links,omitempty"`
	// Stdio is runc's note of what its input and output were at its start.
	Stdio []string     `json:"stdio,omitempty"`
	Tmpfs []largeTmpfs `json:"tmpfs,omitempty"`
	// BoundTmpfs has, by their destinations, the present limits of each tmpfs that the runtime has mounted for it on the machine.
	BoundTmpfs map[string]tmpfsLimits `json:"boundTmpfs,omitempty"`
	// NoKeyring says that a container which a standby carries has no session keyring of its own, as after a move by CRIU.
	NoKeyring bool `json:"noKeyring,omitempty"`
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
	// logPipes are the descriptors from which a logging binary of containerd's reads its output, at the source.
	logPipes []descriptor
	// podsMemory is a pause container's /dev/shm, once a move has begun to carry that.
	podsMemory string

	root     int      // the id of its first process
	standIn  int      // that of the one which Adopt found
	criu     *worker  // that waits to dump or restore it, or nil
	freezer  freezer  // at the source
	brake    *brake   // likewise
	guest    bool     // likewise: another member's images have the System V objects that the two share
	logger   int      // likewise: the id of the conmon whose log moves, or zero
	external []string // likewise: the mount points that CRIU leaves alone
	arrival  *arrival // at the target
	charger  charger  // likewise
	// podCharger is for a /dev/shm that other members have too.
	podCharger charger
	// pausedAt is when this mover froze it in a move by a standby, if it did.
	pausedAt time.Time
	// lateWaits is the work that thawWaits has left running.
	lateWaits sync.WaitGroup

	byStandby bool // in the present move
	paused    bool // by a checkpoint, or as a finished standby
	stopped   bool // by a restore
	due       bool // it has no process, and Resume must start it afresh
	created   bool // by runc, which has yet to start it
}

// survey reads how the container runs now. A bundle in ownBundles is one that a move made.
func (m *member) survey(ctx context.Context, ownBundles string) error {
	state, err := m.runtime.State(ctx, m.ID)
	switch {
	case isUnknownToRunc(err) && m.record == nil: // as under crun
		return errUnwrapped
	case err != nil:
		return err
	case state.Status != "running":
		return mover.Obstacle{Reason: fmt.Sprintf("container %s is %s", m.ID, state.Status), Remedy: "let it run", EvenCold: true}
	}
	m.root = state.Pid
	if m.Config, err = startingConfig(state, m.record, filepath.Dir(state.Bundle) == ownBundles); err != nil {
		return err
	}
	if engine, _ := wrapper.EngineOf(m.Config, state.Bundle); engine != "" && m.record == nil {
		return errUnwrapped
	} else if m.Config.Process.Terminal && (m.record == nil || m.record.Pod != nil) { // so nothing on the target would take it
		return mover.Obstacle{Reason: fmt.Sprintf("container %s has a terminal", m.ID), Remedy: "start it without one", EvenCold: true}
	}
	m.Config.Root.Path = state.Rootfs
	if err := runc.CheckMounts(m.Config); err != nil {
		return err
	}
	if err := m.findLinks(m.root); err != nil {
		return err
	}
	if m.logger, err = m.findLogger(); err != nil {
		return err
	}
	if m.logPipes, err = m.findLogPipes(); err != nil {
		return err
	}
	if err := m.noteBoundTmpfs(); err != nil {
		return err
	}
	return m.updateLimits(m.root, state.ID)
}

// checkTerminal fails if a live move cannot carry the container's terminal.
func (m *member) checkTerminal(tree Tree) error {
	if !m.Config.Process.Terminal {
		return nil
	}
	has := false
	err := eachDescriptor(tree, func(d descriptor) error {
		has = has || d.name == "/dev/pts/0"
		return nil
	})
	if err == nil && !has { // CRIU makes it again only for a descriptor.
		return mover.Obstacle{Reason: fmt.Sprintf("container %s has a terminal", m.ID), Remedy: "start it without one"}
	}
	return err
}

// stdioName is the file among the images that has a bundle's Stdio.
const stdioName = "descriptors.json"

// readyDump asks runc how it would dump the container, and starts a CRIU that waits to do so. That inherits lock.
func (m *member) readyDump(ctx context.Context, t mover.Task, tree Tree, images Images, lock *os.File) error {
	if err := m.checkTerminal(tree); err != nil {
		return err
	}
	if m.dismiss(); m.record != nil {
		if err := m.record.Withdraw(); err != nil {
			return err
		}
	}
	options, err := m.dumpOptions(ctx, t, images)
	if err != nil {
		return err
	}
	if err := images.readJSON(stdioName, &m.Stdio); err != nil {
		return err
	}
	if err := m.writeDumpSettings(images); err != nil {
		return err
	}
	if m.freezer, err = newFreezer(options.GetFreezeCgroup()); err != nil {
		return err
	}
	if err := keepMasks(m.root, options); err != nil {
		return err
	}
	options.GhostLimit = new(uint32(ghostLimit))
	options.LinkRemap = new(true) // without which CRIU gives up on a deleted file of the image; it is left nothing to link
	options.FreezeCgroup = nil    // since CRIU would hang as it seized a stopped process that is frozen
	for _, mount := range options.GetExtMnt() {
		m.external = append(m.external, mount.GetKey())
	}
	if m.Tmpfs, err = findLargeTmpfs(Tree{Root: m.root, Container: true}, m.external); err != nil {
		return err
	}
	if err := t.Enter(func() (err error) {
		m.criu, err = startWorker([]*os.File{lock})
		return err
	}); err != nil {
		return err
	}
	return m.criu.beginDump(ctx, withImages(options, "", images))
}

func (m *member) dumpOptions(ctx context.Context, t mover.Task, images Images) (*rpc.CriuOpts, error) {
	if err := writeShim(images.WorkDir()); err != nil {
		return nil, err
	}
	runtime, err := m.runtime.ForDump(m.ID, m.root, m.Config, filepath.Join(images.WorkDir(), "runc"))
	if err != nil {
		return nil, err
	}
	call, err := intercept(ctx, func(line *os.File) error {
		log := filepath.Join(images.WorkDir(), "runc.log")
		cmd := runtime.Command(log, slices.Concat([]string{"checkpoint", "--leave-running"}, imageFlags(images.Dir(), images.WorkDir()), []string{"--", m.ID})...)
		cmd.Env, cmd.ExtraFiles = withShim(images.WorkDir()), runc.WithLine(line)
		return runc.Explain(t.Enter(cmd.Run), log)
	})
	if err != nil {
		return nil, err
	}
	untold := call.succeed(0)
	complaint := call.end() // of runc, which says why it could not be told
	return call.request.GetOpts(), cmp.Or(complaint, untold)
}

func imageFlags(images, work string) []string {
	return []string{"--image-path", images, "--work-path", work, "--tcp-established", "--file-locks", "--manage-cgroups-mode", "soft"}
}

// withImages takes runc's descriptors, and the machine's settings, out of its request. CRIU has our paths below root.
func withImages(options *rpc.CriuOpts, root string, images Images) *rpc.CriuOpts {
	options.ImagesDirFd, options.ImagesDir, options.WorkDirFd, options.ConfigFile = new(int32(-1)), new(root+images.Dir()), nil, new(root+images.Config())
	return options
}

func (m *member) writeDumpSettings(images Images) error {
	cgroups, err := cgroup.Of(m.root)
	if err != nil {
		return err
	}
	yard, err := runc.YardSetting(cgroups, filepath.Join(images.WorkDir(), "cgroups"))
	if err != nil {
		return err
	}
	watched, err := watchedSettings(Tree{Root: m.root, Container: true}, m.Config.Root.Path)
	if err != nil {
		return err
	}
	return extendSettings(images, images.WorkDir(), yard+watched)
}

func (m *member) pause(tree *Tree) error {
	if err := m.freezer.checkThawed(); err != nil {
		return err
	} else if err := m.brake.apply(tree); err != nil {
		return err
	}
	return m.checkOneTree(*tree)
}

// dump leaves the container frozen too, so that neither a SIGCONT nor its runtime can make anything run in it.
func (m *member) dump(tree Tree, images Images) error {
	tmpfs := sync.OnceValues(func() ([]string, error) { return takeTmpfs(tree, m.external, m.Tmpfs, images) })
	go func() { _, _ = tmpfs() }() // while CRIU seizes the threads
	names := otherNames{}
	if err := m.criu.finish(images.dir.path(logName), func(n *rpc.CriuNotify, reply *rpc.CriuReq) error {
		switch n.GetScript() {
		case heldNotice:
			reply.Opts = &rpc.CriuOpts{ImagesDirFd: new(int32(-1))}
			external, untaken := tmpfs()
			reply.Opts.External = external
			unheld := images.held()
			if err := cmp.Or(unheld, untaken); err != nil {
				return err
			}
			return names.tell(tree, reply)
		case dumpedNotice:
			m.paused = true
			if err := m.freezer.freeze(); err != nil {
				return err
			}
			return m.checkOneTree(tree)
		}
		return nil
	}); err != nil {
		return err
	}
	if err := addNoSymfollow(tree.Root, images); err != nil {
		return err
	}
	return names.putIn(tree, images)
}

// extendSettings adds to those of some images, and gives CRIU a directory to work in.
func extendSettings(images Images, work, more string) error {
	settings, err := os.ReadFile(images.Config())
	if err != nil {
		return err
	}
	return os.WriteFile(images.Config(), fmt.Appendf(settings, "work-dir %q\n%s", work, more), 0o600)
}

// recover finds out what a dead mover has left the container to need.
func (m *member) recover(ctx context.Context, cold bool) error {
	if m.record != nil && m.record.Waiting() {
		m.root, m.standIn = m.record.Root(), m.record.StandIn()
		m.stopped, m.due = m.root != 0 && !cold, m.root == 0
		if m.due {
			return nil
		}
	}
	state, err := m.runtime.Client().State(ctx, m.ID)
	if cold && m.record != nil && isUnknownToRunc(err) { // its engine has stopped it, and starts it again
		return nil
	}
	if err != nil {
		return err
	}
	m.root, m.paused, m.created = state.Pid, state.Status == "paused", state.Status == "created"
	m.stopped = m.stopped && !m.paused // as a standby is
	return m.brake.load()
}

// isUnknownToRunc reports whether a call has failed for want of its container, which runc says only in words.
func isUnknownToRunc(err error) bool {
	return err != nil && strings.Contains(err.Error(), "does not exist")
}

func (m *member) mend(ctx context.Context) (_ []sleep, err error) {
	if m.brake != nil {
		m.criu.end()
	}
	switch {
	case m.paused && m.freezer == freezer{}: // by the last mover, which may have died as it read a connection
		if err := endRepairs(Tree{Root: m.root}); err != nil {
			mover.Warn(ctx, "its connections could not all be mended: "+err.Error())
		}
		err = m.thawWaits(func() error { return m.runtime.Client().Resume(ctx, m.ID) })
	case m.paused:
		err = m.thawWaits(m.freezer.thaw)
	}
	if err != nil {
		return nil, err
	}
	m.paused = false
	if m.brake == nil {
		return nil, nil
	}
	return m.brake.mend(ctx, m.root), nil
}

func (m *member) resume(continued []int) (err error) {
	if m.stopped {
		err = continueRestored(m.root, nil, continued)
	} else if m.brake != nil {
		err = m.brake.release(m.root)
	}
	if err != nil {
		return err
	}
	if m.stopped = false; m.record != nil {
		return m.record.Release()
	}
	return nil
}

// dismiss ends any CRIU and runc that still wait for the freeze.
func (m *member) dismiss() {
	m.lateWaits.Wait()
	m.charger.end()
	m.podCharger.end()
	for _, t := range m.Tmpfs {
		_ = t.top.Close()
	}
	m.Tmpfs = nil
	if m.arrival != nil && !m.arrival.used {
		m.arrival.silence()
		m.criu.end()
		_ = m.arrival.end() // whose failure only follows from that
		m.runtime.RemoveCgroups(m.Config)
	}
	m.criu.end()
	m.criu, m.arrival, m.external, m.byStandby = nil, nil, nil, false
}

func (m *member) signal(ctx context.Context, sig unix.Signal, grace time.Duration) error {
	if !m.ours {
		return nil
	}
	return m.runtime.Stop(ctx, m.ID, sig, grace)
}

func (m *member) end(ctx context.Context) error {
	if m.record == nil && !m.ours {
		return nil
	} else if err := m.runtime.Doom(ctx, m.ID); err != nil {
		return err
	} else if m.record != nil {
		return m.record.End(ctx)
	}
	return m.runtime.Delete(ctx, m.ID)
}
