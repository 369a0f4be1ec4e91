package criu

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/checkpoint-restore/go-criu/v8/rpc"

	"perch.example/perch/internal/base/stamp"
	"perch.example/perch/internal/linux/cgroup"
	"perch.example/perch/internal/runtime/runc"
	"perch.example/perch/internal/runtime/wrapper"
	"perch.example/perch/mover"
)

// This file has a container's life at the target, until it runs.

// adopt writes the bundle that the container will start from. One that has an engine keeps the configuration that this
// machine's gave it, and takes only the limits that it has now.
func (c *Container) adopt(m *member, b bundle) (err error) {
	if err := runc.CheckConfig(b.Config); err != nil {
		return err
	}
	m.bundle, m.due = b, true
	if m.record == nil {
		parent, err := c.parentPID()
		if err != nil {
			return err
		}
		m.placeBare(parent)
	} else {
		m.standIn = m.record.StandIn()
		if m.Config, err = m.record.Config(); err != nil {
			return err
		}
		if err := m.takeLimits(b); err != nil {
			return err
		}
		if err := m.resizeBoundTmpfs(); err != nil {
			return err
		}
	}
	// runc would refuse these, as it runs in that namespace and takes it for the host's. Settings has their present values.
	maps.DeleteFunc(m.Config.Linux.Sysctl, func(name, _ string) bool {
		return strings.HasPrefix(name, "net.") || strings.HasPrefix(name, "net/")
	})
	for i := range m.Tmpfs {
		if err := m.Tmpfs[i].create(); err != nil {
			return fmt.Errorf("make a tmpfs of the container's: %w", err)
		}
	}
	return m.writeBundle()
}

func (m *member) writeBundle() error {
	if err := os.MkdirAll(m.home, 0o700); err != nil {
		return err
	}
	return runc.WriteConfig(m.home, m.Config)
}

// parentPID returns the id of the process that starts the containers which have no engine.
func (c *Container) parentPID() (int, error) {
	if c.parent == nil {
		return 0, errors.New("the task has no supervisor to start its container")
	}
	given, err := c.parent.Parentage()
	return given.PID, err
}

// placeBare gives a container that has no engine its parent's network, and a cgroup that is known beforehand.
func (m *member) placeBare(parent int) {
	runc.JoinNetwork(m.Config, procPath(parent, "ns/net"))
	if path := m.Config.Linux.CgroupsPath; !filepath.IsAbs(path) || filepath.Dir(path) == bareCgroups {
		m.Config.Linux.CgroupsPath = filepath.Join(bareCgroups, rand.Text())
	}
}

// bareCgroups has those containers' cgroups, unless they name their own.
const bareCgroups = "/perch-containers"

// An arrival is a restore that runc has begun, and that waits for its images.
type arrival struct {
	*interception
	layout runc.Layout // that runc has gone by
	// restored is closed once CRIU has ended.
	restored       chan struct{}
	closing        sync.Once
	privateCgroups bool // it needs a namespace that CRIU will not make
	imposeQuota    func() error
	used           bool // by a restore, which ends it
	root           int32
	// giveTerminal is set while the stand-in has yet to get the master of the container's terminal.
	giveTerminal func(master *os.File) error
}

func (a *arrival) end() error {
	a.closing.Do(func() { close(a.restored) })
	if a.giveTerminal != nil {
		_ = a.giveTerminal(nil) // It fails unless the stand-in still waits.
	}
	return a.interception.end()
}

// ourRoot leads to this process's mounts, which neither a stand-in nor a supervisor has.
func ourRoot() string { return procPath(os.Getpid(), "root") }

