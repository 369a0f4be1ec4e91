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

	"perch.example/perch/internal/runtime/runc"
	"perch.example/perch/internal/runtime/wrapper"
	"perch.example/perch/mover"
)

// This file has a container's life at the target, until it runs.

// adopt writes the bundle that the container will start from. One that has an engine keeps the configuration that this
// machine's gave it, and takes only the limits that it has now.
func (m *member) adopt(b bundle) (err error) {
	if err := runc.CheckConfig(b.Config); err != nil {
		return err
	}
	m.bundle, m.due = b, true
	if m.record == nil {
		m.placeBare()
	} else {
		m.standIn = m.record.StandIn()
		if m.Config, err = m.record.Config(); err != nil {
			return err
		}
		m.Config.Linux.Resources = b.Config.Linux.Resources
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
	return cmp.Or(os.MkdirAll(m.home, 0o700), runc.WriteConfig(m.home, m.Config))
}

// placeBare gives a container that has no engine this process's network, and a cgroup that is known beforehand.
func (m *member) placeBare() {
	runc.JoinNetwork(m.Config, procPath(os.Getpid(), "ns/net"))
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
}

func (a *arrival) end() error {
	a.closing.Do(func() { close(a.restored) })
	return a.interception.end()
}

// ourRoot leads to this process's mounts, which a stand-in does not have.
func ourRoot() string { return procPath(os.Getpid(), "root") }

// readyRestore has runc make the container's cgroups, and start a CRIU in them.
func (c *Container) readyRestore(ctx context.Context, t mover.Task, m *member, images Images) (err error) {
	a := &arrival{restored: make(chan struct{})}
	if a.layout, err = runc.LayOut(m.Config); err != nil {
		return err
	}
	if m.Stdio != nil {
		err = images.writeJSON(stdioName, m.Stdio)
		defer func() { _ = os.Remove(images.path(stdioName)) }() // or the source's is added to it, and never read
	}
	if err := cmp.Or(err, runc.WriteConfig(m.home, a.layout.Resolve(m.Config)), m.writeRestoreSettings(images), writeShim(images.WorkDir())); err != nil {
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
	if a.imposeQuota, err = liftQuota(m.runtime.CgroupPath(m.Config)); err != nil {
		return err
	}
	m.criu, err = a.startCRIU()
	return err
}

func (m *member) writeRestoreSettings(images Images) error {
	cgroups, err := runc.CgroupsOf(os.Getpid())
	if err != nil {
		return err
	}
	settings, err := cgroups.YardSetting(filepath.Join(m.home, "cgroups"))
	if path := m.runtime.CgroupPath(m.Config); path != "" {
		settings += cgroups.At(path).RestoreSettings(m.Config)
	}
	return cmp.Or(err, extendSettings(images, m.home, settings))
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
		unheard = cmp.Or(unheard, a.follow(n))
		return unheard
	})
	if err != nil { // or runc could not remove the cgroups
		m.criu.end()
	}
	if failure := a.end(); unheard != nil || err == nil {
		return cmp.Or(failure, unheard, a.imposeQuota())
	}
	return err
}

func (m *member) checkLayout() error {
	layout, err := runc.LayOut(m.Config)
	if err == nil && !layout.Equal(m.arrival.layout) {
		return errors.New("a link on the way to one of the container's mounts changed during the move")
	}
	return err
}

// follow tells runc what it needs to know of a notice.
func (a *arrival) follow(n *rpc.CriuNotify) error {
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
		return stopParentsFirst(int(a.root))
	}
	return nil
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
	own, err := runc.CgroupsOf(os.Getpid())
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
	pipes, err := c.sharedPipes()
	if err != nil {
		return err
	}
	log, pidFile := filepath.Join(m.home, "runc.log"), filepath.Join(m.home, "pid")
	cmd := m.runtime.Detached(log, m.ID, m.home, pidFile, o.Args)
	cmd.Env, cmd.Stdin, cmd.Stdout, cmd.Stderr = o.Env, pipes[0], pipes[1], pipes[2]
	cmd.ExtraFiles = runc.WithLine(o.Line)
	if o.Network == "" {
		err = cmd.Run()
	} else {
		err = runc.Restoring(o.Network, cmd.Run)
	}
	if err != nil {
		// A runc that was killed leaves the id taken, by a state with no container.
		if _, missing := m.runtime.Client().State(context.Background(), m.ID); missing != nil && strings.Contains(missing.Error(), "does not exist") {
			_ = m.runtime.Delete(context.Background(), m.ID) // or else the next try says so
		}
		return runc.Explain(err, log)
	}
	if err := c.noteChild(m); err != nil {
		return err
	}
	if m.root, err = readNumber(pidFile); m == c.members[0] {
		c.root.Store(int64(m.root))
	}
	return err
}

// sharedPipes returns the input and output of all the supervisor's children, which Tidy closes.
func (c *Container) sharedPipes() ([3]*os.File, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pipes == nil {
		pipes, err := c.stdio.Pipes()
		if err != nil {
			return pipes, err
		}
		c.pipes = &pipes
	}
	return *c.pipes, nil
}

func (c *Container) noteChild(started *member) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	started.ours = true
	var ids []string
	for _, m := range c.members {
		if m.ours {
			ids = append(ids, m.ID)
		}
	}
	return os.WriteFile(c.note, []byte(strings.Join(ids, " ")), 0o600)
}
