package criu

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"perch.example/perch/internal/task/runc"
	"perch.example/perch/internal/task/wrapper"
)

// This file has a container's life at the target, until it runs.

// settingsKey names a file of CRIU's settings that override runc's. Without it, the machine's runc.conf would.
const settingsKey = "org.criu.config"

func (m *member) settingsPath() string { return filepath.Join(m.home, "criu.conf") }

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
	if m.Config.Annotations == nil {
		m.Config.Annotations = map[string]string{}
	}
	m.Config.Annotations[settingsKey] = m.settingsPath()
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

// readyRestore runs once the container's files are all there.
func (m *member) readyRestore(images Images) (o wrapper.Order, err error) {
	if err := runc.CheckMounts(m.Config); err != nil {
		return o, err
	}
	resolved := *m.Config // since CRIU would mount a link itself
	resolved.Mounts = slices.Clone(resolved.Mounts)
	for i, mount := range resolved.Mounts {
		if runc.IsBind(mount) && err == nil {
			resolved.Mounts[i].Source, err = filepath.EvalSymlinks(mount.Source)
		}
	}
	if err := cmp.Or(err, runc.WriteConfig(m.home, &resolved)); err != nil {
		return o, err
	}
	path := m.runtime.CgroupPath(m.Config)
	cgroups, err := runc.CgroupsOf(os.Getpid())
	if err != nil {
		return o, err
	}
	settings, err := cgroups.YardSetting(filepath.Join(m.home, "cgroups"))
	if path != "" {
		settings += cgroups.At(path).RestoreSettings(m.Config)
	}
	ours := procPath(os.Getpid(), "root") // since a stand-in does not have this process's mounts
	o = wrapper.Order{Args: append([]string{"restore"}, imageFlags(ours+images.Dir(), m.home)...), Env: withPath(ours + images.WorkDir()), Fed: true}
	return o, cmp.Or(err, extendSettings(images, m.settingsPath(), settings))
}

// run starts a container afresh.
func (c *Container) run(ctx context.Context, m *member) error {
	return c.start(context.WithoutCancel(ctx), m, wrapper.Order{Args: []string{"run"}, Env: os.Environ()})
}

// start has runc bring a container to life. It never does so twice.
func (c *Container) start(ctx context.Context, m *member, o wrapper.Order) error {
	parent, call := os.Getpid(), func() error { return c.startChild(m, o) }
	if m.record != nil {
		if parent = m.standIn; parent == 0 || parent != m.record.StandIn() {
			return fmt.Errorf("container %s was stopped as it arrived", m.ID)
		}
		call = func() (err error) {
			m.root, err = m.record.Tell(o)
			return err
		}
	}
	var err error
	if o.Args[0] == "restore" {
		err = watchRestore(ctx, parent, func() int { return m.runcBelow(parent) }, call)
	} else {
		err = call()
	}
	m.due = m.root == 0
	return err
}

// runcBelow returns the process of the runc that restores the container, which clears up after a CRIU that is killed.
func (m *member) runcBelow(parent int) int {
	if m.record == nil {
		return int(m.runc.Load())
	}
	if all, _ := tree(parent); len(all) > 1 { // a stand-in has one child
		return all[len(all)-2]
	}
	return 0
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
	run := func() error {
		if err := cmd.Start(); err != nil {
			return err
		}
		m.runc.Store(int64(cmd.Process.Pid))
		return cmd.Wait()
	}
	if o.Network == "" {
		err = run()
	} else {
		err = runc.Restoring(o.Network, run)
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