// readyRestore has runc make the container's cgroups, and start a CRIU in them.
func (c *Container) readyRestore(ctx context.Context, t mover.Task, m *member, images Images) (err error) {
	a := &arrival{restored: make(chan struct{})}
	if a.layout, err = runc.LayOut(m.Config); err != nil {
		return err
	}
	if m.Stdio != nil {
		defer func() { _ = os.Remove(images.path(stdioName)) }() // or the source's is added to it, and never read
		if err := images.writeJSON(stdioName, m.Stdio); err != nil {
			return err
		}
	}
	if err := runc.WriteConfig(m.home, a.layout.Resolve(m.Config)); err != nil {
		return err
	}
	if err := m.writeRestoreSettings(images); err != nil {
		return err
	}
	if err := writeShim(images.WorkDir()); err != nil {
		return err
	}
	order := wrapper.Order{
		Args: append([]string{"restore"}, imageFlags(ourRoot()+images.Dir(), m.home)...), Env: withShim(ourRoot() + images.WorkDir()),
		Network: t.Namespace, Restored: a.restored,
	}
	if a.interception, err = intercept(ctx, func(line *os.File) error {
		order.Line = line
		return c.start(m, order)
	}); err != nil {
		return err
	}
	m.arrival = a
	if m.Config.Process.Terminal && m.record != nil {
		a.giveTerminal = m.record.GiveTerminal
	}
	if a.imposeQuota, err = liftQuota(m.runtime.CgroupPath(m.Config)); err != nil {
		return err
	}
	m.criu, err = a.startCRIU()
	return err
}

func (m *member) writeRestoreSettings(images Images) error {
	cgroups, err := cgroup.Of(os.Getpid())
	if err != nil {
		return err
	}
	settings, err := runc.YardSetting(cgroups, filepath.Join(m.home, "cgroups"))
	if err != nil {
		return err
	}
	if path := m.runtime.CgroupPath(m.Config); path != "" {
		settings += runc.RestoreSettings(cgroups.At(path), m.Config)
	}
	return extendSettings(images, m.home, settings)
}

// restore runs once the container's files are all there. runc is let go as soon as CRIU has no more use for its mounts, and
// so ends beside the rest.
func (m *member) restore(images Images) error {
	a := m.arrival
	var ending sync.WaitGroup
	ending.Go(m.charger.end)
	ending.Go(m.podCharger.end)
	defer ending.Wait()
	tmpfs, mountTmpfs, err := planTmpfs(images, m.Tmpfs, m.home)
	if err != nil {
		return err
	}
	if err := remountCovered(images); err != nil {
		return err
	}
	options := withImages(a.request.GetOpts(), ourRoot(), images)
	options.External, options.RstSibling = append(options.External, tmpfs...), new(false)
	if flat, private := hasFlatCgroups(images); flat {
		options.ManageCgroupsMode, a.privateCgroups = new(rpc.CriuCgMode_IGNORE), private
	}
	// CRIU touches no mount before its first notice.
	if err := atOnce(func() error { return m.criu.begin(rpc.CriuReqType_RESTORE, options) }, m.checkLayout, func() error { return inMounts(m.criu.pid, mountTmpfs) }); err != nil {
		return err
	}
	a.used = true
	var unheard error
	err = m.criu.finish(filepath.Join(m.home, logName), func(n *rpc.CriuNotify, _ *rpc.CriuReq) error {
		images.notice(n.GetScript())
		if unheard == nil {
			unheard = a.follow(n, images)
		}
		return unheard
	})
	if err != nil { // or runc could not remove the cgroups
		m.criu.end()
	}
	failure := a.end()
	if unheard != nil { // runc's own complaint says why it did not hear
		return cmp.Or(failure, unheard)
	}
	if err := cmp.Or(err, failure); err != nil {
		return err
	}
	return a.imposeQuota()
}

func (m *member) checkLayout() error {
	layout, err := runc.LayOut(m.Config)
	if err == nil && !layout.Equal(m.arrival.layout) {
		return errors.New("a link on the way to one of the container's mounts changed during the move")
	}
	return err
}

// follow tells runc what it needs to know of a notice.
func (a *arrival) follow(n *rpc.CriuNotify, images Images) error {
	switch n.GetScript() {
	case "setup-namespaces": // for the container's hooks
		if a.root = n.GetPid(); a.privateCgroups {
			if err := unshareCgroups(int(a.root)); err != nil {
				return err
			}
		}
		return a.notify(n.GetScript(), a.root)
	case "post-setup-namespaces":
		return a.succeed(a.root)
	case resumingNotice:
		if err := a.passTerminal(); err != nil {
			return err
		}
		if err := restoreMountFlags(int(a.root), images); err != nil {
			return err
		}
		return stopParentsFirst(int(a.root))
	}
	return nil
}

// passTerminal gives the stand-in the master that CRIU has passed with an earlier notice. CRIU opens and closes the other end
// until now, which the stand-in would take for the end of the output.
func (a *arrival) passTerminal() error {
	var master *os.File
	select {
	case master = <-a.passed:
		defer func() { _ = master.Close() }()
	default:
	}
	give := a.giveTerminal
	if master == nil && give == nil {
		return nil
	}
	if master == nil || give == nil {
		return errors.New("the container's terminal is not the one that its runtime gave it")
	}
	a.giveTerminal = nil
	return give(master)
}

// checkAwaited fails if the container's stand-in has gone.
func (m *member) checkAwaited() error {
	if m.record != nil && (m.standIn == 0 || m.standIn != m.record.StandIn()) {
		return fmt.Errorf("container %s was stopped as it arrived", m.ID)
	}
	return nil
}

// create makes a container afresh, for Resume to start.
func (c *Container) create(m *member) error {
	err := c.start(m, wrapper.Order{Args: []string{"create"}, Env: os.Environ()})
	m.created = err == nil
	return err
}

// checkCgroupFree fails if the container would impose its limits on another's processes.
func (m *member) checkCgroupFree() error {
	path := m.runtime.CgroupPath(m.Config)
	own, err := cgroup.Of(os.Getpid())
	if err != nil || path == "" {
		return err
	}
	pids, err := own.At(path).Processes()
	if slices.ContainsFunc(pids, func(pid int) bool { return pid != m.standIn }) {
		return fmt.Errorf("the cgroup %s of container %s is in use on the target", path, m.ID)
	}
	return err
}

// start has runc bring a container to life. It never does so twice.
func (c *Container) start(m *member, o wrapper.Order) (err error) {
	if m.record == nil {
		err = c.startChild(m, o)
	} else if err = m.checkAwaited(); err == nil {
		m.root, err = m.record.Tell(o)
	}
	m.due = m.root == 0
	return err
}

// startChild starts a container that has no engine.
func (c *Container) startChild(m *member, o wrapper.Order) error {
	log, pidFile := filepath.Join(m.home, "runc.log"), filepath.Join(m.home, "pid")
	cmd := m.runtime.Detached(log, m.ID, m.home, pidFile, o.Args)
	cmd.Env, cmd.ExtraFiles = o.Env, runc.WithLine(o.Line)
	if err := c.parent.RunRuntime(cmd, RuntimeCall{ID: m.ID, Note: c.note, Network: o.Network, Clocks: o.Clocks}); err != nil {
		// A runc that was killed leaves the id taken, by a state with no container.
		if _, missing := m.runtime.Client().State(context.Background(), m.ID); isUnknownToRunc(missing) {
			_ = m.runtime.Delete(context.Background(), m.ID) // or else the next try says so
		}
		return runc.Explain(err, log)
	}
	stamp.At("runc has ended")
	m.ours = true
	root, err := readNumber(pidFile)
	if err != nil {
		return err
	}
	return c.tookChild(m, root)
}

// tookChild follows the start of a container that has no engine.
func (c *Container) tookChild(m *member, root int) error {
	m.root = root
	if m != c.members[0] {
		return nil
	}
	return c.parent.SetRoot(root)
}

// orderNote lists the supervisor's children in the members' order, in which their next move finds them.
func (c *Container) orderNote() error {
	var ids []string
	for _, m := range c.members {
		if m.record == nil && m.ours {
			ids = append(ids, m.ID)
		}
	}
	if _, err := os.Stat(c.note); len(ids) < 2 || gone(err) { // they may have another parent
		return nil
	}
	return replaceFile(c.note, []byte(strings.Join(ids, " ")))
}
